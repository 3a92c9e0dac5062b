// Package keeper holds a node's snapshot of the base, in a model of differences. Three nodes keep one. A bank gives
// it to one of them, and the others copy it. Nothing about it is in the ledger: a published manifest pins it, and
// if it is lost, the banks give another.
package keeper

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/download"
	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// Disk is one model's part of the node's store.
type Disk interface {
	durable.Files
	List(dir string) ([]string, error)
	Remove(name string) error
	Free() int64
}

// Keeper is one model's snapshot at one node.
type Keeper struct {
	Self     round.NodeName
	Disk     Disk
	Verifier round.Verifier
	Rounds   *download.Service
	Dial     func(round.Node) (*api.Conn, error)
	Log      *slog.Logger

	verified, compared check // the snapshot, with its index and with the other nodes'

	// turn guards the fields after it. It is no mutex, since it is held across I/O.
	turn           chan struct{}
	makeTurn       sync.Once
	hasRead        bool
	held, incoming *kept
}

type kept struct {
	pin   *snapshot.Pin
	index *snapshot.Index
	tag   round.Hash
	// lacking is a queue, so that several givers are asked for different chunks.
	lacking []int
}

func (k *Keeper) folder() snapshot.Folder { return snapshot.Folder{Files: k.Disk} }

func (k *Keeper) lock() (unlock func()) {
	k.makeTurn.Do(func() { k.turn = make(chan struct{}, 1) })
	k.turn <- struct{}{}
	if !k.hasRead {
		k.hasRead = true
		p, x, err := k.folder().Pin()
		if err == nil {
			k.held = &kept{pin: p, index: x, tag: p.Tag()}
		} else if !errors.Is(err, fs.ErrNotExist) {
			k.Log.Warn("the snapshot of the base must be copied again", "error", err)
		}
	}
	return func() { <-k.turn }
}

func (k *Keeper) whole() *kept {
	defer k.lock()()
	return k.held
}

func keepers(s *rules.State) []round.NodeName {
	ranking := place.Archivists(&s.Head, 0)
	return ranking[:min(len(ranking), round.Replicas)]
}

// Held says what the node has, and whether it wants a newer one.
func (k *Keeper) Held() *api.HeldBase {
	s, _ := k.Rounds.View.State()
	answer, held := &api.HeldBase{Keepers: keepers(s), IsDue: true, IsOverdue: true}, k.whole()
	if held == nil {
		return answer
	}
	answer.Tag, answer.Round = held.tag, held.pin.Round
	// A bank that joins under a new key cannot read what came before.
	first, latest := s.Rounds[max(held.pin.Round, 1)], s.Rounds[s.Latest]
	if first != nil && latest != nil && first.Key.ID == latest.Key.ID {
		age := int(s.Latest) - int(first.Number)
		answer.IsDue, answer.IsOverdue = 2*age >= s.Settings.RetainRounds, 4*age >= 3*s.Settings.RetainRounds
	}
	return answer
}

func errNotHeld() error {
	return refusal.New(refusal.NotHeld, "this node does not have that snapshot of the base; ask which it has")
}

// Pin returns the index of the snapshot with a tag.
func (k *Keeper) Pin(tag round.Hash) (*snapshot.Pin, error) {
	if held := k.whole(); held != nil && held.tag == tag {
		return held.pin, nil
	}
	return nil, errNotHeld()
}

// Chunk returns part of it. If that has rotted, the node counts as having no snapshot, and so gets it again.
func (k *Keeper) Chunk(tag round.Hash, chunk int) ([]byte, error) {
	held := k.whole()
	if held == nil || held.tag != tag || chunk >= held.index.Chunks() {
		return nil, errNotHeld()
	}
	data, err := k.folder().Chunk(tag, held.index, chunk)
	if err == nil {
		return data, nil
	}
	defer k.lock()()
	if k.held == held {
		k.Log.Warn("the snapshot of the base must be copied again", "error", err)
		k.held = nil
		k.compared.doubt()
	}
	return nil, errNotHeld()
}

