package fault_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault/disk"
	"github.com/sealedsum/sealedsum/lab/workload"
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
			w.must(w.cluster.Launch(staying[0]))
			w.untilItSays(staying[0], "too few nodes have told it who is revoked")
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
		w.untilItHasASeal(name)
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

// untilItHasASeal waits until a voter's database has what the leader writes after a revocation.
func (w *world) untilItHasASeal(node string) {
	w.Helper()
	w.poll(node+" has a seal", func() bool {
		c, err := etcdfiles.Folder(filepath.Join(w.dataDir(node), "ledger")).Load() // It may fail while etcd writes.
		return err == nil && len(c.Header.Seals) > 0
	})
}

// leaveTwoBehind gives two nodes their disks from before a removal, and before there was a fourth node
// if there was none. Only the thief then runs. The third node has the true ledger.
func (w *world) leaveTwoBehind() (thief string, behind []string, knowing string) {
	w.Helper()
	w.settled()
	nodes := w.cluster.Nodes()
	for _, n := range nodes {
		w.poll(n.Name+" has noted the nodes", func() bool {
			noted, _ := os.ReadFile(filepath.Join(n.DataDir, "ledger", "peers"))
			return strings.Contains(string(noted), nodes[len(nodes)-1].Name)
		})
	}
	w.must(w.cluster.Kill())
	old := map[string]*disk.Snapshot{}
	for _, n := range nodes {
		old[n.Name] = must.Get(disk.TakeSnapshot(n.DataDir, filepath.Join(w.TempDir(), "snapshot")))
	}
	if len(old) < 4 {
		must.Get(w.cluster.AddNode(""))
	}
	w.must(w.cluster.Start(w.ctx))
	thief, staying := w.stealLedger()
	behind, knowing = staying[:2], staying[2]
	for _, name := range behind {
		w.must(old[name].Restore(w.dataDir(name)))
	}
	return thief, behind, knowing
}

// misleadTwo is for a world of three nodes. The two old disks know of no node
// that has the revocation, so they take the thief's ledger.
func (w *world) misleadTwo(prepare ...func(thief string)) (thief string, misled []string, knowing string) {
	w.Helper()
	thief, misled, knowing = w.leaveTwoBehind()
	for _, step := range prepare {
		step(thief)
	}
	w.must(w.cluster.Start(w.ctx, misled...))
	return thief, misled, knowing
}

func (w *world) hasLogged(node, text string) bool {
	return strings.Contains(string(must.Get(os.ReadFile(must.Get(w.cluster.Node(node)).LogPath()))), text)
}

// overrideWithTheTrueLedger is for a node whose fellow voters have both lost their logs.
func (w *world) overrideWithTheTrueLedger(knowing string, others []string) {
	w.Helper()
	w.untilItSays(knowing, "--first-round")
	w.must(w.cluster.Kill(knowing))
	overrideWith(w, knowing, "--first-round=200")
	w.must(w.cluster.Start(w.ctx, append(others, knowing)...))
	w.resumeAt(200)
	w.check(1)
}

func TestTwoNodesThatLostARevocationDoNotPassOnTheThiefsLedger(t *testing.T) {
	w := newWorld(t, 3)
	thief, misled, knowing := w.misleadTwo()
	w.settled(knowing)
	w.must(w.cluster.Kill(thief))

	w.must(w.cluster.Launch(knowing))
	w.poll("both have set the thief's ledger aside, with nobody to start them again", func() bool {
		if w.hasLogged(knowing, "setting aside") {
			t.Fatal("LOST: the only true ledger has given way to the thief's")
		}
		return w.hasLogged(misled[0], "what a revoked node") && w.hasLogged(misled[1], "what a revoked node")
	})
	w.overrideWithTheTrueLedger(knowing, misled)
}

// The misled nodes then lack no revocation, so nothing tells them that they were misled.
func TestTheTrueLedgerOutlivesAThiefsThatHasTheRevocationToo(t *testing.T) {
	w := newWorld(t, 3)
	thief, misled, knowing := w.misleadTwo()
	w.keepsTheTrueLedger(thief, misled, knowing, " comes from an override")
}

