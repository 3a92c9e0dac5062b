package client_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	snapshots "github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

var keptSeeds = flag.Uint64("kept-seeds", 3, "how many seeds TestEveryRetainedRoundCanBeRebuilt plays")

// keeping plays a model of differences at random, beside a plain account of what the cluster owes.
type keeping struct {
	*training
	dice    *rand.Rand
	retain  int
	results map[round.Number]*client.Aggregate
	pinned  map[round.Number]bool
	// floor is the oldest round that a lower retention has not yet let go.
	floor round.Number
}

func TestEveryRetainedRoundCanBeRebuilt(t *testing.T) {
	for seed := range *keptSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			spec := specOfDifferences(4, 0)
			spec.Nodes, spec.Federation.RetainRounds = specOf(5, 0, 0).Nodes, 6
			inTraining(t, spec, func(training *training) {
				w := &keeping{
					training: training, dice: rand.New(rand.NewPCG(seed, 86)), retain: 6,
					results: map[round.Number]*client.Aggregate{}, pinned: map[round.Number]bool{},
				}
				w.train()
				steps := []func() string{
					w.train, w.train, w.train, w.goBackAtRandom, w.goBackAtRandom, w.pinOne, w.unpinOne, w.changeRetention,
					w.drainAKeeper, w.loseDisks, w.rotSnapshots, w.goBackInAHurry,
				}
				for range 14 {
					w.Log(steps[w.dice.IntN(len(steps))]())
					w.settle()
					w.checkRebuilds()
				}
			})
		})
	}
}

func (w *keeping) train() string {
	for range 1 + w.dice.IntN(4) {
		w.within(time.Minute, "an open round", func(s *rules.State) bool { return s.Current() != nil })
		n := w.state().Newest
		w.results[n] = w.round(uint64(n), 0, 1, 2)
	}
	return fmt.Sprint("trained up to round ", w.after)
}

// owed lists the base, the pinned rounds and those within the retention.
func (w *keeping) owed() []round.Number {
	all := slices.Sorted(maps.Keys(w.results))
	w.floor = max(w.floor, all[max(len(all)-w.retain, 0)])
	return slices.DeleteFunc(all, func(n round.Number) bool { return n < w.floor && !w.pinned[n] && uint64(n) != w.after })
}

// recorded lists the rounds that the nodes would accept an order for.
func (w *keeping) recorded() []round.Number {
	s := w.state()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.results)), func(n round.Number) bool { return s.Rounds[n] == nil })
}

func anyOf[T any](dice *rand.Rand, all []T) T { return all[dice.IntN(len(all))] }

func (w *keeping) goBackAtRandom() string {
	n := anyOf(w.dice, w.recorded())
	if err := w.revert(n); err != nil {
		w.Fatalf("the revert to round %d is refused: %v", n, err)
	}
	w.goBack(w.results[n], 0, 1, 2)
	return fmt.Sprint("reverted to round ", n)
}

// goBackInAHurry gives the keepers no time between the rounds, the revert and the death of two of them.
func (w *keeping) goBackInAHurry() string {
	w.train()
	n := anyOf(w.dice, w.owed())
	must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{Revert: n}))
	names := w.keepers()[:2]
	w.stop(string(names[0]), string(names[1]))
	must.Do(os.RemoveAll(w.stateOf(0, "")))
	w.goBack(w.results[n], 0, 1, 2)
	w.start(string(names[0]))
	w.start(string(names[1]))
	return fmt.Sprint("trained, reverted to round ", n, ", and stopped ", names)
}

func (w *keeping) pinOne() string {
	n := anyOf(w.dice, w.recorded())
	w.pin(n)
	w.pinned[n] = true
	return fmt.Sprint("pinned round ", n)
}

func (w *keeping) unpinOne() string {
	if len(w.pinned) == 0 {
		return w.pinOne()
	}
	n := anyOf(w.dice, slices.Sorted(maps.Keys(w.pinned)))
	must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{Unpin: n}))
	delete(w.pinned, n)
	return fmt.Sprint("unpinned round ", n)
}

func (w *keeping) changeRetention() string {
	w.retain = anyOf(w.dice, []int{1, 2, 4, 6, 8})
	must.Get(operate.Amend(w.Context(), w.operator, policy.Amendment{RetainRounds: &w.retain, ExpireNow: true}))
	return fmt.Sprint("retained ", w.retain)
}

func (w *keeping) keepers() []round.NodeName {
	keepers := must.Get(w.operator.BaseKeepers(w.Context()))
	w.dice.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	return keepers
}

func (w *keeping) empty(names ...round.NodeName) {
	for _, name := range names {
		w.stop(string(name))
		must.Do(os.RemoveAll(w.diskOf(string(name))))
	}
	for _, name := range names {
		w.start(string(name))
	}
}

