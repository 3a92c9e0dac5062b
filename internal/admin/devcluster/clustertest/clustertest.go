// Package clustertest gives tests the real programs and a cluster of them.
package clustertest

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/patience"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Patience is how long a test waits for what should take a moment. It turns a
// hang into a failure with logs; it is not a measure of speed.
const Patience = 3 * time.Minute

// Small returns a cluster that is quick to test with: 3 nodes, and 4 banks with
// a cap of 1,000 and 10,000 parameters. A round closes when all 4 are in.
// Its updates are cut into shards, as those of a real network are.
func Small() devcluster.Spec {
	return devcluster.Spec{
		Nodes: 3,
		Caps:  slices.Repeat([]uint64{1000}, 4),
		Federation: dealer.Federation{
			Model: model.Flat(10_000), Profile: plan.Compact, Bound: 8, Quorum: 3, Deadline: time.Hour, AlwaysCut: true,
		},
	}
}

// Up is [Create], and then starts every node and waits until it is ready.
func Up(t testing.TB, spec devcluster.Spec) *devcluster.Cluster {
	t.Helper()
	c := Create(t, spec)
	if err := c.Start(Context(t)); err != nil {
		t.Fatal(err)
	}
	return c
}

// Create makes a cluster that is killed and removed when the test ends. A panic
// or a data race in a node fails the test, and a failed test shows the logs.
func Create(t testing.TB, spec devcluster.Spec) *devcluster.Cluster {
	t.Helper()
	if spec.Dir == "" {
		spec.Dir = t.TempDir()
	}
	spec.Binary = filepath.Join(Binaries(t), "sealedsumd")
	c, err := devcluster.Create(t.Context(), spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { Finish(t, c) })
	return c
}

// Finish kills a cluster and checks its logs, as [Create] arranges.
func Finish(t testing.TB, c *devcluster.Cluster) {
	for _, err := range []error{c.Kill(), c.Down()} {
		if err != nil {
			t.Error(err)
		}
	}
	for _, n := range append(c.Nodes(), c.Holders()...) {
		CheckLog(t, n)
	}
	if t.Failed() {
		for _, n := range append(c.Nodes(), c.Holders()...) {
			log, _ := os.ReadFile(n.LogPath())
			t.Logf("the log of %s says of its vote:\n%s\nand ends:\n%s", n.Name, VoteStory(log), n.LogTail())
		}
	}
}

// VoteStory returns the last lines of a node's log about its vote in the ledger. A node that
// waits gives its reason only once, so the end of its log seldom has that.
func VoteStory(log []byte) []byte {
	lines := regexp.MustCompile(`(?m)^.*(not voting in the ledger|copy of the ledger|took a log|a ledger vote).*\n`).
		FindAll(log, -1)
	return bytes.Join(lines[max(0, len(lines)-12):], nil)
}

// CheckLog fails the test if a node has logged a panic or a data race.
func CheckLog(t testing.TB, n devcluster.Node) {
	log, _ := os.ReadFile(n.LogPath())
	for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: ", "http: panic serving"} {
		if at := bytes.Index(log, []byte(sign)); at >= 0 {
			t.Errorf("%s: %s", n.Name, log[at:min(len(log), at+6000)])
		}
	}
}

// Context returns a context that ends with the test, or after Patience. Time in which the test's process is
// stopped does not count.
func Context(t testing.TB) context.Context {
	ctx, cancel := patience.WithLimit(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// ProgramsVariable names a folder in which the test runner has already built all the programs.
const ProgramsVariable = "SEALEDSUM_TEST_PROGRAMS"

// Binaries returns a folder with sealedsum and sealedsumd, built from this
// checkout, with the race detector if the test has it.
func Binaries(t testing.TB) string {
	t.Helper()
	dir, err := buildProduct()
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// LabBinaries is Binaries with sealedsum-lab in the folder too.
func LabBinaries(t testing.TB) string {
	t.Helper()
	if _, err := buildLab(); err != nil {
		t.Fatal(err)
	}
	return Binaries(t)
}

var (
	buildProduct = sync.OnceValues(func() (string, error) { return build(".", "client", "cmd", "internal", "go.mod") })
	buildLab     = sync.OnceValues(func() (string, error) { return build("lab", "lab") })
)

// build links into the checkout's bin folder, where the test processes of all
// packages share the result: go build leaves a current binary alone.
func build(module string, sources ...string) (string, error) {
	if dir := os.Getenv(ProgramsVariable); dir != "" && os.Getenv(CalendarVariable) == "" {
		return dir, nil
	}
	listed, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/sealedsum/sealedsum").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	root := string(bytes.TrimSpace(listed))
	noteSources(root, sources)

	dir, args := filepath.Join(root, "bin", "test"), []string{"build", "-buildvcs=false"}
	for _, flag := range ownBuildFlags() {
		dir, args = dir+flag, append(args, flag)
	}
	if os.Getenv(CalendarVariable) != "" {
		dir += "-calendar"
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	cmd := exec.Command("go", append(args, "-o", dir, "./cmd/...")...)
	cmd.Dir = filepath.Join(root, module)
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the programs: %w\n%s", err, output)
	}
	return dir, nil
}

// ownBuildFlags returns the test's own flags. A build that has them reuses its compiled packages.
func ownBuildFlags() []string {
	info, ok := debug.ReadBuildInfo()
	return slices.DeleteFunc([]string{"-race", "-trimpath"}, func(flag string) bool {
		return !ok || !slices.Contains(info.Settings, debug.BuildSetting{Key: flag, Value: "true"})
	})
}

// noteSources looks at every source file, so that go test, which records what a
// test looks at, does not reuse a cached result after the programs change.
func noteSources(root string, sources []string) {
	for _, dir := range sources {
		filepath.WalkDir(filepath.Join(root, dir), func(path string, _ fs.DirEntry, _ error) error {
			if !strings.HasSuffix(path, "_test.go") {
				os.Stat(path)
			}
			return nil
		})
	}
}

// Confirm returns the authority's confirmation of its newest key, for an order to resume with round first.
func Confirm(t testing.TB, c *devcluster.Cluster, first round.Number) *policy.Confirmation {
	t.Helper()
	d, err := dealer.Open(c.AuthorityDir())
	if err != nil {
		t.Fatal(err)
	}
	ledger, err := operate.Snapshot(Context(t), Operator(t, c))
	if err != nil {
		t.Fatal(err)
	}
	confirmation, err := d.Confirm(first, ledger.Head.Restore)
	if err != nil {
		t.Fatal(err)
	}
	return confirmation
}
