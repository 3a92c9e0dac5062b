package daemon_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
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

// beforeAnyRelease is a commit that speaks the first release's protocol. Until that release,
// a commit that changes the protocol on purpose is followed by one that moves this.
const beforeAnyRelease = "a2631b48"

func git(args ...string) *exec.Cmd {
	return exec.Command("git", append([]string{"-C", root}, args...)...)
}

// lastRelease returns the commit that recorded the federations of the newest release whose code is not this tree's.
func lastRelease(t *testing.T) string {
	commits, listed := []string{beforeAnyRelease}, must.Get(os.ReadFile(root+"/testdata/releases/SHA256SUMS"))
	for _, file := range regexp.MustCompile(`\d+\.\d+\.\d+/protocol\.md`).FindAllString(string(listed), -1) {
		added, _ := git("log", "-1", "--format=%h", "--", "testdata/releases/"+file).Output() // empty without a history
		commits = append(commits, strings.Fields(string(added))...)
	}
	for _, commit := range slices.Backward(commits) {
		changed, err := git("diff", "--name-only", commit, "--", "client/*.go", "cmd/*.go", "internal/*.go", "go.mod",
			":!*_test.go").Output()
		if err == nil && len(changed) > 0 {
			return commit
		}
	}
	t.Skip("there is no earlier commit to build: this checkout lacks the history")
	return ""
}

// buildPrevious builds the git revision in SEALEDSUM_PREVIOUS, or else the last release.
func buildPrevious(t *testing.T) string {
	revision := os.Getenv("SEALEDSUM_PREVIOUS")
	if revision == "" {
		revision = lastRelease(t)
	}
	return buildRevision(t, revision)
}

func buildRevision(t *testing.T, revision string) string {
	source := t.TempDir()
	runIn(t, root, "git", "archive", "--output", filepath.Join(source, "source.tar"), revision)
	runIn(t, source, "tar", "-xf", "source.tar")
	download := exec.CommandContext(t.Context(), "go", "list", "-C", source, "-buildvcs=false", "-deps", "./cmd/...")
	if download.Run() != nil {
		t.Skipf("there is no earlier commit to build: the modules of %s could not be downloaded", revision)
	}
	t.Logf("The previous build is git revision %s.", revision)
	return buildAs(t, "previous", source)
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	// Only older code can show that no format has changed by accident.
	t.Run("from the last release", func(t *testing.T) {
		t.Parallel()
		previous := buildPrevious(t)
		t.Run("five nodes", func(t *testing.T) { upgradeInTurn(t, previous, "--nodes=5") })
		t.Run("key holders", func(t *testing.T) { upgradeInTurn(t, previous, "--nodes=3", "--holders=4") })
	})
	t.Run("from the protocol before", func(t *testing.T) {
		upgradeInTurn(t, buildWithProtocol(t, "previous", version.Protocol-1), "--nodes=3")
	})
}

// upgradeInTurn has the previous build deal the kits and found the cluster. Two banks keep the previous
// client until the end, and two have the current one from the start. Each round needs all of them.
func upgradeInTurn(t *testing.T, previous string, flags ...string) {
	t.Parallel()
	current, dir := clustertest.Binaries(t), t.TempDir()
	if versionOf(previous) == versionOf(current) {
		t.Fatalf("both builds say that they are %s, so the test could not tell them apart", versionOf(current))
	}
	program := filepath.Join(t.TempDir(), "sealedsum")
	must.Do(os.Symlink(filepath.Join(previous, "sealedsum"), program))
	runIn(t, dir, program, append([]string{
		"dev", "up", "--dir", dir, "--banks=4", "--max-weight=1000", "--parameters=10000", "--deadline=1h",
	}, flags...)...)
	starting := func(build string) *devcluster.Cluster {
		return must.Get(devcluster.Open(dir, devcluster.Options{Binary: filepath.Join(build, "sealedsumd")}))
	}
	c := starting(previous)
	t.Cleanup(func() { clustertest.Finish(t, c) })
	tr := startTraffic(t, c, 4, program, program)
	tr.awaitRound()

	install := func(node devcluster.Node, build string) {
		restart(t, starting(build), node.Name)
		tr.awaitRound()
	}
	// The first node is rolled back once, as an operator would after a bad start.
	for _, build := range []string{current, previous} {
		install(c.Nodes()[0], build)
		wantVersion(t, c, c.Nodes()[0], versionOf(build))
	}
	for _, node := range c.Nodes() {
		install(node, current)
		wantVersion(t, c, node, versionOf(current))
	}
	for _, holder := range c.Holders() {
		install(holder, current)
		log := string(must.Get(os.ReadFile(holder.LogPath())))
		wantText(t, "a holder's log", log, fmt.Sprintf(`"version":%q`, versionOf(current)))
	}
	must.Do(os.Symlink(filepath.Join(current, "sealedsum"), program+".new"))
	must.Do(os.Rename(program+".new", program))
	tr.awaitRound()
}

