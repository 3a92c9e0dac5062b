package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func hasCheckpoint(receipts int) func(*rules.State) bool {
	return func(s *rules.State) bool {
		group, _ := s.Group(firstGroup)
		return group.Checkpoint == receipts
	}
}

func (x *cluster) replicasOf(shard int) round.ReplicaSet { return x.State().Rounds[1].Groups[0][shard] }

func (x *cluster) checkpoint() {
	x.Commit(func(s *rules.State) (*rules.Change, error) { return s.Checkpoint(firstGroup), nil })
}

func sumOf(shard, receipts int) (record.PartialSum, []byte) {
	data := fmt.Append(nil, shard, receipts)
	return record.PartialSum{Shard: shard, Receipts: receipts, Hash: round.HashOf(data)}, data
}

// storeSums has a node store a partial sum of some shards, as package fold does.
func (n *node) storeSums(receipts int, shards ...int) {
	for _, shard := range shards {
		sum, data := sumOf(shard, receipts)
		must.Do(n.Blobs.PutPartial(round.GroupShard{GroupID: firstGroup, Shard: shard}, sum, data))
	}
}

func (n *node) hasReported(shard, receipts int) func(*rules.State) bool {
	return func(s *rules.State) bool {
		sum, _ := sumOf(shard, receipts)
		for _, name := range s.SignersOf(round.GroupShard{GroupID: firstGroup, Shard: shard}, sum) {
			if name == n.self {
				return true
			}
		}
		return false
	}
}

func TestTheFirstShardsReplicasTakeTurnsAtMarkingACheckpoint(t *testing.T) {
	const what = "promise 11, the checkpoint"
	withCluster(t, 4, nil, func(x *cluster) {
		var nodes []*node
		for _, node := range x.State().Nodes {
			if !x.replicasOf(0).Has(node.Name) {
				nodes = append(nodes, x.start(node.Name))
			}
		}
		nodes[0].RunLoops(nodes[0].markCheckpoints)
		x.Receive(0)
		x.ExpectAfter(never, what+" of a node that is no replica", hasCheckpoint(1))
	})
	for rank := range round.Replicas {
		withCluster(t, 3, nil, func(x *cluster) {
			var nodes []*node
			replicas := x.replicasOf(0)
			for _, name := range replicas[rank:] {
				n := x.start(name)
				n.RunLoops(n.markCheckpoints)
				nodes = append(nodes, n)
			}
			pass(never) // a round that has no receipt needs none
			x.Receive(0)
			pass(time.Second)
			x.Receive(1) // which does not put it off
			x.ExpectAfter(checkpointAfter-time.Second+time.Duration(rank)*backupTurn, what, hasCheckpoint(2))
			pass(time.Second)
			for i, n := range nodes {
				n.ExpectWrites(int64(1-min(i, 1)), what)
			}
		})
	}
}

func TestCheckpointsComeSoonerInAShortRoundAndLaterWhileTheLastIsNotAgreed(t *testing.T) {
	withCluster(t, 3, func(s *policy.Settings) { s.Deadline = 8 * time.Second }, func(x *cluster) {
		first, second := x.start(x.replicasOf(0)[0]), x.start(x.replicasOf(0)[1])
		first.RunLoops(first.markCheckpoints, first.reportPartials)
		second.RunLoops(second.reportPartials)
		x.Receive(0)
		x.ExpectAfter(2*time.Second, "the first checkpoint", hasCheckpoint(1))
		x.Receive(1)
		x.ExpectAfter(unagreedFactor*2*time.Second, "one after a checkpoint that has no sums", hasCheckpoint(2))

		// Sums that come in time do not delay the next.
		x.Receive(2)
		pass(time.Second)
		first.storeSums(2, 0, 1)
		second.storeSums(2, 0, 1)
		x.ExpectAfter(time.Second, "one after a checkpoint whose sums are agreed", hasCheckpoint(3))
	})
}

