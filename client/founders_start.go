package client

// This file compares the start of an update with the founder's, before anything is sent.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// start is what an update signs of the weights that it was trained from, where no round gave the bank those.
type start struct {
	// name is "" if the bank has named none.
	name string
	// isForeign says that they were not the founder's.
	isForeign bool
}

// startOf refuses weights for round n that the bank may not send, since they were trained from another start.
func (b *Bank) startOf(
	ctx context.Context, key *ckks.Key, n round.Number, from history.Origin, weight uint64, weights Source,
) (start, error) {
	layout, pinned := b.layoutIn(n), b.pinnedIn(n)
	if from.Base != 0 && from.Base != history.NoBase {
		return b.startOfAdded(layout, layout.AddedSince(b.layoutIn(from.Base)), weights)
	}
	switch {
	case key.Plan().Differences: // The bank has the base, and its move signs that.
		if digest, _ := b.loopsStart(); pinned == "" || from.Base != 0 || digest == pinned {
			return start{}, nil
		}
		return start{}, checkTrainedFromPinned(layout, weights)
	case pinned != "":
		return b.pinnedStart(ctx, key, n, from, weight, weights)
	case from.Base == history.NoBase: // These may be measurements.
		return start{}, nil
	}
	drawn, err := layout.DrawnAnew(weights, layout.AddedSince(nil))
	if drawn != nil && b.start == "" {
		return start{}, refusal.New(refusal.BadUpdate, "%s of this update show nothing of the initial weights in the "+
			"founder's file, and an average of networks from different starts is of no use. Train from that file. If all "+
			"banks have agreed on another start, give its digest with --start (start= in Python), so that they are "+
			"compared. If the values are no training, give --no-base (no_base=True) in place of --after", model.Some(drawn))
	}
	return start{b.start, drawn != nil}, err
}

// startOfAdded is for the tensors that a new shape has added. A blend would end a model that has had many rounds, so
// they must come from the operator's file even if the banks name another start.
func (b *Bank) startOfAdded(layout model.Layout, added []string, weights Source) (start, error) {
	if added == nil {
		return start{}, nil
	}
	drawn, err := layout.DrawnAnew(weights, added)
	if drawn != nil {
		return start{}, refusal.New(refusal.BadUpdate, "a new shape has added %s, and this update shows nothing of the "+
			"initial weights that the operator's file gave them. An average from different starts is of no use, so load "+
			"those tensors from that file, or use its seed, and train again. If that file is wrong, an operator gives "+
			"the right one to 'sealedsum model reshape'", model.Some(drawn))
	}
	return start{name: b.start}, err
}

// pinnedIn returns the model's pinned digest, unless round n has dropped one of the tensors that it covers.
func (b *Bank) pinnedIn(n round.Number) string {
	f := b.kit.Federation
	if f.InitialDigest == (round.Hash{}) || f.Model.AddedSince(b.layoutIn(n)) != nil {
		return ""
	}
	return f.InitialDigest.String()
}

// pinnedStart refuses an update that follows no round, unless the bank has shown that it has the pinned weights.
func (b *Bank) pinnedStart(
	ctx context.Context, key *ckks.Key, n round.Number, from history.Origin, weight uint64, weights Source,
) (start, error) {
	pinned, layout := b.pinnedIn(n), b.layoutIn(n)
	if from.Base == history.NoBase && n > 1 {
		info, err := b.cluster.Begin(ctx, n, api.Begin{Key: key.ID(), Weight: weight})
		if err != nil || info.Previous > 0 {
			return start{}, err
		}
	}
	// Others have shown the same pinned weights, so only the tensors that were added since are left to compare.
	added, own := layout.AddedSince(b.kit.Federation.Model), start{name: pinned}
	if added != nil {
		own.name = ""
	}
	if digest, ofAll := b.loopsStart(); digest == pinned {
		if added != nil {
			own.name = ofAll
		}
		_, err := b.startOfAdded(layout, added, weights)
		return own, err
	}
	var named round.Hash
	if b.start != "" && named.UnmarshalText([]byte(b.start)) == nil && named.String() != pinned {
		return start{}, errOtherStart(named, pinned)
	}
	if named.String() != pinned {
		if isShown, err := b.state.HasShownStart(pinned); err != nil {
			return start{}, err
		} else if !isShown {
			return start{}, refusal.New(refusal.BadUpdate, "this model pins its initial weights, and this bank has not "+
				"shown that it started from them: run 'sealedsum base' once with their file (check_initial in Python), "+
				"or give their digest with --start (start=)")
		}
	}
	if from.Base == history.NoBase {
		return own, nil
	}
	return own, checkTrainedFromPinned(layout, weights)
}

