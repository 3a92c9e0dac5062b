package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// compareEvery is how long a new snapshot may be on one disk only. The old one is on the others meanwhile.
const compareEvery = 2 * time.Second

// Run keeps this node's snapshot as new as the other keepers', until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for pass := 0; clock.Sleep(ctx, compareEvery); pass++ {
		s, _ := k.Rounds.View.State()
		if !hasBase(s) {
			continue
		}
		k.read(ctx, pass)
		if slices.Contains(keepers(s), k.Self) {
			k.copyNewer(ctx, s, pass)
		} else {
			k.compared.doubt()
			k.handOver(ctx, s)
		}
	}
}

// copyNewer asks the other keepers, and in turn one more node, which may have been a keeper.
// While this node may lack the newest snapshot, it asks them all.
func (k *Keeper) copyNewer(ctx context.Context, s *rules.State, pass int) {
	isDue, done := k.compared.begin()
	names, isCurrent := keepers(s), true
	for i, node := range s.Nodes {
		if !isDue && i != pass%len(s.Nodes) && !slices.Contains(names, node.Name) {
			continue
		}
		conn, theirs, err := k.ask(ctx, s, node.Name)
		if k.isBehind(theirs) {
			if !isDue && k.whole() == nil { // A mere renewal is no doubt, or quick rounds would leave no safe moment.
				k.compared.doubt()
			}
			if err := k.copyFrom(ctx, conn, theirs.Tag); err != nil {
				k.Log.Debug("could not copy the snapshot of the base", "from", node.Name, "error", err)
			}
		}
		isCurrent = isCurrent && err == nil && !k.isBehind(theirs)
	}
	if isCurrent {
		done()
	}
}

func (k *Keeper) isBehind(theirs *api.HeldBase) bool {
	own := k.whole()
	return theirs != nil && (own == nil || own.pin.Round < theirs.Round)
}

// ask returns nil unless another node says that it has a snapshot.
func (k *Keeper) ask(ctx context.Context, s *rules.State, name round.NodeName) (*api.Conn, *api.HeldBase, error) {
	node, _ := s.Node(name)
	if name == k.Self || node.Down {
		return nil, nil, nil
	}
	conn, err := k.Dial(node)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	theirs, err := conn.HeldBase(ctx)
	if err != nil || theirs.Tag == (round.Hash{}) {
		return nil, nil, err
	}
	return conn, theirs, nil
}

func (k *Keeper) copyFrom(ctx context.Context, conn *api.Conn, tag round.Hash) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(timing.Stall, cancel)
	defer stalled.Stop()
	p, err := conn.BasePin(ctx, tag)
	if err != nil {
		return err
	}
	if own := k.whole(); own != nil && own.pin.Round >= p.Round { // Only an operator may replace its own weights.
		return nil
	}
	wanted, err := k.Offer(ctx, p)
	for err == nil && wanted.Chunk != nil {
		stalled.Reset(timing.Stall)
		var data []byte
		data, err = conn.BaseChunk(ctx, tag, *wanted.Chunk)
		if err == nil {
			wanted, err = k.Put(tag, *wanted.Chunk, data)
		}
	}
	return err
}

// handOver deletes the snapshot of a node that is no longer a keeper, once all who are have one as new.
func (k *Keeper) handOver(ctx context.Context, s *rules.State) {
	own := k.whole()
	if own == nil {
		return
	}
	for _, name := range keepers(s) {
		if _, theirs, _ := k.ask(ctx, s, name); theirs == nil || theirs.Round < own.pin.Round {
			return
		}
	}
	defer k.lock()()
	if k.held == own {
		k.held, k.incoming = nil, nil
		k.removeOthers()
	}
}
