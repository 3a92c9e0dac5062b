package blobs

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// results remembers the result that this process has stored for each shard.
type results struct {
	reads singleflight.Group

	mu  sync.Mutex
	own map[Shard]ownResult
}

type ownResult struct {
	round.Result
	// aggregate is kept in memory until a later round publishes, since every bank will ask for it.
	aggregate []byte
}

func (r *results) get(id Shard) (ownResult, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own, ok := r.own[id]
	return own, ok
}

func (r *results) set(id Shard, own ownResult) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own[id] = own
}

// forgetOld frees the memory that earlier rounds no longer need.
func (r *results) forgetOld(state *round.State) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, own := range r.own {
		if isGone(state, id.Round) {
			delete(r.own, id)
		} else if id.Round < state.Latest {
			r.own[id] = ownResult{Result: own.Result}
		}
	}
}

// Result returns the result of a shard, once both of its files have been made durable here.
func (s *Store) Result(id Shard) (round.Result, bool) {
	own, ok := s.results.get(id)
	return own.Result, ok
}

// PutResult stores a result that this node has folded.
func (s *Store) PutResult(id Shard, r round.Result, aggregate, sum []byte) error {
	var g errgroup.Group
	g.Go(func() error { return s.Put(id.Result(r.Aggregate), aggregate) })
	g.Go(func() error { return s.Put(id.Result(r.Sum), sum) })
	if err := g.Wait(); err != nil {
		return err
	}
	s.noteResult(id, r, aggregate)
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
	s.noteResult(id, r, aggregate)
	return nil
}

func (s *Store) noteResult(id Shard, r round.Result, aggregate []byte) {
	if id.Round < s.state().Latest {
		aggregate = nil
	}
	s.results.set(id, ownResult{r, aggregate})
	s.Stored.Raise()
}

// ReadResult returns a sum or an aggregate for a reader. If this node's copy is
// damaged, the reader gets another node's and does not wait for the repair.
func (s *Store) ReadResult(ctx context.Context, f File) ([]byte, error) {
	if own, _ := s.results.get(f.Shard); own.aggregate != nil && own.Aggregate == f.hash {
		return own.aggregate, nil
	}
	// Many banks ask at the same instant, and one read serves them all.
	data, err, _ := s.results.reads.Do(f.name(), func() (any, error) {
		if data, err := s.Load(f, nil); err == nil {
			return data, nil
		}
		return s.Fetch(context.WithoutCancel(ctx), f)
	})
	return data.([]byte), err
}
