package fault_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Three nodes go in one round, each the leader of the ledger's five voters. The
// round can publish only if their votes have moved.
func TestNodesLostForGoodAreReplacedWithinTheRound(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	for _, nodes := range []int{6, 7} { // with six, there are spares for only one of the votes
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			w := newWorld(t, nodes, workload.Wipe)
			var lost []string
			for bank := range 2 {
				w.submit(1, bank)
				victim := w.leader(lost...)
				w.apply(workload.Wipe, victim)
				lost = append(lost, victim)
				w.until("its shards have moved", func(*api.Status) bool {
					return !slices.ContainsFunc(w.placement(1), func(rs round.ReplicaSet) bool {
						return rs.Has(round.NodeName(victim))
					})
				})
			}
			w.apply(workload.Wipe, w.leader(lost...))
			w.submit(1, 2, 3)
			w.check(1)
		})
	}
}

// awaitAndOverride waits until the ledger says that it needs a node, and then gives that node up.
func (w *world) awaitAndOverride(gone string) {
	w.Helper()
	w.poll("a voter says that it waits for "+gone, func() bool {
		return slices.ContainsFunc(w.namesWithout(gone), func(name string) bool {
			return strings.Contains(w.curl(name, "/readyz"), "no answer from "+gone+":")
		})
	})
	if status, err := w.operator.Status(w.briefly(6 * time.Second)); err == nil {
		w.Fatalf("the ledger went on without %s, which may hold its last writes: %+v", gone, status)
	}
	start := w.apply(workload.Kill, w.namesWithout(gone)...)
	overrideOnAll(w, w.namesWithout(gone), "--gone", gone)
	start()
}

// A restart of all needs every voter, so a missing one must not stay a voter until its shards
// move, which here they never do. With fewer than five voters it needs every node, or an operator.
func TestRestartOfAllWhileANodeIsMissing(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	for nodes, loss := range map[int]workload.Action{3: workload.Kill, 4: workload.Partition, 6: workload.Kill} {
		t.Run(fmt.Sprint(loss, " one of ", nodes), func(t *testing.T) {
			w := newWorldWith(t, nodes, time.Hour, workload.Kill, loss)
			w.submit(1, 0)
			victim := w.leader()
			w.apply(loss, victim)
			w.untilLogged(`"move":"remove","other":"` + victim + `"`)
			if nodes > 5 { // Fewer have no node without a vote.
				w.untilLogged(`"move":"promote"`)
			}
			w.submit(1, 1)
			w.apply(workload.Kill)()
			if nodes < 6 {
				w.awaitAndOverride(victim)
			}
			w.submit(1, 2, 3)
			w.check(1)
		})
	}
}

// The empty node hears only one other, which could be a revoked one. The operator's word is enough.
func TestAnEmptyDiskBesideADeadNodeWaitsAndLosesNothing(t *testing.T) {
	w := newWorld(t, 3, workload.Kill)
	w.settled()
	w.apply(workload.Kill, "node-3")
	w.untilLogged(`"move":"remove","other":"node-3"`)
	w.submit(1, 0, 1)
	w.destroy("node-2")
	w.must(w.cluster.Launch("node-2"))
	w.untilItSays("node-2", "who is revoked, and there is no answer from node-3:")
	w.must(w.cluster.Kill("node-2"))
	overrideWith(w, "node-2", "--gone=node-3")
	w.must(w.cluster.Start(w.ctx, "node-2"))
	w.submit(1, 2, 3)
	w.check(1)
}

// Once a node that lost its vote says that it is ready, another may go for good.
func TestAReadyNodeHasItsVoteBack(t *testing.T) {
	w := newWorld(t, 3, workload.Kill)
	w.submit(1, 0)
	restart := w.apply(workload.Kill, "node-1")
	w.untilLogged(`"move":"remove","other":"node-1"`)
	restart()
	w.must(w.cluster.WaitReady(w.ctx, "node-1"))
	w.apply(workload.Kill, "node-2")
	w.submit(1, 1, 2, 3)
	w.check(1)
}

