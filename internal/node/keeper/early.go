package keeper

// Under a new key, only the older banks have the outer momentum. They give their base when they submit, so that
// newcomers can fetch the round even if no older bank does.

import (
	"context"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// mostBytesOfSlot has room for a weight and its momentum, sealed.
const mostBytesOfSlot = 9

// setAside is Offer for a snapshot that is only a bank's word. It takes the place of none that a round has pinned.
func (k *Keeper) setAside(p *snapshot.Pin) (*api.WantedChunk, error) {
	s, _ := k.Rounds.View.State()
	r := s.Rounds[p.Round]
	if r == nil || !k.mustKeep(s) {
		return nil, refusal.New(refusal.NotHeld, "%s awaits no snapshot for round %d; give it once that has published",
			k.Self, p.Round)
	}
	x, err := snapshot.ParseIndex(p.Index)
	slots := int64(r.Key.Residue.Degree) * int64(r.Key.Residue.Ciphertexts)
	if err != nil || x.Key != r.Key.ID || x.Bytes > mostBytesOfSlot*slots {
		return nil, refusal.New(refusal.BadRequest, "that is no base for round %d; give the one that you signed", p.Round)
	}
	defer k.lock()()
	return k.begin(&k.early, &kept{pin: p, index: x, tag: p.Tag()})
}

// settleEarly takes or drops the snapshot that was set aside, once its round or a later one has published.
func (k *Keeper) settleEarly(ctx context.Context, s *rules.State) {
	unlock := k.lock()
	early, isWhole := k.early, k.early.isSound()
	unlock()
	if early == nil || early.pin.Round > s.Latest {
		return
	}
	if isWhole {
		ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
		defer cancel()
		_, _ = k.Offer(ctx, &snapshot.Pin{Index: early.pin.Index, Round: early.pin.Round}) // A fetch gives it again.
	}
	defer k.lock()()
	if k.early == early {
		k.early = nil
		k.removeOthers()
	}
}
