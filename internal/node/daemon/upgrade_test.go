package daemon_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

const root = "../../.."

func runIn(t *testing.T, dir, program string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
}

// buildAs builds both programs from a source folder with a name in place of the commit, and returns their folder.
func buildAs(t *testing.T, name, source string, flags ...string) string {
	dir := t.TempDir()
	flags = append(flags, "-trimpath", "-buildvcs=false",
		"-ldflags=-X github.com/sealedsum/sealedsum/internal/shared/version.commit="+name, "-o", dir, "./cmd/...")
	runIn(t, source, "go", append([]string{"build"}, flags...)...)
	return dir
}

// buildWithProtocol builds this tree with another protocol number, and no other change.
func buildWithProtocol(t *testing.T, name string, protocol int) string {
	dir, original := t.TempDir(), must.Get(filepath.Abs(root+"/internal/shared/version/version.go"))
	before, after, found := strings.Cut(string(must.Get(os.ReadFile(original))),
		fmt.Sprint("const Protocol = ", version.Protocol))
	if !found {
		t.Fatalf("%s no longer defines Protocol as this test expects", original)
	}
	patched, overlay := filepath.Join(dir, "version.go"), filepath.Join(dir, "overlay.json")
	must.Do(os.WriteFile(patched, fmt.Appendf(nil, "%sconst Protocol = %d%s", before, protocol, after), 0o644))
	must.Do(os.WriteFile(overlay,
		must.Get(json.Marshal(map[string]any{"Replace": map[string]string{original: patched}})), 0o644))
	return buildAs(t, name, root, "-overlay", overlay)
}

// buildPrevious builds the git revision in SEALEDSUM_PREVIOUS, which should be the last
// release. Only that can show that no format has changed by accident.
func buildPrevious(t *testing.T) string {
	revision := os.Getenv("SEALEDSUM_PREVIOUS")
	if revision == "" {
		t.Logf(
			"The previous build is THIS TREE patched to speak protocol %d. Its formats are the same as the current build's. "+
				"Set SEALEDSUM_PREVIOUS to a git revision to test against older code.", version.Protocol-1)
		return buildWithProtocol(t, "previous", version.Protocol-1)
	}
	t.Logf("The previous build is git revision %s.", revision)
	source := t.TempDir()
	runIn(t, root, "git", "archive", "--output", filepath.Join(source, "source.tar"), revision)
	runIn(t, source, "tar", "-xf", "source.tar")
	return buildAs(t, "previous", source)
}

// installed holds, by node, the folder of the build that the node runs at its next start.
type installed struct{ sync.Map }

func (i *installed) launch(node string, cmd *exec.Cmd) error {
	if dir, ok := i.Load(node); ok {
		cmd.Path = filepath.Join(dir.(string), "sealedsumd")
	}
	return cmd.Start()
}

// The previous build founds the cluster. One bank keeps the previous client throughout,
// and the others have the current one from the start. Each round needs all of them.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	previous, current, builds := buildPrevious(t), clustertest.Binaries(t), new(installed)
	if versionOf(previous) == versionOf(current) {
		t.Fatalf("both builds say that they are %s, so the test could not tell them apart", versionOf(current))
	}
	spec := clustertest.Small()
	spec.Dir, spec.Binary, spec.Launch = t.TempDir(), filepath.Join(previous, "sealedsumd"), builds.launch
	c := must.Get(devcluster.Create(t.Context(), spec))
	t.Cleanup(func() { clustertest.Finish(t, c) })
	must.Do(c.Start(clustertest.Context(t)))
	tr := startTraffic(t, c, len(spec.Caps), filepath.Join(previous, "sealedsum"))
	tr.awaitRound()

	install := func(node devcluster.Node, dir string) {
		builds.Store(node.Name, dir)
		restart(t, c, node.Name)
		tr.awaitRound()
		wantVersion(t, c, node, versionOf(dir))
	}
	// The first node is rolled back once, as an operator would after a bad start.
	install(c.Nodes()[0], current)
	install(c.Nodes()[0], previous)
	for _, node := range c.Nodes() {
		install(node, current)
	}
}

