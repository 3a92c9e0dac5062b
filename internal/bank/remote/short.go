package remote

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A short round has few banks, and updates of one small shard. Its time is in round trips, and not in bytes. So a
// bank asks more nodes than it needs, and judges a call by how long its last ones took (journal/short-rounds.md).

// fewBanks cannot overload a node with one handshake each.
const fewBanks = 100

// placed is the last description of a round that the bank was given.
type placed struct {
	api.RoundInfo
	at time.Time
}

func (c *Cluster) lastPlaced() *placed {
	if p := c.placed.Load(); p != nil {
		return p
	}
	return new(placed)
}

func areFew(info *api.RoundInfo) bool { return info.Banks > 0 && info.Banks <= fewBanks }
func isOneSmallShard(info *api.RoundInfo) bool {
	return info.IsSmall && len(info.PieceReplicas) == 1
}
func isShort(info *api.RoundInfo) bool { return areFew(info) && isOneSmallShard(info) }

// callPace is how long one kind of call has lately taken, or 0.
type callPace struct{ usual atomic.Int64 }

// measure makes a call. One that was held up by a fault moves the pace only a little.
func measure[T any](c *Cluster, pace *callPace, call func() (T, error)) (T, error) {
	began := c.env.Now()
	answer, err := call()
	if took := max(int64(c.env.Now().Sub(began)), 1); pace != nil && err == nil {
		if usual := pace.usual.Load(); usual != 0 {
			took = usual + (min(took, 5*usual)-usual)/4
		}
		pace.usual.Store(took)
	}
	return answer, err
}

// within is how long a call may take, apart from its round trips. A slow cluster or a slow link lengthens that
// within a few calls, which bounds the share of calls that are made twice.
func (c *Cluster) within(pace *callPace, otherwise time.Duration) time.Duration {
	if usual := time.Duration(pace.usual.Load()); usual > 0 && isShort(&c.lastPlaced().RoundInfo) {
		return timing.QuickRetry + 2*usual
	}
	return otherwise
}

// awaitStragglers has a poll's calls overlap. Once the function that it returns has been called, those that are
// still under way get as long again as the others took, and a little more. They are late only beside answers that
// have come, so a link that stands still makes none late.
func (p *poll[T]) awaitStragglers(isWorthIt func(round.NodeName) bool) (begin func()) {
	c := p.cluster
	began, until := c.env.Now(), time.Time{}
	p.AtOnce = callsAtOnce
	p.TimeLeft = func(name round.NodeName, _ time.Duration) time.Duration {
		if until.IsZero() {
			return timing.Idle
		}
		left := until.Sub(c.env.Now())
		if left <= 0 {
			p.noteLate(name)
		} else if !isWorthIt(name) {
			p.awaited[name], left = true, 0
		}
		return left
	}
	return func() {
		if now := c.env.Now(); until.IsZero() {
			until = now.Add(timing.QuickRetry + min(now.Sub(began), timing.QuickRetry) + lossRoundTrips*c.nodes.roundTrip())
		}
	}
}

// isTimely reports whether a call to a node is under way, and not late.
func (p *poll[T]) isTimely(name round.NodeName) bool {
	isLate, isAwaited := p.awaited[name]
	return isAwaited && !isLate
}

func (p *poll[T]) timelyCalls() (count int) {
	for _, isLate := range p.awaited {
		if !isLate {
			count++
		}
	}
	return count
}

// leftovers are calls that go on although their answers are no longer needed. To cut one short would cost its
// connection, and the transport would never find out whether its node has stopped.
type leftovers struct {
	mu    sync.Mutex
	stops map[*time.Timer]context.CancelFunc
}

// A call that moves a file ends sooner, since many of those would keep a slow link full, and signers wait for that.
const questionLingers, fileLingers = timing.ProbeTimeout + timing.SlowRetry, 2 * timing.RoundTrip

// leave lets some calls go on for a while, if the nodes have room for that.
func (c *Cluster) leave(cancel context.CancelFunc, length time.Duration) {
	l := &c.leftovers
	if !areFew(&c.lastPlaced().RoundInfo) {
		cancel()
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(length, func() {
		cancel()
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.stops, timer)
	})
	l.stops[timer] = cancel
}

func (l *leftovers) cancel() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for timer, cancel := range l.stops {
		timer.Stop()
		cancel()
	}
	clear(l.stops)
}

