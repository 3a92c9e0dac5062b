// Package fault does harm to the real processes of a local cluster. The nodes have no
// hooks for it, and only package wan needs any special rights.
//
// A Rig applies actions to nodes. To set one up, Shim the cluster's options,
// create the cluster, Attach it, and start it. An Injector follows the faults of a
// workload, and has a Rig or someone outside carry them out.
package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/lab/fault/disk"
	"github.com/sealedsum/sealedsum/lab/fault/wan"
	"github.com/sealedsum/sealedsum/lab/fault/wire"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Actions beyond those that a workload file can name.
const (
	// PowerLoss kills a node and drops what it had not synced.
	PowerLoss workload.Action = "power-loss"
	// FailFsync fails each of a node's fsyncs, the ledger's too.
	FailFsync workload.Action = "fail-fsync"
	// HungDisk holds each of a node's writes and fsyncs, the ledger's too.
	HungDisk workload.Action = "hung-disk"
	// LateStore delays the fsync of each piece by a second, but not the ledger's.
	LateStore workload.Action = "late-store"
	// Mute holds what a node sends to its peers, and Deafen what they send to it.
	Mute   workload.Action = "mute"
	Deafen workload.Action = "deafen"
	// Firewall lets a node call its peers, but not them call it.
	Firewall workload.Action = "firewall"
	// Stop asks a node to end, as a service manager does, and kills it if it takes too long.
	Stop workload.Action = "stop"
)

// Actions lists all that a Rig can do, apart from starving a node and cutting a path.
var Actions = []workload.Action{
	workload.Kill, workload.Pause, workload.Partition, workload.Isolate, workload.Wipe, workload.Rollback,
	workload.Bitrot, workload.DiskFull, workload.SlowDisk, workload.SlowLink,
	PowerLoss, FailFsync, HungDisk, LateStore, Mute, Deafen, Firewall,
	workload.LedgerRot, LedgerLogRot, LedgerPageRot, Stop,
}

var (
	cuts = map[workload.Action]wire.Cut{
		workload.Partition: wire.Partition, workload.Isolate: wire.Isolate,
		Mute: wire.Mute, Deafen: wire.Deafen, Firewall: wire.Firewall,
	}
	conditions = map[workload.Action]disk.Condition{
		workload.DiskFull: disk.Full, workload.SlowDisk: disk.Slow, FailFsync: disk.FailingSync,
		HungDisk: disk.Hung, LateStore: disk.LateStore,
	}
)

// ErrNothingStored is the answer to bit rot on a node that holds no ciphertext, or no ledger.
var ErrNothingStored = errors.New("the node has stored nothing that could rot")

// Rig applies actions to a cluster's nodes. Actions may overlap, and may hit a
// node that is dead. It is safe for concurrent use.
type Rig struct {
	actions []workload.Action
	seed    uint64
	network *wire.Network
	members members // see voters.go
	cluster *devcluster.Cluster
	// wan and hosts are nil unless the nodes have been spread.
	wan   *wan.Network
	hosts map[string]*wan.Host
	// lifetime ends with Close, which waits for those who starve a node.
	lifetime context.Context
	end      context.CancelFunc
	starving sync.WaitGroup

	mu    sync.Mutex
	nodes map[string]*node
}

// NewRig returns a rig that can apply the given actions. Only the shims that
// they need are put in place: a kill or a pause needs none. The seed chooses
// which bytes rot.
func NewRig(seed int64, actions ...workload.Action) *Rig {
	r := &Rig{actions: actions, seed: uint64(seed), nodes: map[string]*node{}}
	r.lifetime, r.end = context.WithCancel(context.Background())
	r.network = wire.New(func(node string) int { return r.cluster.Pid(node) })
	return r
}

func (r *Rig) can(action workload.Action) bool { return slices.Contains(r.actions, action) }

// Shim sets the options that say how the cluster to be is reached and launched. On
// a system that lacks what a shim needs, the cluster fails with errors.ErrUnsupported.
func (r *Rig) Shim(options *devcluster.Options) {
	if r.wan != nil {
		options.Configure, options.Launch = r.moveToHost, r.start
	} else if r.can(workload.SlowLink) ||
		slices.ContainsFunc(r.actions, func(a workload.Action) bool { _, ok := cuts[a]; return ok }) {
		options.Advertise = r.advertise
	}
	if r.can(PowerLoss) ||
		slices.ContainsFunc(r.actions, func(a workload.Action) bool { _, ok := conditions[a]; return ok }) {
		options.Launch = r.launch
	}
}

// Attach gives the rig its cluster, which must not have been started yet.
func (r *Rig) Attach(cluster *devcluster.Cluster) { r.cluster = cluster }

func (r *Rig) advertise(name, link, listen string) (string, error) {
	forBanks := link == devcluster.BankLink
	if forBanks && !r.can(workload.Isolate) && !r.can(workload.SlowLink) {
		return listen, nil
	}
	return r.network.Relay(name, listen, forBanks)
}