// loopsStart splits the start of a training loop that has hashed the very weights which it went on to train: their
// pinned digest, and its name for them all. No guess from the update can add to that.
func (b *Bank) loopsStart() (digest, ofAll string) {
	if digest, ofAll, _ = strings.Cut(b.start, " "); !withSizes.MatchString(ofAll) {
		return "", ""
	}
	return digest, ofAll
}

// FirstValues says where the first values of a round's shared tensors come from.
type FirstValues struct {
	// Pinned names those that [Bank.InitialDigestIn] covers.
	Pinned []string `json:"pinned"`
	// Added names those that some earlier shape lacks. They start from their values in an operator's file.
	Added []string `json:"added"`
	// Shape names the order that gave the round its shape, and so that file.
	Shape string `json:"shape"`
}

// FirstValuesIn goes by what the bank last heard.
func (b *Bank) FirstValuesIn(number uint64) FirstValues {
	n, first := round.Number(number), b.kit.Federation.Model
	layout, v := b.layoutIn(n), FirstValues{Pinned: []string{}, Added: []string{}}
	v.Added = append(v.Added, layout.AddedSince(first)...)
	for _, shape := range b.shapes.all() {
		if shape.From <= max(n, 1) {
			v.Added, v.Shape = append(v.Added, layout.AddedSince(shape.Layout)...), shape.Order.String()
		}
	}
	slices.Sort(v.Added)
	v.Added = slices.Compact(v.Added)
	if b.pinnedIn(n) != "" {
		v.Pinned = first.AddedSince(nil)
	}
	return v
}

func checkTrainedFromPinned(layout model.Layout, weights Source) error {
	drawn, err := layout.DrawnAnew(weights, layout.AddedSince(nil))
	if drawn != nil {
		return refusal.New(refusal.BadUpdate, "%s of this update show nothing of the model's initial weights, "+
			"though this bank has those: load them before training. If training does forget them in one round, have an "+
			`operator state "start": "independent" in 'sealedsum model reshape --statement'`, model.Some(drawn))
	}
	return err
}

func errOtherStart(digest round.Hash, pinned string) error {
	return refusal.New(refusal.BadUpdate, "the initial weights have the digest %s, and the model must start from %s: "+
		"give the federation's file", digest, pinned)
}

// showStart is [Bank.GiveBase] for a model of whole weights.
func (b *Bank) showStart(n, after round.Number, u Update) error {
	layout, pinned := b.layoutIn(n), b.pinnedIn(n)
	if pinned == "" || after != 0 || u.Source == nil {
		return refusal.New(refusal.BadRequest, "this model is sent as whole weights, and needs no base: just submit")
	}
	if err := layout.CheckVector(u.Parameters, false); err != nil {
		return badUpdate(err)
	}
	if err := b.checkPinned(n, layout, u.Source); err != nil {
		return err
	}
	return b.state.NoteStart(pinned)
}

// checkPinned refuses initial weights for round n if those of their tensors that are pinned have another digest.
func (b *Bank) checkPinned(n round.Number, layout model.Layout, weights Source) error {
	first, pinned := b.kit.Federation.Model, b.pinnedIn(n)
	if pinned == "" {
		return nil
	}
	digest, err := first.InitialDigest(base.Carry(weights, layout, first, nil))
	if errors.Is(err, model.ErrNaN) {
		return badUpdate(err)
	} else if err == nil && round.Hash(digest).String() != pinned {
		return errOtherStart(digest, pinned)
	}
	return err
}
