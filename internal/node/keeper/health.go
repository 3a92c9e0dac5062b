package keeper

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// mostNamed is one more than a status names, so that it can tell that there are more.
const mostNamed = 21

// Health has one entry if this node must keep the model's snapshot, and otherwise none.
func (k *Keeper) Health() []api.BaseHealth {
	h := k.health.Load()
	if h == nil {
		return nil
	}
	return []api.BaseHealth{*h}
}

// noteHealth spares Health any wait for the disk.
func (k *Keeper) noteHealth(ctx context.Context, s *rules.State) {
	h := &api.BaseHealth{Model: s.Model}
	defer k.health.Store(h)
	if s.Latest == 0 {
		return
	}
	held := k.Held()
	h.IsLost, h.IsOverdue = held.IsLost, held.IsOverdue
	lost := k.lost(s)
	h.SparedRounds, h.LostRounds = k.spared(s), lost[:min(len(lost), mostNamed)]
	if last := k.health.Load(); last != nil && last.Round == s.Latest {
		h.Round, h.Differing, h.SomeDiffering = last.Round, last.Differing, last.SomeDiffering
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	m, err := k.Rounds.Manifest(ctx, s.Latest, 0)
	if err != nil {
		return // The next pass tries again.
	}
	h.Round = s.Latest
	common, _ := m.Attested()
	for _, base := range m.Bases() {
		if base.Tag != common.Tag {
			h.Differing += len(base.Banks)
			h.SomeDiffering = append(h.SomeDiffering, base.Banks[:min(len(base.Banks), mostNamed-len(h.SomeDiffering))]...)
		}
	}
}
