package simulation

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
)

//go:embed testdata/runtime.txtar
var runtimePatches []byte

//go:embed liars/testdata/wiring.txtar
var liarsWiring []byte

// useRuntime joins this package in the patched build.
const useRuntime = `package simulation
	import "runtime"
	func init() { patched = &patchedRuntime{runtime.SeedBubble, runtime.SeededState, runtime.SkewClock} }`

// TestMain builds these tests again on the patched runtime, and runs that build
// in its own place, with the same flags. That uses one core, so under the race detector
// the whole package takes most of an hour, unless .ci/test gives each test a process.
func TestMain(m *testing.M) {
	if patched != nil {
		runtime.GOMAXPROCS(1)
		debug.SetGCPercent(400)
		os.Exit(m.Run())
	}
	flag.Parse()
	if testing.Short() {
		fmt.Println("=== RUN   TestSimulation\n    long: run 'make test-long'\n--- SKIP: TestSimulation (0.00s)")
		choice := "-test.run"
		if flag.Lookup("test.list").Value.String() != "" {
			choice = "-test.list"
		}
		os.Args = append(os.Args, choice+"=^TestLiars$")
	}
	if err := runPatched(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func runPatched() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	dir, err := os.MkdirTemp("", "simulation")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var flags []string
	if hasRaceDetector() {
		flags = append(flags, "-race")
	}
	if mode := testing.CoverMode(); mode != "" {
		flags = append(flags, "-covermode", mode)
	}
	binary, err := overlay{}.build(ctx, dir, flags...)
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, binary, os.Args[1:]...)
	cmd.Env = append(cmd.Environ(), "GODEBUG=tracebacklabels=1,"+os.Getenv("GODEBUG"))
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}

// The test runner runs this first, so that the other tests find their builds in Go's cache.
func TestPrebuildWithAndWithoutPlantedBugs(t *testing.T) {
	for _, sources := range []overlay{{}, withPlanted(t, plantedPatches)} {
		if _, err := sources.build(t.Context(), t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}

func hasRaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// overlay has the sources that a build takes in place of those on disk, by path.
type overlay map[string]string

// patch applies patches to the files under root.
func (o overlay) patch(root string, patches []txtar.File) error {
	for _, patch := range patches {
		path := filepath.Join(root, patch.Name)
		old, replacement, isChange := strings.Cut(strings.TrimSpace(string(patch.Data)), "\n=>\n")
		if !isChange {
			o[path] = string(patch.Data)
			continue
		}
		if o[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			o[path] = string(source)
		}
		if n := strings.Count(o[path], old); n != 1 {
			return fmt.Errorf("%s has this text %d times, not once:\n%s", patch.Name, n, old)
		}
		o[path] = strings.Replace(o[path], old, replacement, 1)
	}
	return nil
}

// build compiles this package's tests into dir, with the runtime's patches added
// to the overlay, and returns the binary.
func (o overlay) build(ctx context.Context, dir string, flags ...string) (string, error) {
	installed, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("the simulation needs the go command: %w", err)
	}
	// A toolchain that go has downloaded lies in the module cache, whose paths
	// an overlay cannot name. So the build knows it by another path.
	goroot := filepath.Join(dir, "go")
	binary := filepath.Join(dir, "simulation.test")
	index := filepath.Join(dir, "overlay.json")
	if err := os.Symlink(strings.TrimSpace(string(installed)), goroot); err != nil {
		return "", err
	}
	if err := o.patch(filepath.Join(goroot, "src"), txtar.Parse(runtimePatches).Files); err != nil {
		return "", fmt.Errorf("testdata/runtime.txtar does not fit %s; "+
			"bring it up to date, or set GOTOOLCHAIN to the version in go.mod: %w", runtime.Version(), err)
	}
	o["patched.go"] = useRuntime
	if err := o.patch("../..", txtar.Parse(liarsWiring).Files); err != nil {
		return "", fmt.Errorf("bring liars/testdata/wiring.txtar up to date: %w", err)
	}
	if err := o.write(index); err != nil {
		return "", err
	}
	// Without -trimpath, the temporary paths would defeat the build cache.
	args := slices.Concat([]string{"test", "-c", "-o", binary, "-overlay", index, "-trimpath", "-vet=off"}, flags)
	cmd := exec.CommandContext(ctx, filepath.Join(goroot, "bin", "go"), args...)
	cmd.Env = append(cmd.Environ(), "GOROOT="+goroot, "GOTOOLCHAIN=local")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("the patches in testdata do not build with %s: %w\n%s", runtime.Version(), err, out)
	}
	return binary, nil
}

// write stores the sources beside the index that tells Go where they went.
func (o overlay) write(index string) error {
	var err error
	replace := map[string]string{}
	for path, source := range o {
		replace[path] = fmt.Sprintf("%s.%d.go", index, len(replace))
		err = errors.Join(err, os.WriteFile(replace[path], []byte(source), 0o600))
	}
	encoded, _ := json.Marshal(map[string]any{"Replace": replace})
	return errors.Join(err, os.WriteFile(index, encoded, 0o600))
}
