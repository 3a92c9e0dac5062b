package witness

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const witnessFile = "witnessed"

// memory keeps a decide.Memory on the disk. Callers that wait at the same time share one write.
type memory struct {
	mu sync.Mutex
	decide.Memory
	// changes counts the changes to it, and saved those that are on the disk.
	changes, saved uint64
	writing        *noteWrite // nil unless one is under way
}

type noteWrite struct {
	done chan struct{}
	err  error
}

func (w *Service) recallMemory() {
	recalled, added, _ := w.notes.memory.Read()
	for _, receipt := range added {
		recalled.Add(receipt)
	}
	w.memory.update(func(m *decide.Memory) bool { *m = recalled; return false })
}

// update has the memory to itself. It is told whether the change must be saved before anything rests on it.
func (mem *memory) update(change func(*decide.Memory) (isNews bool)) {
	mem.mu.Lock()
	defer mem.mu.Unlock()
	if change(&mem.Memory) {
		mem.changes++
	}
}

// observe adds what a view shows of a round, if there is one.
func (mem *memory) observe(state *rules.State, r *round.Round) {
	mem.update(func(m *decide.Memory) bool { return r != nil && m.Observe(state, r) })
}

// tidy drops what is of no more use. That is saved with the next change.
func (mem *memory) tidy(state *rules.State, committed round.Number) {
	mem.update(func(m *decide.Memory) bool {
		m.Forget(state, committed)
		m.Condense(state, committed)
		return false
	})
}

// of returns a copy that has only one round.
func (mem *memory) of(n round.Number) *decide.Memory {
	mem.mu.Lock()
	defer mem.mu.Unlock()
	return mem.Copy(n)
}

// HasSeenClosed reports whether this node has seen round n close, whatever the ledger says now.
func (w *Service) HasSeenClosed(n round.Number) bool {
	mem := &w.memory
	mem.mu.Lock()
	defer mem.mu.Unlock()
	return mem.HasSeenClosed(n, w.vouching.seen.Load().Round)
}

// checkNotReopened fails if the node has seen the open round close, and so takes no uploads for it.
func (w *Service) checkNotReopened() error {
	before, _ := w.View.State()
	if !w.HasSeenClosed(before.Newest) || w.View.Behind() != nil {
		return nil
	}
	// Only a view that is read after the memory cannot be older than it.
	state, _ := w.View.State()
	if r := state.Rounds[before.Newest]; r == nil || r.Phase != round.Open {
		return nil
	}
	return fmt.Errorf("round %d is open in the ledger, and this node has seen it or a later one close", before.Newest)
}

// Witness returns nil once a receipt is on this node's disk, so that the node will
// never sign for its round without it. Only then may the node sign it for a bank.
// If the view does not follow its group, the caller must have read from the ledger that it is saved.
func (w *Service) Witness(ctx context.Context, state *rules.State, receipt *record.Receipt) error {
	if w.isInDoubt() {
		return refusal.New(refusal.Unavailable, "%s: %v; try another node", w.self, errInDoubt)
	}
	r := state.Rounds[receipt.Round]
	if r == nil || state.Unreadable != nil || state.CheckReceipt(r, receipt) != nil {
		return refusal.New(refusal.Unavailable, "%s cannot confirm the receipt; try another node", w.self)
	}
	own, isFollowed := state.ReceiptOf(r.Number, receipt.Bank)
	isSaved := own != nil && own.Entry == receipt.Entry && !state.IsPending(own)
	if isFollowed && r.Phase == round.Open && !isSaved {
		return refusal.New(refusal.Unavailable, "%s has not seen the update saved; try again", w.self)
	}
	w.memory.observe(state, r)
	var isAdmitted bool
	w.memory.update(func(m *decide.Memory) (isNews bool) {
		isAdmitted, isNews = m.Admit(state, r, receipt.Entry, w.vouching.seen.Load().Round)
		return isNews
	})
	if !isAdmitted {
		return refusal.New(refusal.Unavailable,
			"%s has seen round %d close, and has not seen that receipt in it; try another node", w.self, r.Number)
	}
	if err := w.saveMemory(ctx); err != nil {
		return refusal.New(refusal.Unavailable, "%s cannot note the receipt on its disk; try another node", w.self)
	}
	return w.checkNotLeftOut(ctx, state, r, receipt.Entry)
}

// saveMemory returns nil once all that was seen before the call is on the disk.
func (w *Service) saveMemory(ctx context.Context) error {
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
	added, areAll := mem.TakeChanges()
	write, covered := &noteWrite{done: make(chan struct{})}, mem.changes
	mem.writing = write
	go func() {
		defer close(write.done)
		write.err = w.writeMemory(added, areAll)
		mem.mu.Lock()
		defer mem.mu.Unlock()
		mem.writing = nil
		if write.err == nil {
			mem.saved = covered
		}
	}()
	return write
}

// writeMemory adds some receipts to the note if that will do, and otherwise writes all of it again.
func (w *Service) writeMemory(added []decide.Sighting, areAll bool) error {
	note := w.notes.memory
	if areAll && len(added) < note.Room() && note.Add(added...) == nil {
		return nil
	}
	w.memory.mu.Lock()
	whole := w.memory.Copy()
	w.memory.mu.Unlock()
	return note.Write(*whole)
}

// checkBeforeFinalSum returns nil if this node may sign that some sums cover the whole of a closed group.
// The nodes that vouch for the round may never see that group's receipts, and take the word of two such signatures.
func (w *Service) checkBeforeFinalSum(ctx context.Context, state *rules.State, r *round.Round) error {
	if w.isInDoubt() {
		return errInDoubt
	}
	w.memory.observe(state, r)
	if err := errors.Join(w.memory.of(r.Number).Check(state, r),
		checkBeliefs(state, r.Number, w.vouching.seen.Load().Published)); err != nil {
		return err
	}
	if err := w.vouching.seen.Load().checkNotBackdated(state, r); err != nil {
		return err
	}
	return w.saveMemory(ctx)
}

// ClearFinalSum is checkBeforeFinalSum, and then keeps the group's signatures. It asks no other node. No round
// publishes without a voucher, and before that the nodes are asked about every group's list.
func (w *Service) ClearFinalSum(ctx context.Context, state *rules.State, id round.GroupID) error {
	r := state.Rounds[id.Round]
	if err := w.checkBeforeFinalSum(ctx, state, r); err != nil || len(r.Groups) == 1 || r.IsPublished() {
		return err
	}
	if w.IsLeaving() {
		return errLeaving
	}
	return w.Blobs.DraftConsents(state, id)
}
