package blobs

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file has what a node must see before it deletes. Any node can write to the
// ledger, so neither a record nor the lack of one is enough. Only signatures are.

// vouchedRounds has the newest rounds whose vouchers this node has checked.
type vouchedRounds struct {
	mu      sync.Mutex
	numbers map[round.Number]bool
}

func (v *vouchedRounds) add(n round.Number, keep int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.numbers == nil {
		v.numbers = map[round.Number]bool{}
	}
	v.numbers[n] = true
	if len(v.numbers) > keep {
		delete(v.numbers, slices.Min(slices.Collect(maps.Keys(v.numbers))))
	}
}

// list returns them, the oldest first.
func (v *vouchedRounds) list() []round.Number {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Sorted(maps.Keys(v.numbers))
}

// isProvenGone reports whether an operator has signed that a round is given up, or two nodes have vouched for as
// many later rounds as are retained. It counts those, since a forger can make the rounds' numbers leap.
func (s *Store) isProvenGone(state *rules.State, n round.Number) bool {
	if _, isGivenUp := state.Gaps.Of(n); isGivenUp {
		return true
	}
	return !state.Spares(n, state.Latest) && s.vouchedAfter(state, n) >= max(state.Settings.RetainRounds, 1)
}

// vouchedAfter counts the rounds after n for which two nodes have vouched.
func (s *Store) vouchedAfter(state *rules.State, n round.Number) int {
	for _, r := range state.SortedRounds() {
		if r.Number > n && r.IsPublished() {
			s.isVouchedFor(state, r.Number) // which remembers the answer
		}
	}
	later := slices.DeleteFunc(s.vouched.list(), func(other round.Number) bool { return other <= n })
	return len(later)
}

// isVouchedFor reports whether two nodes have signed that a round published.
func (s *Store) isVouchedFor(state *rules.State, n round.Number) bool {
	if slices.Contains(s.vouched.list(), n) {
		return true
	}
	if _, isVouchedFor := s.vouchedResults(context.Background(), state, n); !isVouchedFor {
		return false
	}
	s.vouched.add(n, 2*min(state.Settings.RetainRounds, math.MaxInt/2)+1)
	return true
}

// manifestsDue is manifestsToKeep, but a forged head cannot make it go through rounds without end. If the
// latest is far beyond any that two nodes have vouched for, only its own manifest is due, until that is found.
func (s *Store) manifestsDue(state *rules.State) []File { return s.manifestsDueAfter(state, 0) }

func (s *Store) manifestsDueAfter(state *rules.State, after round.Number) []File {
	proven := round.Number(0)
	if vouched := s.vouched.list(); len(vouched) > 0 {
		proven = vouched[len(vouched)-1]
	}
	if state.IsFarBeyond(state.Latest, proven) {
		return []File{manifestFile(state.Latest)}
	}
	return manifestsToKeep(state, s.self, after)
}

// proveLatest looks for the vouchers of the latest round, if manifestsDue may need them.
func (s *Store) proveLatest(state *rules.State) {
	if state.IsFarBeyond(state.Latest, 0) {
		s.isVouchedFor(state, state.Latest)
	}
}
