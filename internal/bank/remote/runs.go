package remote

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Pieces are small so that a slow bank loses little when a node dies. But a node pays for each
// request with a copy, two fsyncs and two acks. So an upload starts with single pieces, and if
// those are quick, it sends the others in runs: several pieces with the same replicas in one request.

const (
	// runTime is about as long as a run should take. That is all that a bank can lose with
	// it, and half of what makes a request late.
	runTime = time.Second
	// narrowPathBytes is what one connection carries in a round trip, even if a packet in a hundred is lost.
	narrowPathBytes = 16 << 10
)

// errSendSingly is the outcome of a run that has failed.
var errSendSingly = errors.New("the pieces of this run must be sent one by one")

// piecesInRun is how many pieces fit in a run. A bank that is far away sends none, because each
// of its connections is slow, and it needs many.
func (s *uploader) piecesInRun() int {
	info := s.info.Load()
	if s.Resume || s.isFar() || info.UpdateBytes <= 0 {
		return 1
	}
	// Some shards have one ciphertext more than others, and the last has as many as any.
	last := info.Span(len(info.PieceReplicas) - 1)
	pieceBytes := info.UpdateBytes/int64(max(last.First+last.Count, 1))*int64(last.Count) + round.HeaderBytes
	return int(min(record.MaxRunBytes/max(pieceBytes, 1), record.MaxRunPieces))
}

// takeRun takes from the line those requests that can join r, and returns all the shards. It returns nil if
// there are none. The runs for one set of replicas get equal lengths, so that no piece is left over by itself.
func (s *schedule) takeRun(r shardRequest, placement []round.ReplicaSet) []int {
	if s.runLength < 2 {
		return nil
	}
	canJoin := func(other shardRequest) bool { return placement[other.shard] == placement[r.shard] }
	pieces := 1
	for _, other := range s.waiting {
		if canJoin(other) {
			pieces++
		}
	}
	runs := (pieces-1)/min(s.runLength*4/3, s.longestRun) + 1
	run := []int{r.shard}
	s.waiting = slices.DeleteFunc(s.waiting, func(other shardRequest) bool {
		joins := len(run)*runs < pieces && canJoin(other)
		if joins {
			run = append(run, other.shard)
			s.left[other.planned]--
			s.left[r.planned]++
		}
		return joins
	})
	if len(run) == 1 {
		return nil
	}
	slices.Sort(run)
	return run
}

// narrowing is a trial of fewer connections, which makes runs longer. A request can also be slow because its
// node is busy. So one that keeps up shows that the path allows it, and it takes two slow ones to show otherwise.
type narrowing struct {
	// fitOfConnection is how many pieces one connection will probably carry in runTime.
	fitOfConnection int
	// wideFit is how many the first window carried, or 0 if it has not been narrowed.
	wideFit  int
	failures int
	isProved bool
}

func (n narrowing) isNarrowed() bool { return n.wideFit > 0 && n.failures < 2 }

// fitRuns is told that the bank's link has carried so many pieces in the time
// of a request. It divides those that fit in runTime among the window.
func (s *schedule) fitRuns(f *flight, pieces int, took time.Duration) {
	fit := int(min(runTime*time.Duration(pieces)/max(took, 1), round.MaxShards))
	switch {
	case s.longestRun < 2:
		return
	case s.wideFit == 0 && 2 <= fit && fit < min(s.size*s.longestRun, minWindow*s.fitOfConnection):
		s.wideFit, s.size = fit, min(max(fit/s.longestRun, 1+fit/s.fitOfConnection), s.size)
	case !f.isNarrow || !s.isNarrowed():
	case s.isProved || 3*fit >= 2*s.wideFit:
		s.isProved, fit = true, max(fit, s.runLength*s.size*3/4)
	default:
		if s.failures++; !s.isNarrowed() {
			s.size = min(2*firstUploadWindow, s.max)
		}
	}
	s.runLength = min(fit/s.size, s.longestRun)
}

// followWithRun reports whether the node of a request that has ended has a run still to get.
// That goes next, on the same connection, and the window need not grow.
func (s *schedule) followWithRun(r shardRequest) bool {
	isSameNode := func(other shardRequest) bool { return other.planned == r.node }
	i := slices.IndexFunc(s.waiting, isSameNode)
	if s.runLength < 2 || i < 0 || !slices.ContainsFunc(s.waiting[i+1:], isSameNode) {
		return false
	}
	next := s.waiting[i]
	copy(s.waiting[1:i+1], s.waiting[:i])
	s.waiting[0] = next
	return true
}

// split ends a run that has failed, and puts its pieces first in line if the upload goes on.
// There are no more runs, and the window grows so that those pieces can go side by side.
func (s *schedule) split(r shardRequest, goesOn bool) {
	s.end(r)
	s.narrowing = narrowing{}
	s.longestRun, s.runLength, s.size = 1, 1, min(s.size+len(r.run)-1, s.max)
	for i := 0; goesOn && i < len(r.run); i++ {
		s.waiting = slices.Insert(s.waiting, i, shardRequest{shard: r.run[i], node: r.planned, planned: r.planned})
	}
}

// sendRun tries one replica, once. Whatever has gone wrong then, sendSingle knows what to do about it.
func (s *uploader) sendRun(ctx context.Context, r shardRequest, pieces []api.Piece) error {
	tried := false
	err := s.onReplica(ctx, r, func(ctx context.Context, node Node) error {
		if tried {
			return refusal.New(refusal.BadUpdate, "a run is not sent twice")
		}
		tried = true
		acks, err := s.put(ctx, node, Node.PutRun, pieces...)
		for _, shard := range r.run {
			s.claim.Pieces[shard].Acks = acks
			s.mayBeHeld[shard] = s.isWorthAskingFor(ctx, err) && !refusal.Is(err, refusal.BadUpdate, refusal.Overloaded)
		}
		return err
	})
	if refusal.Is(err, refusal.BadUpdate) {
		return errSendSingly
	}
	return err
}
