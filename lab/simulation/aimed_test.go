package simulation

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// aims has a scenario for each planted bug that ordinary seeds meet only by luck. Any change to the
// node reshuffles those seeds, so these scenarios wait for the moment that the bug needs.
var aims = []struct {
	bug, verdict string
	scenario     func(seed uint64) Scenario
	event        string
}{
	{"found pledge counts as synced", "pledge is not durable", pledgesAreNotSynced, "pledge's sync failed"},
	{"damaged sum supersedes", "deleted what is needed", newerSumRots, "newer sum found rotten"},
	{"unverified read", "that was not published", resultsRot, "rotten results asked for"},
	{"old piece is not checked", "receipt without two durable copies", pieceRotsBeforeItsAck, "new piece rotted"},
	{"report outlives restart", "with too few copies", reporterLosesItsDisk, "reporter joined again"},
	{"deletes before its log", "deleted on a write that may be lost", logsLag, "covered piece deleted"},
	{"signs before its log", "signed on a write that may be lost", logsLag, "log awaited"},
}

const aimedSeeds = 8

func TestAimedFaultsBreakNoPromise(t *testing.T) {
	for _, aim := range aims {
		t.Run(aim.event, func(t *testing.T) { playSeeds(t, 3, aim.scenario, aim.event) })
	}
}

func TestPlantedRareBugsAreCaught(t *testing.T) {
	for i, aim := range aims {
		t.Run(aim.bug, func(t *testing.T) {
			plant(t, aim.bug)
			for seed := range uint64(aimedSeeds) {
				if o := play(t, aim.scenario(seed), nil); strings.Contains(o.Violation, aim.verdict) {
					t.Logf("seed %d: %s", seed, o.Violation)
					checkReplay(t, seed, o, fmt.Sprint("-aim=", i))
					return
				}
			}
			t.Errorf("none of %d seeds ended in %q", aimedSeeds, aim.verdict)
		})
	}
}

// onlyFault is a list of one fault, which strikes once and may take its time.
func onlyFault(name string, play func(*world, dice)) []Fault {
	var once sync.Once
	return []Fault{{name, func(w *world, _ *machine, d dice, _ time.Duration) {
		once.Do(func() { w.spawn(func() { play(w, d) }) })
	}}}
}

// pledgesAreNotSynced leaves each holder's first pledge visible and not durable. The nodes must ask again.
func pledgesAreNotSynced(seed uint64) Scenario {
	s := withHolderFaults(seed)
	s.Nodes, s.StormRounds, s.Mischief, s.FaultGap = 3, 1, 0, s.Latency
	s.Faults = onlyFault("pledges are not synced", func(w *world, _ dice) {
		for _, m := range w.panel.seats {
			m.disk.failsPledgeSync = true
		}
	})
	return s
}

// longRound is a calm round on three nodes, whose banks come over many seconds.
func longRound(seed uint64) Scenario {
	s := calm(seed)
	s.Nodes, s.UsedRounds, s.Mischief, s.Weights = 3, 0, 0, slices.Repeat([]uint64{1}, 9)
	s.Latency, s.FaultGap, s.StormRounds, s.StormLength = 2*time.Millisecond, 300*time.Millisecond, 1, 2*time.Minute
	s.Settings.Manual, s.Settings.Quorum, s.Settings.Deadline = false, len(s.Weights), 30*time.Second
	return s
}

// logsLag has nodes see each write well before their logs have it, while they are killed, paused and cut off.
func logsLag(seed uint64) Scenario {
	s := longRound(seed)
	s.LogLag, s.PushBytes, s.FaultGap, s.StormRounds = 700*time.Millisecond, int64(seed%2)-1, 4*time.Second, 2
	s.Weights, s.Settings.Quorum, s.Settings.RetainRounds = s.Weights[:5], 5, 1
	s.Faults = slices.DeleteFunc(slices.Clone(Faults), func(f Fault) bool {
		return !slices.Contains([]string{"kill", "pause", "partition"}, f.Name)
	})
	return s
}

