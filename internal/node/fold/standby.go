package fold

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// patience is how long a standby waits for the other two replicas to agree on a sum.
// To take over, it must fetch and add the pieces since the last agreed sum. Doing that
// without need would add load just when the nodes may be busy.
type patience struct {
	// afterFirst is how far one may lag behind the other, and total bounds the whole wait.
	afterFirst, total time.Duration
}

var (
	whileOpen = patience{afterFirst: 3 * time.Second, total: 10 * time.Second}
	// After the close every bank is waiting for the result, so the standby takes over sooner.
	afterClose = patience{afterFirst: time.Second, total: 4 * time.Second}
)

// standby is what the third replica of a shard remembers in order to know when to take over.
type standby struct {
	// isForLag means that it took over because the others were slow, and not because one had failed.
	takenOver, isForLag bool
	// waitingSince is when it first saw a due sum without agreement, and
	// firstReportAt when it then saw one node report it.
	waitingSince, firstReportAt time.Time
}

// shouldFold reports whether this replica should add up pieces now, and when to ask again.
// The first two always do. The third does if it has been given them, or while one of the others fails to.
func (r *replica) shouldFold(state *rules.State, theRound *round.Round, due int) (bool, time.Duration) {
	replicas := theRound.ReplicasOf(r.id)
	first, s := replicas.Active(), &r.standby
	if slices.Contains(first, r.self) || r.hasEveryPiece(state, theRound) {
		return true, timing.Idle
	}
	if agreed := state.AgreedSums(r.id, due); due == 0 || len(agreed) > 0 {
		s.waitingSince, s.firstReportAt = time.Time{}, time.Time{}
		if due > 0 && s.mayStandDown(r.self, state.SignersOf(r.id, agreed[0]), first) {
			s.takenOver = false
		}
		return s.takenOver, timing.Idle
	}
	wait, isLarge := whileOpen, r.Files.IsLarge(theRound)
	if theRound.Phase != round.Open && !isLarge {
		wait = afterClose
	}
	pass := r.passTime(theRound, due-r.Files.Partial(r.id).Receipts, isLarge)
	wait.afterFirst, wait.total = wait.afterFirst+pass, wait.total+pass
	if s.waitingSince.IsZero() {
		s.waitingSince = time.Now()
	}
	if s.firstReportAt.IsZero() && state.IsReported(r.id, due) {
		s.firstReportAt = time.Now()
	}
	left := wait.total - time.Since(s.waitingSince)
	if !s.firstReportAt.IsZero() {
		left = min(left, wait.afterFirst-time.Since(s.firstReportAt))
	}
	isAway := func(name round.NodeName) bool { node, _ := state.Node(name); return node.Quiet || node.Down }
	if !s.takenOver {
		hasFailed := slices.ContainsFunc(first, isAway)
		s.takenOver, s.isForLag = hasFailed || left <= 0, !hasFailed
	}
	if s.takenOver {
		return true, timing.Idle
	}
	return false, left
}

// hasEveryPiece reports whether a standby can add up what its sum lacks, which is quicker than to copy the others'.
// A large round's sums would not fit in its memory.
func (r *replica) hasEveryPiece(state *rules.State, theRound *round.Round) bool {
	receipts, _ := state.ReceiptsOf(r.id.GroupID)
	held := r.Files.Partial(r.id).Receipts
	return held < len(receipts) && !r.Files.IsLarge(theRound) && r.Files.PiecesEnd(state, r.id, held) >= len(receipts)
}

// mayStandDown is given the signers of the due sum, the earliest first. A replica that was behind and signs
// after the standby may only have copied the sum, and would be behind again at the next.
func (s *standby) mayStandDown(self round.NodeName, signers, first []round.NodeName) bool {
	if own := slices.Index(signers, self); s.isForLag && own >= 0 {
		signers = signers[:own]
	}
	return containsAll(signers, first)
}

func containsAll(nodes, wanted []round.NodeName) bool {
	return !slices.ContainsFunc(wanted, func(name round.NodeName) bool { return !slices.Contains(nodes, name) })
}
