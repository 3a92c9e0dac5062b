package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/httpapi"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	snapshots "github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

func (w *world) chunksAt(node round.NodeName, chunk int) []string {
	return must.Get(filepath.Glob(filepath.Join(w.diskOf(string(node)), snapshots.FolderName, "*", fmt.Sprint(chunk))))
}

func (w *world) rotChunk(node round.NodeName, chunk int) {
	must.Do(os.WriteFile(w.chunksAt(node, chunk)[0], []byte("rot"), 0o600))
}

// withoutCopying keeps nodes from reading each other's snapshots, until resume is called.
func (w *world) withoutCopying() (resume func()) {
	var isResumed atomic.Bool
	w.intercept(func(e *exchange) {
		e.deliver()
		if e.from.Role == identity.Node && strings.Contains(e.URL.Path, "/base/") && !isResumed.Load() {
			e.refuse(refusal.New(refusal.Unavailable, "the link is down"))
		}
	})
	return func() { isResumed.Store(true) }
}

// drain says what a node's drain still waits for after a minute, or returns "".
func (w *world) drain(name round.NodeName) string {
	must.Get(operate.SetDraining(w.Context(), w.operator, name, true))
	time.Sleep(time.Minute)
	state, holdings := w.state(), map[round.NodeName]round.Holding{}
	for _, other := range state.UsableNodes() {
		node, _ := state.Node(other)
		k := w.nodeKit(string(other))
		holdings[other] = *must.Get(memoryPeers{k.Credentials, w.networkOf(k)}.to(node).Holding(w.Context()))
	}
	return state.StillNeeded(name, rules.Handover{Holdings: holdings})
}

func TestADrainWaitsUntilEveryKeeperHasASoundSnapshot(t *testing.T) {
	spec := specOfDifferences(3, 0)
	spec.Nodes = specOf(4, 0, 0).Nodes
	inTraining(t, spec, func(w *training) {
		time.Sleep(10 * time.Second)
		keepers, resume := must.Get(w.operator.BaseKeepers(w.Context())), w.withoutCopying()
		w.rotChunk(keepers[1], 0)
		w.rotChunk(keepers[2], 0)
		if waiting := w.drain(keepers[0]); !strings.Contains(waiting, "snapshot") {
			w.Fatalf("promise 10: the drain of the only sound snapshot waits for %q", waiting)
		}
		resume()
		if waiting := w.drain(keepers[0]); waiting != "" {
			w.Fatalf("the drain does not end: %s", waiting)
		}
		w.stop(string(keepers[0]))
		w.round(1, 0, 1, 2)
	})
}

func TestADrainWaitsForAStoppedNodeThatMayHaveTheLastSnapshot(t *testing.T) {
	spec := specOfDifferences(4, 0)
	spec.Nodes = specOf(4, 0, 0).Nodes
	inTraining(t, spec, func(w *training) {
		w.round(1, 0, 1, 2)
		keepers := must.Get(w.operator.BaseKeepers(w.Context()))
		w.stop(string(keepers[0]))
		w.rotChunk(keepers[1], 0)
		w.rotChunk(keepers[2], 0)
		if waiting := w.drain(keepers[0]); !strings.Contains(waiting, "lacks the snapshot") {
			w.Fatalf("promise 10: the drain of the only sound snapshot waits for %q", waiting)
		}
		w.start(string(keepers[0]))
		if waiting := w.drain(keepers[0]); waiting != "" {
			w.Fatalf("the drain does not end: %s", waiting)
		}
		w.stop(string(keepers[0]))
		w.joins(3)
	})
}

func TestSnapshotsThatHaveRottedInDifferentChunksMendEachOther(t *testing.T) {
	spec := specOfDifferences(3, 0)
	spec.Federation.Model = model.Flat(3 * snapshots.ChunkBytes / 4)
	inMemory(t, spec, func(w *world) {
		must.Do(w.giveFirstBase(model.Zeros{}))
		keepers := must.Get(w.operator.BaseKeepers(w.Context()))
		for chunk, node := range keepers {
			w.rotChunk(node, chunk)
		}
		time.Sleep(20 * time.Second)
		for chunk, node := range keepers {
			held := must.Get(w.operator.HeldBaseAt(w.Context(), node))
			if _, err := w.operator.Conn(node).BaseChunk(w.Context(), held.Tag, chunk); err != nil || !held.IsSound() {
				w.Errorf("promise 10: %s has not got chunk %d again: %v", node, chunk, err)
			}
		}
	})
}

