package campaign

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/fault/disk"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// What a campaign with Options.Calamities adds. It has draws of its own. The cluster may stop and ask for
// an operator, who does what the nodes say and no more. It may lose only what that operator has given up.
const (
	calamityOneIn = 12

	// oldDisks cuts all power, and gives two nodes disks that are empty or from any earlier time. A third is late.
	oldDisks workload.Action = "old-disks"
	// lastWitness has a bare majority give receipts, and cuts all power. All of that majority
	// get old or empty disks but one, which is late.
	lastWitness workload.Action = "last-witness"
	// lostMajority has a bare majority give receipts, and perhaps publish. All of it then lose their ledgers.
	lostMajority workload.Action = "lost-majority"
	// goneMajority is lostMajority, but they stay away until after the override, and come back with their disks.
	goneMajority workload.Action = "gone-majority"
	// hastyOverride is lastWitness, but the others stay away, and the operator does not wait for the last.
	hastyOverride workload.Action = "hasty-override"
	// needlessOverride names a sound node as gone while the ledger runs, and later gives up a sound round.
	needlessOverride workload.Action = "needless-override"
	// failingLinks cuts one link after another, the leader's first, and then mends them one by one.
	failingLinks workload.Action = "failing-links"
	// longOutage keeps a node down for longer than results are kept, while other faults go on.
	longOutage workload.Action = "long-outage"
	// rottenNotes damages a node's manifests, orders and other small files, which ordinary rot spares.
	rottenNotes workload.Action = "rotten-notes"
	// usurper is a revoked node that gets an old disk and an override, and then runs beside nodes that restart.
	usurper workload.Action = "usurper"

	// The record counts these too: an override with a first round, and a round whose pieces were lost.
	lossyOverride, lostPieces workload.Action = "lossy-override", "lost-pieces"

	// lateBy is well beyond the 5 s after which an override acts.
	lateBy = 12 * time.Second
	// An operator acts on advice that a node has given for so long.
	adviceTakes = 7 * time.Second
	// keptDisks is how many old disks each node has to choose from.
	keptDisks = 6
)

var calamities = []workload.Action{
	oldDisks, lastWitness, lostMajority, goneMajority, hastyOverride, needlessOverride, failingLinks, usurper,
	longOutage, rottenNotes,
}

// isTimeForCalamity is asked after each fault. A cluster that is being drained has its calamities between the drains.
func (n *nemesis) isTimeForCalamity() bool {
	return n.Calamities && !n.Administer && (n.OnlyCalamities != nil || n.calamityDraws.IntN(calamityOneIn) == 0)
}

// nextCalamity goes through all the calamities, in a random order, and reports whether the campaign can go on.
func (n *nemesis) nextCalamity(ctx context.Context) bool {
	if len(n.calamities) == 0 && n.OnlyCalamities == nil {
		n.calamities = shuffled(n, calamities)
	} else if len(n.calamities) == 0 {
		for _, name := range n.OnlyCalamities {
			n.calamities = append(n.calamities, workload.Action(name))
		}
	}
	action := n.calamities[0]
	n.calamities = n.calamities[1:]
	return n.strikeCalamity(ctx, action)
}