func (w *keeping) drainAKeeper() string {
	name := w.keepers()[0]
	if waiting := w.drain(name); waiting != "" {
		w.Fatalf("the drain of %s does not end: %s", name, waiting)
	}
	w.empty(name)
	w.checkRebuilds()
	must.Get(operate.SetDraining(w.Context(), w.operator, name, false))
	return fmt.Sprint("drained and emptied ", name)
}

func (w *keeping) loseDisks() string {
	names := w.keepers()[:2]
	w.empty(names...)
	return fmt.Sprint("emptied ", names)
}

// rotSnapshots spoils every file of two keepers' snapshots, pins included.
func (w *keeping) rotSnapshots() string {
	names := w.keepers()[:2]
	for _, name := range names {
		for _, path := range must.Get(filepath.Glob(filepath.Join(w.diskOf(string(name)), snapshots.FolderName, "*", "*"))) {
			must.Do(os.WriteFile(path, []byte("rot"), 0o600))
		}
	}
	return fmt.Sprint("rotted ", names)
}

// settle waits until a disk may be taken away.
func (w *keeping) settle() {
	time.Sleep(8 * time.Second)
	w.within(time.Minute, "the repairs", func(s *rules.State) bool {
		return !slices.ContainsFunc(s.Nodes, func(node round.Node) bool {
			n := w.node(string(node.Name))
			return n.keeper.Unfinished()+n.Status.Health().Unfinished > 0
		})
	})
}

func (w *keeping) checkRebuilds() {
	w.Helper()
	recorded, owed := w.recorded(), w.owed()
	for _, n := range owed {
		if !slices.Contains(recorded, n) {
			w.Fatalf("round %d has expired, although the cluster owes %v", n, owed)
		}
	}
	for _, n := range recorded {
		must.Do(os.RemoveAll(w.stateOf(3, "")))
		a, err := w.bank(3).Fetch(w.Context(), uint64(n), 0)
		if err == nil && bytes.Equal(model.Memory(a.Values), model.Memory(w.results[n].Values)) {
			continue
		}
		if w.state().Rounds[n] != nil {
			w.Fatalf("a new bank does not get round %d of %v: %v", n, recorded, cmp.Or(err, fmt.Errorf("other values")))
		}
	}
}

func TestTheBaseOutlivesItsPin(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		w.round(1, 0, 1, 2)
		good := w.round(2, 0, 1, 2)
		for n := uint64(3); n <= 10; n++ {
			w.round(n, 0, 1, 2)
			time.Sleep(5 * time.Second)
			if n == 3 {
				w.pin(2)
			}
		}
		must.Do(w.revert(2))
		must.Get(operate.Order(w.Context(), w.operator, policy.Instruction{Unpin: 2}))
		time.Sleep(time.Minute)
		w.goBack(good, 0, 1, 2)
	})
}

func TestTheRoundsBetweenTwoSnapshotsExpireTogether(t *testing.T) {
	spec := specOfDifferences(3, 0)
	spec.Federation.RetainRounds = 8
	inTraining(t, spec, func(w *training) {
		for n := uint64(1); n <= 22; n++ {
			w.round(n, 0, 1, 2)
			time.Sleep(5 * time.Second)
			if rounds, kept := len(w.state().Rounds)-1, len(w.chunksAt("node-0", 0)); rounds > 8+8/2 || kept > 3 {
				w.Fatalf("after round %d the nodes keep %d rounds and %d snapshots", n, rounds, kept)
			}
		}
		if got := w.warningsOfKeepers(); got != "" {
			w.Errorf("the status warns %q", got)
		}
	})
}

func TestTheStatusNamesRoundsThatNoSnapshotLeadsTo(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		first := must.Get(w.operator.HeldBaseAt(w.Context(), must.Get(w.operator.BaseKeepers(w.Context()))[0])).Tag
		for n := uint64(1); n <= 4; n++ {
			w.round(n, 0, 1, 2)
			time.Sleep(5 * time.Second)
		}
		for node := range 3 {
			must.Do(os.Remove(filepath.Join(w.diskOf(nodeName(node)), snapshots.FolderName, first.String(), "0")))
		}
		if got := w.warningsOfKeepers(); !strings.Contains(got, "that leads to round 1.") {
			w.Errorf("the status warns %q", got)
		}
		if err := w.revert(1); err == nil {
			w.Error("the model was reverted to a round that nobody can rebuild")
		}
		for node := range 3 {
			if w.node(nodeName(node)).keeper.Unfinished() > 0 {
				w.Errorf("node %d waits for a snapshot that is lost", node)
			}
		}
	})
}

