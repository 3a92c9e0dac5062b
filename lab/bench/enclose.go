package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/lab/fault/wan"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// EnclosureVariable tells a process that Enclose started it, and names its folder. It belongs in Options.Enclosure.
const EnclosureVariable = "SEALEDSUM_BENCH_ENCLOSURE"

// ErrNoEnclosure says that the system does not let this user make a network.
var ErrNoEnclosure = errors.New("this run cannot make network namespaces")

// WantsEnclosure reports whether a workload's own cluster should be on a network of its own.
func WantsEnclosure(w *workload.Workload) bool {
	return len(w.Sites) > 0 || w.Limits.RealBanks > 0 && w.Arrival.LinkMBs > 0
}

// Enclose runs this program again, with the same arguments, in an empty network namespace. It returns
// the exit code. Whichever of the two processes is killed, the other removes the run's folder.
func Enclose(ctx context.Context, options Options) (exitCode int, err error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	dir, err := makeDir(options.Dir)
	if err != nil {
		return 0, err
	}
	cmd := exec.CommandContext(ctx, self, os.Args[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.Env = append(slices.DeleteFunc(os.Environ(), namesProxy), EnclosureVariable+"="+dir)
	var wait func() error
	err = wan.Enclose(cmd)
	if err == nil {
		wait, err = wan.Start("", cmd)
	}
	if err != nil {
		return 0, errors.Join(fmt.Errorf("%w: %v", ErrNoEnclosure, err), os.Remove(dir))
	}
	if died := wait(); !cmd.ProcessState.Exited() {
		err = fmt.Errorf("the run's process ended with %v", died)
		time.Sleep(time.Second) // Its nodes die with it, but may still be writing.
	}
	if !options.Keep {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return cmd.ProcessState.ExitCode(), errors.Join(err, devcluster.ReleasePorts(dir))
}

// namesProxy is for the environment, since no proxy can be reached from inside.
func namesProxy(variable string) bool {
	name, _, _ := strings.Cut(variable, "=")
	return strings.HasSuffix(strings.ToLower(name), "_proxy")
}