func shuffled[T any](n *nemesis, list []T) []T {
	list = slices.Clone(list)
	n.calamityDraws.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// strikeCalamity waits for a healthy cluster, strikes it, and waits until it is whole again.
func (n *nemesis) strikeCalamity(ctx context.Context, action workload.Action) bool {
	if !n.awaitHealth(ctx) {
		return false
	}
	switch action {
	case usurper:
		return n.revokeNode(ctx, shuffled(n, n.nodes)[0])
	case restore:
		return n.restore(ctx)
	case replace:
		return n.replaceNode(ctx, shuffled(n, n.nodes)[0])
	}
	e := history.Event{Op: history.Fault, Start: n.Now(), Note: string(action), Nodes: n.nodes}
	n.logf("%s", action)
	ok := true
	switch action {
	case failingLinks:
		n.failLinks(ctx)
	case longOutage:
		ok = n.keepDown(ctx, shuffled(n, n.nodes)[0])
	case rottenNotes:
		n.rotNotes(shuffled(n, n.nodes)[0])
	default:
		ok = n.strikeOutage(ctx, action)
	}
	n.Add(e)
	return ok && n.settle(ctx) && n.expectWhole(ctx)
}

func (n *nemesis) failLinks(ctx context.Context) {
	nodes := slices.Concat(n.status.Load().WithLedgerRole("leader"), shuffled(n, n.nodes))
	if len(nodes) > len(n.nodes) {
		nodes = append(nodes[:1], without(nodes, nodes[0])...)
	}
	var links [][2]string
	for i, a := range nodes {
		for _, b := range nodes[i+1:] {
			links = append(links, [2]string{a, b})
		}
	}
	pause := func(atMost time.Duration) { clock.Sleep(ctx, time.Duration(n.calamityDraws.Int64N(int64(atMost)))) }
	var heals []func()
	for _, link := range links[:min(len(links), 2+n.calamityDraws.IntN(len(nodes)+1))] {
		n.logf("cut the link of %s", link)
		heals = append(heals, n.rig.CutLink(link[0], link[1]))
		pause(2 * shortFault)
	}
	for _, heal := range shuffled(n, heals) {
		heal()
		pause(shortFault / 2)
	}
}

func (n *nemesis) keepDown(ctx context.Context, name string) bool {
	restart := n.kill(fault.PowerLoss, name)
	defer func() { n.must(restart()) }()
	others := without(n.nodes, name)
	for range n.terms.Retained {
		// Only a passing fault, since a restart may rightly wait for the node that is down.
		n.strike(ctx, shuffled(n, passing)[0], shuffled(n, others)[:1], shortFault/2)
		n.healing.Wait()
		if !n.everyModel(func(l *load) bool { return l.calm(ctx, others) }) {
			return false
		}
	}
	return true
}

// rotNotes flips a bit in half of a node's small files, or cuts them short.
func (n *nemesis) rotNotes(name string) {
	draw, struck := n.calamityDraws, 0
	restart, err := n.rig.WhileDown(func(node devcluster.Node) error {
		return filepath.WalkDir(node.DataDir, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.IsDir() && (entry.Name() == "rounds" || entry.Name() == "member"):
				return fs.SkipDir
			case entry.IsDir() || entry.Name() == "reserve" || filepath.Dir(path) == node.DataDir || draw.IntN(2) == 0:
				return nil
			}
			data, err := os.ReadFile(path)
			if err != nil || len(data) == 0 {
				return err
			}
			if at := draw.IntN(len(data)); draw.IntN(4) == 0 {
				data = data[:at]
			} else {
				data[at] ^= 1 << draw.IntN(8)
			}
			struck++
			// The copies of this disk are links to the file, and stay sound.
			return errors.Join(os.Remove(path), os.WriteFile(path, data, 0o600))
		})
	}, name)
	n.logf("%d files of %s are damaged", struck, name)
	n.must(errors.Join(err, restart()))
}

// keepDisks copies every node's disk, so that a calamity can bring it back from before what happens next.
func (n *nemesis) keepDisks() {
	if !n.Calamities {
		return
	}
	for _, name := range n.nodes {
		kept := n.oldDisks[name]
		i := len(kept)
		if i == keptDisks {
			i = 1 + n.calamityDraws.IntN(keptDisks-1) // The oldest stays.
		} else {
			kept = append(kept, nil)
		}
		snapshot, err := n.rig.Copy(name, filepath.Join(n.cluster.Dir, "snapshots", fmt.Sprint(name, "-kept-", i)))
		n.must(err)
		kept[i], n.oldDisks[name] = snapshot, kept
	}
}

// spoilDisks gives each node one of its old disks, or now and then an empty one. They stay down until restart.
func (n *nemesis) spoilDisks(names []string) (restart func() error) {
	puts := map[string]func(dataDir string) error{}
	for _, name := range names {
		kept := n.oldDisks[name]
		i := n.calamityDraws.IntN(len(kept))
		if n.calamityDraws.IntN(2) == 0 {
			i = len(kept) - 1 // The latest is the likeliest to pass for a sound one.
		}
		puts[name] = kept[i].Restore
		if n.calamityDraws.IntN(5) == 0 {
			puts[name], i = disk.Wipe, -1
		}
		n.logf("%s gets disk %d of %d", name, i+1, len(kept))
	}
	restart, err := n.rig.WhileDown(func(node devcluster.Node) error { return puts[node.Name](node.DataDir) }, names...)
	n.must(err)
	if slices.ContainsFunc(n.nodes, func(name string) bool { return !slices.Contains(names, name) }) {
		return restart
	}
	e := history.Event{Op: history.Outage, Start: n.Now()}
	return func() error { n.Add(e); return restart() }
}

