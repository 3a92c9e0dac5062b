package witness

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node whose notes are damaged has forgotten what it must not contradict. So it confirms and signs nothing until
// the others have handed it what they have seen, and what it had told them. It keeps that as their word and not as its
// own memory, so that a liar's part ends with its revocation.

var errInDoubt = errors.New("a note on this node's disk was damaged, and the other nodes have yet to make up for it")

// notes are one model's. A promise rests on each.
type notes struct {
	memory        *durable.Log[decide.Memory, decide.Sighting]
	commitment    durable.Note[commitment]
	acquaintances durable.Note[map[round.NodeName]acquaintance]
	heard         durable.Note[map[round.NodeName]signedWord]
	depositions   durable.Note[map[round.NodeName]deposition]
}

func notesOn(shelf durable.Shelf) notes {
	return notes{
		durable.NewLog[decide.Memory, decide.Sighting](shelf, witnessFile, durable.Relearn),
		durable.NewNote[commitment](shelf, commitmentFile, durable.Relearn),
		durable.NewNote[map[round.NodeName]acquaintance](shelf, acquaintancesFile, durable.Relearn),
		durable.NewNote[map[round.NodeName]signedWord](shelf, heardFile, durable.Relearn),
		durable.NewNote[map[round.NodeName]deposition](shelf, depositionsFile, durable.Relearn),
	}
}

type doubtful interface {
	IsInDoubt() bool
	Relearnt()
}

func (w *Service) allNotes() []doubtful {
	n := w.notes
	return []doubtful{w.handovers.note, n.memory, n.commitment, n.acquaintances, n.heard, n.depositions}
}

func (w *Service) isInDoubt() bool { return slices.ContainsFunc(w.allNotes(), doubtful.IsInDoubt) }

// relearn returns once no note is in doubt.
func (w *Service) relearn(ctx context.Context) {
	for pause := time.Duration(0); w.isInDoubt() && clock.Sleep(ctx, pause); pause = timing.SlowRetry {
		nodes := w.others(true)
		answers := w.ask(ctx, nodes, &api.Inquiry{Word: w.ownWord(), Orders: w.Orders.End(), WantsHandover: true})
		for i, answer := range answers {
			if answer != nil && w.handovers.add(nodes[i].Name, answer.Handover, answer.Commitment.By, round.Hash{}) != nil {
				answers[i] = nil
			}
		}
		if !w.roll(nodes, answers).HasRelearnt() {
			continue
		}
		// Their word must be on the disk before any other note is, or a restart would find no reason to ask again.
		w.handovers.note.Relearnt()
		if w.handovers.save() != nil {
			continue
		}
		for _, note := range w.allNotes() {
			note.Relearnt()
		}
		// A write that fails here is made again before anything rests on it.
		w.memory.update(func(m *decide.Memory) bool { m.MarkUnsaved(); return true })
		_ = w.saveHeard(true)
		w.depositions.askAll()
		w.Blobs.Stored.Raise() // which wakes the loop that writes the other notes
	}
}

// handoverFor is for a node that has lost its memory. It may have signed for a later round than this one knows of.
func (w *Service) handoverFor(asker round.NodeName) api.Handover {
	all, _ := w.handovers.own()
	seen := all[w.modelID()]
	if theirs := w.heard()[asker]; theirs.Round > seen.Commitment.Round {
		seen.Commitment = theirs
		all[w.modelID()] = seen
	}
	return all
}
