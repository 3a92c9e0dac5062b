package client

import (
	"github.com/sealedsum/sealedsum/internal/bank/spool"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// label is what the bank is about to sign: all that its spool keeps, and more.
type label struct {
	spool.Label
	// follows is the round of Previous, or nil without key holders. It is not kept.
	follows *round.Number
	// previous is the manifest that Previous names. It is not kept either.
	previous *record.Manifest
	// repeats is the earlier round whose sum has the same integers, or 0. Nor is it kept.
	repeats round.Number
	// unseenSum is why Among could not yet be chosen. No update leaves the bank with it set.
	unseenSum error
}

// passesOver reports whether the bank is about to sign that an earlier round n is not in the chain.
func (l label) passesOver(n round.Number) bool {
	return l.follows != nil && *l.follows < n && n < l.Round
}