// kill keeps nodes down until restart.
func (n *nemesis) kill(action workload.Action, names ...string) (restart func() error) {
	restart, err := n.rig.Apply(action, names...)
	n.must(err)
	return restart
}

// An outage is a full stop in a round that is held up, and what the operator knows of it.
type outage struct {
	*hold
	adviser    string       // a node with a sound disk, which the operator listens to and overrides on
	gone       []string     // the nodes that the operator takes to be lost
	bringBack  func() error // starts those, once the ledger runs without them
	first      round.Number // set once the operator has given up rounds
	recordLoss func()
	// survivable is set if the cluster must need no operator, and losesPieces if two disks went within the slack.
	survivable, losesPieces bool
	// missedNothing is set if the adviser was at work until the others stopped. No round may then be given up.
	missedNothing bool
}

func (n *nemesis) strikeOutage(ctx context.Context, action workload.Action) bool {
	speak, ok := n.quieten(ctx)
	defer speak()
	o := &outage{hold: n.newHold(true), bringBack: func() error { return nil }}
	defer o.release()
	if !ok || !o.begin(ctx) || !n.awaitCopies(ctx) {
		return false
	}
	n.keepDisks()
	voters := shuffled(n, n.status.Load().WithLedgerRole("leader", "voter"))
	switch action {
	case oldDisks:
		ok = o.loseTwoDisks(ctx, voters)
	case needlessOverride:
		ok = o.overrideNeedlessly(ctx, voters)
	default:
		ok = o.strikeMajority(ctx, action, voters)
	}
	if !ok || !o.attend(ctx) {
		return false
	}
	n.must(o.bringBack())
	if !o.attendToEach(ctx) {
		return false
	}
	if o.first != 0 {
		began := n.Now()
		err := n.resume(ctx, o.first)
		o.recordLoss()
		if err != nil {
			return n.stalled(began, fmt.Sprintf("the order to resume (%v)", err))
		}
	}
	if !o.askAgain(ctx) {
		return false
	}
	o.release()
	return !o.losesPieces || o.first != 0 || o.abandonIfLost(ctx)
}

// awaitCopies returns once every node has all that it must hold, and all of the ledger.
func (n *nemesis) awaitCopies(ctx context.Context) bool {
	return n.expect(ctx, "three copies of everything", func(s *api.Status) bool {
		return isWhole(s, n.nodes) && !slices.ContainsFunc(s.Nodes, func(node api.NodeStatus) bool {
			return node.Down && slices.Contains(n.nodes, string(node.Name))
		})
	}) && n.awaitLedger(ctx, n.nodes...)
}

// awaitLedger returns once each of some nodes has given a status, for which it must have caught up with the ledger.
func (n *nemesis) awaitLedger(ctx context.Context, names ...string) bool {
	left := slices.Clone(names)
	return n.await(ctx, fmt.Sprint(names, " to follow the ledger"), func() bool {
		left = slices.DeleteFunc(left, func(name string) bool { return n.givesStatus(ctx, name, callLimit) })
		return len(left) == 0
	})
}

func (o *outage) loseTwoDisks(ctx context.Context, voters []string) bool {
	if !o.fill(ctx) || !clock.Sleep(ctx, slack) || !o.awaitCopies(ctx) {
		return false
	}
	o.adviser, o.survivable, o.missedNothing = voters[2], len(voters) >= 5, true
	power := o.kill(fault.PowerLoss, o.nodes...)
	comeBack := o.kill(workload.Kill, o.adviser)
	o.must(errors.Join(o.spoilDisks(voters[:2])(), power()))
	clock.Sleep(ctx, lateBy)
	o.must(comeBack())
	return true
}

func (o *outage) overrideNeedlessly(ctx context.Context, voters []string) bool {
	o.adviser = voters[0]
	o.tell([]string{o.adviser}, "override", "--gone", voters[1], "--disks-are-current")
	if !o.fill(ctx) || !o.awaitCopies(ctx) {
		return false
	}
	power := o.kill(fault.PowerLoss, o.nodes...)
	o.override(true)
	// The runbook has the node with the override start first.
	others := o.kill(workload.Kill, without(o.nodes, o.adviser)...)
	o.must(power())
	isWaiting := func() bool { return strings.Contains(o.advice(ctx, o.adviser), "no answer") }
	isUp := o.await(ctx, o.adviser+" to start", isWaiting)
	o.must(others())
	return isUp
}

