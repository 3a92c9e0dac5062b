package campaign

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/fault/disk"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Faults that are made of the rig's actions.
const (
	// blackout wipes a node's disk and cuts the power of all the others.
	blackout workload.Action = "blackout"
	// brownout makes every store slow to sync, and cuts all power at the next receipt.
	brownout workload.Action = "brownout"
	// rottenOutage cuts the power of all nodes, and flips a bit in one copy of the ledger.
	rottenOutage workload.Action = "rotten-outage"
	// replace loses a node for good, and adds a new one.
	replace workload.Action = "replace"
)

var (
	// passing faults leave every process and every synced byte as it was.
	passing = []workload.Action{
		workload.Pause, workload.Partition, workload.Isolate, fault.Mute, fault.Deafen, fault.Firewall, workload.SlowDisk,
	}
	// ending faults may end a process.
	ending = []workload.Action{
		workload.Kill, workload.Kill, fault.PowerLoss, fault.PowerLoss, workload.DiskFull, fault.FailFsync,
	}
	// destructive faults destroy one node's copy of confirmed data. That may be one
	// of only two, so there is no second until the cluster has made up for it.
	destructive = []workload.Action{workload.Wipe, workload.Wipe,
		workload.Rollback, workload.Rollback, workload.Bitrot, blackout, replace,
		workload.LedgerRot, fault.LedgerLogRot, fault.LedgerPageRot, rottenOutage}
)

const (
	meanGap = 1500 * time.Millisecond
	// A fault lasts up to shortFault, or now and then long enough to move shards.
	shortFault, longFault = 4 * time.Second, 12 * time.Second
	// maxFaultsInRound is how many faults one round takes before all are healed.
	maxFaultsInRound = 8
	// scrubTime is allowed for finding rot that no read comes across.
	scrubTime = 25 * time.Second
	// One fault in stallOneIn is followed by a brownout or a hung disk.
	stallOneIn = 6
	// brownoutPatience is how long a brownout waits for its receipt.
	brownoutPatience = 10 * time.Second
	// longHang is enough for a hung disk to cost its node its shards and its vote.
	longHang = 20 * time.Second
)

// A nemesis, as Jepsen calls it, draws and injects the faults of a local campaign.
type nemesis struct {
	*load
	cluster       *devcluster.Cluster
	rig           *fault.Rig
	draw          *rand.Rand
	stalls        *rand.Rand
	holderDraws   *rand.Rand
	harshDraws    *rand.Rand
	disasterDraws *rand.Rand
	calamityDraws *rand.Rand
	disasters     int                         // so far
	calamities    []workload.Action           // those whose turn is still to come
	oldDisks      map[string][]*disk.Snapshot // of each node, from before the changes that a disk must not undo
	founders      []string                    // those whose kits can restore
	nodes         []string                    // those not lost for good
	leaving       []string                    // those that were ever drained, or are being
	healing       sync.WaitGroup
	// damaged is set from a destructive fault until the cluster has made up for it.
	damaged  atomic.Bool
	lastHarm harm
}

// harm is a destructive fault, with its node and the copy of the ledger which that had.
type harm struct {
	action           workload.Action
	node, ledgerCopy string
}

func newNemesis(l *load, cluster *devcluster.Cluster, rig *fault.Rig) *nemesis {
	return &nemesis{
		load: l, cluster: cluster, rig: rig, nodes: l.nodeNames(),
		draw: l.draws(0, "faults"), stalls: l.draws(0, "stalls"),
		holderDraws: l.draws(0, "holders"), harshDraws: l.draws(0, "harsh"),
		disasterDraws: l.draws(0, "disasters"), calamityDraws: l.draws(0, "calamities"),
		oldDisks: map[string][]*disk.Snapshot{}, founders: l.nodeNames(),
	}
}

// strikeAtRandom injects overlapping faults for the campaign's duration.
func (n *nemesis) strikeAtRandom(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.must(n.rig.Snapshot())
	return n.strikeUntil(ctx, func() bool { return n.Now() >= n.Duration })
}

