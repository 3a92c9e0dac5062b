package holder

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// lastUnmasked is what a holder keeps of the last round of a model that it unmasked.
type lastUnmasked struct {
	Round round.Number `json:"round"`
	// SignKey is that of its own seat in that round.
	SignKey []byte `json:"sign_key"`
	// Seen has the last pledge of each holder of that round, for one that comes back with an old disk.
	Seen []seenPledge `json:"seen"`
}

type seenPledge struct {
	SignKey []byte `json:"sign_key"`
	holders.Pledged
}

func (l lastUnmasked) pledgeOf(signKey []byte) *holders.Pledged {
	for _, seen := range l.Seen {
		if bytes.Equal(seen.SignKey, signKey) {
			return &seen.Pledged
		}
	}
	return nil
}

func (d disk) unmaskedPath(model string) string {
	return d.path("unmasked" + extension(holders.Scope{Model: model}))
}

// readUnmasked returns the zero value if the record is missing or damaged. The next round writes another.
func (d disk) readUnmasked(model string) (last lastUnmasked) {
	if text, err := d.Read(d.unmaskedPath(model)); err != nil || !durable.DecodeRecord(text, &last) {
		return lastUnmasked{}
	}
	return last
}

// witness saves the pledges with which a round was unmasked.
func (h *Holder) witness(r *roundShares, set round.Hash, pledges map[int][]byte) {
	h.noting.Lock()
	defer h.noting.Unlock()
	before := h.disk.readUnmasked(r.Model)
	if before.Round > r.Round {
		return
	}
	last := lastUnmasked{Round: r.Round, SignKey: r.Holders.Seats[r.Index].SignKey}
	for i, seat := range r.Holders.Seats {
		pledged := before.pledgeOf(seat.SignKey)
		if r.IsPledgedBy(i, set, pledges[i]) {
			pledged = &holders.Pledged{Scope: r.Scope, Set: set, Pledge: pledges[i]}
		}
		if pledged != nil {
			last.Seen = append(last.Seen, seenPledge{seat.SignKey, *pledged})
		}
	}
	text, _ := durable.EncodeRecord(last) // numbers and bytes always encode
	if err := h.disk.Replace(h.disk.unmaskedPath(r.Model), text); err != nil {
		h.Log.Warn("the other holders' pledges could not be saved", "error", err)
	}
}

// recall binds this holder to a pledge of its own. If the disk has no record of that, the disk is old,
// and may lack those of earlier rounds too. So the holder pledges in none of them.
// Only its own signature counts, so no node or holder can make it sit out a round.
func (h *Holder) recall(p *holders.Pledged) error {
	if !slices.ContainsFunc(h.keys, func(k ownKey) bool { return k.HasSigned(p) }) {
		return nil
	}
	h.noting.Lock()
	defer h.noting.Unlock()
	if _, err := h.disk.Read(h.disk.pledgePath(p.Scope)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := h.disk.checkNotForgotten(p.Scope); refusal.Is(err, refusal.Expired) {
		return nil // It has been shown a later one, or has deleted the record itself.
	} else if err != nil {
		return err
	}
	h.Log.Error("this holder has come back with an old disk, and had forgotten a pledge; give it new keys",
		"model", p.Model, "round", p.Round)
	if err := h.disk.writeForgotten(p.Scope); err != nil {
		return err
	}
	return h.disk.recordPledge(p.Scope, p.Set)
}

func (d disk) forgottenPath(scope holders.Scope) string {
	return d.path("pledges", "forgotten"+extension(scope))
}

// writeForgotten ends the holder's part in every round before one. That must have passed checkNotForgotten
// while h.noting was held, so that the mark never goes back.
func (d disk) writeForgotten(before holders.Scope) error {
	text, _ := durable.EncodeRecord(before.Round) // a number always encodes
	return d.Replace(d.forgottenPath(before), text)
}

// checkNotForgotten refuses a round in which this holder may have made a pledge that its disk lacks.
func (d disk) checkNotForgotten(scope holders.Scope) error {
	var before round.Number
	text, err := d.Read(d.forgottenPath(scope))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !durable.DecodeRecord(text, &before):
		return errors.New("this holder's record of its pledges is damaged; it needs an empty folder and new keys")
	case scope.Round < before:
		return refusal.New(refusal.Expired,
			"this holder pledges in no round before %d, since it has had an old disk or is long past them", before)
	}
	return nil
}

// keyWith returns the holder's key that signs as signKey, or nil.
func (h *Holder) keyWith(signKey ed25519.PublicKey) *ownKey {
	for _, key := range h.keys {
		if key.Card("").SignKey.Equal(signKey) {
			return &key
		}
	}
	return nil
}
