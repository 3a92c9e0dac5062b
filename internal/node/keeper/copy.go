package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// compareEvery is how long a renewed snapshot may be on one disk only. The old one is on the others meanwhile.
const compareEvery = 2 * time.Second

// Run keeps this node's snapshot sound, and as new as the other keepers', until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for pass := 0; ; pass++ {
		clock.Await(ctx, nil, k.wake(), compareEvery)
		if ctx.Err() != nil {
			return
		}
		s, _ := k.Rounds.View.State()
		if !hasBase(s) {
			continue
		}
		if order := s.LastDrain(); order > k.rereadsFor.Load() {
			k.Reread()
			k.rereadsFor.Store(order)
		}
		k.settleEarly(ctx, s)
		k.tendFormer(s)
		k.read(ctx, pass)
		if k.mustKeep(s) {
			k.compare(ctx, s, pass)
			k.noteHealth(ctx, s)
		} else {
			k.compared.doubt()
			k.health.Store(nil)
			k.Rounds.View.Needs.Store(nil)
			k.handOver(ctx, s)
		}
	}
}

// source is another node, and the snapshot that it says it has.
type source struct {
	*api.HeldBase
	name round.NodeName
	conn *api.Conn
}

// compare asks the other keepers, and in turn one more node, which may have been a keeper.
// While this node may lack a snapshot, or part of one, it asks them all.
func (k *Keeper) compare(ctx context.Context, s *rules.State, pass int) {
	isDue, done := k.compared.begin()
	own := k.Held()
	names, isSound := keepers(s), own.IsSound() && own.FormerRotten == nil && k.sought(s) == 0
	for i, node := range s.Nodes {
		if (isDue || !isSound || i == pass%len(s.Nodes)) && !slices.Contains(names, node.Name) {
			names = append(names, node.Name)
		}
	}
	others, err := k.ask(ctx, s, names)
	k.noteCopies(s, others)
	haveAllAnswered := err == nil && len(names) == len(s.Nodes) && !isAnyAway(s)
	err = errors.Join(err, k.copyBest(ctx, s, others, haveAllAnswered), k.copyFormer(ctx, others))
	k.noteNeeds(s, others, haveAllAnswered)
	k.noteLost(s, others, haveAllAnswered && err == nil)
	if err != nil {
		k.Log.Debug("could not copy the snapshot of the base", "error", err)
		return
	}
	done()
}

// ask returns those of some nodes that have a snapshot. It fails if one that is up has not answered, or
// does not know.
func (k *Keeper) ask(ctx context.Context, s *rules.State, names []round.NodeName) (others []source, failures error) {
	for _, name := range names {
		node, _ := s.Node(name)
		if name == k.Self || node.Down {
			continue
		}
		conn, err := k.Dial(node)
		var theirs *api.HeldBase
		if err == nil {
			ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
			theirs, err = conn.HeldBase(ctx)
			cancel()
		}
		if err == nil && len(theirs.Tags()) > 0 {
			others = append(others, source{theirs, name, conn})
		}
		if err == nil && theirs.IsUnknown && theirs.Tag == (round.Hash{}) {
			err = fmt.Errorf("%s cannot read which snapshot it has", name)
		}
		failures = errors.Join(failures, err)
	}
	return others, failures
}

// copyBest gets the newest snapshot of which each chunk is sound somewhere.
func (k *Keeper) copyBest(ctx context.Context, s *rules.State, others []source, haveAllAnswered bool) (failures error) {
	others = slices.DeleteFunc(slices.Clone(others), func(other source) bool { return other.Tag == round.Hash{} })
	slices.SortStableFunc(others, func(a, b source) int { return cmp.Compare(b.Round, a.Round) })
	for len(others) > 0 {
		own, best := k.Held(), others[0]
		if own.IsSound() && own.Round >= best.Round {
			break
		}
		// A damaged snapshot gives way to an older one only if no node can mend it, and the older one will do.
		isStepBack := own.Round >= best.Round && len(own.Rotten) > 0 && own.Tag != best.Tag
		if isStepBack && (failures != nil || !haveAllAnswered || !k.leadsOn(s, &snapshot.Pin{Round: best.Round})) {
			break
		}
		var from []source
		var copies []*api.HeldBase
		for _, other := range others {
			if other.Tag == best.Tag {
				from, copies = append(from, other), append(copies, other.HeldBase)
			}
		}
		others = slices.DeleteFunc(others, func(other source) bool { return other.Tag == best.Tag })
		if own.Tag == best.Tag {
			copies = append(copies, own)
		}
		if !api.MakeAWhole(copies) {
			continue
		}
		if !own.IsSound() && !k.compared.isDue() { // A mere renewal is no doubt, or quick rounds would leave no safe moment.
			k.compared.doubt()
		}
		failures = errors.Join(failures, k.copyFrom(ctx, from))
	}
	return failures
}

