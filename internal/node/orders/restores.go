package orders

// An existing etcd's terms say nothing of a restore, and any node can take one out of its records. A node whose disk
// is old or empty has no note of it either, and would name the backup's key, which an expelled bank may hold.
// So with such an etcd a node that starts names no key until two others have told it what they know. One may lie.

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// newcomerMarker names an empty folder in the data folder. It is there from a start with
// an empty disk until the node knows as much as the others. Meanwhile its word counts for nothing.
const newcomerMarker = "knows-of-no-restore"

// Restores says from which round the cluster was last restored.
type Restores struct {
	Self, DataDir string
	// IsExternal is set with an existing etcd. Without one, the other nodes are not asked.
	IsExternal bool
	// Noted is the first round of the last restore by this node's disk, and heard by other nodes' word.
	Noted round.Number
	heard atomic.Pointer[round.Number]
	// agreed is the round that two others have last named alike, if they have. One of them is honest.
	agreed atomic.Pointer[round.Number]
}

func (r *Restores) marker() string { return filepath.Join(r.DataDir, newcomerMarker) }

// Open must come before the store is made, since that is how the next start tells that the disk is not empty.
func (r *Restores) Open(isDiskEmpty bool) error {
	if !r.IsExternal || !isDiskEmpty {
		return nil
	}
	return durable.MkdirAll(r.marker(), 0o700)
}

// restoredNote, in the store, has the first round of the restore that filled it. The embedded ledger's terms have that
// too, and with an existing etcd every start waits for the others' word. So a node can do without it.
func restoredNote(store durable.Shelf) durable.Note[round.Number] {
	return durable.NewNote[round.Number](store, "restored", durable.Forget)
}

// NoteRestore is for a store that a restore has just filled.
func NoteRestore(store durable.Files, first round.Number) error {
	return restoredNote(durable.Shelf{Files: store, Damage: durable.NewDamage(slog.Default())}).Write(first)
}

// Recall sets Noted. If the note is damaged, the node's word counts for nothing until it knows as much as the others.
func (r *Restores) Recall(store durable.Shelf) error {
	var isSound bool
	r.Noted, isSound = restoredNote(store).Read()
	if err := r.Open(!isSound); err != nil || isSound {
		return err
	}
	_ = restoredNote(store).Write(0) // If that fails, the next start finds the damage again.
	return nil
}

// Heard returns the first round of the last restore, by this node's disk and the others' word. It needs IsExternal.
func (r *Restores) Heard() (round.Number, error) {
	if err := r.CheckHeard(); err != nil {
		return 0, err
	}
	return max(r.Noted, *r.heard.Load()), nil
}

// last is the first round of the last restore that this node has a note of, or a signed order for.
func (r *Restores) last(m *Membership) round.Number {
	state, _ := m.Ledger.Head()
	return max(r.Noted, state.ResumedAt)
}

// Word is what this node tells the others, or nil.
func (r *Restores) Word(m *Membership) *round.Number {
	if !r.IsExternal {
		return nil
	}
	// A disk that was lost during a restore gets no note of it. Of three nodes, the others need its word to finish.
	if durable.MayExist(r.marker()) {
		return r.agreed.Load()
	}
	return new(r.last(m))
}

// CheckHeard refuses until two other nodes have given their word.
func (r *Restores) CheckHeard() error {
	if !r.IsExternal || r.heard.Load() != nil {
		return nil
	}
	return refusal.New(refusal.Unavailable, "%s has started, and names no key until two other nodes "+
		"that have kept their disks tell it whether the cluster was restored: start them", r.Self)
}

// Ask goes on until two nodes know of no later restore than this one does.
// It keeps nothing of what it hears, so a false word lasts only until two honest nodes have answered.
func (r *Restores) Ask(
	ctx context.Context, m *Membership, ask func(context.Context, round.Node) (*api.Health, error),
) {
	for pause := timing.QuickRetry; r.IsExternal && ctx.Err() == nil; pause = min(2*pause, timing.SlowRetry) {
		var words []round.Number
		asking, cancel := context.WithTimeout(ctx, timing.Handshake)
		for answer := range peers.All(asking, m.SomePeers(), ask) {
			if answer.Err == nil && answer.Value.LastRestore != nil {
				words = append(words, *answer.Value.LastRestore)
			}
			if slices.Sort(words); len(words) >= 2 && words[1] <= r.last(m) {
				break // A node that is stopped must not hold this one up.
			}
		}
		if cancel(); len(words) >= 2 {
			r.heard.Store(&words[1])
			if r.agreed.Store(nil); words[0] == words[len(words)-1] {
				r.agreed.Store(new(max(words[0], r.last(m))))
			}
			if words[1] <= r.last(m) && os.RemoveAll(r.marker()) == nil {
				return
			}
		}
		clock.Sleep(ctx, pause)
	}
}