// Offer begins to take a snapshot, if it is pinned and no older than what the node has or is being given.
func (k *Keeper) Offer(ctx context.Context, p *snapshot.Pin) (*api.WantedChunk, error) {
	if s, _ := k.Rounds.View.State(); !s.Settings.Key.Residue.Differences {
		return nil, refusal.New(refusal.BadRequest, "this model is sent as whole weights, so give the nodes no base")
	}
	x, err := p.Check(k.Verifier, func(n round.Number) (*record.Manifest, error) {
		m, err := k.Rounds.Manifest(ctx, n, 0)
		if err != nil {
			return nil, err
		}
		return m.Manifest, nil
	})
	if err != nil {
		return nil, err
	}
	offered := &kept{pin: p, index: x, tag: p.Tag()}
	defer k.lock()()
	if k.incoming != nil && k.incoming.tag == offered.tag {
		return k.next()
	}
	if k.held.outranks(offered) || k.incoming.outranks(offered) {
		return new(api.WantedChunk), nil
	}
	k.incoming = offered
	k.removeOthers()
	for chunk := range x.Chunks() {
		if _, err := k.folder().Chunk(offered.tag, x, chunk); err != nil {
			offered.lacking = append(offered.lacking, chunk)
		}
	}
	// The rounds need the disk more.
	if needed := int64(len(offered.lacking)) * int64(x.ChunkSize(0)); 2*needed > k.Disk.Free() {
		k.incoming = nil
		k.Log.Warn("the disk is too full for a snapshot of the base", "bytes", x.Bytes)
		return nil, refusal.New(refusal.NotHeld, "%s has no room for a snapshot of the base; tell the operator", k.Self)
	}
	return k.next()
}

func (a *kept) outranks(b *kept) bool {
	return a != nil && (a.pin.Round > b.pin.Round || a.pin.Round == b.pin.Round && a.tag == b.tag)
}

// Put stores a chunk of the snapshot that was last offered. Of any other it wants no more.
func (k *Keeper) Put(tag round.Hash, chunk int, data []byte) (*api.WantedChunk, error) {
	defer k.lock()()
	in := k.incoming
	if in == nil || in.tag != tag {
		return new(api.WantedChunk), nil
	}
	if !in.index.Has(chunk, data) {
		return nil, refusal.New(refusal.BadUpdate, "chunk %d is not the one that the snapshot names; send it again", chunk)
	}
	if i := slices.Index(in.lacking, chunk); i >= 0 {
		if err := k.folder().PutChunk(tag, chunk, data); err != nil {
			return nil, err
		}
		in.lacking = slices.Delete(in.lacking, i, i+1)
	}
	return k.next()
}

// next names a chunk that the incoming snapshot lacks. With none, that takes the place of the old one.
func (k *Keeper) next() (*api.WantedChunk, error) {
	in := k.incoming
	if len(in.lacking) > 0 {
		chunk := in.lacking[0]
		in.lacking = append(in.lacking[1:], chunk)
		return &api.WantedChunk{Chunk: &chunk}, nil
	}
	// A crash before this leaves the old snapshot whole, and chunks that the next offer uses or deletes.
	if err := k.folder().PutPin(in.pin); err != nil {
		return nil, err
	}
	k.held, k.incoming = in, nil
	k.removeOthers()
	return new(api.WantedChunk), nil
}

// removeOthers may fail, which costs only space until the next call.
func (k *Keeper) removeOthers() {
	var wanted []string
	if k.held != nil {
		wanted = append(wanted, snapshot.PinName, k.held.tag.String())
	}
	if k.incoming != nil {
		wanted = append(wanted, k.incoming.tag.String())
	}
	names, _ := k.Disk.List(snapshot.FolderName)
	for _, name := range names {
		if !slices.Contains(wanted, name) {
			_ = k.Disk.Remove(snapshot.FolderName + "/" + name)
		}
	}
}
