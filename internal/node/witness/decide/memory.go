package decide

import (
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// SpareRounds is how many rounds a node remembers beyond those that are retained. Only a forger gets near it.
const SpareRounds = 16

// Memory has the saved entries and the closes that a node has seen. Any node can delete a receipt from
// the ledger or open a round again, so this one signs nothing that goes against what it has seen.
type Memory struct {
	// Over is the last round that it has forgotten. It signs nothing more for that one, or for any before it.
	Over   round.Number               `json:"over"`
	Rounds map[round.Number]RoundSeen `json:"rounds"`

	// added has the receipts since the last TakeChanges, unless something else has changed too.
	added          []Sighting
	hasOtherChange bool
	// observed is the start of some view's receipts, all of whose banks are in Rounds. Later views share that memory.
	observed []*record.Receipt
}

// Sighting is one receipt in a Memory.
type Sighting struct {
	Round  round.Number `json:"round"`
	Bank   round.Bank   `json:"bank"`
	Digest round.Hash   `json:"digest"`
}

// Add takes a receipt without any check.
func (m *Memory) Add(s Sighting) {
	seen := m.of(s.Round)
	seen.Receipts[s.Bank] = s.Digest
	m.put(s.Round, seen)
	if !m.hasOtherChange {
		m.added = append(m.added, s)
	}
}

// MarkUnsaved has the next TakeChanges ask for all of the memory to be saved.
func (m *Memory) MarkUnsaved() { m.added, m.observed, m.hasOtherChange = nil, nil, true }

// TakeChanges returns the receipts that are new since the last call, and whether it is enough to save those.
func (m *Memory) TakeChanges() (added []Sighting, areAll bool) {
	added, areAll = m.added, !m.hasOtherChange
	m.added, m.hasOtherChange = nil, false
	return added, areAll
}

// RoundSeen is the memory of one round.
type RoundSeen struct {
	// Receipts has the digest of each receipt that its bank has signed, until Lists can stand for them all.
	Receipts map[round.Bank]round.Hash `json:"receipts"`
	Closed   bool                      `json:"closed,omitempty"`
	// Lists has the hash of each group's list of banks, as the node first saw it after the close.
	Lists map[int]round.Hash `json:"lists"`
}

// Copy shares nothing with m. It has only some rounds, or all if none is named.
func (m *Memory) Copy(only ...round.Number) *Memory {
	other := &Memory{Over: m.Over, Rounds: map[round.Number]RoundSeen{}}
	for n, seen := range m.Rounds {
		if len(only) == 0 || slices.Contains(only, n) {
			other.Rounds[n] = RoundSeen{maps.Clone(seen.Receipts), seen.Closed, maps.Clone(seen.Lists)}
		}
	}
	return other
}

// of returns what has been seen of round n, with maps that can be added to.
func (m *Memory) of(n round.Number) RoundSeen {
	if seen, known := m.Rounds[n]; known {
		return seen
	}
	return RoundSeen{Receipts: map[round.Bank]round.Hash{}, Lists: map[int]round.Hash{}}
}

func (m *Memory) put(n round.Number, seen RoundSeen) {
	if m.Rounds == nil {
		m.Rounds = map[round.Number]RoundSeen{}
	}
	m.Rounds[n] = seen
}

// Observe adds what a view shows of one round, and reports whether any of that is news.
func (m *Memory) Observe(state *rules.State, r *round.Round) (isNews bool) {
	if state.Unreadable != nil || r.Number <= m.Over {
		return false
	}
	seen := m.of(r.Number)
	wasClosed, listsBefore := seen.Closed, len(seen.Lists)
	if !seen.Closed {
		isNews = m.observeReceipts(state, r)
		seen = m.of(r.Number)
		seen.Closed = r.Phase != round.Open
		isNews = isNews || seen.Closed
	}
	hasLists := r.Phase == round.Closed || r.Phase == round.Published
	for group := range r.Groups {
		if _, known := seen.Lists[group]; hasLists && !known {
			if list, known := listOf(state, round.GroupID{Round: r.Number, Group: group}); known {
				seen.Lists[group], isNews = list, true
			}
		}
	}
	if seen.Closed != wasClosed || len(seen.Lists) != listsBefore {
		m.put(r.Number, seen)
		m.MarkUnsaved()
	}
	return isNews
}

// observeReceipts passes over those that it has looked at in an earlier view, and reports whether any other is news.
func (m *Memory) observeReceipts(state *rules.State, r *round.Round) (isNews bool) {
	receipts, done := state.ReceiptsInView(r.Number), 0
	// A list of receipts only grows, and one that is read from the ledger again is made of new objects.
	if shared := min(len(receipts), len(m.observed)); shared > 0 && receipts[shared-1] == m.observed[shared-1] {
		done = shared
	}
	pending := map[*record.Receipt]bool{} // Those may yet be struck out.
	for _, receipt := range state.Pending(r) {
		pending[receipt] = true
	}
	for i := done; i < len(receipts); i++ {
		receipt := receipts[i]
		if pending[receipt] {
			continue
		}
		_, isKnown := m.Rounds[r.Number].Receipts[receipt.Bank]
		if !isKnown && state.CheckReceipt(r, receipt) == nil {
			m.Add(Sighting{r.Number, receipt.Bank, receipt.Digest})
			isKnown, isNews = true, true
		}
		if isKnown && i == done {
			done++
			m.observed = receipts[:done]
		}
	}
	return isNews
}

// Admit adds a receipt that the view may lack. After the close it must be in the list that the node saw then.
// The node may know of a close from the last round that it has committed to.
func (m *Memory) Admit(
	state *rules.State, r *round.Round, e record.Entry, committed round.Number,
) (isAdmitted, isNews bool) {
	seen := m.of(r.Number)
	if digest, known := seen.Receipts[e.Bank]; known {
		return digest == e.Digest, false
	}
	if m.HasSeenClosed(r.Number, committed) {
		id := state.GroupOf(r, e.Bank)
		entries, _ := state.GroupEntries(id)
		list, known := listOf(state, id)
		isSameList := known && list == seen.Lists[id.Group]
		if !isSameList || !slices.Contains(entries, e) {
			return false, false
		}
	}
	// The list's hash would not do, since other nodes are told only of receipts.
	m.Add(Sighting{r.Number, e.Bank, e.Digest})
	return true, true
}

// HasSeenClosed reports whether the node has seen round n close, whatever the ledger says now.
func (m *Memory) HasSeenClosed(n, committed round.Number) bool {
	return n <= max(m.Over, committed) || m.Rounds[n].Closed
}

// Check refuses a view of a round that goes against the memory. The view must have been observed.
func (m *Memory) Check(state *rules.State, r *round.Round) error {
	if r.Phase == round.Open {
		return nil // the view may be older than the memory
	}
	listed, lists := map[round.Bank]round.Hash{}, map[int]round.Hash{}
	for group := range r.Groups {
		id := round.GroupID{Round: r.Number, Group: group}
		if list, known := listOf(state, id); known {
			lists[group] = list
			maps.Copy(listed, digestsOf(state, id))
		}
	}
	seen := m.of(r.Number)
	var gone []round.Bank
	for bank, digest := range seen.Receipts {
		if _, isListed := lists[state.GroupOf(r, bank).Group]; isListed && listed[bank] != digest {
			gone = append(gone, bank)
		}
	}
	if gone != nil {
		return fmt.Errorf("the ledger has changed round %d: the receipt of %s, which this node has seen, is gone",
			r.Number, slices.Min(gone))
	}
	hasChanged := r.Number <= m.Over
	for group, before := range seen.Lists {
		now, isListed := lists[group]
		if group >= len(r.Groups) || isListed && now != before {
			hasChanged = true
		}
	}
	if hasChanged {
		return fmt.Errorf("the ledger has changed round %d since it closed", r.Number)
	}
	return nil
}

// Forget drops the rounds that an operator has given up, and those that have retired and
// lie before the one that the node has committed to.
func (m *Memory) Forget(state *rules.State, committed round.Number) {
	overBefore, roundsBefore, first := m.Over, len(m.Rounds), max(committed, 1)
	for n, r := range state.Rounds {
		if r.Phase != round.Retired {
			first = min(first, n)
		}
	}
	m.Over = max(m.Over, first-1)
	if extra := max(len(m.Rounds)-SpareRounds, 0) - state.Settings.RetainRounds; extra > 0 {
		m.Over = max(m.Over, slices.Sorted(maps.Keys(m.Rounds))[extra-1])
	}
	maps.DeleteFunc(m.Rounds, func(n round.Number, _ RoundSeen) bool {
		_, isGivenUp := state.Gaps.Of(n)
		return isGivenUp || n <= m.Over
	})
	if m.Over != overBefore || len(m.Rounds) != roundsBefore {
		m.MarkUnsaved()
	}
}

// Condense drops the receipts of the published rounds before the one that the node has committed to, if their
// lists have them all. The node signs for no other lists. Rounds do not retire while one of three nodes is
// down, and the memory would otherwise grow with each.
func (m *Memory) Condense(state *rules.State, committed round.Number) {
	if state.Unreadable != nil {
		return
	}
	for n, r := range state.Rounds {
		isPast := n < committed && r.Phase == round.Published
		if isPast && m.hasAllLists(state, r) && m.Check(state, r) == nil {
			clear(m.Rounds[n].Receipts)
			m.MarkUnsaved()
		}
	}
}

// hasAllLists reports whether the node has receipts of a round, and both it and the view have every group's list.
func (m *Memory) hasAllLists(state *rules.State, r *round.Round) bool {
	seen := m.Rounds[r.Number]
	if len(seen.Receipts) == 0 || len(seen.Lists) != len(r.Groups) {
		return false
	}
	for group := range r.Groups {
		if _, known := state.GroupEntries(round.GroupID{Round: r.Number, Group: group}); !known {
			return false
		}
	}
	return true
}
