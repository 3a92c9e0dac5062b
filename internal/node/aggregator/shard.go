package aggregator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

type shardID struct {
	round round.Number
	index int
}

func (id shardID) piece(hash round.Hash) file { return file{id, pieces, hash} }

// shard is what the node remembers about one shard of one round. All of it
// can be rebuilt from the disk and the ledger.
type shard struct {
	shardID
	arrived signal
	tally   tally

	mu       sync.Mutex
	held     map[round.Hash]residue.Fingerprint // pieces known to be durable here
	arriving map[round.Hash]int                 // pieces being written
	readFor  map[file]uint64                    // the last order to drain since which each was found sound
	versions map[round.Bank][]round.Hash
	result   *round.Result // once both of its files are durable here
	cached   []byte        // the aggregate, while the round is the latest
	behind   bool          // something that should be here is not
	lacking  []api.Lack    // what could be had from nowhere
}

// shard returns the node's record of a shard, which it makes if need be.
func (n *Node) shard(id shardID) *shard {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.shards[id] == nil {
		n.shards[id] = &shard{
			shardID: id, arrived: newSignal(), behind: true, held: map[round.Hash]residue.Fingerprint{},
			arriving: map[round.Hash]int{}, versions: map[round.Bank][]round.Hash{}, readFor: map[file]uint64{},
		}
	}
	return n.shards[id]
}

func (n *Node) sortedShards() []*shard {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.SortedFunc(maps.Values(n.shards), func(a, b *shard) int {
		return cmp.Or(cmp.Compare(b.round, a.round), cmp.Compare(a.index, b.index))
	})
}

// distrust forgets that a piece was durable, so that it is written again if it
// is sent again.
func (n *Node) distrust(id shardID, hash round.Hash) {
	n.mu.Lock()
	s := n.shards[id]
	n.mu.Unlock()
	if s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.held, hash)
	}
}

// reserve announces that a piece is about to be written, unless it is held.
func (s *shard) reserve(h round.Header, hash round.Hash) (held bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, held = s.held[hash]; held {
		return true, nil
	}
	if versions := s.versions[h.Bank]; !slices.Contains(versions, hash) {
		if len(versions) >= maxVersions {
			return false, refusal.New(refusal.Forbidden, "%s has started %d different uploads in round %d; finish one of them or wait for the next round", h.Bank, maxVersions, s.round)
		}
		s.versions[h.Bank] = append(versions, hash)
	}
	s.arriving[hash]++
	return false, nil
}

// settle ends what reserve began.
func (s *shard) settle(h round.Header, hash round.Hash, durable bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.arriving[hash]--; s.arriving[hash] == 0 {
		delete(s.arriving, hash)
	}
	if durable {
		s.held[hash] = h.Fingerprint
	}
	s.arrived.raise()
}

func (s *shard) has(hash round.Hash) (held, arriving bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, held = s.held[hash]
	return held, s.arriving[hash] > 0
}

// files lists what the shard is known to have on disk.
func (s *shard) files() []file {
	s.mu.Lock()
	defer s.mu.Unlock()
	var files []file
	if s.result != nil {
		files = s.resultFiles(*s.result)
	}
	for _, hash := range slices.SortedFunc(maps.Keys(s.held), func(a, b round.Hash) int { return slices.Compare(a[:], b[:]) }) {
		files = append(files, s.piece(hash))
	}
	return files
}

// supervise runs one replica for each shard that the ledger gives this node,
// and forgets the others.
func (n *Node) supervise(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	running := map[*shard]context.CancelFunc{}
	for ctx.Err() == nil {
		state, _ := n.Ledger.State()
		for _, r := range state.SortedRounds() {
			for _, index := range r.ShardsOf(n.name) {
				if s := n.shard(shardID{r.Number, index}); running[s] == nil {
					replicaCtx, cancel := context.WithCancel(ctx)
					running[s] = cancel
					wg.Go(func() { (&replica{node: n, shard: s}).run(replicaCtx) })
				}
			}
		}
		for _, s := range n.sortedShards() {
			r := state.Rounds[s.round]
			if r != nil && r.Placement[s.index].Has(n.name) {
				s.shed(r, state.Latest)
			} else if s.round <= state.Newest {
				if stop := running[s]; stop != nil {
					stop()
				}
				delete(running, s)
				n.mu.Lock()
				delete(n.shards, s.shardID)
				n.mu.Unlock()
			}
		}
		n.awaitHead(ctx, state, time.Minute)
	}
}

// shed frees the memory that an older round no longer needs.
func (s *shard) shed(r *round.Round, latest round.Number) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.Phase == round.Retired && len(s.held)+len(s.versions) > 0 {
		s.held, s.versions = map[round.Hash]residue.Fingerprint{}, map[round.Bank][]round.Hash{}
	}
	if r.Number < latest {
		s.cached = nil
	}
}