func TestASnapshotThatNobodyCanMendGivesWayToAnOlderOne(t *testing.T) {
	inTraining(t, specOfDifferences(4, 0), func(w *training) {
		resume := w.withoutCopying()
		for n := uint64(1); n <= 3; n++ {
			w.round(n, 0, 1, 2)
		}
		renewed := must.Get(w.operator.BaseKeepers(w.Context()))[0]
		if held := must.Get(w.operator.HeldBaseAt(w.Context(), renewed)); held.Round != 3 {
			w.Fatalf("%s has the snapshot of round %d", renewed, held.Round)
		}
		w.rotChunk(renewed, 0)
		resume()
		time.Sleep(20 * time.Second)
		if held := must.Get(w.operator.HeldBaseAt(w.Context(), renewed)); !held.IsSound() {
			w.Errorf("promise 11: %s is left with %+v", renewed, held)
		}
		w.joins(3)
	})
}

func TestNothingCountsOnAFirstSnapshotThatLacksItsCopies(t *testing.T) {
	inMemory(t, specOfDifferences(3, 0), func(world *world) {
		w := &training{world: world, base: initialWeights()}
		count := func() (copies, unfinished int) {
			for i := range 3 {
				copies += len(w.chunksAt(round.NodeName(nodeName(i)), 0))
				unfinished += w.node(nodeName(i)).api.(*httpapi.Server).Keeper.Unfinished()
			}
			return copies, unfinished
		}
		for bank := range 3 {
			u := client.Update{Round: 1, Source: initialWeights(), Parameters: len(w.base)}
			must.Do(w.bank(bank).GiveBase(w.Context(), u))
		}
		time.Sleep(10 * time.Second)
		resume := w.withoutCopying()
		w.expectAll(1, w.sendAll(1, 0, 1, 2), 0)
		if copies, unfinished := count(); copies != 2 || unfinished == 0 {
			w.Errorf("promise 11: once it is given, it has %d copies, and %d nodes are unfinished", copies, unfinished)
		}
		resume()
		time.Sleep(10 * time.Second)
		if copies, unfinished := count(); copies != 3 || unfinished != 0 {
			w.Errorf("promise 11: later it has %d copies, and %d nodes are unfinished", copies, unfinished)
		}
	})
}

func (w *world) warningsOfKeepers() string {
	time.Sleep(10 * time.Second)
	var nodes []api.NodeStatus
	for node := range 3 {
		keeper := w.node(nodeName(node)).api.(*httpapi.Server).Keeper
		nodes = append(nodes, api.NodeStatus{Health: &api.Health{Bases: keeper.Health()}})
	}
	return strings.Join(w.node("node-0").Status.Describe(w.state(), nodes).Warnings, " ")
}

func TestTheStatusNamesAnotherBaseAndASnapshotThatIsNotRenewed(t *testing.T) {
	inTraining(t, specOfDifferences(3, 0), func(w *training) {
		w.intercept(func(e *exchange) {
			if strings.HasSuffix(e.URL.Path, "/base") && e.Method == "POST" {
				e.refuse(refusal.New(refusal.NotHeld, "there is no room"))
				return
			}
			e.deliver()
		})
		for i, want := range []string{"", "the base of bank-1 was not", "", "is overdue", "keeps 1 more of its rounds"} {
			if i == 1 {
				w.falsify(1)
			}
			w.round(uint64(i+1), 0, 1, 2)
			got := w.warningsOfKeepers()
			if !strings.Contains(got, want) || want == "" && got != "" {
				w.Errorf("after round %d the status warns %q, and should say %q", i+1, got, want)
			}
		}
		for node := range 3 {
			w.rotChunk(round.NodeName(nodeName(node)), 0)
		}
		if got := w.warningsOfKeepers(); !strings.Contains(got, "no usable snapshot") {
			w.Errorf("with every copy rotten, the status warns %q", got)
		}
	})
}

// A fetch does not wait for the disk to take the new state. No node has a snapshot here, so the banks are on their own.
func TestAPowerCutThatTearsEveryBanksNewestStateLosesNothing(t *testing.T) {
	spec := specOfDifferences(3, 0)
	spec.Federation.RetainRounds = 100
	inTraining(t, spec, func(w *training) {
		w.round(1, 0, 1, 2)
		w.answerWith("/base/", func(e *exchange) { e.refuse(refusal.New(refusal.NotHeld, "it is lost")) })
		w.round(2, 0, 1, 2)
		for bank := range 3 {
			newest := slices.Max(w.states(bank))
			data := must.Get(os.ReadFile(newest))
			clear(data[4096:8192])
			must.Do(os.WriteFile(newest, data[:len(data)*bank/2], 0o600))
		}
		if named := w.round(3, 0, 1, 2).Manifest.Bases; len(named) != 1 {
			w.Errorf("%s: they signed %v", oneBase, named)
		}
	})
}