func TestPowerLossOnAllNodes(t *testing.T) {
	w := newWorld(t, 3, fault.PowerLoss)
	w.submit(1, 0)
	w.apply(fault.PowerLoss)()
	w.submit(1, 1, 2, 3)
	w.apply(fault.PowerLoss)() // about the close
	_, err := w.operator.Await(w.ctx, 1, time.Hour)
	w.must(err)
	w.apply(fault.PowerLoss)()
	w.check(1)
	w.wholeRound(2)
}

func TestPowerLossAfterWhichAVoterStaysDead(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	for _, nodes := range []int{5, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			w := newWorld(t, nodes, fault.PowerLoss, workload.Kill)
			w.submit(1, 0, 1)
			dead := w.leader()
			restart := w.apply(fault.PowerLoss, w.namesWithout(dead)...)
			w.apply(fault.PowerLoss, dead)
			restart()
			w.awaitAndOverride(dead)
			w.submit(1, 2, 3)
			w.check(1)
			w.wholeRound(2)
		})
	}
}

// A receipt is on two voters of three. One of those forgets it, and meets the
// voter that never knew, while the other is cut off.
func TestReceiptOnABareMajoritySurvivesALostDisk(t *testing.T) {
	for _, loss := range []workload.Action{workload.Wipe, workload.Rollback} {
		t.Run(string(loss), func(t *testing.T) {
			w := newWorld(t, 3, workload.Isolate, loss)
			w.settled()
			w.must(w.rig.Snapshot("node-2"))
			reconnectIgnorant := w.apply(workload.Isolate, "node-3")
			w.submit(1, 0)
			reconnectWitness := w.apply(workload.Isolate, "node-1")
			w.apply(loss, "node-2")()
			reconnectIgnorant()
			if status, err := w.operator.Status(w.briefly(6 * time.Second)); err == nil {
				t.Fatalf("two voters that lack a receipt answered: %+v", status)
			}
			reconnectWitness()
			w.submit(1, 1, 2, 3)
			w.check(1)
			w.settled()
		})
	}
}

// Two voters of three go back to before two receipts. The third has those, so nothing may be lost.
func TestReceiptsOutliveTwoOldDisksOfThreeIfTheThirdHasThem(t *testing.T) {
	w := newWorld(t, 3, workload.Rollback)
	w.settled()
	w.must(w.rig.Snapshot("node-1", "node-2"))
	w.submit(1, 0, 1)
	w.settled()
	w.apply(workload.Rollback, "node-1", "node-2")()
	w.submit(1, 2, 3)
	w.check(1)
	w.settled()
}

// Bug 226. The third voter has missed two receipts when a workload's rollback of the others falls due.
func TestAWorkloadRollsBackTwoVotersOnlyOnceTheThirdHasEveryWrite(t *testing.T) {
	w := newWorld(t, 3, workload.Rollback, workload.Partition)
	leader := w.leader()
	other, third := w.namesWithout(leader)[0], w.namesWithout(leader)[1]
	rollback := workload.Fault{Action: workload.Rollback, Count: 2}
	w.must(w.rig.Prepare([]workload.Fault{rollback}))
	defer w.rig.Finish()
	reconnect := w.apply(workload.Partition, third)
	w.submit(1, 0, 1)
	var heal func() error
	struck := make(chan error, 1)
	go func() {
		var err error
		_, heal, err = w.rig.Execute(w.ctx, 1, rollback, []string{leader, other})
		struck <- err
	}()
	w.poll("the first is dead", func() bool { return w.rig.State(other) == fault.Dead })
	if w.rig.State(leader) == fault.Dead {
		t.Fatal("both have gone back, and the third lacks the receipts")
	}
	w.rig.LoseHeld(third)
	reconnect()
	w.must(<-struck)
	w.must(heal())
	// The pieces of those receipts were on the two disks alone, but the ledger must know of them.
	status := w.until("the ledger answers", func(s *api.Status) bool { return s.OpenRound == 1 })
	if status.Receipts != 2 {
		t.Errorf("LOST: the ledger has %d of 2 receipts", status.Receipts)
	}
}

func TestOneWayCutsOfTheLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	for _, cut := range []workload.Action{fault.Mute, fault.Deafen, fault.Firewall} {
		t.Run(string(cut), func(t *testing.T) {
			w := newWorld(t, 4, cut)
			w.submit(1, 0)
			heal := w.apply(cut, w.leader())
			w.submit(1, 1, 2, 3)
			w.check(1)
			heal()
			w.settled()
		})
	}
}

func TestRotIsRepaired(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	for name, find := range map[string]func(w *world, shards int){
		"on read": func(w *world, shards int) {
			publication, err := w.operator.Await(w.ctx, 1, 0)
			w.must(err)
			for shard, want := range publication.Manifest.Shards {
				for part, hash := range map[api.Part]round.Hash{api.Aggregate: want.Aggregate, api.Sum: want.Sum} {
					data, err := w.operator.Conn("node-1").Shard(w.ctx, 1, shard, part, nil)
					if err != nil || round.HashOf(data) != hash {
						w.Fatalf("the %s of shard %d was served damaged, or not at all: %v", part, shard, err)
					}
				}
			}
			// A read does not wait for the repair, but the node is unfinished from the read until then.
			w.settled()
		},
		"by the scrub": func(w *world, shards int) {
			// Two files for each shard and one of signatures, of two rounds.
			before := repairs(w.settled(), "node-1")
			w.until("the scrub has been round", func(s *api.Status) bool {
				return repairs(s, "node-1") >= before+int64(4*shards+2)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, workload.Bitrot)
			w.wholeRound(1)
			w.wholeRound(2) // so that round 1 is no longer served from memory
			w.until("the pieces are gone", func(s *api.Status) bool {
				return s.Rounds[0].Phase == round.Retired && s.Rounds[1].Phase == round.Retired
			})
			shards := len(w.placement(1))
			w.apply(workload.Bitrot, "node-1")
			find(w, shards)
			// From here on the repaired copy is the only good one.
			w.apply(workload.Bitrot, "node-2", "node-3")
			w.check(1)
		})
	}
}

func TestRottenPiecesAreFetchedAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorld(t, 3, workload.Bitrot, workload.Kill)
	w.submit(1, 0, 1)
	w.settled()
	restart := w.apply(workload.Kill) // which loses the running sums
	w.apply(workload.Bitrot, "node-1", "node-2")
	restart()
	w.submit(1, 2, 3)
	w.check(1)
}

func TestFullDisksRefuseEarlyAndTheLedgerLives(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorld(t, 3, workload.DiskFull)
	w.submit(1, 0)
	w.settled()
	mend := w.apply(workload.DiskFull)
	bankKit, err := kit.Open(w.cluster.BankKit(1))
	w.must(err)
	info, err := w.operator.Round(w.ctx, 1)
	w.must(err)
	for _, node := range info.Nodes {
		_, err := remote.New(bankKit, nil).Conn(node.Name).Begin(w.ctx, 1, api.Begin{Key: info.Key.ID, Weight: 1})
		if !refusal.Is(err, refusal.Overloaded) || !strings.Contains(err.Error(), "full") {
			t.Errorf("%s answered %v", node.Name, err)
		}
	}
	const last = 30
	for n := round.Number(1); n < last; n++ {
		w.must(operate.Abandon(w.ctx, w.operator, n, "to make the ledger write"))
		w.must(operate.OpenRound(w.ctx, w.operator, n+1))
	}
	mend()
	if exits := w.rig.Exits(); len(exits) > 0 {
		t.Errorf("%s exited:\n%s", exits[0].Node, exits[0].Log)
	}
	w.wholeRound(last)
}

func TestRoundsSurviveFailedFsyncs(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorld(t, 7, fault.FailFsync, fault.PowerLoss)
	// A voter would just exit. These two carry on.
	mend := w.apply(fault.FailFsync, w.settled().WithLedgerRole("none")...)
	w.submit(1, 0, 1)
	restart := w.apply(fault.PowerLoss)
	mend()
	restart()
	w.submit(1, 2, 3)
	w.check(1)

	mend = w.apply(fault.FailFsync, w.leader())
	w.wholeRound(2)
	mend()
	w.settled()
}

