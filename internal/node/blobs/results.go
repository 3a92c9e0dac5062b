package blobs

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// results remembers the result that this process has stored for each shard.
type results struct {
	reads singleflight.Group

	mu  sync.Mutex
	own map[Shard]ownResult
	// aggregates are kept in memory until a later round publishes, since every bank
	// will ask for them. They include those that only other nodes keep on disk.
	aggregates map[File][]byte
	// sums has those that this node has added up, until their round retires or a later one publishes.
	// A round may publish before its third replica has anything, and rot on two disks would then take its sums.
	sums map[Shard]spareSum
}

type spareSum struct {
	file File
	data []byte
}

type ownResult struct {
	round.Result
	// basis is what this node added it up from. A result that was copied has none.
	basis round.Hash
}

func (r *results) cached(f File) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.aggregates[f]
}

func (r *results) cache(state *rules.State, f File, aggregate []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f.Round >= state.Latest {
		r.aggregates[f] = aggregate
	}
}

// spare returns a sum that is kept in case the disk's copy is damaged, or nil.
func (r *results) spare(f File) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if sum := r.sums[f.Shard]; sum.file == f {
		return sum.data
	}
	return nil
}

func (r *results) keepSpare(f File, sum []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sums[f.Shard] = spareSum{f, sum}
}

// forgetOld frees the memory that earlier rounds no longer need.
func (r *results) forgetOld(state *rules.State) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.own, func(id Shard, _ ownResult) bool { return isGone(state, id.Round) })
	maps.DeleteFunc(r.aggregates, func(f File, _ []byte) bool { return f.Round < state.Latest || isGone(state, f.Round) })
	maps.DeleteFunc(r.sums, func(id Shard, sum spareSum) bool {
		return id.Round < state.Latest || isUnneeded(state, id.Partial(sum.file.hash))
	})
}

// Result returns the result of a shard, once both of its files have been made durable here.
func (s *Store) Result(id Shard) (round.Result, bool) {
	s.results.mu.Lock()
	defer s.results.mu.Unlock()
	own, ok := s.results.own[id]
	return own.Result, ok
}

// IsMadeFrom reports whether this node has added up a result itself, from some basis.
func (s *Store) IsMadeFrom(id Shard, r round.Result, basis round.Hash) bool {
	s.results.mu.Lock()
	defer s.results.mu.Unlock()
	return s.results.own[id] == ownResult{r, basis}
}

// PutResult stores a result that this node has folded. It keeps the bytes, so the caller must not change them.
func (s *Store) PutResult(id Shard, r round.Result, basis round.Hash, aggregate, sum []byte) error {
	var g errgroup.Group
	g.Go(func() error { return s.Put(id.Result(r.Aggregate), aggregate) })
	g.Go(func() error { return s.Put(id.Result(r.Sum), sum) })
	if err := g.Wait(); err != nil {
		return err
	}
	s.results.keepSpare(id.Result(r.Sum), sum)
	s.noteResult(id, ownResult{r, basis}, aggregate)
	return nil
}

// CopyResult stores a published result, from wherever it can be had.
func (s *Store) CopyResult(ctx context.Context, id Shard, r round.Result) error {
	aggregate, err := s.ensure(ctx, id.Result(r.Aggregate), nil)
	if err == nil {
		_, err = s.ensure(ctx, id.Result(r.Sum), nil)
	}
	if err != nil {
		return fmt.Errorf("copying the published result: %w", err)
	}
	s.noteResult(id, ownResult{Result: r}, aggregate)
	return nil
}

func (s *Store) noteResult(id Shard, r ownResult, aggregate []byte) {
	s.results.cache(s.state(), id.Result(r.Aggregate), aggregate)
	s.results.mu.Lock()
	defer s.results.mu.Unlock()
	s.results.own[id] = r
	s.Stored.Raise()
}

// ReadResult returns a sum or an aggregate for a reader. If this node has no sound
// copy, the reader gets another node's and does not wait for any repair.
func (s *Store) ReadResult(ctx context.Context, f File) ([]byte, error) {
	if data := s.results.cached(f); data != nil {
		return data, nil
	}
	// Many banks ask at the same instant, and one read serves them all.
	data, err, _ := s.results.reads.Do(f.name(), func() (any, error) {
		data, err := s.Load(f, nil)
		if err != nil {
			data, err = s.fetchResult(context.WithoutCancel(ctx), f)
		}
		state := s.state()
		if r := state.Rounds[f.Round]; err == nil && r != nil && r.IsPublished() && r.Results[f.Index].Aggregate == f.hash {
			s.results.cache(state, f, data)
		}
		return data, err
	})
	return data.([]byte), err
}