func (n *nemesis) strikeUntil(ctx context.Context, done func() bool) bool {
	number, inRound := n.current.Load(), 0
	for !done() && clock.Sleep(ctx, time.Duration(n.draw.ExpFloat64()*float64(meanGap))) {
		if now := n.current.Load(); now != number {
			number, inRound = now, 0
		}
		inRound++
		if inRound > maxFaultsInRound && !n.settle(ctx) {
			return false
		}
		if !n.strikeOnce(ctx) {
			return false
		}
		n.strikeHolders(ctx)
		if n.stalls.IntN(stallOneIn) == 0 {
			n.stall(ctx)
		}
		if n.Harsh && !n.strikeHarshly(ctx) {
			return false
		}
		if (n.Disasters || n.Restores) && !n.strikeDisaster(ctx) {
			return false
		}
		if n.isTimeForCalamity() && !n.nextCalamity(ctx) {
			return false
		}
	}
	return n.settle(ctx)
}

// stall adds a fault that neither delays the others nor changes their draws.
func (n *nemesis) stall(ctx context.Context) {
	node := n.nodes[n.stalls.IntN(len(n.nodes))]
	switch draw := n.stalls.IntN(8); {
	case draw == 0:
		n.strike(ctx, fault.HungDisk, []string{node}, longHang)
	case draw <= 2:
		n.strike(ctx, fault.HungDisk, []string{node}, shortFault)
	default:
		n.healing.Go(func() { n.strike(ctx, brownout, n.nodes, 0) })
	}
}

func (n *nemesis) strikeOnce(ctx context.Context) bool {
	n.must(n.rig.Revive())
	if n.draw.IntN(8) == 0 {
		n.must(n.rig.Snapshot(n.nodes...))
	}
	action, targets, lasts := n.pick(slices.Concat(passing, ending)), n.aim(), n.upTo(shortFault)
	destruction := n.pick(destructive)
	if n.draw.IntN(2) == 0 && !n.damaged.Load() {
		action, targets = destruction, targets[:1]
	}
	if n.draw.IntN(8) == 0 {
		lasts = n.upTo(longFault)
	}
	if action == replace && (n.Administer || n.Restores && !n.Disasters || n.Liar && targets[0] == liarName) {
		action = workload.Wipe // nodes leave by draining, or must keep their kits for a restore or to go on lying
	} else if action == replace {
		return n.replaceNode(ctx, targets[0])
	}
	if n.draw.IntN(2) == 0 || action == blackout {
		n.awaitReceipt(n.deadline)
	}
	n.strike(ctx, action, targets, lasts)
	return true
}

func (n *nemesis) pick(actions []workload.Action) workload.Action {
	return actions[n.draw.IntN(len(actions))]
}

func (n *nemesis) upTo(d time.Duration) time.Duration { return time.Duration(n.draw.Int64N(int64(d))) }

// aim returns one node as a rule, often the ledger's leader, and sometimes two or all.
func (n *nemesis) aim() []string {
	nodes := slices.Clone(n.nodes)
	n.draw.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if atLeader := n.draw.IntN(3) == 0; atLeader {
		for _, node := range n.status.Load().WithLedgerRole("leader") {
			if i := slices.Index(nodes, node); i >= 0 {
				nodes[0], nodes[i] = nodes[i], nodes[0]
			}
		}
	}
	switch draw := n.draw.IntN(12); {
	case draw == 0:
		return nodes
	case draw <= 2:
		return nodes[:2]
	}
	return nodes[:1]
}

// hasVote reports whether any other node still counts the named one as a voter.
func hasVote(status *api.Status, name string) bool {
	return slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool {
		return string(node.Name) != name && node.Health != nil && slices.Contains(node.Health.LedgerVoters, name)
	})
}

// awaitReceipt returns the moment that a bank gets a receipt.
func (n *nemesis) awaitReceipt(limit time.Duration) { n.awaitReceiptSince(time.Time{}, limit) }

// awaitReceiptSince passes over the receipts of uploads that began before since.
func (n *nemesis) awaitReceiptSince(since time.Time, limit time.Duration) {
	for timeout := time.After(limit); ; {
		select {
		case began := <-n.receipted:
			if began.After(since) {
				return
			}
		case <-timeout:
			return
		}
	}
}

