package decide

import (
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Heard has the last closed round that each other node has said that it may sign.
type Heard map[round.NodeName]api.Commitment

// Add takes a node's word. Two messages may overtake each other, and a node that has lost its memory may go back
// on what it said. So only a later round replaces a statement.
func (h Heard) Add(from round.NodeName, said api.Commitment) {
	last := h[from]
	if said.Round > last.Round || said.Round == last.Round && said.Statement == last.Statement {
		h[from] = said
	}
}

func (h Heard) first(isWanted func(api.Commitment) bool) (round.NodeName, bool) {
	for _, name := range slices.Sorted(maps.Keys(h)) {
		if isWanted(h[name]) {
			return name, true
		}
	}
	return "", false
}

// AgainstStatement names a node that may have signed another statement for round n.
func (h Heard) AgainstStatement(n round.Number, statement round.Hash) (round.NodeName, bool) {
	return h.first(func(theirs api.Commitment) bool { return theirs.Round == n && theirs.Statement != statement })
}

// AgainstReceipt names a node that may have signed for a round without a receipt.
func (h Heard) AgainstReceipt(state *rules.State, r *round.Round, e record.Entry) (round.NodeName, bool) {
	id := state.GroupOf(r, e.Bank)
	listWithIt := sync.OnceValues(func() (round.Hash, bool) {
		entries, _ := state.GroupEntries(id)
		list, _ := listOf(state, id)
		return list, slices.Contains(entries, e)
	})
	return h.first(func(theirs api.Commitment) bool {
		if theirs.Round != r.Number {
			return theirs.Round > r.Number
		}
		list, isListed := listWithIt()
		return !isListed || theirs.Hashes[id.Group] != list
	})
}

// Beyond returns the part that does not follow from one node's commitment: later rounds, and other statements.
func (h Heard) Beyond(own api.Commitment) Heard {
	beyond := Heard{}
	for name, theirs := range h {
		if theirs.Round > own.Round || theirs.Round == own.Round && theirs.Statement != own.Statement {
			beyond[name] = theirs
		}
	}
	return beyond
}
