package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/stack"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// minLate is the least that a copy may take before a third replica gets one too.
	minLate = time.Second
	// lateCopyGrace is how long a copy may go on after two others have been acked.
	lateCopyGrace = 5 * time.Second
)

type copyOutcome struct {
	node round.NodeName
	ack  record.Ack
	err  error
}

// replicate writes a checked run on two of its replicas, and returns their acks.
// The third gets it if one of those fails or is late, or if pushesThird says so. The bank
// then waits for all three, unless one is late, so that no replica falls behind however long the upload is.
//
// The replicas are those of the first piece. If the others' have changed since the bank
// was told, a node refuses the copy, and the bank then sends the pieces one by one.
func (s *Service) replicate(ctx context.Context, run *checkedRun, release func()) ([]record.Ack, error) {
	state, headChanged := s.View.Head()
	h := run.headers[0].Header
	replicas := state.ReplicasFor(run.record, h.Bank)[h.Shard]
	// If a third replica overtakes a late one, the bank gets its answer while the late
	// copy is still under way. So the copies must not end with the bank's request.
	copyCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.Copy)
	outcomes := make(chan copyOutcome, round.Replicas)
	untried, fit := s.copies.choose(state, s.self, replicas)
	late := time.NewTimer(minLate)
	defer late.Stop()
	var all, pending []*peers.Transfer
	startNext := func() {
		if len(untried) > 0 {
			name, state := untried[0], state
			ctx, t := s.Pace.Begin(copyCtx, name, run.bytes, minLate)
			all, pending, untried = append(all, t), append(pending, t), untried[1:]
			go func() {
				stack.Grow()
				outcomes <- s.copyTo(ctx, state, name, run)
			}()
		}
	}
	wanted := round.AcksNeeded
	if fit == round.Replicas && s.pushesThird(run.record, h.Bank) {
		wanted = round.Replicas
	}
	for range wanted {
		startNext()
	}
	var acks []record.Ack
	var failures []error
	awaited := wanted
	isDone := func() bool { return areEnough(state, replicas, acks) && len(all)-len(pending) >= awaited }
	for !isDone() && len(failures) <= round.Replicas-round.AcksNeeded {
		// One node may have answered twice, as when a forged record names it twice.
		if len(pending) == 0 {
			if len(untried) == 0 {
				failures = append(failures, errors.New("it has no further replica, or none in another zone"))
				break
			}
			startNext()
		}
		select {
		case <-late.C:
			if left := timeLeft(pending); left > 0 {
				late.Reset(left)
			} else {
				awaited = round.AcksNeeded
				startNext()
			}
		case <-headChanged:
			// The nodes that this piece is waiting for may just have been replaced for being slow.
			state, headChanged = s.View.Head()
			for _, name := range newcomers(state, h, &replicas) {
				untried = slices.Insert(untried, 0, name)
				startNext()
			}
		case o := <-outcomes:
			i := slices.IndexFunc(pending, func(t *peers.Transfer) bool { return t.Peer == o.node })
			pending[i].End(o.err)
			pending = slices.Delete(pending, i, i+1)
			if o.err == nil {
				// A node that was replaced and has come back must not count twice.
				acks = append(slices.DeleteFunc(acks, func(a record.Ack) bool { return a.Node == o.node }), o.ack)
			} else {
				failures = append(failures, o.err)
				startNext()
			}
		}
	}
	peers.Settle(all)
	for _, t := range pending {
		s.copies.add(t.Peer, 1)
	}
	if slices.Equal(pending, all[wanted:]) {
		cancel() // A third copy that has lost would only hold up others.
	}
	go s.finishLateCopies(len(pending), outcomes, cancel, release)
	if !areEnough(state, replicas, acks) {
		return nil, s.whyNoCopies(ctx, run, failures)
	}
	// With all three acks, the bank need not ask again if one replica dies before its receipt.
	return acks[max(len(acks)-wanted, 0):], nil
}

// SecondReplica names the node to which a bank's piece would be copied now, or "" if the round has no such shard.
func (s *Service) SecondReplica(n round.Number, bank round.Bank, shard int) round.NodeName {
	state, _ := s.View.Head()
	r := state.Rounds[n]
	if r == nil || len(r.Groups) == 0 || shard >= r.Shards() {
		return ""
	}
	order, _ := s.copies.choose(state, s.self, state.ReplicasFor(r, bank)[shard])
	if order[0] == s.self {
		return order[1]
	}
	return order[0]
}

