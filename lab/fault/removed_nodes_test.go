package fault_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// removeDeadVoter kills a voter that does not lead, and drains it, as the runbook says of a machine that has gone.
func (w *world) removeDeadVoter() string {
	w.Helper()
	gone := w.settled().WithLedgerRole("voter")[0]
	w.must(w.cluster.Kill(gone))
	must.Get(operate.Drain(w.ctx, w.operator, round.NodeName(gone), func(string) {}))
	return gone
}

// A machine dies and is drained, and is later switched on again. Its service manager starts the node.
func TestARemovedNodeThatStartsAgainExitsAndAdvisesNoOverride(t *testing.T) {
	w := newWorld(t, 4)
	w.wholeRound(1)
	gone := w.removeDeadVoter()
	staying := w.namesWithout(gone)
	w.settled()
	// One node's word does not end it, but is enough to withhold the advice.
	w.must(w.cluster.Kill(staying[1:]...))
	w.must(w.cluster.Launch(gone))
	w.untilItSays(gone, staying[0]+" says that this node has been revoked")
	w.must(w.cluster.Launch(staying...))
	w.poll("the removed node exits", func() bool { return w.cluster.Pid(gone) == 0 })
}

// A thief overrides with a removed node's kit, and so has a ledger whose term is far above the true one's.
func TestARemovedNodeCannotReplaceTheLedger(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(w *world, staying []string){
		"the nodes start": func(*world, []string) {},
		"a node has a new disk": func(w *world, staying []string) {
			w.must(w.cluster.Start(w.ctx, staying...))
			w.destroy(staying[0])
		},
		"a node has a new disk, and hears only the thief at first": func(w *world, staying []string) {
			w.destroy(staying[0])
			w.must(w.cluster.Start(w.ctx, staying[0]))
			w.must(w.cluster.Launch(staying[1:]...))
			misled := must.Get(w.cluster.Node(staying[0]))
			w.poll("the misled node has set its ledger aside, with nobody to start it again", func() bool {
				return strings.Contains(string(must.Get(os.ReadFile(misled.LogPath()))), "setting aside what a revoked node")
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			w.wholeRound(1)
			gone := must.Get(w.cluster.Node(w.removeDeadVoter()))
			w.wholeRound(2)
			w.submit(3, 0, 1)
			staying := w.namesWithout(gone.Name)
			w.untilSafeToRemoveADisk()

			// The honest program would ask the others whether it may run, until it has a ledger.
			w.must(w.cluster.Kill(staying...))
			overrideWith(w, gone.Name, "--gone="+strings.Join(staying, ","), "--first-round=100")
			w.must(w.cluster.Start(w.ctx, gone.Name))
			strike(w, staying)
			w.must(w.cluster.Start(w.ctx, staying...))

			for _, name := range staying {
				var status *api.Status
				w.poll(name+" answers", func() bool {
					var err error
					status, err = w.operator.Conn(round.NodeName(name)).Status(w.ctx)
					return err == nil
				})
				if status.LatestPublished != 2 || status.NewestRound != 3 || status.Receipts != 2 {
					t.Fatalf("%s has round %d as the latest, and %d receipts in round %d",
						name, status.LatestPublished, status.Receipts, status.NewestRound)
				}
			}
			w.must(w.cluster.Kill(gone.Name))
			w.submit(3, 2, 3)
			w.check(3)
		})
	}
}

// stealLedger leaves all the nodes stopped but a removed one, whose thief has overridden. It has none of the rounds.
func (w *world) stealLedger() (thief string, staying []string) {
	w.Helper()
	thief = w.removeDeadVoter()
	staying = w.namesWithout(thief)
	w.wholeRound(1)
	w.untilSafeToRemoveADisk()
	for _, name := range staying {
		w.untilOrdersRemove(name, thief)
	}
	w.must(w.cluster.Kill(staying...))
	overrideWith(w, thief, "--gone="+strings.Join(staying, ","), "--first-round=100")
	w.must(w.cluster.Start(w.ctx, thief))
	return thief, staying
}

// untilOrdersRemove waits until the removal of one node is on another's disk.
func (w *world) untilOrdersRemove(node, removed string) {
	w.Helper()
	w.poll(node+" has kept the removal", func() bool {
		kept, _ := os.ReadFile(filepath.Join(w.dataDir(node), "orders", policy.FirstModel, "0"))
		return strings.Contains(string(kept), `remove\":\"`+removed)
	})
}

// Two nodes with new disks are each other's second witness, and take the thief's ledger. The third has the true one.
func TestTwoNodesThatLostARevocationDoNotPassOnTheThiefsLedger(t *testing.T) {
	w := newWorld(t, 4)
	thief, staying := w.stealLedger()
	misled, knowing := staying[:2], staying[2]
	hasLogged := func(node, text string) bool {
		return strings.Contains(string(must.Get(os.ReadFile(must.Get(w.cluster.Node(node)).LogPath()))), text)
	}
	for _, name := range misled {
		w.destroy(name)
	}
	w.must(w.cluster.Start(w.ctx, misled...))
	w.settled(knowing)
	w.must(w.cluster.Kill(thief))

	w.must(w.cluster.Launch(knowing))
	w.poll("both have set the thief's ledger aside", func() bool {
		if hasLogged(knowing, "setting aside") {
			t.Fatal("LOST: the only true ledger has given way to the thief's")
		}
		return hasLogged(misled[0], "what a revoked node") && hasLogged(misled[1], "what a revoked node")
	})
	w.untilItSays(knowing, "--first-round")
	w.must(w.cluster.Kill(knowing))
	overrideWith(w, knowing, "--first-round=200")
	w.must(w.cluster.Start(w.ctx, staying...))
	w.resumeAt(200)
	w.check(1)
}

// Nothing that the node can reach differs from a cluster whose last node was rightly overridden.
func TestANodeThatHearsOnlyARevokedOneAnswersNothingFromItsLedger(t *testing.T) {
	if knownbug.Stands(t, "bug 1", `LOST: \S+ answers from a ledger without the revocation`) {
		return
	}
	w := newWorld(t, 4)
	_, staying := w.stealLedger()
	w.destroy(staying[0])
	w.must(w.cluster.Launch(staying[0]))
	// Whoever mends the bug must end this wait, by starting the others after a while.
	w.poll("it answers", func() bool {
		orders, err := w.operator.Conn(round.NodeName(staying[0])).Orders(w.ctx, 0)
		if err == nil && len(orders) == 0 {
			t.Fatalf("LOST: %s answers from a ledger without the revocation", staying[0])
		}
		return err == nil
	})
}

// Two founders of three are replaced. The third still runs, so docs/operations.md asks for no new kits yet.
func TestTheLastFounderCatchesUpWithAnEmptyDisk(t *testing.T) {
	w := newWorld(t, 3)
	w.wholeRound(1)
	founder := w.cluster.Nodes()[0]
	federation, config := must.Get(kit.ReadFederation(founder.Dir)), must.Get(kit.ReadNodeConfig(founder.Dir))
	for _, leaving := range []string{"node-2", "node-3"} {
		w.must(w.cluster.Start(w.ctx, must.Get(w.cluster.AddNode("")).Name))
		must.Get(operate.Drain(w.ctx, w.operator, round.NodeName(leaving), func(string) {}))
		w.must(w.cluster.Kill(leaving))
	}
	w.wholeRound(2)
	w.untilSafeToRemoveADisk()

	w.destroy(founder.Name)
	// AddNode rewrites every kit on this machine. A real node's kit is on another, and may be read-only.
	w.must(federation.Write(founder.Dir))
	w.must(config.Write(founder.Dir))
	w.must(w.cluster.Start(w.ctx, founder.Name))
	w.wholeRound(3)
}
