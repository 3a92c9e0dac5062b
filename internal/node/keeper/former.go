package keeper

// A step cannot be taken back, so a revert needs a snapshot from before its round. A keeper therefore keeps a few of
// the snapshots that newer ones have replaced, for as long as the rounds that lead on from them are retained.
// It neither scrubs nor copies those.

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// readFormer reports whether the node knows which former snapshots its disk has.
func (k *Keeper) readFormer() bool {
	if k.hasReadFormer {
		return true
	}
	names, err := k.Disk.List(snapshot.FolderName)
	k.hasReadFormer = err == nil
	for _, name := range names {
		if name == snapshot.PinName || slices.ContainsFunc(k.former, func(a *kept) bool { return a.tag.String() == name }) {
			continue
		}
		p, x, err := k.folder().FormerPin(name)
		if err == nil {
			k.former = append(k.former, &kept{pin: p, index: x, tag: p.Tag()})
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, snapshot.ErrDamagedPin) {
			k.hasReadFormer = false
		}
	}
	return k.hasReadFormer
}

// retire keeps the snapshot that the node holds, which another is about to replace.
func (k *Keeper) retire(next *kept) error {
	if !k.held.isSound() || k.held.tag == next.tag {
		return nil
	}
	if err := k.folder().PutFormerPin(k.held.pin); err != nil {
		return err
	}
	k.former = append(slices.DeleteFunc(k.former, func(a *kept) bool { return a.tag == k.held.tag }), k.held)
	return nil
}

// thinFormer keeps the oldest and the newest that may still be of use, and those that a pin or a revert needs.
// It reports whether it has let any go.
func (k *Keeper) thinFormer(s *rules.State) bool {
	before := len(k.former)
	k.former = slices.DeleteFunc(k.former, func(a *kept) bool {
		first := max(a.pin.Round, 1)
		return k.held == nil && k.hasRead && !k.mustKeep(s) || first <= s.Latest && s.Rounds[first] == nil && !s.LacksRecord(first)
	})
	slices.SortFunc(k.former, func(a, b *kept) int { return cmp.Compare(a.pin.Round, b.pin.Round) })
	var spare []*kept
	for _, a := range k.former {
		isPinned := slices.ContainsFunc(s.Pins, func(p policy.Pin) bool { return p.From == max(a.pin.Round, 1) })
		if !isPinned {
			spare = append(spare, a)
		}
	}
	if len(spare) > 2 && k.held != nil && k.leadsOn(s, k.held.pin.Round) {
		k.former = slices.DeleteFunc(k.former, func(a *kept) bool { return slices.Contains(spare[1:len(spare)-1], a) })
	}
	return len(k.former) < before
}

// tendFormer deletes those whose rounds have expired since.
func (k *Keeper) tendFormer(s *rules.State) {
	defer k.lock()()
	if k.thinFormer(s) {
		k.removeOthers()
	}
}

// formerWith returns the former snapshot that has a tag, or nil.
func (k *Keeper) formerWith(tag round.Hash) *kept {
	defer k.lock()()
	if i := slices.IndexFunc(k.former, func(a *kept) bool { return a.tag == tag }); i >= 0 {
		return k.former[i]
	}
	return nil
}

// formerLeadsOn reports whether a revert has made the model depend on one of them.
func (k *Keeper) formerLeadsOn(s *rules.State) bool {
	return s.Reverts.IsDiscarded(k.held.pin.Round) &&
		slices.ContainsFunc(k.former, func(a *kept) bool { return k.leadsOn(s, a.pin.Round) })
}
