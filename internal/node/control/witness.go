package control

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

// witness keeps the testimony on the disk. Callers that wait at the same time share one write.
type witness struct {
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

func (c *Controller) recallTestimony() {
	var t testimony
	if err := c.Blobs.ReadNote(witnessFile, &t); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Log.Warn("cannot recall which receipts this node has seen, so taking the ledger's word", "error", err)
	}
	c.witness.mu.Lock()
	defer c.witness.mu.Unlock()
	c.witness.testimony = t
}

// of returns what has been seen of round n, with maps that can be added to. The caller holds the lock.
func (w *witness) of(n round.Number) roundSeen {
	if seen, known := w.Rounds[n]; known {
		return seen
	}
	return roundSeen{Receipts: map[round.Bank]round.Hash{}, Lists: map[int]round.Hash{}}
}

func (w *witness) put(n round.Number, seen roundSeen) {
	if w.Rounds == nil {
		w.Rounds = map[round.Number]roundSeen{}
	}
	w.Rounds[n] = seen
	w.changes++
}

// listOf returns the hash of a group's list of banks in a closed round, if the view has that list.
func listOf(state *rules.State, id round.GroupID) (round.Hash, bool) {
	entries, known := state.GroupEntries(id)
	return record.HashEntries(round.Hash{}, entries), known
}

// observe adds what a view shows of one round to the testimony.
func (w *witness) observe(state *rules.State, r *round.Round) {
	if r == nil || state.Unreadable != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.Number <= w.Over {
		return
	}
	seen, isNews := w.of(r.Number), false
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
		w.put(r.Number, seen)
	}
}

// forget drops the rounds that an operator has given up, and those that have retired and
// lie before the one that the node has committed to. It is saved with the next change.
func (w *witness) forget(state *rules.State, committed round.Number) {
	first := max(committed, 1)
	for n, r := range state.Rounds {
		if r.Phase != round.Retired {
			first = min(first, n)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.Over = max(w.Over, first-1)
	if extra := len(w.Rounds) - spareRounds - state.Settings.RetainRounds; extra > 0 {
		w.Over = max(w.Over, slices.Sorted(maps.Keys(w.Rounds))[extra-1])
	}
	maps.DeleteFunc(w.Rounds, func(n round.Number, _ roundSeen) bool {
		_, isGivenUp := state.Gaps.Of(n)
		return isGivenUp || n <= w.Over
	})
}

// condense drops the receipts of the published rounds before the one that the node has committed to, if their
// lists have them all. The node signs for no other lists. Rounds do not retire while one of three nodes is
// down, and the note would otherwise grow with each. It is saved with the next change.
func (w *witness) condense(state *rules.State, committed round.Number) {
	for n, r := range state.Rounds {
		if n >= committed || r.Phase != round.Published || state.Unreadable != nil || !w.isCondensable(state, r) ||
			w.check(state, r) != nil {
			continue
		}
		w.mu.Lock()
		if seen, known := w.Rounds[n]; known {
			clear(seen.Receipts)
		}
		w.mu.Unlock()
	}
}

// isCondensable reports whether the node has receipts of a round, and both it and the view have every group's list.
func (w *witness) isCondensable(state *rules.State, r *round.Round) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	seen := w.Rounds[r.Number]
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
func (w *witness) check(state *rules.State, r *round.Round) error {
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
	w.mu.Lock()
	defer w.mu.Unlock()
	seen := w.of(r.Number)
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
	hasChanged := r.Number <= w.Over
	for group, list := range seen.Lists {
		hasChanged = hasChanged || group >= len(r.Groups) || isListed[group] && lists[group] != list
	}
	if hasChanged {
		return fmt.Errorf("the ledger has changed round %d since it closed", r.Number)
	}
	return nil
}

// HasSeenClosed reports whether this node has seen round n close, whatever the ledger says now.
func (c *Controller) HasSeenClosed(n round.Number) bool {
	w := &c.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	return n <= max(w.Over, c.vouching.seen.Load().Round) || w.Rounds[n].Closed
}

// checkNotReopened fails if the node has seen the open round close, and so takes no uploads for it.
func (c *Controller) checkNotReopened() error {
	before, _ := c.View.State()
	if !c.HasSeenClosed(before.Newest) || c.View.Behind() != nil {
		return nil
	}
	// Only a view that is read after the testimony cannot be older than it.
	state, _ := c.View.State()
	if r := state.Rounds[before.Newest]; r == nil || r.Phase != round.Open {
		return nil
	}
	return fmt.Errorf("round %d is open in the ledger, and this node has seen it or a later one close", before.Newest)
}

// Witness returns nil once a receipt is on this node's disk, so that the node will
// never sign for its round without it. Only then may the node tell a bank of it.
func (c *Controller) Witness(ctx context.Context, state *rules.State, receipt *record.Receipt) error {
	r, w := state.Rounds[receipt.Round], &c.witness
	if r == nil || state.Unreadable != nil || state.CheckReceipt(r, receipt) != nil {
		return refusal.New(refusal.Unavailable, "%s cannot confirm the receipt; try another node", c.self)
	}
	w.observe(state, r)
	if !w.admit(state, r, receipt, c.HasSeenClosed(r.Number)) {
		return refusal.New(refusal.Unavailable,
			"%s has seen round %d close, and has not seen that receipt in it; try another node", c.self, r.Number)
	}
	if err := c.saveTestimony(ctx); err != nil {
		return refusal.New(refusal.Unavailable, "%s cannot note the receipt on its disk; try another node", c.self)
	}
	return c.checkNotLeftOut(ctx, state, r, receipt.Entry)
}

// admit adds a receipt that the view may lack. After the close it must be in the list that the node saw then.
func (w *witness) admit(state *rules.State, r *round.Round, receipt *record.Receipt, isClosed bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	seen := w.of(r.Number)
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
	w.put(r.Number, seen)
	return true
}

// saveTestimony returns nil once all that was seen before the call is on the disk.
func (c *Controller) saveTestimony(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
	defer cancel()
	w := &c.witness
	w.mu.Lock()
	wanted := w.changes
	w.mu.Unlock()
	for {
		write := c.startSaving(wanted)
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
func (c *Controller) startSaving(changes uint64) *noteWrite {
	w := &c.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.saved >= changes {
		return nil
	}
	if w.writing != nil {
		return w.writing
	}
	note := testimony{Over: w.Over, Rounds: map[round.Number]roundSeen{}}
	for n, seen := range w.Rounds {
		note.Rounds[n] = roundSeen{maps.Clone(seen.Receipts), seen.Closed, maps.Clone(seen.Lists)}
	}
	write, covered := &noteWrite{done: make(chan struct{})}, w.changes
	w.writing = write
	go func() {
		defer close(write.done)
		write.err = c.Blobs.WriteNote(witnessFile, note)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.writing = nil
		if write.err == nil {
			w.saved = covered
		}
	}()
	return write
}

// checkBeforeFinalSum returns nil if this node may sign that some sums cover the whole of a closed group.
// The nodes that vouch for the round may never see that group's receipts, and take the word of two such signatures.
func (c *Controller) checkBeforeFinalSum(ctx context.Context, state *rules.State, r *round.Round) error {
	c.witness.observe(state, r)
	if err := errors.Join(c.witness.check(state, r),
		checkBeliefs(state, r.Number, c.vouching.seen.Load().Published)); err != nil {
		return err
	}
	return c.saveTestimony(ctx)
}