// versionOf returns the version of the node in a folder, which prints "sealedsumd version VERSION (...)".
func versionOf(dir string) string {
	return strings.Fields(string(must.Get(exec.Command(filepath.Join(dir, "sealedsumd"), "--version").Output())))[2]
}

// wantVersion looks for a node's version in the status, its metrics and its log.
func wantVersion(t *testing.T, c *devcluster.Cluster, node devcluster.Node, want string) {
	t.Helper()
	// A survey leaves out a node that is slow to answer, so it may take more than one.
	for ctx, got := clustertest.Context(t), ""; got != want; {
		for _, n := range must.Get(clustertest.Operator(t, c).Status(ctx)).Nodes {
			if string(n.Name) == node.Name {
				got = n.Version
			}
		}
		if got != "" && got != want {
			t.Fatalf("the status gives %s the version %q, want %q", node.Name, got, want)
		}
	}
	metrics := must.Get(http.Get(node.AdminURL() + "/metrics"))
	defer metrics.Body.Close()
	wantText(t, "the metrics", string(must.Get(io.ReadAll(metrics.Body))),
		fmt.Sprintf("sealedsum_build_info{version=%q} 1", want), `sealedsum_format_version{format="protocol"}`)
	wantText(t, "the log", string(must.Get(os.ReadFile(node.LogPath()))), fmt.Sprintf(`"version":%q`, want))
}

func wantText(t *testing.T, what, text string, wanted ...string) {
	t.Helper()
	for _, words := range wanted {
		if !strings.Contains(text, words) {
			t.Errorf("%s: want %q in:\n%s", what, words, text)
		}
	}
}

func TestWhatIsTooOldIsRefusedWithTheRemedy(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	ancient, current := buildWithProtocol(t, "ancient", version.Protocol-2), clustertest.Binaries(t)
	c := clustertest.Up(t, clustertest.Small())
	output := func(dir, program string, args ...string) string {
		text, _ := exec.CommandContext(clustertest.Context(t), filepath.Join(dir, program), args...).CombinedOutput()
		return string(text)
	}
	for _, command := range []string{"status", "check"} {
		wantText(t, "a client's "+command,
			output(ancient, "sealedsum", command, "--kit", c.BankKit(0), "--json"), `"incompatible"`, "upgrade this program")
	}

	node := c.Nodes()[0]
	must.Do(c.Stop(clustertest.Context(t), node.Name))
	wantText(t, "a peer", output(ancient, "sealedsumd", "run", "--kit", node.Dir),
		"the other nodes refuse this one", "upgrade this program")

	marker := func(format int) string { return filepath.Join(node.DataDir, fmt.Sprint("format-", format)) }
	for format, remedy := range map[int]string{
		version.Data.Oldest - 1: "let this node catch up", version.Data.Current + 1: "upgrade the program",
	} {
		must.Do(os.Rename(marker(version.Data.Current), marker(format)))
		for _, command := range []string{"run", "init", "override"} {
			wantText(t, "a data folder, to "+command, output(current, "sealedsumd", command, "--kit", node.Dir), remedy)
		}
		must.Do(os.Rename(marker(format), marker(version.Data.Current)))
	}
	// None of these refusals has harmed the node.
	must.Do(c.Start(clustertest.Context(t), node.Name))

	must.Do(os.WriteFile(filepath.Join(c.BankKit(0), "federation.json"),
		fmt.Appendf(nil, `{"version": %d, "model": 7}`, version.Kit.Oldest-1), 0o644))
	wantText(t, "a kit", output(current, "sealedsum", "status", "--kit", c.BankKit(0), "--json"), `"incompatible"`,
		"get a new kit")
}