// sendShort tries to get the acks for the only piece of a short round, without waiting for any one replica.
// A bank's first piece goes the usual way, which measures the link. So does one for which this returns nil.
func (s *uploader) sendShort(ctx context.Context, r shardRequest, piece api.Piece) []record.Ack {
	info, within := s.info.Load(), s.within(&s.paces.piece, 0)
	if !isShort(info) || within == 0 || s.Resume || len(piece.Ciphertexts) > round.SmallUpdateBytes {
		return nil
	}
	piece.Ciphertexts = bytes.Clone(piece.Ciphertexts) // A call may outlive the source.
	replicas := info.PieceReplicas[0]
	// A copy from replica to replica takes one more round trip. The link must carry two more copies in about that time.
	if oneCopy := time.Duration(s.oneCopy.Load()); 2*oneCopy <= s.nodes.roundTrip()+timing.QuickRetry/2 {
		return s.sendToAll(ctx, replicas, piece, within+s.allowance(callRoundTrips, s.nodes.roundTrip()))
	}
	others := slices.DeleteFunc(slices.Clone(replicas[:]), func(name round.NodeName) bool { return name == r.node })
	acks, err := question[[]record.Ack]{
		within: within, pace: &s.paces.piece, nodes: append([]round.NodeName{r.node}, others...),
		ask: func(ctx context.Context, node Node) ([]record.Ack, error) { return s.putSmall(ctx, node, piece) },
	}.of(ctx, s.Cluster)
	if err != nil {
		return nil
	}
	return acks
}

// putSmall sends a piece to one replica, which copies it to the others. It measures the link.
func (s *uploader) putSmall(ctx context.Context, node Node, piece api.Piece) ([]record.Ack, error) {
	began := s.env.Now()
	acks, err := s.put(ctx, node, Node.PutRun, piece)
	if err == nil {
		s.noteOneCopy(s.env.Now().Sub(began)/2 - node.RoundTrip()) // It has made two hops.
	}
	return acks, err
}

// noteOneCopy takes a time in which the link has carried a piece. The nodes' work only ever adds to that, so the
// least of the last few counts.
func (c *Cluster) noteOneCopy(took time.Duration) {
	if last := time.Duration(c.oneCopy.Load()); last != 0 {
		took = min(took, last+max(last/2, time.Millisecond))
	}
	c.oneCopy.Store(int64(max(took, 1)))
}

// sendToAll sends a piece to its three replicas at once. If two have not acked it in time, the link may have
// become too slow for that, and must be measured anew.
func (s *uploader) sendToAll(
	ctx context.Context, replicas round.ReplicaSet, piece api.Piece, limit time.Duration,
) (acks []record.Ack) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp, began := time.AfterFunc(limit, cancel), s.env.Now()
	defer giveUp.Stop()
	ask := func(ctx context.Context, _ round.NodeName, node Node) ([]record.Ack, error) {
		return measure(s.Cluster, &s.paces.piece, func() ([]record.Ack, error) {
			return s.put(ctx, node, Node.PutAlone, piece)
		})
	}
	var p *poll[[]record.Ack]
	var areEnough func()
	acked := 0
	p = newPoll(s.Cluster, ask, func(_ round.NodeName, its []record.Ack, refused error) {
		if refused != nil {
			return
		}
		if acks, acked = append(acks, its...), acked+1; acked == round.AcksNeeded {
			giveUp.Stop()
			areEnough()
			s.noteOneCopy((s.env.Now().Sub(began) - s.nodes.roundTrip()) / round.Replicas)
		}
	}, func() int {
		if acked < round.AcksNeeded {
			return round.Replicas
		}
		return p.timelyCalls()
	})
	p.nodes, areEnough = func() []round.NodeName { return slices.Clone(replicas[:]) }, p.awaitStragglers(s.nodes.isHealthy)
	p.lingers = fileLingers
	if _ = p.run(ctx); acked < round.AcksNeeded {
		s.oneCopy.Store(int64(limit))
		return nil
	}
	return acks
}

// readShort returns a part of the only shard of a round, if that came with the manifest. In a short round it
// otherwise asks one replica, and another beside it if that is late. It returns nil if the usual way is needed.
func (t *transfer) readShort(ctx context.Context, p *Publication, part api.Part) []byte {
	m, info, within := p.Manifest, t.info.Load(), t.within(&t.paces.piece, 0)
	isRight := func(data []byte) bool { return len(m.Shards) == 1 && round.HashOf(data) == part.HashIn(m.Shards[0]) }
	if p.shard != nil && isRight(p.shard) {
		return p.shard
	} else if !isShort(info) || within == 0 {
		return nil
	}
	ask := func(ctx context.Context, node Node) ([]byte, error) {
		return node.Shard(ctx, m.Round, 0, part, make([]byte, 0, round.SmallUpdateBytes))
	}
	replicas := t.nodes.but(func(name round.NodeName) bool { return !info.PieceReplicas[0].Has(name) })
	data, err := question[[]byte]{ask: ask, within: within, nodes: replicas}.of(ctx, t.Cluster)
	if err != nil || !isRight(data) {
		return nil
	}
	return data
}
