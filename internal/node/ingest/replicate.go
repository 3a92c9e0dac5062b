package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// thirdCopyGrace is how long the third copy may lag behind the second. After
	// that its replica fetches the piece for itself, if it gets a receipt.
	thirdCopyGrace = 5 * timing.DiskSync
	// maxLagging bounds the third copies under way to one replica. Beyond it that
	// replica is passed over, so that a slow disk cannot fill this node's memory.
	maxLagging = 24
)

type copyOutcome struct {
	node round.NodeName
	ack  round.Ack
	err  error
}

// replicate writes a checked piece on all of its replicas at once, and returns
// the first two acks.
func (s *Service) replicate(ctx context.Context, r *round.Round, h round.Header, p Piece, release func()) ([]round.Ack, error) {
	state, _ := s.View.State()
	// The copies outlive the bank's request.
	copyCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.Copy)
	outcomes := make(chan copyOutcome, round.Replicas)
	var pending []round.NodeName
	start := func(names []round.NodeName) {
		pending = append(pending, names...)
		for _, name := range names {
			go func() {
				o := copyOutcome{node: name}
				if peer, _ := state.Node(name); name == s.self {
					o.ack, o.err = s.keep(r, h, p)
				} else {
					o.ack, o.err = s.Peers.KeepCopy(copyCtx, peer, p)
				}
				outcomes <- o
			}()
		}
	}
	now, reserve := s.lagging.split(r.Placement[h.Shard])
	start(now)
	var acks []round.Ack
	var failures []error
	for len(acks) < round.AcksNeeded && len(failures) <= round.Replicas-round.AcksNeeded {
		o := <-outcomes
		pending = slices.DeleteFunc(pending, func(name round.NodeName) bool { return name == o.node })
		if o.err == nil {
			acks = append(acks, o.ack)
			continue
		}
		if o.node != s.self && refusal.Is(o.err, refusal.Forbidden) {
			// It may be this node that is forbidden: a revoked one is the last to
			// hear. If it is the bank, that replica will tell it so itself.
			o.err = refusal.New(refusal.Unavailable, "%s refused the copy: %v", o.node, o.err)
		}
		failures = append(failures, o.err)
		start(reserve)
		reserve = nil
	}
	s.lagging.add(1, pending...)
	go func() {
		grace := time.AfterFunc(thirdCopyGrace, cancel)
		for range pending {
			s.lagging.add(-1, (<-outcomes).node)
		}
		grace.Stop()
		cancel()
		release()
	}()
	if len(acks) < round.AcksNeeded {
		return nil, s.whyNoCopies(ctx, h, p, failures)
	}
	return acks, nil
}

// lagging counts the third copies under way to each replica.
type lagging struct {
	mu     sync.Mutex
	copies map[round.NodeName]int
}

// split keeps one replica in reserve, if it is far behind.
func (l *lagging) split(replicas round.ReplicaSet) (now, reserve []round.NodeName) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range replicas {
		if reserve == nil && l.copies[name] >= maxLagging {
			reserve = append(reserve, name)
		} else {
			now = append(now, name)
		}
	}
	return now, reserve
}

func (l *lagging) add(delta int, names ...round.NodeName) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range names {
		l.copies[name] += delta
	}
}

func (s *Service) whyNoCopies(ctx context.Context, h round.Header, p Piece, failures []error) error {
	// The likeliest reason is that the round has just closed.
	if _, err := s.Expect(ctx, p.Round, h, p.Hash); err != nil {
		return err
	}
	for _, err := range failures {
		if refusal.Is(err, refusal.Forbidden, refusal.Overloaded) {
			return err
		}
	}
	return refusal.New(refusal.Unavailable, "%s could not get %d copies of the piece (%v); try another replica", s.self, round.AcksNeeded, errors.Join(failures...))
}