// A false ack does no harm while two other replicas have the piece, so this test
// leaves only one, and asks for the acks itself.
func TestNodeWhoseFsyncFailsSignsNothing(t *testing.T) {
	w := newWorldWith(t, 6, time.Hour, fault.FailFsync)
	failing := round.NodeName(w.settled().WithLedgerRole("none")[0]) // a voter would just exit
	bankKit := must.Get(kit.Open(w.cluster.BankKit(0)))
	bank, key := remote.New(bankKit, nil), must.Get(ckks.ParseKey(must.Get(bankKit.SecretKeys())[0]))
	n, heldBy := round.Number(1), func(rs round.ReplicaSet) bool { return rs.Has(failing) }
	isFailing := func(is func(api.NodeStatus) bool) func(*api.Status) bool {
		return func(s *api.Status) bool {
			return slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == failing && is(n) })
		}
	}
	// A spare soon takes the node's place. If that comes before the third attempt, all are made again.
	for attempts := 0; attempts < 3; {
		w.until("it works", isFailing(func(n api.NodeStatus) bool { return !n.Quiet && !n.Down }))
		for ; !slices.ContainsFunc(w.placement(n), heldBy); n++ {
			w.must(operate.Abandon(w.ctx, w.operator, n, "to get another placement"))
			w.until("the next round is open", func(s *api.Status) bool { return s.OpenRound == n+1 })
		}
		info := must.Get(w.operator.Round(w.ctx, n))
		h := record.Header{
			Key: key.ID(), Round: n, Bank: bank.Bank(), Weight: 1, Shard: slices.IndexFunc(info.PieceReplicas, heldBy),
		}
		h.Span = info.Span(h.Shard)
		zeros := make([]byte, h.Count*key.Params().UploadBytes())
		h.Fingerprint = must.Get(key.Params().Check(h.First, zeros))

		mend, piece := w.apply(fault.FailFsync, string(failing)), append(h.Bytes(), zeros...)
		// The piece reaches it as a copy, and then twice from the bank.
		isSound := func(name round.NodeName) bool { return name != failing }
		replicas := info.PieceReplicas[h.Shard]
		to := []round.NodeName{replicas[slices.IndexFunc(replicas[:], isSound)], failing, failing}
		for attempts = 0; attempts < 3; attempts++ { // a second fsync of the same bytes may succeed, and means nothing
			acks, err := bank.Conn(to[attempts]).PutPiece(w.ctx, n, round.HashOf(piece), "", piece)
			if slices.ContainsFunc(acks, func(a record.Ack) bool { return a.Node == failing }) {
				t.Fatalf("got the acks %+v", acks)
			} else if err != nil {
				t.Log(err)
				break
			}
		}
		w.until("it says that it cannot write", isFailing(func(n api.NodeStatus) bool {
			return n.Health != nil && strings.Contains(n.Health.Problem, "cannot write")
		}))
		mend()
	}
}

// The node is idle when its disk stops, and goes on answering calls.
func TestNodeWhoseDiskHangsIsReplacedAndComesBack(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	for _, role := range []string{"leader", "voter"} {
		t.Run(role, func(t *testing.T) {
			w := newWorld(t, 4, fault.HungDisk)
			w.submit(1, 0, 1)
			victim := w.settled().WithLedgerRole(role)[0]
			holds := func(rs round.ReplicaSet) bool { return rs.Has(round.NodeName(victim)) }
			mend := w.apply(fault.HungDisk, victim)
			defer mend()
			w.until("its shards have moved", func(*api.Status) bool { return !slices.ContainsFunc(w.placement(1), holds) })
			w.until("its vote has moved", func(s *api.Status) bool {
				return slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool {
					return n.Health != nil && len(n.Health.LedgerVoters) == 3 && !slices.Contains(n.Health.LedgerVoters, victim)
				})
			})
			w.submit(1, 2, 3)
			w.check(1)
			mend()
			w.settled()
			w.until("its probation is over", func(s *api.Status) bool {
				return !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Quiet })
			})
			w.wholeRound(2)
			if !slices.ContainsFunc(w.placement(3), holds) {
				t.Errorf("%s is back, and has no shard", victim)
			}
		})
	}
}