// areEnough is false for two acks of one zone, if a receipt needs one of another.
func areEnough(state *rules.State, replicas round.ReplicaSet, acks []record.Ack) bool {
	var holders []round.NodeName
	for _, ack := range acks {
		holders = append(holders, ack.Node)
	}
	return state.AreEnoughCopies(replicas, holders)
}

// finishLateCopies gives the copies that are still under way a little longer. They
// read the piece's buffer, so it is released only when the last of them has ended.
func (s *Service) finishLateCopies(count int, outcomes <-chan copyOutcome, cancel, release func()) {
	grace := time.AfterFunc(lateCopyGrace, cancel)
	for range count {
		s.copies.add((<-outcomes).node, -1)
	}
	grace.Stop()
	cancel()
	release()
}

// timeLeft is 0 if any of some copies is late.
func timeLeft(copies []*peers.Transfer) time.Duration {
	left := timing.Copy
	for _, t := range copies {
		if left = min(left, t.TimeLeft()); left == 0 {
			break
		}
	}
	return left
}

// newcomers brings a piece's replicas up to date, and returns those that are new.
func newcomers(state *rules.State, h record.Header, replicas *round.ReplicaSet) []round.NodeName {
	r, before := state.Rounds[h.Round], *replicas
	if r == nil || h.Shard >= r.Shards() { // a forger can change the number of shards
		return nil
	}
	*replicas = state.ReplicasFor(r, h.Bank)[h.Shard]
	return slices.DeleteFunc(slices.Clone(replicas[:]), before.Has)
}

// copyTo stores a run on one node, which may be this one.
func (s *Service) copyTo(ctx context.Context, state *rules.State, name round.NodeName, run *checkedRun) copyOutcome {
	node, known := state.Node(name)
	if !known {
		// The view is newer than the round's record, and that replica has been removed since.
		return copyOutcome{node: name, err: refusal.New(refusal.Unavailable, "%s has left the cluster", name)}
	}
	o := copyOutcome{node: name}
	if name == s.self {
		o.ack, o.err = s.keep(run)
	} else {
		o.ack, o.err = s.Peers.KeepCopy(ctx, node, run.Run)
		if refusal.Is(o.err, refusal.Forbidden) {
			// This node may have been revoked without knowing it yet, so it must not pass the
			// refusal on. If it is the bank that is forbidden, the next replica will say so.
			o.err = refusal.New(refusal.Unavailable, "%s refused the copy: %v", o.node, o.err)
		}
	}
	return o
}

// lateCopies counts, for each node, the copies that are still under way although two others were acked.
type lateCopies struct {
	mu     sync.Mutex
	counts map[round.NodeName]int
}

// choose orders the replicas in which a piece is to be stored. This node comes first,
// since it has the bytes already. Another zone comes before its own.
// A node that is down, slow, in a silent zone or still busy with a late copy comes last, and is not fit.
func (c *lateCopies) choose(
	state *rules.State, self round.NodeName, replicas round.ReplicaSet,
) (_ []round.NodeName, fit int) {
	const unfit = 3
	c.mu.Lock()
	defer c.mu.Unlock()
	me, _ := state.Node(self)
	rank := func(name round.NodeName) int {
		switch node, _ := state.Node(name); {
		case node.IsShunned() || c.counts[name] > 0:
			return unfit
		case name != self && node.Zone == me.Zone:
			return 2
		case name != self:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(replicas[:], func(a, b round.NodeName) int { return rank(a) - rank(b) })
	for fit < len(replicas) && rank(replicas[fit]) != unfit {
		fit++
	}
	return replicas[:], fit
}

func (c *lateCopies) add(name round.NodeName, delta int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts[name] += delta
}

func (s *Service) whyNoCopies(ctx context.Context, run *checkedRun, failures []error) error {
	// The likeliest reason is that the round has just closed.
	if _, err := s.Expect(ctx, run.Round, run.headers); err != nil {
		return err
	}
	for _, err := range failures {
		if refusal.Is(err, refusal.Forbidden, refusal.Overloaded) {
			return err
		}
	}
	return refusal.New(refusal.Unavailable, "%s could not get %d copies of the piece (%v); try another replica",
		s.self, round.AcksNeeded, errors.Join(failures...))
}