// A thief with a changed program need not show that it has overridden.
func TestTheTrueLedgerOutlivesAForgedOneThatShowsNoOverride(t *testing.T) {
	w := newWorld(t, 3)
	thief, misled, knowing := w.misleadTwo(w.hideOverride)
	w.keepsTheTrueLedger(thief, misled, knowing, " lacks what this node's has committed")
}

// hideOverride makes a node's ledger look like one that has merely gone on for long.
func (w *world) hideOverride(node string) {
	w.Helper()
	w.must(w.cluster.Kill(node))
	folder := etcdfiles.Folder(filepath.Join(w.dataDir(node), "ledger"))
	forged := must.Get(folder.Load())
	forged.Header.At = recovery.Position{Term: recovery.OverrideLeap / 2, Index: 1_000_000}
	forged.Log = recovery.Log{}.From(forged.Header.At)
	must.Get(folder.Install(forged, node))
	must.Get(folder.RemoveNote("peers"))
	w.must(w.cluster.Start(w.ctx, node))
}

// keepsTheTrueLedger files the thief's revocation in its own ledger, and then starts the node that has the true one.
func (w *world) keepsTheTrueLedger(thief string, misled []string, knowing, why string) {
	w.settled(knowing)
	must.Get(operate.Revoke(w.ctx, w.operator, round.RevocationOfNode(round.NodeName(thief))))
	for _, name := range misled {
		w.poll(name+" has kept the revocation", func() bool {
			kept, _ := os.ReadFile(filepath.Join(w.dataDir(name), "orders", policy.FirstModel, "0"))
			return strings.Contains(string(kept), thief)
		})
	}
	w.must(w.cluster.Kill(thief))

	logs := must.Get(filepath.Glob(filepath.Join(w.dataDir(knowing), "ledger", "log-*")))
	w.must(w.cluster.Launch(knowing))
	w.poll("it says whom it does not follow", func() bool {
		if _, err := os.Stat(logs[len(logs)-1]); err != nil || w.hasLogged(knowing, "setting aside") {
			w.Fatal("LOST: the only true ledger has given way to the thief's")
		}
		return strings.Contains(w.curl(knowing, "/readyz"), strings.Join(misled, ", ")+why)
	})
	w.must(w.cluster.Kill(misled...))
	for _, name := range misled {
		w.must(os.RemoveAll(w.dataDir(name)))
	}
	w.must(w.cluster.Launch(misled...))
	w.overrideWithTheTrueLedger(knowing, misled)
}

// failIfItAnswersWithoutOrders asks a node once.
func (w *world) failIfItAnswersWithoutOrders(node string) (answers bool) {
	orders, err := w.operator.Conn(round.NodeName(node)).Orders(w.briefly(forgetting), 0)
	if err == nil && len(orders) == 0 {
		w.Fatalf("LOST: %s answers from a ledger without the revocation", node)
	}
	return err == nil
}

// Nothing that the node can reach differs from a cluster whose last node was rightly overridden, so it waits.
// A second node with an empty disk can tell it nothing.
func TestANodeThatHearsOnlyARevokedOneAnswersNothingFromItsLedger(t *testing.T) {
	w := newWorld(t, 4)
	_, staying := w.stealLedger()
	for i, name := range staying[:2] {
		w.destroy(name)
		w.must(w.cluster.Launch(name))
		w.poll("it says whom it waits for", func() bool {
			w.failIfItAnswersWithoutOrders(name)
			return strings.Contains(w.curl(name, "/readyz"), "revoked, and there is no answer from "+staying[i+1])
		})
		for range 20 { // A longer wait is only stricter.
			time.Sleep(overrideActsWithin / 40)
			w.failIfItAnswersWithoutOrders(staying[0])
		}
	}
	w.must(w.cluster.Launch(staying[2]))
	w.overrideWithTheTrueLedger(staying[2], staying[:2])
}

