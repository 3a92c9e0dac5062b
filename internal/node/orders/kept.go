// Package orders keeps a node true to the operators' orders, whatever another node does to the ledger. It has
// the node's own copy of them, what other nodes have shown it, and the gate that is shut while it may lack one.
package orders

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node keeps its own copy of each model's orders. So it knows who is revoked, and which keys have been
// replaced, before it opens a port, and whatever another node has done to the ledger.

// ordersPerFile bounds what one new order makes a node write.
const ordersPerFile = 256

// Kept is the copy of every model's orders in a data folder.
type Kept struct {
	DataDir string
	Damage  *durable.Damage
	Log     *slog.Logger

	isNew    atomic.Bool // is set while newDiskMarker is there
	damaged  sync.Map    // has the file at which a model's orders broke off
	recalled sync.Map    // has where each model's chain ended at the start
	saved    sync.Map    // has each model's round.Position on the disk
}

// keptOrders is the folder of one model's orders. Its files are numbered from 0.
type keptOrders struct {
	dir    string
	label  string
	damage *durable.Damage
}

func (k *Kept) folder(model string) keptOrders {
	label := path.Join("orders", cmp.Or(model, policy.FirstModel))
	return keptOrders{filepath.Join(k.DataDir, label), label, k.Damage}
}

type ordersFile = durable.Note[[]*policy.SignedOrder]

func (f keptOrders) shelf() durable.Shelf {
	return durable.Shelf{Files: durable.Dir(f.dir), Label: f.label, Damage: f.damage}
}

// sinceRestore can be done without, since other nodes have taken the same orders.
func (f keptOrders) sinceRestore() durable.Note[policy.SinceRestore] {
	return durable.NewNote[policy.SinceRestore](f.shelf(), "since-restore", durable.Forget)
}

func (f keptOrders) file(number int) ordersFile {
	return durable.NewNote[[]*policy.SignedOrder](f.shelf(), fmt.Sprint(number), durable.Relearn)
}

// apply returns p after as many of the orders as can be read.
func (f keptOrders) apply(p policy.Policy) (policy.Policy, error) {
	for number := 0; ; number++ {
		orders, isSound := f.file(number).Read()
		if !isSound {
			return p, fmt.Errorf("%s/%d is damaged", f.label, number)
		}
		var err error
		p, err = p.With(orders...)
		if err != nil || len(orders) < ordersPerFile {
			return p, err
		}
	}
}

// save writes p's orders, of which those up to saved are on the disk if p has them at all.
// The last file is never full, so whatever an earlier chain has left after it is not read.
func (f keptOrders) save(p *policy.Policy, saved round.Position) error {
	from := 0
	if p.Extends(saved) {
		from = int(saved.Count) / ordersPerFile
	}
	err := durable.MkdirAll(f.dir, 0o700)
	for number := from; err == nil && number <= len(p.Orders)/ordersPerFile; number++ {
		rest := p.Orders[number*ordersPerFile:]
		err = f.file(number).Write(rest[:min(len(rest), ordersPerFile)])
	}
	return err
}

// Recall starts a ledger's view from the orders that this node has kept. If it has lost some, it is like
// a node whose disk was empty, and waits for the others' word.
func (k *Kept) Recall(l *ledger.Ledger, first policy.Policy) {
	folder := k.folder(first.Model)
	kept, err := folder.apply(first)
	if err != nil {
		k.Log.Warn("cannot recall all the orders, so asking the other nodes for the rest", "error", err)
	}
	if file := folder.file(len(kept.Orders) / ordersPerFile); file.IsInDoubt() {
		k.damaged.Store(first.Model, file)
	}
	l.Recall(kept)
	since, _ := folder.sinceRestore().Read()
	l.SinceRestore.Store(&since)
	k.recalled.Store(first.Model, kept.Position())
}

// Keep saves the chain whenever it changes. The first time it writes all of it. It must come after Recall.
// The function gives the first round of the last restore or override, by what no write to the ledger can change.
func (k *Kept) Keep(ctx context.Context, l *ledger.Ledger, restoredAt func() (round.Number, error)) {
	state, _ := l.Head()
	folder := k.folder(state.Model)
	recalled, _ := k.recalled.Load(state.Model)
	// before is where the chain ended when the node last knew which restore was the last.
	before, _ := recalled.(round.Position)
	for saved := (round.Position{}); ctx.Err() == nil; {
		state, changed := l.Head()
		var err error
		if first, unknown := restoredAt(); unknown == nil {
			if first > l.SinceRestore.Load().FirstRound {
				err = folder.noteRestore(l, policy.SinceRestore{FirstRound: first, After: before})
			}
			if err == nil {
				before = state.Position()
			}
		}
		hasOrders := state.HeadRevision != 0 && len(state.Orders) > 0
		if err == nil && hasOrders && state.Position() != saved {
			err = folder.save(&state.Policy, saved)
			if err == nil {
				saved = state.Position()
				k.saved.Store(state.Model, saved)
			}
		}
		if err == nil && hasKeptAll(ctx, l, state) {
			err = folder.noteRestore(l, policy.SinceRestore{FirstRound: state.RestoredAt, After: state.PositionAt(0)})
		}
		if err != nil {
			k.Log.Debug("could not save the orders", "error", err) // The store raises the alert about the disk.
			clock.Sleep(ctx, timing.SlowRetry)
			continue
		}
		clock.Await(ctx, changed, nil, timing.Idle)
	}
}