// Protocol 14 gave a receipt on two disks, so no mix of the two builds may give one.
func TestUpgradeFromProtocol14BetweenTwoRounds(t *testing.T) { upgradeWithOneStop(t, "5a25a4ca", 14) }

// Protocol 16 has no pending entries.
func TestUpgradeFromProtocol16BetweenTwoRounds(t *testing.T) { upgradeWithOneStop(t, "c092c165", 16) }

func upgradeWithOneStop(t *testing.T, revision string, protocol int) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	} else if git("cat-file", "-e", revision).Run() != nil {
		t.Skip("there is no earlier commit to build: this checkout lacks the history")
	}
	t.Parallel()
	previous, current, dir := buildRevision(t, revision), clustertest.Binaries(t), t.TempDir()
	runIn(t, dir, filepath.Join(previous, "sealedsum"), "dev", "up", "--dir", dir,
		"--nodes=5", "--holders=4", "--banks=4", "--max-weight=1000", "--parameters=10000", "--deadline=1h")
	c := must.Get(devcluster.Open(dir, devcluster.Options{Binary: filepath.Join(current, "sealedsumd")}))
	t.Cleanup(func() { clustertest.Finish(t, c) })
	play := func(build string, n uint64) error {
		tr := &traffic{t: t}
		for i := range 4 {
			player := commandPlayer(filepath.Join(build, "sealedsum"), c.BankKit(i), filepath.Join(t.TempDir(), "model"))
			tr.banks, tr.players = append(tr.banks, clustertest.Bank(t, c, i)), append(tr.players, player)
		}
		return tr.playRound(n)
	}
	must.Do(play(previous, 1))
	wantText(t, "a new bank at old nodes", fmt.Sprint(play(current, 2)), fmt.Sprint("accepts at most ", protocol+1))
	var all []string
	for _, server := range slices.Concat(c.Nodes(), c.Holders()) {
		all = append(all, server.Name)
	}
	must.Do(c.Stop(clustertest.Context(t), all...))
	must.Do(c.Start(clustertest.Context(t), all...))
	wantText(t, "an old bank at new nodes", fmt.Sprint(play(previous, 2)), "upgrade this program")
	must.Do(play(current, 2))
	must.Do(play(current, 3))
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

	// The operator sees who is ready, and who is not.
	clustertest.Submit(t, c, 1, 1)
	wantText(t, "the status", output(current, "sealedsum", "status", "--kit", c.OperatorKit()),
		"refused for their version: bank bank-0001.")
	listed := regexp.MustCompile(fmt.Sprintf(`bank-0001 .*\+ancient \(protocol %d: REFUSED\).*\nbank-0002 .* %s\S*  `,
		version.Protocol-2, version.Release))
	for ctx, list := clustertest.Context(t), ""; !listed.MatchString(list); clock.Sleep(ctx, timing.Retry) {
		if ctx.Err() != nil {
			t.Fatalf("the list is:\n%s", list)
		}
		list = output(current, "sealedsum", "bank", "list", "--kit", c.OperatorKit())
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

func TestANodeThatIsLeftBehindIsNotReadyAndIsPassedOver(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	spec := clustertest.Small()
	spec.Nodes = 5
	c := clustertest.Create(t, spec)
	old := must.Get(devcluster.Open(c.Dir, devcluster.Options{
		Binary: filepath.Join(buildWithProtocol(t, "ancient", version.Protocol-2), "sealedsumd"),
	}))
	ctx, upgraded, left := clustertest.Context(t), []string{"node-1", "node-2", "node-3", "node-4"}, c.Nodes()[4]
	must.Do(old.Start(ctx))
	must.Do(old.Stop(ctx, upgraded...))
	must.Do(c.Start(ctx, upgraded...))
	for !strings.Contains(fmt.Sprint(left.Ready(ctx)), "the other nodes refuse this one") {
		if !clock.Sleep(ctx, timing.Retry) {
			t.Fatal("the old node never said what is wrong with it")
		}
	}
	for range 20 { // Each begins with another node.
		if _, err := clustertest.Operator(t, c).Status(ctx); err != nil {
			t.Fatal(err)
		}
	}
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	must.Get(clustertest.Operator(t, c).Await(ctx, 1, time.Hour))
}
