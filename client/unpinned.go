package client

// This file finds the base of a round that has pinned none. journal/handed-bases.md has the reasons.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// noResult refuses a round whose banks gave themselves different first values.
type noResult struct{ error }

func (e noResult) Unwrap() error { return e.error }

func isNoResult(err error) bool { return errors.As(err, new(noResult)) }

// unpinnedStartOf returns the result of the round before, from which such a round's step is taken.
// If the banks disagree on that, none can tell who is wrong, so each works it out again.
func (c *catchUp) unpinnedStartOf(ctx context.Context, m *record.Manifest, key shapedKey) (*base.State, error) {
	if key.layout.AddedSince(c.layoutIn(m.Base())) != nil {
		return nil, refuseDifferentStarts(m)
	}
	if handed := c.handedState(m.Base(), key.Key); handed != nil {
		defer handed.Close()
		c.wasHanded = true
		return c.attestedStartOf(ctx, m, key, handed)
	}
	_, isAttested := m.Attested()
	s, err := c.stateAfter(ctx, m.Base(), key, nil)
	if err == nil && slices.ContainsFunc(m.Bases(), func(b record.SignedBase) bool { return !b.Is(s.Tag) }) {
		_ = s.Close()
		s, err = c.remake(ctx, m.Base(), key, nil)
		// A minority's word counts for less than the bank's own state.
		if isDeadEnd(err) && !isNoResult(err) && isAttested {
			return c.stateAfter(ctx, m.Base(), key, nil)
		}
	}
	switch {
	case isNoResult(err), m.Base() == 0 && errors.Is(err, errNoBase) && c.silent < round.ActiveReplicas:
		return nil, refuseDifferentStarts(m)
	case isDeadEnd(err) && isAttested:
		return c.attestedStartOf(ctx, m, key, nil)
	}
	return s, err
}

// attestedStartOf is for a bank that cannot work out the result of the round before. It takes the word of the banks
// that could, if that agrees with any weights that it was handed.
func (c *catchUp) attestedStartOf(
	ctx context.Context, m *record.Manifest, key shapedKey, handed *base.State,
) (*base.State, error) {
	attested, isAttested := m.Attested()
	if !isAttested {
		return nil, refusal.New(refusal.WrongKey, "this bank was handed round %d, and too few banks in round %d had "+
			"verified that; have another bank hand it round %[2]d too, for 'sealedsum base'", m.Base(), m.Round)
	}
	s, err := c.attestedState(m), error(nil)
	if s == nil {
		s, err = c.downloadState(ctx, key.Key, func(k *remote.KeptBase) bool { return attested.Is(k.Pin.Tag()) })
	}
	if err == nil && (s.Round != m.Base() || s.Key != key.ID()) {
		err = errNoBase
	}
	agrees := true
	if err == nil {
		s.Unlock(key.BaseSecret())
		if handed != nil {
			agrees, err = s.RoundsTo(handed)
		}
	}
	if err == nil && !agrees {
		err = refusal.New(refusal.WrongKey, "this bank cannot read round %d, and the weights that it was handed are not "+
			"those that the banks in round %d signed; have another bank hand it round %[2]d, and compare that file with "+
			"a second bank's", m.Base(), m.Round)
	}
	if err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

// attestedState returns the bank's own copy of the base that a round attests, or nil. If only newcomers signed that,
// a handed copy will not do. Their file then counts only once an older bank has given the nodes the same.
func (b *Bank) attestedState(m *record.Manifest) *base.State {
	attested, _ := m.Attested()
	s := b.bases().WithTag(attested.Is)
	if s != nil && s.IsHanded && attested.Tag == record.AsHanded(attested.Tag) {
		_ = s.Close()
		return nil
	}
	return s
}

func refuseDifferentStarts(m *record.Manifest) error {
	var groups []string
	for _, banks := range groupByBase(m) {
		groups = append(groups, fmt.Sprint(banks[:min(len(banks), 8)]))
	}
	return noResult{refusal.New(refusal.BadUpdate, "the banks in round %d did not start from the same weights, and none "+
		"have a majority: %s. So it has no result. Have all banks give one file to 'sealedsum base --after %[1]d', "+
		"train on from that, and submit with --after %[1]d", m.Round, model.Some(groups))}
}