func (r *Rig) launch(name string, cmd *exec.Cmd) error {
	n, err := r.node(name)
	if err != nil {
		return err
	}
	d, err := n.disk()
	if err != nil {
		return err
	}
	return d.Start(func() error { return r.start(name, cmd) })
}

func (r *Rig) node(name string) (*node, error) {
	if r.cluster == nil {
		return nil, errors.New("attach the rig to its cluster before starting it")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.nodes[name] == nil {
		config, err := r.cluster.Node(name)
		if err != nil {
			return nil, err
		}
		n := &node{Node: config, cluster: r.cluster, random: rand.New(rand.NewPCG(r.seed, 0))}
		n.disk = sync.OnceValues(func() (d *disk.Disk, err error) {
			d, err = disk.New(n.DataDir, r.can(PowerLoss))
			if err == nil {
				n.shim.Store(d)
			}
			return d, err
		})
		r.nodes[name] = n
	}
	return r.nodes[name], nil
}

// each calls f on the named nodes at the same moment, or on all if none is named.
func (r *Rig) each(names []string, f func(*node) error) error {
	if len(names) == 0 {
		for _, n := range r.cluster.Nodes() {
			names = append(names, n.Name)
		}
	}
	var group sync.WaitGroup
	errs := make([]error, len(names))
	for i, name := range names {
		group.Go(func() {
			n, err := r.node(name)
			if err == nil {
				err = f(n)
			}
			if err != nil {
				errs[i] = fmt.Errorf("%s: %w", name, err)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

// Apply does an action to the named nodes at the same moment, or to all if none
// is named. heal restarts, resumes or reconnects them, or mends their disks,
// unless another action still holds them. It does not wait until they are
// ready. heal is never nil, and undoes whatever was done before an error.
func (r *Rig) Apply(action workload.Action, nodes ...string) (heal func() error, err error) {
	return r.applyAll(workload.Fault{Action: action}, nodes)
}

// SlowLink is Apply for the one action that needs a speed.
func (r *Rig) SlowLink(mbPerSecond float64, nodes ...string) (heal func() error, err error) {
	return r.applyAll(workload.Fault{Action: workload.SlowLink, LinkMBs: mbPerSecond}, nodes)
}

// CutLink cuts two nodes off from each other until heal is called. It needs a rig that was made for partitions.
func (r *Rig) CutLink(a, b string) (heal func()) { return r.network.CutLink(a, b) }

// LoseHeld has the healing of a node's partition deliver nothing that was sent during it.
func (r *Rig) LoseHeld(node string) { r.network.Lose(node) }

// Prepare implements Executor.
func (r *Rig) Prepare(faults []workload.Fault) error {
	if slices.ContainsFunc(faults, r.rollsBackMostVoters) {
		if err := r.members.connect(r); err != nil {
			return err
		}
		r.members.hadThree = r.members.areThree(context.Background())
	}
	if slices.ContainsFunc(faults, func(f workload.Fault) bool { return f.Action == workload.Rollback }) {
		return r.Snapshot()
	}
	return nil
}

// Finish implements Executor. It frees the space that snapshots hold.
func (r *Rig) Finish() error {
	return errors.Join(r.members.close(), r.each(nil, (*node).dropSnapshot))
}

// State implements Executor.
func (r *Rig) State(name string) State {
	switch n, err := r.node(name); {
	case err != nil || n.kills.Load() > 0:
		return Dead
	case n.pauses.Load() > 0:
		return Paused
	case n.hindrances.Load() > 0 || n.diskFaults.Load() > 0:
		return Harmed
	}
	return Sound
}

// Execute implements Executor. Rot waits until each node has something to rot.
func (r *Rig) Execute(
	ctx context.Context, _ int, f workload.Fault, nodes []string,
) (struck []string, heal func() error, err error) {
	if f.Action == workload.Cut {
		return nodes, r.cutPath(f.Between), nil
	}
	if len(nodes) == 2 && r.rollsBackMostVoters(f) && (r.members.hadThree || r.members.areThree(ctx)) {
		heal, err = r.rollBackTwo(ctx, f, nodes)
		return nodes, heal, err
	}
	if f.Action != workload.Bitrot && f.Action != workload.LedgerRot {
		heal, err = r.applyAll(f, nodes)
		return nodes, heal, err
	}
	return nodes, nil, r.each(nodes, func(n *node) error {
		for {
			if _, err := r.apply(f, n); !errors.Is(err, ErrNothingStored) || !clock.Sleep(ctx, retryPause) {
				return err
			}
		}
	})
}

func (r *Rig) applyAll(fault workload.Fault, nodes []string) (heal func() error, err error) {
	if action := fault.Action; !r.can(action) {
		return func() error { return nil }, fmt.Errorf("the rig was not made for %s: name it to NewRig", action)
	}
	return r.undoable(nodes, func(n *node) (func() error, error) { return r.apply(fault, n) })
}

// WhileDown kills the named nodes, and then runs an operator's work on each. What that
// writes counts as synced. heal is as for Apply.
func (r *Rig) WhileDown(work func(devcluster.Node) error, nodes ...string) (heal func() error, err error) {
	return r.undoable(nodes, func(n *node) (func() error, error) {
		return n.kill(func() error { return n.replaceDisk(func(string) error { return work(n.Node) }) })
	})
}

// WipeStore is work for WhileDown. It deletes all of a node's files but its copy of the ledger.
func WipeStore(n devcluster.Node) error { return os.RemoveAll(filepath.Join(n.DataDir, "store")) }

// WipeLedger is work for WhileDown. It deletes only a node's copy of the ledger.
func WipeLedger(n devcluster.Node) error { return os.RemoveAll(filepath.Join(n.DataDir, "ledger")) }

func (r *Rig) undoable(nodes []string, do func(*node) (undo func() error, err error)) (heal func() error, err error) {
	var undo sync.Map
	err = r.each(nodes, func(n *node) error {
		f, err := do(n)
		if f != nil {
			undo.Store(n, f)
		}
		return err
	})
	return func() error {
		return r.each(nodes, func(n *node) error {
			if f, ok := undo.LoadAndDelete(n); ok {
				return f.(func() error)()
			}
			return nil
		})
	}, err
}

func (r *Rig) apply(f workload.Fault, n *node) (undo func() error, err error) {
	action := f.Action
	if _, ok := cuts[action]; ok || action == workload.SlowLink {
		heal, err := r.spoilNetwork(f, n.Name)
		if err != nil {
			return nil, err
		}
		n.hindrances.Add(1)
		return func() error { heal(); n.hindrances.Add(-1); return nil }, nil
	}
	if condition, ok := conditions[action]; ok {
		return n.spoilDisk(condition)
	}
	switch action {
	case workload.Pause:
		return n.pause()
	case workload.Starve:
		return n.starve(r.lifetime, &r.starving, f.CPUShare), nil
	case workload.Bitrot:
		return nil, n.rot()
	case workload.LedgerRot:
		return nil, n.rotLedgerRecord()
	case LedgerLogRot:
		n.mu.Lock()
		defer n.mu.Unlock()
		return nil, rotLedgerFile(n.DataDir, "wal/*.wal", n.random)
	case LedgerPageRot:
		return n.kill(func() error { return rotLedgerFile(n.DataDir, "snap/db", n.random) })
	case workload.Kill:
		return n.kill(func() error { return nil })
	case Stop:
		return n.stop()
	case workload.Wipe:
		return n.kill(func() error { return n.replaceDisk(disk.Wipe) })
	case workload.Rollback:
		return n.kill(n.rollBack)
	case PowerLoss:
		return n.kill(n.losePower)
	}
	return nil, fmt.Errorf("there is no action %q", action)
}

// Snapshot saves the disks of the named nodes, or of all, for a later rollback.
// Each node is paused for the moment that it takes, so that its copy is one that
// a crash could have left.
func (r *Rig) Snapshot(nodes ...string) error { return r.each(nodes, (*node).takeSnapshot) }

// Copy saves a node's disk in a folder, as Snapshot does, but for the caller to keep. WhileDown can put it back.
func (r *Rig) Copy(name, dir string) (*disk.Snapshot, error) {
	n, err := r.node(name)
	if err != nil {
		return nil, err
	}
	var snapshot *disk.Snapshot
	err = n.copyDisk(dir, &snapshot)
	return snapshot, err
}

// Revive restarts the nodes that have exited by themselves, as a service manager
// would. One with a faulty disk waits until that is mended.
func (r *Rig) Revive() error {
	return r.each(nil, func(n *node) error {
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.revive()
	})
}

// Exit is a node's ending by itself.
type Exit struct {
	Node string `json:"node"`
	// Excused says that the node's disk had failed it.
	Excused bool   `json:"excused"`
	Log     string `json:"log"`
}

// Exits lists those that the rig has come across.
func (r *Rig) Exits() (exits []Exit) {
	for _, config := range r.cluster.Nodes() {
		if n, err := r.node(config.Name); err == nil {
			n.mu.Lock()
			exits = append(exits, n.exits...)
			n.mu.Unlock()
		}
	}
	return exits
}

// Close removes the shims, which the cluster cannot run without. Call it once,
// when nothing else is using the rig.
func (r *Rig) Close() {
	r.end()
	r.starving.Wait()
	r.network.Close()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range r.nodes {
		if d := n.shim.Load(); d != nil {
			r.cluster.Signal(n.Name, syscall.SIGKILL) // it may be dead already
			d.Close()
		}
	}
}
