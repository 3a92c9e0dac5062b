package witness

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	witnessFile = "witnessed"
	// spareRounds is how many rounds a node remembers beyond those that are retained. Only a forger gets near it.
	spareRounds = 16
)

// testimony has the receipts and the closes that this node has seen. Any node can delete a receipt from
// the ledger or open a round again, so this one signs nothing that goes against what it has seen.
type testimony struct {
	// Over is the last round that it has forgotten. It signs nothing more for that one, or for any before it.
	Over   round.Number               `json:"over"`
	Rounds map[round.Number]roundSeen `json:"rounds"`
}

type roundSeen struct {
	// Receipts has the digest of each receipt that its bank has signed, until Lists can stand for them all.
	Receipts map[round.Bank]round.Hash `json:"receipts"`
	Closed   bool                      `json:"closed,omitempty"`
	// Lists has the hash of each group's list of banks, as the node first saw it after the close.
	Lists map[int]round.Hash `json:"lists"`
}

// memory keeps the testimony on the disk. Callers that wait at the same time share one write.
type memory struct {
	mu sync.Mutex
	testimony
	// changes counts the changes to the testimony, and saved those that are on the disk.
	changes, saved uint64
	writing        *noteWrite // nil unless one is under way
}

type noteWrite struct {
	done chan struct{}
	err  error
}

func (w *Service) recallTestimony() {
	var t testimony
	if err := w.Blobs.ReadNote(witnessFile, &t); err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.Log.Warn("cannot recall which receipts this node has seen, so taking the ledger's word", "error", err)
	}
	w.memory.mu.Lock()
	defer w.memory.mu.Unlock()
	w.memory.testimony = t
}

// of returns what has been seen of round n, with maps that can be added to. The caller holds the lock.
func (mem *memory) of(n round.Number) roundSeen {
	if seen, known := mem.Rounds[n]; known {
		return seen
	}
	return roundSeen{Receipts: map[round.Bank]round.Hash{}, Lists: map[int]round.Hash{}}
}

func (mem *memory) put(n round.Number, seen roundSeen) {
	if mem.Rounds == nil {
		mem.Rounds = map[round.Number]roundSeen{}
	}
	mem.Rounds[n] = seen
	mem.changes++
}

// listOf returns the hash of a group's list of banks in a closed round, if the view has that list.
func listOf(state *rules.State, id round.GroupID) (round.Hash, bool) {
	entries, known := state.GroupEntries(id)
	return record.HashEntries(round.Hash{}, entries), known
}

// observe adds what a view shows of one round to the testimony.
func (mem *memory) observe(state *rules.State, r *round.Round) {
	if r == nil || state.Unreadable != nil {
		return
	}
	mem.mu.Lock()
	defer mem.mu.Unlock()
	if r.Number <= mem.Over {
		return
	}
	seen, isNews := mem.of(r.Number), false
	for _, receipt := range state.ReceiptsInView(r.Number) {
		if _, known := seen.Receipts[receipt.Bank]; !known && !seen.Closed && state.CheckReceipt(r, receipt) == nil {
			seen.Receipts[receipt.Bank], isNews = receipt.Digest, true
		}
	}
	if r.Phase != round.Open && !seen.Closed {
		seen.Closed, isNews = true, true
	}
	for group := range r.Groups {
		if _, known := seen.Lists[group]; !known && (r.Phase == round.Closed || r.Phase == round.Published) {
			if list, known := listOf(state, round.GroupID{Round: r.Number, Group: group}); known {
				seen.Lists[group], isNews = list, true
			}
		}
	}
	if isNews {
		mem.put(r.Number, seen)
	}
}

// forget drops the rounds that an operator has given up, and those that have retired and
// lie before the one that the node has committed to. It is saved with the next change.
func (mem *memory) forget(state *rules.State, committed round.Number) {
	first := max(committed, 1)
	for n, r := range state.Rounds {
		if r.Phase != round.Retired {
			first = min(first, n)
		}
	}
	mem.mu.Lock()
	defer mem.mu.Unlock()
	mem.Over = max(mem.Over, first-1)
	if extra := len(mem.Rounds) - spareRounds - state.Settings.RetainRounds; extra > 0 {
		mem.Over = max(mem.Over, slices.Sorted(maps.Keys(mem.Rounds))[extra-1])
	}
	maps.DeleteFunc(mem.Rounds, func(n round.Number, _ roundSeen) bool {
		_, isGivenUp := state.Gaps.Of(n)
		return isGivenUp || n <= mem.Over
	})
}