// Each of the two waits for its own witnesses, so it is none for the other.
func TestTwoNodesThatMissedARevocationAnswerNothingFromTheThiefsLedger(t *testing.T) {
	w := newWorld(t, 4)
	_, behind, knowing := w.leaveTwoBehind()
	w.must(w.cluster.Launch(behind...))
	for _, name := range behind {
		w.poll("it says whom it waits for", func() bool {
			w.failIfItAnswersWithoutOrders(name)
			return strings.Contains(w.curl(name, "/readyz"), "revoked, and there is no answer from "+knowing+":")
		})
	}
	time.Sleep(overrideActsWithin / 2) // A longer wait is only stricter.
	w.failIfItAnswersWithoutOrders(behind[0])
	overrideWith(w, knowing, "--missed-nothing") // It may know that both the other disks have gone back.
	w.must(w.cluster.Start(w.ctx, append(behind, knowing)...))
	w.check(1)
}

// The node heard its witnesses at its start, long before the revocation.
func TestANodeThatRanOnWhileCutOffAnswersNothingFromTheThiefsLedger(t *testing.T) {
	t.Parallel()
	t.Run("it keeps its vote", func(t *testing.T) { runOnWhileCutOff(t, 5) })
	t.Run("spares take the votes", func(t *testing.T) { runOnWhileCutOff(t, 7) })
}

func runOnWhileCutOff(t *testing.T, nodes int) {
	w := newWorld(t, nodes, workload.Partition)
	w.wholeRound(1)
	voters := w.settled().WithLedgerRole("voter")
	thief, cutOff := voters[0], voters[1]
	knowing := slices.DeleteFunc(w.namesWithout(thief), func(name string) bool { return name == cutOff })
	reconnect := w.apply(workload.Partition, cutOff)
	w.must(w.cluster.Kill(thief))
	w.until("both have lost their votes or, with no spares, are down", func(s *api.Status) bool {
		if nodes == 5 {
			return !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool {
				return n.Down == slices.Contains(knowing, string(n.Name))
			})
		}
		return slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool {
			return n.Health != nil && slices.Equal(n.Health.LedgerVoters, knowing)
		})
	})
	must.Get(operate.Revoke(w.ctx, w.operator, round.RevocationOfNode(round.NodeName(thief))))
	for _, name := range knowing {
		w.untilItHasASeal(name)
	}
	w.must(w.cluster.Kill(knowing...))
	overrideWith(w, thief, "--gone="+strings.Join(w.namesWithout(thief), ","), "--first-round=100")
	w.must(w.cluster.Start(w.ctx, thief))

	// Otherwise a watch that it has on another voter brings it the revocation, and it never listens to the thief.
	w.rig.LoseHeld(cutOff)
	reconnect()
	w.poll("it says whom it waits for", func() bool {
		w.failIfItAnswersWithoutOrders(cutOff)
		if _, err := os.Stat(filepath.Join(w.dataDir(cutOff), "orders", policy.FirstModel, "0")); err == nil {
			t.Fatal("the revocation has reached the node that was to miss it")
		}
		return strings.Contains(w.curl(cutOff, "/readyz"), "revoked, and there is no answer from "+knowing[0])
	})
	w.failIfItAnswersWithoutOrders(cutOff)
	w.must(w.cluster.Start(w.ctx, knowing...))
	w.poll("it answers from the true ledger", func() bool { return w.failIfItAnswersWithoutOrders(cutOff) })
	w.check(1)
}

// The two have heard every node that they know of, just as in a cluster that never grew, and where nobody was revoked.
func TestOldDisksThatKnowOfNoNodeWithARevocationAnswerNothingFromTheThiefsLedger(t *testing.T) {
	if knownbug.Stands(t, "bug 1", `LOST: \S+ answers from a ledger without the revocation`) {
		return
	}
	w := newWorld(t, 3)
	_, misled, _ := w.misleadTwo()
	// Whoever mends the bug must end this wait, and that of misleadTwo, by starting the third after a while.
	w.poll("it answers", func() bool { return w.failIfItAnswersWithoutOrders(misled[0]) })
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
