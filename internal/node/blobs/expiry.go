package blobs

import (
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// MayHaveExpired reports whether signatures account for a published round that has no record: an operator's for a
// later restore, whose backup may have lacked it, or two nodes' for as many later rounds as were ever retained.
func (s *Store) MayHaveExpired(state *rules.State, n round.Number) bool {
	return n < state.ResumedAt || !state.IsPinned(n) && s.vouchedAfter(state, n) >= state.LeastRetained()
}
