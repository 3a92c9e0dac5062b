// Package fold adds up the pieces of each shard that the ledger gives this node. It
// fetches the receipted pieces that the node lacks, and stores the shard's result once
// the round has closed. All of its state can be rebuilt from the files and the ledger.
package fold

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// maxRefills bounds the pieces that are in memory between a peer and the disk.
const maxRefills = 8

// Files is the part of blobs.Store that folding needs.
type Files interface {
	Load(f blobs.File, buf []byte) ([]byte, error)
	Fetch(ctx context.Context, f blobs.File) ([]byte, error)
	Put(f blobs.File, data []byte) error
	Holds(f blobs.File) bool
	IsWriting(f blobs.File) bool

	Result(id blobs.Shard) (round.Result, bool)
	PutResult(id blobs.Shard, r round.Result, aggregate, sum []byte) error
	CopyResult(ctx context.Context, id blobs.Shard, r round.Result) error
}

// Config is all that a Service needs.
type Config struct {
	View     *view.View
	Files    Files
	RoundAge func(*round.State) time.Duration
	// Workers is how many folds may run at once.
	Workers int
	Log     *slog.Logger
}

// Service folds a node's shards.
type Service struct {
	Config
	workers chan []byte // one scratch buffer for each fold that may run
	refills chan struct{}

	mu     sync.Mutex
	shards map[blobs.Shard]*shard
}

// New returns a service, which keeps what it is given until Run is called.
func New(c Config) *Service {
	s := &Service{Config: c, workers: make(chan []byte, c.Workers), refills: make(chan struct{}, maxRefills), shards: map[blobs.Shard]*shard{}}
	for range c.Workers {
		s.workers <- nil
	}
	return s
}

// shard is the state of one shard that its replica shares with other goroutines.
type shard struct {
	blobs.Shard
	arrived clock.Signal
	tally   tally
	backlog atomic.Pointer[backlog] // nil until the replica has looked
}

type backlog struct {
	behind  bool       // something that should be here is not
	lacking []api.Lack // what could be had from nowhere
}

func (s *shard) setBacklog(behind bool, lacking []api.Lack) {
	s.backlog.Store(&backlog{behind, lacking})
}

// shardOf returns the state of a shard, which it makes if need be.
func (s *Service) shardOf(id blobs.Shard) *shard {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shards[id] == nil {
		s.shards[id] = &shard{Shard: id, arrived: clock.NewSignal()}
	}
	return s.shards[id]
}

// Add folds a piece that has just become durable, as a guess that it will get a receipt.
func (s *Service) Add(r *round.Round, index int, hash round.Hash, piece []byte) {
	shard := s.shardOf(blobs.Shard{Round: r.Number, Index: index})
	shard.tally.add(r.Params, hash, piece)
	shard.arrived.Raise()
}

// Backlog counts the shards for which this node has yet to fetch or fold something,
// and names some receipted pieces that it could get from nowhere.
func (s *Service) Backlog(state *round.State) (unfinished int, lacking []api.Lack) {
	for _, id := range s.assigned(state) {
		b := s.shardOf(id).backlog.Load()
		if b == nil || b.behind {
			unfinished++
		}
		if b != nil {
			lacking = append(lacking, b.lacking...)
		}
	}
	return unfinished, lacking
}

// assigned lists this node's shards of the rounds that have not retired. The results
// of a retired round can no longer be folded, and package blobs looks after them.
func (s *Service) assigned(state *round.State) (ids []blobs.Shard) {
	for _, r := range state.SortedRounds() {
		if r.Phase == round.Retired {
			continue
		}
		for _, index := range r.ShardsOf(s.View.Self.Name) {
			ids = append(ids, blobs.Shard{Round: r.Number, Index: index})
		}
	}
	return ids
}

// Run keeps one replica running for each shard that is assigned to this node, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	running := map[blobs.Shard]context.CancelFunc{}
	for ctx.Err() == nil {
		state, headChanged := s.View.Head()
		assigned := s.assigned(state)
		for _, id := range assigned {
			if running[id] == nil {
				replicaCtx, stop := context.WithCancel(ctx)
				running[id] = stop
				r := &replica{Service: s, shard: s.shardOf(id)}
				wg.Go(func() { r.run(replicaCtx) })
			}
		}
		// A shard of a round that this state does not have yet was added from a newer one.
		isOver := func(id blobs.Shard) bool { return id.Round <= state.Newest && !slices.Contains(assigned, id) }
		for id, stop := range running {
			if isOver(id) {
				stop()
				delete(running, id)
			}
		}
		s.mu.Lock()
		maps.DeleteFunc(s.shards, func(id blobs.Shard, _ *shard) bool { return isOver(id) })
		s.mu.Unlock()
		clock.Await(ctx, headChanged, nil, timing.Idle)
	}
}

// work runs f when one of the workers is free. f may use the buffer, and returns the one to keep.
func (s *Service) work(ctx context.Context, f func(buf []byte) []byte) {
	select {
	case buf := <-s.workers:
		s.workers <- f(buf)
	case <-ctx.Done():
	}
}
