package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/lab/fault/disk"
)

// node counts the actions that hold one node. It runs when none keeps it dead,
// and moves when none keeps it paused.
type node struct {
	devcluster.Node
	cluster *devcluster.Cluster
	disk    func() (*disk.Disk, error) // makes the shim on first use
	shim    atomic.Pointer[disk.Disk]

	// These may be read without mu, which a kill holds for a long time.
	kills, pauses, hindrances, diskFaults atomic.Int32
	rottenLedger                          atomic.Pointer[string] // the database in which a record was last made to rot

	// holding guards holds, which counts the calls of holdStill, and the start of a pause.
	holding sync.Mutex
	holds   int

	mu       sync.Mutex
	random   *rand.Rand
	snapshot *disk.Snapshot
	exits    []Exit
	excused  bool // the present process has met a disk that fails
}

// kill kills the node, and then lets damage at its disk.
func (n *node) kill(damage func() error) (undo func() error, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.kills.Add(1)
	if err = n.cluster.Kill(n.Name); err == nil {
		err = damage()
	}
	return func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.kills.Add(-1) > 0 {
			return nil
		}
		return n.start()
	}, err
}

// stop gives the node five seconds to end by itself.
func (n *node) stop() (undo func() error, err error) {
	n.mu.Lock()
	n.kills.Add(1) // so that nobody takes its end for a crash
	n.mu.Unlock()
	defer n.kills.Add(-1)
	n.signal(syscall.SIGTERM)
	for until := time.Now().Add(5 * time.Second); n.Pid() != 0 && time.Now().Before(until); {
		time.Sleep(10 * time.Millisecond)
	}
	return n.kill(func() error { return nil })
}

// start launches the node, paused if it should be. The caller holds n.mu.
func (n *node) start() error {
	n.excused = n.diskFaults.Load() > 0
	if err := n.cluster.Launch(n.Name); err != nil {
		return err
	}
	if n.pauses.Load() > 0 {
		n.signal(syscall.SIGSTOP)
	}
	return nil
}

// revive restarts the node if it has exited. The caller holds n.mu.
func (n *node) revive() error {
	if n.kills.Load() > 0 || n.diskFaults.Load() > 0 || n.Pid() != 0 {
		return nil
	}
	n.exits = append(n.exits, Exit{Node: n.Name, Excused: n.excused, Log: n.LogTail()})
	return n.start()
}

// signal fails only on a dead node, which is paused when it starts, if need be.
func (n *node) signal(s syscall.Signal) { n.cluster.Signal(n.Name, s) }

func (n *node) pause() (undo func() error, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.holding.Lock()
	defer n.holding.Unlock()
	n.pauses.Add(1)
	n.signal(syscall.SIGSTOP)
	return func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.pauses.Add(-1) == 0 {
			n.signal(syscall.SIGCONT)
		}
		return nil
	}, nil
}

// starvePeriod is the time of which a starved node runs for only a share.
const starvePeriod = 100 * time.Millisecond

// starve stops the node for part of each period, until it is undone or ctx ends.
func (n *node) starve(ctx context.Context, tasks *sync.WaitGroup, share float64) (undo func() error) {
	ctx, cancel := context.WithCancel(ctx)
	running := time.Duration(share * float64(starvePeriod))
	n.hindrances.Add(1)
	tasks.Go(func() {
		defer n.hindrances.Add(-1)
		for more := true; more; more = clock.Sleep(ctx, running) {
			n.holdStill(ctx, starvePeriod-running)
		}
	})
	return func() error { cancel(); return nil }
}

// holdStill stops the node for a moment. It goes on only if nothing else holds it.
func (n *node) holdStill(ctx context.Context, length time.Duration) {
	n.holding.Lock()
	n.holds++
	n.signal(syscall.SIGSTOP)
	n.holding.Unlock()
	clock.Sleep(ctx, length)
	n.holding.Lock()
	defer n.holding.Unlock()
	if n.holds--; n.holds == 0 && n.pauses.Load() == 0 {
		n.signal(syscall.SIGCONT)
	}
}

func (n *node) spoilDisk(condition disk.Condition) (undo func() error, err error) {
	d, err := n.disk()
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.diskFaults.Add(1)
	n.excused = n.excused || condition == disk.Full || condition == disk.FailingSync
	mend := d.Set(condition)
	return func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		mend()
		n.diskFaults.Add(-1)
		return n.revive()
	}, nil
}

func (n *node) rot() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	files, err := disk.Rot(n.DataDir, n.random)
	if err == nil && files == 0 {
		return ErrNothingStored
	}
	return err
}

func (n *node) losePower() error {
	d, err := n.disk()
	if err == nil {
		_, err = d.LosePower()
	}
	return err
}

func (n *node) replaceDisk(replace func(dataDir string) error) error {
	err := replace(n.DataDir)
	if d := n.shim.Load(); err == nil && d != nil {
		return d.Settle()
	}
	return err
}

func (n *node) rollBack() error {
	if n.snapshot == nil {
		return errors.New("there is no snapshot to roll back to: take one first")
	}
	return n.replaceDisk(n.snapshot.Restore)
}

func (n *node) snapshotDir() string { return filepath.Join(n.cluster.Dir, "snapshots", n.Name) }

func (n *node) takeSnapshot() error { return n.copyDisk(n.snapshotDir(), &n.snapshot) }

// copyDisk holds the node still, and sets *snapshot to a copy of its disk in dir.
func (n *node) copyDisk(dir string, snapshot **disk.Snapshot) (err error) {
	if err := os.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return err
	}
	resume, _ := n.pause()
	defer resume()
	n.mu.Lock()
	defer n.mu.Unlock()
	for pid := n.Pid(); !isStill(pid); {
		time.Sleep(time.Millisecond)
	}
	*snapshot, err = disk.TakeSnapshot(n.DataDir, dir)
	return err
}

func (n *node) dropSnapshot() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.snapshot = nil
	return os.RemoveAll(n.snapshotDir())
}

// isStill reports whether every thread of a process has stopped or ended. A
// thread stops only once it has finished the write that it is in.
func isStill(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, thread := range threads {
		stat, _ := os.ReadFile(thread)
		if _, state, ok := bytes.Cut(stat, []byte(") ")); ok && !bytes.ContainsAny(state[:1], "TtZX") {
			return false
		}
	}
	return true
}