// strike injects a fault now, and heals it later.
func (n *nemesis) strike(ctx context.Context, action workload.Action, targets []string, lasts time.Duration) {
	e := history.Event{Op: history.Fault, Start: n.Now(), Note: string(action), Nodes: targets}
	n.logf("%s %v for %.1f s", action, targets, lasts.Seconds())
	done := harm{action, targets[0], n.rig.LedgerCopy(targets[0])}
	heal, err := n.apply(action, targets)
	if errors.Is(err, fault.ErrNothingStored) {
		n.must(heal())
		return
	}
	n.must(err)
	destroys, nodes := slices.Contains(destructive, action), n.nodes
	if destroys {
		n.damaged.Store(true)
		n.lastHarm = done
	}
	n.healing.Go(func() {
		clock.Sleep(ctx, lasts)
		n.must(heal())
		n.Add(e)
		if destroys {
			go n.awaitRepair(ctx, done, nodes)
		}
	})
}

func (n *nemesis) apply(action workload.Action, targets []string) (heal func() error, err error) {
	switch action {
	case blackout:
		power, powerErr := n.rig.Apply(fault.PowerLoss, n.nodes...)
		disk, diskErr := n.rig.Apply(workload.Wipe, targets...)
		return func() error { return errors.Join(disk(), power()) }, errors.Join(powerErr, diskErr)
	case rottenOutage:
		power, powerErr := n.rig.Apply(fault.PowerLoss, n.nodes...)
		_, rotErr := n.rig.Apply(workload.LedgerRot, targets...)
		return power, errors.Join(powerErr, rotErr)
	case twoStores:
		return n.rig.WhileDown(fault.WipeStore, targets...)
	case twoDisks:
		return n.rig.Apply(workload.Wipe, targets...)
	case workload.SlowLink:
		return n.rig.SlowLink(slowLinkMBs, targets...)
	case brownout:
		mend, lateErr := n.rig.Apply(fault.LateStore, targets...)
		n.awaitReceiptSince(time.Now(), brownoutPatience)
		power, powerErr := n.rig.Apply(fault.PowerLoss, targets...)
		return power, errors.Join(lateErr, powerErr, mend())
	}
	return n.rig.Apply(action, targets...)
}

// awaitRepair allows the next destructive fault once a fresh round has published
// and the status shows every node whole.
func (n *nemesis) awaitRepair(ctx context.Context, h harm, nodes []string) {
	switch {
	case h.action == workload.Bitrot:
		clock.Sleep(ctx, scrubTime)
	case (h.action == workload.LedgerRot || h.action == fault.LedgerLogRot) && len(nodes) < 5:
		// A voter says that it is whole until it has found the rot. It may never, if that is in bytes that it drops.
		// Five voters must bear the loss of a second disk meanwhile, so only a smaller cluster is spared that.
		finding, cancel := context.WithTimeout(ctx, timing.Idle+shortFault)
		defer cancel()
		for n.rig.LedgerCopy(h.node) == h.ledgerCopy && clock.Sleep(finding, actor.RetryPause) {
		}
	}
	if n.everyModel(func(l *load) bool { return l.awaitFreshRound(ctx) }) &&
		n.awaitStatus(ctx, func(s *api.Status) bool { return isWhole(s, nodes) }) {
		n.damaged.Store(false)
	}
}

func isWhole(status *api.Status, nodes []string) bool {
	whole := 0
	for _, node := range status.Nodes {
		if h := node.Health; slices.Contains(nodes, string(node.Name)) && h != nil && h.Problem == "" && h.Unfinished == 0 &&
			h.LedgerRole != "waiting" && h.LedgerRole != "learner" {
			whole++
		}
	}
	return whole == len(nodes)
}

func (n *nemesis) awaitStatus(ctx context.Context, good func(*api.Status) bool) bool {
	for clock.Sleep(ctx, 5*actor.RetryPause) {
		if status, err := n.Operator.Status(ctx); err == nil && good(status) {
			n.status.Store(status)
			return true
		}
	}
	return false
}

// replaceNode loses a node for good. Until its vote has moved, a restart of
// others may rightly need an operator, so only a passing fault overlaps it.
func (n *nemesis) replaceNode(ctx context.Context, lost string) bool {
	return n.settle(ctx) && n.expectWhole(ctx) && n.loseNode(ctx, replace, lost, func() bool {
		_, err := n.rig.Apply(workload.Wipe, lost)
		n.must(err)
		return true
	})
}