// Forget deletes the orders of a model that has been removed. Its Keep must have ended.
func (k *Kept) Forget(model string) error { return os.RemoveAll(k.folder(model).dir) }

// hasKeptAll reports whether it is news that the restore which awaits its operator has lost none of the node's orders.
// A node that lies could otherwise have the order to resume signed for an earlier place, and displace them.
func hasKeptAll(ctx context.Context, l *ledger.Ledger, state *rules.State) bool {
	since := l.SinceRestore.Load()
	isAwaited := since.FirstRound == state.RestoredAt && state.RestoredAt > state.ResumedAt
	return isAwaited && since.After.Count > 0 && l.HasFiled(ctx, &state.Policy)
}

func (f keptOrders) noteRestore(l *ledger.Ledger, since policy.SinceRestore) error {
	err := durable.MkdirAll(f.dir, 0o700)
	if err == nil {
		err = f.sinceRestore().Write(since)
	}
	if err == nil {
		l.SinceRestore.Store(&since)
	}
	return err
}

// newDiskMarker names an empty folder in the data folder. It is there from a start with an empty
// disk until the node has had all the orders, since a forger could make it restart meanwhile.
const newDiskMarker = "may-lack-orders"

// Open must come before the store is made, since that is how the next start tells that the disk is not empty.
func (k *Kept) Open(isDiskEmpty bool) error {
	var err error
	if isDiskEmpty {
		err = durable.MkdirAll(filepath.Join(k.DataDir, newDiskMarker), 0o700)
	}
	k.isNew.Store(durable.MayExist(filepath.Join(k.DataDir, newDiskMarker)))
	return err
}

// IsNew reports whether the node began with an empty disk or with damaged orders, and has not had them all since.
func (k *Kept) IsNew() bool {
	for _, file := range k.damaged.Range {
		if file.(ordersFile).IsInDoubt() {
			return true
		}
	}
	return k.isNew.Load()
}

// ExcuseNewDisk is for an operator who says that nodes are gone for good. There may then be no two others to answer.
func ExcuseNewDisk(dataDir string) error { return os.RemoveAll(filepath.Join(dataDir, newDiskMarker)) }

// HasNone reports whether a data folder was empty at a start, and has neither had an order nor heard that none exists.
func HasNone(dataDir string) bool {
	_, err := os.Stat(filepath.Join(dataDir, newDiskMarker))
	return err == nil && !durable.MayExist(filepath.Join(dataDir, "orders"))
}

// ForgetEmptyStart is for such a folder, when a restore is about to fill it.
func ForgetEmptyStart(dataDir string) error {
	return cmp.Or(ExcuseNewDisk(dataDir), os.RemoveAll(filepath.Join(dataDir, newcomerMarker)))
}

// AwaitAll ends IsNew once every model has all its orders, and has them on the disk. The function
// returns the gates of the models that run, the first one's first, and whether no model has yet to start.
func (k *Kept) AwaitAll(ctx context.Context, models func() (gates []*Gate, areAll bool)) {
	mayLackOrders := func(g *Gate) bool {
		if !g.HasAll() {
			return true
		}
		state, _ := g.View.State()
		if file, wasDamaged := k.damaged.Load(state.Model); wasDamaged {
			file.(ordersFile).Relearnt()
		}
		saved, _ := k.saved.Load(state.Model)
		return len(state.Orders) > 0 && saved != state.Position()
	}
	for k.IsNew() && clock.Sleep(ctx, timing.Retry) {
		if gates, _ := models(); mayLackOrders(gates[0]) { // This comes first, since its orders name the other models.
			continue
		}
		if gates, areAll := models(); areAll && !slices.ContainsFunc(gates, mayLackOrders) {
			for _, file := range k.damaged.Range { // of a model that a restore has dropped
				file.(ordersFile).Relearnt()
			}
			k.isNew.Store(ExcuseNewDisk(k.DataDir) != nil)
		}
	}
}