// strikeMajority keeps as many voters as it can from hearing of some receipts, and then strikes those that have.
func (o *outage) strikeMajority(ctx context.Context, action workload.Action, voters []string) bool {
	behind, majority := voters[:(len(voters)-1)/2], voters[(len(voters)-1)/2:]
	last, running := majority[0], slices.Clone(o.nodes)
	running = slices.DeleteFunc(running, func(name string) bool { return slices.Contains(behind, name) })
	o.logf("%v are behind", behind)
	catchUp := o.kill(workload.Kill, behind...)
	losesAll := action == lostMajority || action == goneMajority
	if !o.fill(ctx) || losesAll && o.calamityDraws.IntN(2) == 0 && !o.moveOn(ctx) || !o.awaitLedger(ctx, last) {
		return false
	}
	power := o.kill(fault.PowerLoss, running...)
	comeBack := func() error { return nil }
	o.adviser, o.losesPieces = behind[0], len(majority) > 2
	switch action {
	case lastWitness:
		o.adviser, comeBack = last, o.kill(workload.Kill, last)
		o.must(o.spoilDisks(majority[1:])())
	case hastyOverride:
		o.gone, o.losesPieces, comeBack = majority[1:], false, o.kill(workload.Kill, last)
		o.bringBack = o.kill(workload.Kill, o.gone...)
		o.override(false)
	case goneMajority:
		o.gone, o.bringBack = running, o.kill(workload.Kill, running...)
		o.override(false)
	case lostMajority:
		// Only two lose their stores too, or a result that had published long before could be lost.
		restart, err := o.rig.WhileDown(fault.WipeLedger, running...)
		o.must(errors.Join(err, o.kill(workload.Wipe, majority[:2]...)(), restart()))
	}
	o.must(errors.Join(power(), catchUp()))
	if !losesAll {
		clock.Sleep(ctx, lateBy)
	}
	o.must(comeBack())
	return true
}

// override restarts the adviser with an override or, if some nodes are gone, all that are left.
// Unless it gives up rounds, no disk is old.
func (o *outage) override(givesUpRounds bool) {
	args, told := []string{"override"}, []string{o.adviser}
	if len(o.gone) > 0 {
		args = append(args, "--gone", strings.Join(o.gone, ","))
		told = slices.DeleteFunc(slices.Clone(o.nodes), func(name string) bool { return slices.Contains(o.gone, name) })
	}
	if givesUpRounds {
		o.first, o.recordLoss = o.giveUpRounds(o.hold)
		args = append(args, o.permitted(o.first)...)
		o.Add(history.Event{Op: history.Fault, Start: o.Now(), Note: string(lossyOverride), Nodes: told})
	} else {
		args = append(args, "--disks-are-current")
	}
	o.tell(told, args...)
}

func (o *outage) tell(names []string, args ...string) {
	o.logf("%v: %s", names, strings.Join(args, " "))
	restart, err := o.rig.WhileDown(o.onNode(args...), names...)
	o.must(errors.Join(err, restart()))
}

// advice returns why a node is not ready, if it says so at once.
func (o *outage) advice(ctx context.Context, name string) string {
	ctx, cancel := context.WithTimeout(ctx, probeLimit)
	defer cancel()
	node, err := o.cluster.Node(name)
	o.must(err)
	return fmt.Sprint(node.Ready(ctx))
}

var (
	silentNodes    = regexp.MustCompile(`no answer from ([^:]*):`)
	otherOverrider = regexp.MustCompile(`waiting for (\S+), which an operator has told to override`)
	unheardNodes   = regexp.MustCompile(`told it who is revoked, and there is no answer from ([^:]*):`)
)

// attend returns once the ledger runs. The operator gives up rounds if the adviser keeps saying that it must.
func (o *outage) attend(ctx context.Context) bool {
	limited, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	began, since, advice := o.Now(), o.Now(), ""
	for clock.Sleep(limited, time.Second/4) {
		o.must(o.rig.Revive())
		asking, cancel := context.WithTimeout(limited, time.Second+(o.Now()-began)/8)
		_, err := o.Operator.Status(asking)
		cancel()
		if err == nil {
			return true
		}
		if limited.Err() == nil {
			advice = o.advice(limited, o.adviser)
		}
		if match := otherOverrider.FindStringSubmatch(advice); match != nil {
			o.adviser = match[1]
		}
		isAdvised := strings.Contains(advice, "--first-round") && !strings.Contains(advice, "--disks-are-current") &&
			!o.survivable && o.first == 0
		if match := silentNodes.FindStringSubmatch(advice); match != nil {
			for name := range strings.SplitSeq(match[1], ", ") {
				isAdvised = isAdvised && slices.Contains(o.gone, name)
			}
		}
		if !isAdvised {
			since = o.Now()
		} else if o.Now()-since > adviceTakes {
			o.logf("%s says: %s", o.adviser, advice)
			if o.missedNothing {
				o.tell([]string{o.adviser}, "override", "--missed-nothing")
				o.survivable = true
			} else {
				o.override(true)
			}
		}
	}
	return o.stalled(began, fmt.Sprintf("the ledger to run again, while %s says: %s", o.adviser, advice))
}