// loseNode has lose take a node out of a whole cluster, and then adds another.
func (n *nemesis) loseNode(ctx context.Context, action workload.Action, lost string, lose func() (ok bool)) bool {
	voters := len(n.status.Load().WithLedgerRole("leader", "voter"))
	n.awaitReceipt(n.deadline)
	e := history.Event{Op: history.Fault, Start: n.Now(), Note: string(action), Nodes: []string{lost}}
	n.logf("%s %s", action, lost)
	n.keepDisks()
	n.nodes = without(n.nodes, lost)
	if !lose() {
		return false
	}
	n.strike(ctx, n.pick(passing), n.aim()[:1], n.upTo(shortFault))
	if !n.addNode() {
		return false
	}
	n.Add(e)
	recovered := n.settle(ctx) && n.expect(ctx, "the shards and the vote of "+lost+" to move", func(s *api.Status) bool {
		return isWhole(s, n.nodes) && len(s.WithLedgerRole("leader", "voter")) >= voters && !hasVote(s, lost)
	})
	n.must(n.rig.Snapshot(n.nodes[len(n.nodes)-1]))
	return recovered && (action == revokeNode || n.giveUp(ctx, lost))
}

// giveUp drains a node that is lost for good. Until then, a ledger with few voters waits for it after a full stop.
func (n *nemesis) giveUp(ctx context.Context, lost string) bool {
	n.leaving = append(n.leaving, lost)
	ordering, cancel := context.WithTimeout(ctx, n.Patience)
	defer cancel()
	began := n.Now()
	if _, err := operate.SetDraining(ordering, n.Operator, round.NodeName(lost), true); err != nil {
		return n.stalled(began, fmt.Sprintf("the order to drain %s (%v)", lost, err))
	}
	return n.expect(ctx, lost+" to be marked down", func(s *api.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(node api.NodeStatus) bool { return string(node.Name) == lost && node.Down })
	}) && n.settle(ctx)
}

func without(nodes []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return node == name })
}

func (n *nemesis) addNode() bool {
	added, err := n.cluster.AddNode("")
	n.must(err)
	if err != nil {
		return false
	}
	n.must(n.cluster.Launch(added.Name))
	n.nodes = append(slices.Clone(n.nodes), added.Name)
	return true
}

func (n *nemesis) expectWhole(ctx context.Context) bool {
	return n.expect(ctx, "every node to be whole", func(s *api.Status) bool { return isWhole(s, n.nodes) })
}

// expect records a stall unless the status is soon good.
func (n *nemesis) expect(ctx context.Context, what string, good func(*api.Status) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, n.Patience)
	defer cancel()
	e := history.Event{Op: history.Stall, Start: n.Now(), Note: what}
	if n.awaitStatus(ctx, good) {
		return true
	}
	n.Add(e)
	return false
}

// settle lets every fault heal, and reports whether the cluster then recovers.
// Nodes that end by themselves are restarted, as a service manager would do.
func (n *nemesis) settle(ctx context.Context) bool {
	n.healing.Wait()
	n.logf("calm")
	ctx, cancel := context.WithCancel(ctx)
	var reviver sync.WaitGroup
	defer reviver.Wait()
	defer cancel()
	reviver.Go(func() {
		for clock.Sleep(ctx, time.Second) {
			n.must(n.rig.Revive())
		}
	})
	recovered := n.everyModel(func(l *load) bool { return l.calm(ctx, n.staying()) })
	if recovered && n.Mail {
		n.awaitRenewals(ctx)
	}
	return recovered
}

// dumpStacks ends each node with its goroutines' stacks in its log.
func (n *nemesis) dumpStacks() {
	for _, node := range n.nodes {
		n.cluster.Signal(node, syscall.SIGQUIT) // it may be dead already
	}
	time.Sleep(time.Second)
}

func (n *nemesis) recordExits() {
	n.healing.Wait()
	for _, exit := range n.rig.Exits() {
		removed := slices.Contains(n.leaving, exit.Node) && strings.Contains(exit.Log, "no longer part of the cluster")
		if !exit.Excused && !removed {
			n.Add(history.Event{Op: history.Exit, Nodes: []string{exit.Node}, Note: exit.Log})
		}
	}
}

// must ends the campaign if the rig could not do as it was told.
func (n *nemesis) must(err error) {
	if err != nil {
		n.abort(err)
	}
}