func TestALateMarkAndTheNextCheckpointAreOneWrite(t *testing.T) {
	for sumsTake, writes := range map[time.Duration]int64{timing.QuickRetry: 3, time.Second: 2} {
		withCluster(t, 3, nil, func(x *cluster) {
			var nodes []*node
			for _, name := range x.replicasOf(0) {
				nodes = append(nodes, x.start(name))
			}
			nodes[0].RunLoops(nodes[0].markCheckpoints)
			x.ReceivePending(0)
			x.ExpectAfter(shareWithin, "the first checkpoint", hasCheckpoint(1))
			x.ReceivePending(1)
			pass(sumsTake)
			for _, n := range nodes {
				sums := make([]record.PartialSum, x.State().Rounds[1].Shards())
				for shard := range sums {
					sums[shard], _ = sumOf(shard, 1)
				}
				x.Commit(func(s *rules.State) (*rules.Change, error) {
					return s.ReportPartials(firstGroup, n.self, sums, n.Signer, time.Now())
				})
			}
			pass(time.Second)
			if state := x.State(); state.Saved(firstGroup) != 1 || !hasCheckpoint(2)(state) {
				t.Errorf("after sums that took %s, the mark or the next checkpoint is missing", sumsTake)
			}
			nodes[0].ExpectWrites(writes, "two checkpoints and a mark")
		})
	}
}

func TestAnotherNodesCheckpointStartsTheWaitAgain(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		first := x.start(x.replicasOf(0)[0])
		stop := first.RunLoops(first.markCheckpoints)
		x.Receive(0)
		stop()

		// A node that was held up meanwhile sees that checkpoint and a later receipt at once.
		timers, stale := groupTimers{checkpointWantedAt: time.Now().Add(-time.Hour)}, x.State()
		x.checkpoint()
		x.Receive(1)
		first.markGroup(x.Context(), stale, firstGroup, &timers, 0)
		first.ExpectWrites(0, "a node whose view was old")
		if wait := first.markGroup(x.Context(), x.State(), firstGroup, &timers, 0); wait != checkpointAfter {
			t.Errorf("it looks again after %v", wait)
		}
	})
}

func TestAGroupAnnouncesItsReceiptsOnceTheOthersWaitForThem(t *testing.T) {
	isAnnounced := func(banks int) func(*rules.State) bool {
		return func(s *rules.State) bool { return s.SummaryOf(firstGroup).Banks == banks }
	}
	withCluster(t, 6, func(s *policy.Settings) { s.GroupBanks = 4 }, func(x *cluster) {
		second := x.start(x.replicasOf(0)[1])
		second.RunLoops(second.markCheckpoints, second.keepTime, second.watchDeadline)
		x.Receive(0)
		x.ExpectAfter(checkpointAfter+backupTurn, "before the deadline, with the checkpoint", isAnnounced(1))
		pass(time.Minute)
		for bank := range 2 {
			x.Receive(2*bank + 2)
			x.ExpectAfter(backupTurn, "after the deadline, in its turn", isAnnounced(bank+2))
			pass(time.Second)
		}
	})
}

func TestOneReportUsuallyCoversAllOfANodesPartialSums(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		var both, one *node // they sum both shards, and only the first
		for _, name := range x.replicasOf(0).Active() {
			if name == x.replicasOf(1).Standby() {
				one = x.start(name)
			} else {
				both = x.start(name)
			}
		}
		both.RunLoops(both.reportPartials)
		one.RunLoops(one.reportPartials)
		next := func(bank int) {
			x.Receive(bank)
			x.checkpoint()
			pass(time.Second)
		}
		next(0)
		both.storeSums(1, 0)
		pass(timing.ReportDelay / 3)
		both.storeSums(1, 1)
		x.ExpectAfter(0, "promise 11, the report of every sum", both.hasReported(0, 1))
		both.ExpectWrites(1, "two sums")
		one.storeSums(1, 0)
		x.ExpectAfter(0, "a report that lacks only what the node stands by for", one.hasReported(0, 1))

		next(1)
		both.storeSums(2, 0)
		x.ExpectAfter(timing.ReportDelay, "a report whose other sum is late", both.hasReported(0, 2))

		// A sum that is no longer the one that is due still lets a new replica start from it.
		next(2)
		both.storeSums(2, 1)
		x.ExpectAfter(timing.ReportDelay, "the report of an older sum", both.hasReported(1, 2))

		both.Line.IsFull.Store(true)
		both.storeSums(3, 0, 1)
		pass(0)
		both.Line.IsFull.Store(false)
		x.ExpectAfter(timing.Retry, "a report that failed once", both.hasReported(1, 3))
	})
}
