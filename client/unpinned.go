package client

// This file finds the base of a round in which no tag was signed by most of the banks.

import (
	"cmp"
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

// noCommonBase refuses a round whose banks gave themselves different first values, so that it has no result.
// The banks go on from the result of round since, or from the start if that is 0, and give those values again.
type noCommonBase struct {
	error
	since round.Number
}

func (e *noCommonBase) Unwrap() error { return e.error }

// unpinnedStartOf returns the result of the round before, from which such a round's step is taken.
// If the banks disagree on that, none can tell who is wrong, so each works it out again.
func (c *catchUp) unpinnedStartOf(ctx context.Context, m *record.Manifest, key shapedKey) (*base.State, error) {
	s, err := c.stateAfter(ctx, m.Previous, key, nil)
	attested, isAttested := m.Attested()
	if err == nil && slices.ContainsFunc(m.Bases(), func(b record.SignedBase) bool { return b.Tag != s.Tag }) {
		own := s
		s, err = c.remake(ctx, m.Previous, key, nil)
		if isAttested && errors.Is(err, errNoBase) && m.Previous > 0 { // A minority's word counts for less.
			return own, nil
		}
		_ = own.Close()
	}
	earlier, followsNoResult := errors.AsType[*noCommonBase](err)
	switch {
	case !isDeadEnd(err):
		return s, err
	case isAttested:
		return c.attestedStartOf(ctx, m, key, attested)
	case m.Bases() == nil:
		return c.handedStartOf(m, key, err)
	case followsNoResult:
		return nil, refuseDifferentStarts(m, earlier.since)
	case m.Previous == 0 && errors.Is(err, errNoBase) || refusal.Is(err, refusal.BadUpdate):
		return nil, refuseDifferentStarts(m, m.Previous)
	}
	return nil, err
}

// attestedStartOf is for a bank that cannot work out the result of the round before. It takes the word of the banks
// that could, if that agrees with any weights that it was handed.
func (c *catchUp) attestedStartOf(
	ctx context.Context, m *record.Manifest, key shapedKey, tag round.Hash,
) (*base.State, error) {
	s, err := c.stateWithTag(tag)
	if s == nil && err == nil {
		s, err = c.downloadState(ctx, key.Key, func(k *remote.KeptBase) bool { return k.Pin.Tag() == tag })
	}
	if err != nil || s.Round != m.Previous || s.Key != key.ID() {
		_ = s.Close()
		return nil, cmp.Or(err, errNoBase)
	}
	s.Unlock(key.BaseSecret())
	handed := c.handedState(m.Previous, key.Key)
	if handed == nil {
		return s, nil
	}
	defer handed.Close()
	if isSame, err := base.Matches(s, handed, int(s.Parameters)); !isSame {
		_ = s.Close()
		return nil, cmp.Or[error](err, refusal.New(refusal.WrongKey, "this bank cannot read round %d, and the weights "+
			"that it was handed are not those that the banks in round %d signed: compare the files of two banks, "+
			"and give the right one with 'sealedsum base'", m.Previous, m.Round))
	}
	return s, nil
}

// handedStartOf is for a round whose banks were all handed their base. No file has the outer momentum.
func (c *catchUp) handedStartOf(m *record.Manifest, key shapedKey, otherwise error) (*base.State, error) {
	s := c.handedState(m.Previous, key.Key)
	if s == nil || s.HasMomentum {
		_ = s.Close()
		return nil, otherwise
	}
	return s, nil
}

func refuseDifferentStarts(m *record.Manifest, since round.Number) error {
	var groups []string
	for _, banks := range groupByBase(m) {
		groups = append(groups, fmt.Sprint(banks[:min(len(banks), 8)]))
	}
	return &noCommonBase{refusal.New(refusal.BadUpdate, "the banks in round %d did not start from the same weights, and "+
		"none have a majority: %s. So it has no result. Have all banks give one file to 'sealedsum base --after %[1]d', "+
		"and train on from that", m.Round, model.Some(groups)), since}
}