// copyFrom takes each chunk that this node lacks from any of some nodes, which all have the same snapshot.
func (k *Keeper) copyFrom(ctx context.Context, from []source) error {
	tag := from[0].Tag
	var wanted *api.WantedChunk
	err := fromAny(ctx, from, func(ctx context.Context, other source) error {
		p, err := other.conn.BasePin(ctx, tag)
		if err != nil {
			return err
		}
		if p.Tag() != tag || p.Round != other.Round {
			return errors.New("it gave another snapshot than it had named")
		}
		wanted, err = k.beginCopy(ctx, p)
		return err
	})
	for err == nil && wanted.Chunk != nil {
		chunk := *wanted.Chunk
		err = fromAny(ctx, from, func(ctx context.Context, other source) error {
			data, err := other.conn.BaseChunk(ctx, tag, chunk)
			if err == nil {
				wanted, err = k.Put(tag, chunk, data)
			}
			return err
		})
	}
	if own := k.Held(); err == nil && !(own.IsSound() && own.Round >= from[0].Round) {
		return errors.New("the copy was interrupted")
	}
	return err
}

// fromAny moves the node with which a call succeeds to the front, so that one that stalls costs its time only once.
func fromAny(ctx context.Context, from []source, call func(context.Context, source) error) (failures error) {
	for i, other := range from {
		ctx, cancel := context.WithTimeout(ctx, timing.Stall)
		err := call(ctx, other)
		cancel()
		if err == nil {
			from[0], from[i] = other, from[0]
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// beginCopy is Offer for another node's snapshot. It need not wait for a newer one, which a bank may never finish.
func (k *Keeper) beginCopy(ctx context.Context, p *snapshot.Pin) (*api.WantedChunk, error) {
	offered, err := k.check(ctx, p)
	if err != nil {
		return nil, err
	}
	defer k.lock()()
	if k.held.isSound() && k.held.pin.Round >= p.Round { // Only an operator may replace its own weights.
		return new(api.WantedChunk), nil
	}
	return k.begin(&k.copying, offered)
}

// handOver deletes the snapshots of a node that is no longer a keeper, once all who are have a sound one as new, and
// every one of its own that is needed.
func (k *Keeper) handOver(ctx context.Context, s *rules.State) {
	unlock := k.lock()
	own, needed := k.held, slices.Clone(k.former)
	if own != nil && k.neededIn(s)(own) {
		needed = append(needed, own)
	}
	unlock()
	if own == nil && len(needed) == 0 {
		return
	}
	others, _ := k.ask(ctx, s, keepers(s))
	isLacking := func(a *kept) bool { return !isSoundAt(keepers(s), others, a.tag) }
	if own != nil && !k.isAtOtherKeepers(s, others, own.pin.Round) || slices.ContainsFunc(needed, isLacking) {
		return
	}
	defer k.lock()()
	if k.held == own {
		k.held, k.incoming, k.copying, k.former = nil, nil, nil, nil
		k.isPinInDoubt = false // It now has none, whatever its disk says.
		k.alone.Store(nil)
		k.removeOthers()
	}
}

func (k *Keeper) isAtOtherKeepers(s *rules.State, others []source, since round.Number) bool {
	for _, name := range keepers(s) {
		has := func(other source) bool { return other.name == name && other.IsSound() && other.Round >= since }
		if name != k.Self && !slices.ContainsFunc(others, has) {
			return false
		}
	}
	return true
}