// condense drops the receipts of the published rounds before the one that the node has committed to, if their
// lists have them all. The node signs for no other lists. Rounds do not retire while one of three nodes is
// down, and the note would otherwise grow with each. It is saved with the next change.
func (mem *memory) condense(state *rules.State, committed round.Number) {
	for n, r := range state.Rounds {
		if n >= committed || r.Phase != round.Published || state.Unreadable != nil || !mem.isCondensable(state, r) ||
			mem.check(state, r) != nil {
			continue
		}
		mem.mu.Lock()
		if seen, known := mem.Rounds[n]; known {
			clear(seen.Receipts)
		}
		mem.mu.Unlock()
	}
}

// isCondensable reports whether the node has receipts of a round, and both it and the view have every group's list.
func (mem *memory) isCondensable(state *rules.State, r *round.Round) bool {
	mem.mu.Lock()
	defer mem.mu.Unlock()
	seen := mem.Rounds[r.Number]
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

// check refuses a view of a round that goes against the testimony. The view must have been observed.
func (mem *memory) check(state *rules.State, r *round.Round) error {
	if r.Phase == round.Open {
		return nil // the view may be older than the testimony
	}
	listed, isListed := map[round.Bank]round.Hash{}, make([]bool, len(r.Groups))
	lists := map[int]round.Hash{}
	for group := range r.Groups {
		id := round.GroupID{Round: r.Number, Group: group}
		entries, _ := state.GroupEntries(id)
		for _, e := range entries {
			listed[e.Bank] = e.Digest
		}
		lists[group], isListed[group] = listOf(state, id)
	}
	mem.mu.Lock()
	defer mem.mu.Unlock()
	seen := mem.of(r.Number)
	var gone []round.Bank
	for bank, digest := range seen.Receipts {
		if isListed[state.GroupOf(r, bank).Group] && listed[bank] != digest {
			gone = append(gone, bank)
		}
	}
	if gone != nil {
		return fmt.Errorf("the ledger has changed round %d: the receipt of %s, which this node has seen, is gone",
			r.Number, slices.Min(gone))
	}
	hasChanged := r.Number <= mem.Over
	for group, list := range seen.Lists {
		hasChanged = hasChanged || group >= len(r.Groups) || isListed[group] && lists[group] != list
	}
	if hasChanged {
		return fmt.Errorf("the ledger has changed round %d since it closed", r.Number)
	}
	return nil
}

// HasSeenClosed reports whether this node has seen round n close, whatever the ledger says now.
func (w *Service) HasSeenClosed(n round.Number) bool {
	mem := &w.memory
	mem.mu.Lock()
	defer mem.mu.Unlock()
	return n <= max(mem.Over, w.vouching.seen.Load().Round) || mem.Rounds[n].Closed
}

// checkNotReopened fails if the node has seen the open round close, and so takes no uploads for it.
func (w *Service) checkNotReopened() error {
	before, _ := w.View.State()
	if !w.HasSeenClosed(before.Newest) || w.View.Behind() != nil {
		return nil
	}
	// Only a view that is read after the testimony cannot be older than it.
	state, _ := w.View.State()
	if r := state.Rounds[before.Newest]; r == nil || r.Phase != round.Open {
		return nil
	}
	return fmt.Errorf("round %d is open in the ledger, and this node has seen it or a later one close", before.Newest)
}

// Witness returns nil once a receipt is on this node's disk, so that the node will
// never sign for its round without it. Only then may the node tell a bank of it.
func (w *Service) Witness(ctx context.Context, state *rules.State, receipt *record.Receipt) error {
	r, mem := state.Rounds[receipt.Round], &w.memory
	if r == nil || state.Unreadable != nil || state.CheckReceipt(r, receipt) != nil {
		return refusal.New(refusal.Unavailable, "%s cannot confirm the receipt; try another node", w.self)
	}
	mem.observe(state, r)
	if !mem.admit(state, r, receipt, w.HasSeenClosed(r.Number)) {
		return refusal.New(refusal.Unavailable,
			"%s has seen round %d close, and has not seen that receipt in it; try another node", w.self, r.Number)
	}
	if err := w.saveTestimony(ctx); err != nil {
		return refusal.New(refusal.Unavailable, "%s cannot note the receipt on its disk; try another node", w.self)
	}
	return w.checkNotLeftOut(ctx, state, r, receipt.Entry)
}

// admit adds a receipt that the view may lack. After the close it must be in the list that the node saw then.
func (mem *memory) admit(state *rules.State, r *round.Round, receipt *record.Receipt, isClosed bool) bool {
	mem.mu.Lock()
	defer mem.mu.Unlock()
	seen := mem.of(r.Number)
	if digest, known := seen.Receipts[receipt.Bank]; known {
		return digest == receipt.Digest
	}
	if isClosed || seen.Closed {
		id := state.GroupOf(r, receipt.Bank)
		entries, _ := state.GroupEntries(id)
		list, known := listOf(state, id)
		if !known || list != seen.Lists[id.Group] || !slices.Contains(entries, receipt.Entry) {
			return false
		}
	}
	// The list's hash would not do, since other nodes are told only of receipts.
	seen.Receipts[receipt.Bank] = receipt.Digest
	mem.put(r.Number, seen)
	return true
}

// saveTestimony returns nil once all that was seen before the call is on the disk.
func (w *Service) saveTestimony(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	mem := &w.memory
	mem.mu.Lock()
	wanted := mem.changes
	mem.mu.Unlock()
	for {
		write := w.startSaving(wanted)
		if write == nil {
			return nil
		}
		select {
		case <-write.done:
			if write.err != nil {
				return write.err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// startSaving returns the write that is under way, or a new one, or nil if so many changes have been saved.
func (w *Service) startSaving(changes uint64) *noteWrite {
	mem := &w.memory
	mem.mu.Lock()
	defer mem.mu.Unlock()
	if mem.saved >= changes {
		return nil
	}
	if mem.writing != nil {
		return mem.writing
	}
	note := testimony{Over: mem.Over, Rounds: map[round.Number]roundSeen{}}
	for n, seen := range mem.Rounds {
		note.Rounds[n] = roundSeen{maps.Clone(seen.Receipts), seen.Closed, maps.Clone(seen.Lists)}
	}
	write, covered := &noteWrite{done: make(chan struct{})}, mem.changes
	mem.writing = write
	go func() {
		defer close(write.done)
		write.err = w.Blobs.WriteNote(witnessFile, note)
		mem.mu.Lock()
		defer mem.mu.Unlock()
		mem.writing = nil
		if write.err == nil {
			mem.saved = covered
		}
	}()
	return write
}

// checkBeforeFinalSum returns nil if this node may sign that some sums cover the whole of a closed group.
// The nodes that vouch for the round may never see that group's receipts, and take the word of two such signatures.
func (w *Service) checkBeforeFinalSum(ctx context.Context, state *rules.State, r *round.Round) error {
	w.memory.observe(state, r)
	if err := errors.Join(w.memory.check(state, r),
		checkBeliefs(state, r.Number, w.vouching.seen.Load().Published)); err != nil {
		return err
	}
	return w.saveTestimony(ctx)
}

// ClearFinalSum returns two nils if this node may sign that some sums cover the whole of a closed group.
// If it has yet to hear the other nodes, it returns the question, to be awaited before the next call.
func (w *Service) ClearFinalSum(ctx context.Context, state *rules.State, id round.GroupID) (*Inquiry, error) {
	r := state.Rounds[id.Round]
	if err := w.checkBeforeFinalSum(ctx, state, r); err != nil || len(r.Groups) == 1 || r.IsPublished() {
		return nil, err
	}
	q := w.inquire(ctx, state, listsOf(state, r, id.Group))
	if err := w.verdict(q); errors.Is(err, errStillAsking) {
		return q, nil
	} else if err != nil {
		return nil, err
	}
	return nil, w.Blobs.DraftConsents(state, id)
}