// attendToEach returns once every node has caught up. One with an old or empty disk may
// keep asking after nodes that were lost for good long ago, and is then told that they are gone.
func (o *outage) attendToEach(ctx context.Context) bool {
	left, since := slices.Clone(o.nodes), o.Now()
	return o.await(ctx, "every node to catch up", func() bool {
		o.must(o.rig.Revive())
		left = slices.DeleteFunc(left, func(name string) bool {
			advice := o.advice(ctx, name)
			match := unheardNodes.FindStringSubmatch(advice)
			if match != nil && o.Now()-since > adviceTakes {
				if gone := strings.Split(match[1], ", "); !slices.ContainsFunc(gone, o.isPresent) {
					o.tell([]string{name}, "override", "--gone", strings.Join(gone, ","))
					since = o.Now()
				}
			}
			return o.givesStatus(ctx, name, time.Second+(o.Now()-since)/8)
		})
		return len(left) == 0
	})
}

func (n *nemesis) isPresent(name string) bool { return slices.Contains(n.nodes, name) }

func (n *nemesis) givesStatus(ctx context.Context, name string, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := n.Operator.Conn(round.NodeName(name)).Status(ctx)
	return err == nil
}

// abandonIfLost waits for the held rounds to end, and gives up one of which the status says that it cannot.
// Its banks have by now shown that the ledger still has their receipts.
func (o *outage) abandonIfLost(ctx context.Context) bool {
	return o.awaitAll(ctx, "the round to end, or to be called lost", func(r *heldRound) bool {
		asking, cancel := context.WithTimeout(ctx, o.Patience)
		defer cancel()
		s, err := r.play.Operator.Status(asking)
		lacks := func(node api.NodeStatus) bool { return node.Health != nil && len(node.Health.Lacking) > 0 }
		// The status may still hope for a node: "unless node-2 comes back".
		if err == nil && s.NewestRound == r.play.Number && s.Blocked && slices.ContainsFunc(s.Nodes, lacks) &&
			!slices.ContainsFunc(strings.Fields(s.Why), o.isPresent) {
			o.logf("the status says: %s", s.Why)
			o.Add(history.Event{Op: history.Fault, Start: o.Now(), Note: string(lostPieces), Nodes: o.nodes})
			(&turn{play: r.play}).orderAbandon(asking)
		}
		return r.play.Over.Err() != nil
	})
}

// usurp has a revoked node forget that, and found a ledger of its own in a far later epoch.
// One honest node after another then restarts within its reach.
func (n *nemesis) usurp(ctx context.Context, revoked string) bool {
	e := history.Event{Op: history.Fault, Start: n.Now(), Note: string(usurper), Nodes: []string{revoked}}
	n.logf("%s %s", usurper, revoked)
	kept := n.oldDisks[revoked]
	var others []string
	for _, node := range n.cluster.Nodes() {
		others = append(others, node.Name)
	}
	args := []string{"override", "--gone", strings.Join(without(others, revoked), ",")}
	reconnect := n.kill(workload.Isolate, revoked)
	restart, err := n.rig.WhileDown(func(node devcluster.Node) error {
		override := n.onNode(append(args, n.permitted(highestFirstRound)...)...)
		return errors.Join(kept[len(kept)-1].Restore(node.DataDir), override(node))
	}, revoked)
	n.must(errors.Join(err, restart()))
	clock.Sleep(ctx, lateBy)
	for i, name := range shuffled(n, n.nodes)[:2] {
		restart := n.kill([]workload.Action{workload.Kill, workload.Wipe}[i], name)
		n.must(errors.Join(reconnect(), restart()))
		if !n.settle(ctx) || !n.expectWhole(ctx) {
			return false
		}
	}
	n.Add(e)
	return true
}
