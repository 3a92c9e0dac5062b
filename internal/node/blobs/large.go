package blobs

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A result's sum is a second name of the last partial sum, if that has the same bytes. In a large round the file of its
// aggregate is only a recipe, by which Load shrinks that sum. journal/large-rounds.md has the gain.

// IsLarge reports whether a round's sums are too large to be stored and copied within seconds.
func (s *Store) IsLarge(r *round.Round) bool { return r != nil && s.SumBytesPerNode(r) > s.largeBytes }

// IsHuge reports whether they take too long for a receipt to wait for them.
func (s *Store) IsHuge(r *round.Round) bool {
	return r != nil && s.SumBytesPerNode(r) > place.HugeFactor*s.largeBytes
}

// SumBytesPerNode is that of package place. It is asked for every piece, so the last answer is remembered.
func (s *Store) SumBytesPerNode(r *round.Round) int64 {
	last := s.sumBytes.Load()
	if last == nil || last.record != r {
		last = &sumsRoom{r, place.SumBytesPerNode(r)}
		s.sumBytes.Store(last)
	}
	return last.bytes
}

// Linker is a Disk that can give a durable file a second name.
type Linker interface {
	Link(name, existing string) error
}

// Link calls a disk's own, if it has one.
func Link(d Disk, name, existing string) error {
	if linker, ok := d.(Linker); ok {
		return linker.Link(name, existing)
	}
	return errors.ErrUnsupported
}

// WritesOnce reports whether a round's results are for PutResultOnce.
func (s *Store) WritesOnce(n round.Number) bool { return s.canLink() && s.IsLarge(s.state().Rounds[n]) }

func (s *Store) canLink() bool {
	_, isLinker := s.disk.Disk.(Linker)
	return isLinker
}

// linkSum stores a result's sum. The caller has just written or read any partial sum with the same bytes.
// To replace a sound one would be to delete it on the strength of that earlier read, so it stays.
func (s *Store) linkSum(f File, sum []byte) error {
	if !s.canLink() {
		return s.Put(f, sum)
	}
	if _, err := s.Load(f, nil); err == nil && s.Holds(f) {
		return nil
	}
	twin := f.Partial(f.hash)
	if s.Holds(twin) && s.put([]File{f}, func() error { return s.disk.link(f.name(), twin.name()) }) == nil {
		return nil
	}
	return s.Put(f, sum)
}

// doubtTwins takes damage under one name for damage under the other.
func (s *Store) doubtTwins(f File) {
	if (f.kind == partial || f.kind == result) && s.canLink() {
		s.inventory.noteFailedRead(f.Partial(f.hash))
		if s.inventory.noteFailedRead(f.Result(f.hash)) {
			s.damageFound.Raise()
		}
	}
}

const (
	// recipeMagic makes a recipe's length odd, which no aggregate's is.
	recipeMagic = "shrink\n"
	recipeBytes = len(recipeMagic) + len(round.Hash{}) + 8
)

// putRecipe stores an aggregate whose sum is durable here.
func (s *Store) putRecipe(id Shard, r round.Result, totalWeight uint64) error {
	recipe := binary.BigEndian.AppendUint64(append([]byte(recipeMagic), r.Sum[:]...), totalWeight)
	return s.Put(id.Result(r.Aggregate), recipe)
}

// mendFromSum replaces a large round's aggregate without fetching it. It returns nil for any other file, or if it
// fails. It tries the recipe first, since any node may have written the round's record.
func (s *Store) mendFromSum(ctx context.Context, f File) (aggregate []byte) {
	r := s.state().Rounds[f.Round]
	if f.kind != result || r == nil || f.Index >= len(r.Results) || !s.WritesOnce(f.Round) {
		return nil
	}
	want := r.Results[f.Index]
	if f.hash != want.Aggregate || f.hash == want.Sum {
		return nil
	}
	sum, err := s.ensure(ctx, f.Result(want.Sum), nil)
	if err == nil {
		aggregate, err = r.Params.Shrink(sum, r.TotalWeight)
	}
	if err != nil || round.HashOf(aggregate) != f.hash || s.putRecipe(f.Shard, want, r.TotalWeight) != nil {
		return nil
	}
	return aggregate
}

// follow returns what a recipe stands for, in buf if that fits. It returns any other stored bytes as they are.
func (s *Store) follow(f File, stored, buf []byte) ([]byte, error) {
	recipe, isRecipe := bytes.CutPrefix(stored, []byte(recipeMagic))
	if f.kind != result || len(stored) != recipeBytes || !isRecipe {
		return stored, nil
	}
	return s.shrinkStored(f.Result(round.Hash(recipe)), binary.BigEndian.Uint64(recipe[len(round.Hash{}):]), buf)
}

// shrinkStored does not check the sum. The caller checks the aggregate.
func (s *Store) shrinkStored(sum File, totalWeight uint64, buf []byte) ([]byte, error) {
	r := s.state().Rounds[sum.Round]
	if r == nil || r.Params == nil || sum.Index >= r.Shards() {
		return nil, fmt.Errorf("the ledger has no record of round %d", sum.Round)
	}
	data, err := s.disk.Get(sum.name(), s.memory.buffers.Get(r.Span(sum.Index).Count*r.Params.SumBytes()))
	if err != nil {
		return nil, err
	}
	defer s.memory.buffers.Put(data)
	aggregate, err := r.Params.ShrinkInto(buf, data, totalWeight)
	if err != nil {
		return nil, durable.AsDamage(errors.Join(errors.New("its sum cannot be shrunk"), err))
	}
	return aggregate, nil
}