// newerSumRots takes one of three nodes away once all have signed a partial sum, so that the others
// keep that sum beside their next. The newer one then rots on a node, which reads it.
func newerSumRots(seed uint64) Scenario {
	s := longRound(seed)
	s.Faults = onlyFault("newer sum rots", func(w *world, d dice) {
		m, place := w.machines[0], round.GroupShard{GroupID: round.GroupID{Round: 1}}
		sums := func() []*item { return w.oracle.history(1).sums[place] }
		if !w.await(time.Minute, func() bool { return slices.ContainsFunc(sums(), w.oracle.isSignedThrice) }) {
			return
		}
		w.restart(w.machines[2], time.Minute)
		isNewer := func(sum *item) bool { return len(w.oracle.signersOf(sum)) == 2 && m.drive.keeps(sum.hash) }
		if !w.await(time.Minute, func() bool { return slices.ContainsFunc(sums(), isNewer) }) {
			return
		}
		store := m.process.node.Blobs
		hash := store.Partial(place).Hash
		for _, name := range m.drive.durable.names() {
			if slices.Contains(m.drive.durable[name].items, w.oracle.items[partialID(hash)]) {
				w.rotFile(m, name, d)
				break
			}
		}
		var err error
		w.unlocked(func() { _, err = store.Load(blobs.Shard{Round: 1}.Partial(hash), nil) })
		if err != nil {
			w.note("newer sum found rotten", m.name, "")
		}
	})
	return s
}

// resultsRot has readers ask a node for results that rotted while it was down.
func resultsRot(seed uint64) Scenario {
	s := longRound(seed)
	s.Weights, s.Settings.Quorum, s.Settings.RetainRounds, s.StormRounds, s.SumBytes = s.Weights[:2], 2, 12, 2, 0
	s.Faults = onlyFault("results rot", func(w *world, d dice) {
		m := w.machines[0]
		if !w.await(time.Minute, func() bool { r := w.oracle.state.Rounds[1]; return r != nil && r.Phase == round.Retired }) {
			return
		}
		for _, name := range m.filesOf(aResult) {
			w.rotFile(m, name, d)
		}
		w.restart(m, w.Latency)
		if w.sleep(w.ctx, time.Second) {
			w.note("rotten results asked for", m.name, "")
			w.newClient("reader").readShardsOf(m)
		}
	})
	return s
}

// pieceRotsBeforeItsAck restarts a node with a rotten piece that a bank will send again. Only one other node works.
func pieceRotsBeforeItsAck(seed uint64) Scenario {
	s := longRound(seed)
	s.Faults = onlyFault("piece rots before its ack", func(w *world, d dice) {
		m := w.machines[0]
		if !w.await(time.Minute, func() bool { return len(w.oracle.history(1).updates) > 0 }) {
			return
		}
		w.restart(w.machines[2], 40*time.Second)
		for old := m.filesOf(aPiece); w.stormy && w.sleep(w.ctx, w.Latency/4); {
			for _, name := range m.filesOf(aPiece) {
				if !slices.Contains(old, name) && m.drive.durable[name].items[0].receipts == 0 {
					w.note("new piece rotted", m.name, name)
					w.rotFile(m, name, d)
					w.restart(m, w.Latency)
					return
				}
			}
		}
	})
	return s
}

// reporterLosesItsDisk empties the disk of one of the two nodes that published a round. It joins again, and
// loses the ledger before it can correct its report. The third node, which was away, then makes its own.
func reporterLosesItsDisk(seed uint64) Scenario {
	s := longRound(seed)
	s.Weights, s.Settings.Quorum, s.Settings.RetainRounds, s.StormRounds = s.Weights[:3], 3, 12, 2
	s.Faults = onlyFault("reporter loses its disk", func(w *world, _ dice) {
		m, third := w.machines[0], w.machines[2]
		incarnation := func() any { node, _ := w.oracle.state.Node(m.record.Name); return node.Incarnation }
		if !w.await(time.Minute, func() bool { return len(w.oracle.history(1).updates) > 0 }) {
			return
		}
		third.kill()
		defer w.after(0, func() { w.boot(third) })
		before := incarnation()
		if !w.await(time.Minute, func() bool { return w.oracle.state.Latest > 0 }) || !w.sleep(w.ctx, time.Second) {
			return
		}
		w.swapDisk(m, files{}, w.Latency)
		if w.await(time.Minute, func() bool { return incarnation() != before }) {
			w.note("reporter joined again", m.name, "")
			w.cut(link{m.name, theLedger}, 10*time.Second)
			w.extend(&m.drive.hungUntil, 10*time.Second)
		}
	})
	return s
}

func (m *machine) filesOf(kind string) []string {
	return slices.DeleteFunc(m.drive.durable.names(), func(name string) bool {
		return !slices.ContainsFunc(m.drive.durable[name].items, func(it *item) bool { return it.kind == kind })
	})
}
