package campaign

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/history"
)

// program returns the path of one of the product's programs, which are beside the nodes' or beside this one.
func (l *load) program(name string) string {
	beside := l.binary
	if beside == "" {
		beside, _ = os.Executable() // running the program then fails, and says why
	}
	return filepath.Join(filepath.Dir(beside), name)
}

// command runs one of the operator's commands, and decodes what it prints. A refusal keeps its code.
func (l *load) command(ctx context.Context, result any, args ...string) error {
	args = append(args, "--json", "--kit", l.Kit.Dir)
	output, err := exec.CommandContext(ctx, l.program("sealedsum"), args...).Output()
	if err == nil {
		return json.Unmarshal(output, result)
	}
	var failure struct {
		Error struct{ Code, Message string }
	}
	if json.Unmarshal(output, &failure) != nil || failure.Error.Code == "" {
		return fmt.Errorf("sealedsum %s: %w: %s", args[0], err, output)
	}
	return refusal.New(refusal.Code(failure.Error.Code), "sealedsum %s: %s", args[0], failure.Error.Message)
}

// onNode returns the work of running one of sealedsumd's commands on a stopped node.
func (l *load) onNode(args ...string) func(devcluster.Node) error {
	return func(node devcluster.Node) error {
		cmd := exec.Command(l.program("sealedsumd"), append([]string{"--kit", node.Dir}, args...)...)
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", cmd, err, output)
		}
		return nil
	}
}

// builds has the nodes change their program at every start, once there is a recorder to tell.
type builds struct {
	recorder atomic.Pointer[actor.Recorder]
	runOther sync.Map // has the nodes that run the other build
}

// alternateBuilds does nothing if there is no other build.
func alternateBuilds(options *devcluster.Options, other string) *builds {
	b, launch := new(builds), options.Launch
	options.Launch = func(node string, cmd *exec.Cmd) error {
		if recorder := b.recorder.Load(); recorder != nil && other != "" {
			if _, ranOther := b.runOther.LoadAndDelete(node); !ranOther {
				b.runOther.Store(node, true)
				cmd.Path, cmd.Args[0] = other, other
			}
			recorder.Add(history.Event{Op: history.Upgrade, Start: recorder.Now(), Nodes: []string{node}, Note: cmd.Path})
		}
		return launch(node, cmd)
	}
	return b
}
