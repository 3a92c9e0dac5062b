package blobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// results remembers the result that this process has stored for each shard.
type results struct {
	reads singleflight.Group

	mu  sync.Mutex
	own map[Shard]ownResult
}

type ownResult struct {
	round.Result
	// basis is what this node added it up from. A result that was copied has none.
	basis round.Hash
}

// cache keeps an aggregate, or its low or high bits, in memory if that has room.
func (s *Store) cache(f File, data []byte) {
	if data != nil && f.Round >= s.state().Latest {
		s.memory.aggregates.put(s, f, data, cacheBytes)
	}
}

// forgetOldResults frees the memory that earlier rounds no longer need.
func (s *Store) forgetOldResults(state *rules.State) {
	s.memory.aggregates.forget(s, func(f File) bool { return f.Round < state.Latest || isGone(state, f.Round) })
	s.memory.sums.forget(s, func(f File) bool { return f.Round < state.Latest || isUnneeded(state, f.Partial(f.hash)) })
	s.results.mu.Lock()
	defer s.results.mu.Unlock()
	maps.DeleteFunc(s.results.own, func(id Shard, _ ownResult) bool { return isGone(state, id.Round) })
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

// PutResult stores a result that this node has folded. It keeps the aggregate's bytes,
// and the sum's unless the round is large, so the caller must not change them.
func (s *Store) PutResult(id Shard, r round.Result, basis round.Hash, aggregate, sum []byte) error {
	return s.PutResultBeside(func() {}, id, r, basis, aggregate, sum)
}

// PutResultBeside is PutResult while a partial sum with the same bytes is being written, which awaitTwin waits for.
func (s *Store) PutResultBeside(
	awaitTwin func(), id Shard, r round.Result, basis round.Hash, aggregate, sum []byte,
) error {
	var g errgroup.Group
	g.Go(func() error { return s.Put(id.Result(r.Aggregate), aggregate) })
	awaitTwin()
	if err := errors.Join(s.linkSum(id.Result(r.Sum), sum), g.Wait()); err != nil {
		return err
	}
	if !s.IsLarge(s.state().Rounds[id.Round]) {
		s.memory.sums.put(s, id.Result(r.Sum), sum, spareBytes)
	}
	s.noteResult(id, ownResult{r, basis}, aggregate)
	return nil
}

// PutResultOnce is PutResult for a large round. It does not keep the sum's bytes, and the aggregate may be nil.
func (s *Store) PutResultOnce(id Shard, r round.Result, basis round.Hash, weight uint64, aggregate, sum []byte) error {
	err := s.linkSum(id.Result(r.Sum), sum)
	if err == nil && r.Aggregate != r.Sum {
		err = s.putRecipe(id, r, weight)
	}
	if err == nil {
		s.noteResult(id, ownResult{r, basis}, aggregate)
	}
	return err
}

// CopyResult stores a published result, from wherever it can be had.
func (s *Store) CopyResult(ctx context.Context, id Shard, r round.Result) error {
	_, lacksSum := s.ensure(ctx, id.Result(r.Sum), nil)
	aggregate, err := s.ensure(ctx, id.Result(r.Aggregate), nil)
	err = cmp.Or(err, lacksSum)
	if err != nil {
		return fmt.Errorf("copying the published result: %w", err)
	}
	s.noteResult(id, ownResult{Result: r}, aggregate)
	return nil
}

func (s *Store) noteResult(id Shard, r ownResult, aggregate []byte) {
	s.cache(id.Result(r.Aggregate), aggregate)
	s.results.mu.Lock()
	defer s.results.mu.Unlock()
	s.results.own[id] = r
	s.Stored.Raise()
}

// ReadResult returns a sum or an aggregate for a reader. If this node has no sound
// copy, the reader gets another node's and does not wait for any repair.
func (s *Store) ReadResult(ctx context.Context, f File) ([]byte, error) {
	if data := s.memory.aggregates.get(s, f); data != nil {
		return data, nil
	}
	// Many banks ask at the same instant, and one read serves them all.
	data, err, _ := s.results.reads.Do(f.name(), func() (any, error) {
		data, err := s.loadUnlessHung(f, nil)
		if err != nil {
			data, err = s.fetchResult(context.WithoutCancel(ctx), f)
		}
		state := s.state()
		if r := state.Rounds[f.Round]; err == nil && r != nil && r.IsPublished() && r.Results[f.Index].Aggregate == f.hash {
			s.cache(f, data)
		}
		return data, err
	})
	return data.([]byte), err
}

// ReadResultInto is ReadResult for a reader who shares no copy with others, and has a buffer of its own.
func (s *Store) ReadResultInto(ctx context.Context, buf []byte, f File) ([]byte, error) {
	if buf != nil && s.Holds(f) {
		// A read that is given up may still end later, so it cannot have the reader's buffer.
		data, err := s.loadUnlessHung(f, s.memory.buffers.Get(cap(buf)))
		if err == nil {
			defer s.memory.buffers.Put(data)
			return append(buf[:0], data...), nil
		} else if errors.Is(err, errHung) {
			return s.fetchResult(ctx, f)
		}
	}
	return s.ReadResult(ctx, f)
}

// ReadBits returns the low or the high bits of a published aggregate, whichever has the hash.
func (s *Store) ReadBits(ctx context.Context, r *round.Round, index int, hash round.Hash) ([]byte, error) {
	id, result := Shard{r.Number, index}, r.Results[index]
	if data := s.memory.aggregates.get(s, id.Result(hash)); data != nil {
		return data, nil
	}
	both, err, _ := s.results.reads.Do(fmt.Sprint("bits of ", id), func() (any, error) {
		aggregate, err := s.ReadResult(context.WithoutCancel(ctx), id.Result(result.Aggregate))
		if err != nil {
			return map[round.Hash][]byte{}, err
		}
		low, high := r.Params.Split(aggregate, r.LowBits)
		s.cache(id.Result(result.High), high)
		s.cache(id.Result(result.Low), low)
		return map[round.Hash][]byte{result.Low: low, result.High: high}, nil
	})
	return both.(map[round.Hash][]byte)[hash], err
}

var errHung = errors.New("the read hangs")

// loadUnlessHung is Load for a file that other nodes have too.
func (s *Store) loadUnlessHung(f File, buf []byte) ([]byte, error) {
	if s.ReadSilence() > timing.DiskHung {
		return nil, errHung
	}
	var data []byte
	loaded := make(chan error, 1)
	go func() {
		var err error
		data, err = s.Load(f, buf)
		loaded <- err
	}()
	select {
	case err := <-loaded:
		return data, err
	case <-time.After(timing.DiskHung):
		return nil, errHung
	}
}