// A bank that asks the hung replica must not wait until that has stored its copy.
func TestNodeWhoseDiskHangsPassesResultsOn(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorldWith(t, 3, time.Hour, fault.HungDisk)
	victim := w.settled().WithLedgerRole("voter")[0]
	w.submit(1, 0, 1, 2)
	defer w.apply(fault.HungDisk, victim)()
	w.submit(1, 3)
	publication := must.Get(w.operator.Await(w.ctx, 1, time.Hour))
	for shard, want := range publication.Manifest.Shards {
		data, err := w.operator.Conn(round.NodeName(victim)).Shard(w.ctx, 1, shard, api.Aggregate, nil)
		for refusal.Is(err, refusal.Unavailable) && w.ctx.Err() == nil { // it is finding another voter
			data, err = w.operator.Conn(round.NodeName(victim)).Shard(w.ctx, 1, shard, api.Aggregate, nil)
		}
		if err != nil || round.HashOf(data) != want.Aggregate {
			t.Fatalf("shard %d: %v", shard, err)
		}
	}
}

// enterBehindALoss has the last banks enter a round that cannot publish as things stand. None may get a receipt.
func (w *world) enterBehindALoss(n uint64, banks ...int) {
	ctx, giveUp := context.WithCancel(w.ctx)
	var all sync.WaitGroup
	defer all.Wait()
	defer giveUp()
	for _, bank := range banks {
		all.Go(func() {
			if w.trySubmit(ctx, n, bank) == nil {
				w.Errorf("promise 11: bank %d has a receipt, although an update before its own is lost", bank)
			}
		})
	}
	w.until("the round has closed, and the loss shows", func(s *api.Status) bool {
		return s.Phase == round.Closed && strings.Contains(s.Why, "every copy is gone")
	})
}

func TestEveryCopyOfAPieceIsGone(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	for name, rescue := range map[string]func(w *world){
		"the bank submits again": func(w *world) {
			if err := w.trySubmit(w.ctx, 1, 0); !refusal.Is(err, refusal.Duplicate) {
				w.Fatalf("got %v", err)
			}
			w.check(1)
		},
		"the bank waits for the result": func(w *world) { w.check(1) },
		"an operator abandons": func(w *world) {
			w.must(operate.Abandon(w.ctx, w.operator, 1, "a piece is lost"))
			if _, err := w.banks[1].Fetch(w.ctx, 1, 0); !refusal.Is(err, refusal.Abandoned) {
				w.Fatalf("got %v", err)
			}
			w.until("round 2 is open", func(s *api.Status) bool { return s.OpenRound == 2 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, workload.Bitrot, workload.Kill)
			w.submit(1, 0)
			w.settled()
			restart := w.apply(workload.Kill)
			w.apply(workload.Bitrot)
			restart()
			w.enterBehindALoss(1, 1, 2, 3)
			w.until("the status names the loss", func(s *api.Status) bool {
				return s.Phase == round.Closed && strings.Contains(s.Why, "bank-0001") &&
					strings.Contains(s.Why, "every copy is gone")
			})
			if _, err := w.banks[1].Fetch(w.ctx, 1, 2*time.Second); !refusal.Is(err, refusal.NotPublished) {
				t.Fatalf("got %v", err)
			}
			rescue(w)
			w.wholeRound(2)
		})
	}
}

// The leader's heartbeats still arrive, but it can commit nothing, not even the mark that says it is slow.
func TestLeaderWithAVerySlowLinkIsReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorld(t, 9, workload.SlowLink)
	leader := w.leader()
	w.submit(1, 0)
	_, err := w.rig.SlowLink(0.05, leader)
	w.must(err)
	w.submit(1, 1, 2, 3)
	w.check(1)
	w.until("another node leads", func(s *api.Status) bool {
		return slices.ContainsFunc(s.WithLedgerRole("leader"), func(name string) bool { return name != leader })
	})
}