func TestNoDiskIsSafeWhileAnOlderSnapshotLacksACopy(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		for n := uint64(1); n <= 4; n++ {
			w.round(n, 0, 1, 2)
			time.Sleep(5 * time.Second)
		}
		resume := w.withoutCopying()
		older := must.Get(w.operator.HeldBaseAt(w.Context(), "node-0")).Former[0]
		must.Do(os.Remove(filepath.Join(w.diskOf("node-0"), snapshots.FolderName, older.String(), "0")))
		time.Sleep(10 * time.Second)
		if w.node("node-0").keeper.Unfinished() == 0 {
			w.Error("the node says that it has all that it must")
		}
		resume()
		time.Sleep(10 * time.Second)
		if _, err := w.node("node-0").keeper.Chunk(older, 0); err != nil || w.node("node-0").keeper.Unfinished() > 0 {
			w.Errorf("it has not got the snapshot back: %v", err)
		}
	})
}

func TestABackupHasTheOlderSnapshotsOfTheLastKeeperOrSaysThatItLacksThem(t *testing.T) {
	spec := specOfDifferences(3, 0)
	spec.Nodes = specOf(5, 0, 0).Nodes
	inTraining(t, spec, func(w *training) {
		for n := uint64(1); n <= 4; n++ {
			w.round(n, 0, 1, 2)
			time.Sleep(5 * time.Second)
		}
		keepers := must.Get(w.operator.BaseKeepers(w.Context()))
		older := must.Get(w.operator.HeldBaseAt(w.Context(), keepers[0])).Former[0]
		for _, isWithheld := range []bool{false, true} {
			w.intercept(func(e *exchange) {
				isOfBase, isLast := strings.Contains(e.URL.Path, "/base"), e.URL.Hostname() == string(keepers[0])
				if !isOfBase || isLast && !(isWithheld && strings.Contains(e.URL.Path, older.String())) {
					e.deliver()
				}
			})
			made := must.Get(backup.From(w.operator).Backup(w.Context(), w.TempDir()))
			saysSo := strings.Contains(strings.Join(made.Warnings, " "), "for the rounds [1]")
			if hasIt := len(made.FormerBases) == 1; hasIt == isWithheld || saysSo != isWithheld {
				w.Errorf("the backup has %d older snapshots, and warns %q", len(made.FormerBases), made.Warnings)
			}
		}
	})
}

func TestADrainOfADeadKeeperWaitsOnlyForASnapshotThatItMayHave(t *testing.T) {
	for name, wasLostBefore := range map[string]bool{"it has the last copy": false, "none had one, as after an upgrade": true} {
		t.Run(name, func(t *testing.T) {
			spec := specOfDifferences(3, 0)
			spec.Nodes = specOf(5, 0, 0).Nodes
			inTraining(t, spec, func(w *training) {
				for n := uint64(1); n <= 4; n++ {
					w.round(n, 0, 1, 2)
					time.Sleep(5 * time.Second)
				}
				keepers := must.Get(w.operator.BaseKeepers(w.Context()))
				older := must.Get(w.operator.HeldBaseAt(w.Context(), keepers[0])).Former[0]
				lose := func(names []round.NodeName) {
					for _, name := range names {
						must.Do(os.RemoveAll(filepath.Join(w.diskOf(string(name)), snapshots.FolderName, older.String())))
					}
					time.Sleep(10 * time.Second)
				}
				if wasLostBefore {
					lose(keepers)
				}
				w.stop(string(keepers[0]))
				lose(keepers[1:])
				if waiting := w.drain(keepers[0]); wasLostBefore && waiting != "" ||
					!wasLostBefore && !strings.Contains(waiting, "the snapshot for round 1") {
					w.Errorf("the drain waits for %q", waiting)
				}
			})
		})
	}
}

// A keeper that is slow to look again would let the rounds before such a snapshot expire, were the retention lowered.
func TestALongerRetentionDeletesNoSnapshot(t *testing.T) {
	spec := specOfDifferences(3, 0)
	spec.Federation.RetainRounds = 6
	inTraining(t, spec, func(w *training) {
		for n := uint64(1); n <= 7; n++ {
			w.round(n, 0, 1, 2)
			time.Sleep(5 * time.Second)
		}
		before := w.chunksAt("node-0", 0)
		must.Get(operate.Amend(w.Context(), w.operator, policy.Amendment{RetainRounds: new(60)}))
		time.Sleep(10 * time.Second)
		if after := w.chunksAt("node-0", 0); len(before) != 3 || !slices.Equal(before, after) {
			w.Errorf("the node had %d snapshots, and has %d", len(before), len(after))
		}
	})
}
