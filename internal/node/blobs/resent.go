package blobs

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A forged retirement deletes a round's receipts, but the banks keep their ciphertext. So a node that finds
// a retired round's sum lost asks the banks of its manifest for their pieces, and adds those up in memory.
// It keeps the total only if that has the hash which two nodes have vouched for. A restart begins it afresh.

// resent has the sums that are being added up in this way.
type resent struct {
	mu   sync.Mutex
	sums map[Shard]*resentSum
}

type resentSum struct {
	file File
	// record gives the pieces' size. A newer one begins the sum afresh, since this one may have been forged.
	record  *round.Round
	awaited map[round.Bank]record.Entry
	total   *residue.Sum // nil until the first piece
}

// AskAgain returns the shards of a retired round for which this node wants a bank's pieces.
func (s *Store) AskAgain(ctx context.Context, state *rules.State, r *round.Round, bank round.Bank) (shards []int) {
	for _, index := range r.ShardsOf(s.self) {
		id := Shard{r.Number, index}
		f := id.Result(r.Results[index].Sum)
		if s.inventory.get(f).lostAt == (moment{}) {
			continue
		}
		m, err := s.ManifestForBanks(ctx, state, r.Number)
		if err != nil || !slices.Equal(m.Shards, r.Results) {
			return nil
		}
		s.resent.mu.Lock()
		if sum := s.resent.sums[id]; sum == nil || sum.record.Revision < r.Revision {
			s.resent.sums[id] = &resentSum{file: f, record: r, awaited: map[round.Bank]record.Entry{}}
			for _, e := range m.Banks {
				s.resent.sums[id].awaited[e.Bank] = e
			}
		}
		if _, isAwaited := s.resent.sums[id].awaited[bank]; isAwaited {
			shards = append(shards, index)
		}
		s.resent.mu.Unlock()
	}
	return shards
}

// awaiting returns the sum that lacks a piece, or nil. The caller holds the lock.
func (all *resent) awaiting(h record.Header) *resentSum {
	if sum := all.sums[Shard{h.Round, h.Shard}]; sum != nil {
		if e, isAwaited := sum.awaited[h.Bank]; isAwaited && e.Nonce == h.Nonce && h.Span == sum.record.Span(h.Shard) {
			return sum
		}
	}
	return nil
}

// AskedFor returns the record of a piece's round if AskAgain has asked for the piece, and otherwise nil.
func (s *Store) AskedFor(h record.Header) *round.Round {
	s.resent.mu.Lock()
	defer s.resent.mu.Unlock()
	if sum := s.resent.awaiting(h); sum != nil {
		return sum.record
	}
	return nil
}

// AddResent takes a piece from its bank. The caller has checked it against the record that AskedFor gave.
func (s *Store) AddResent(r *round.Round, h record.Header, piece []byte) error {
	s.resent.mu.Lock()
	sum := s.resent.awaiting(h)
	if sum == nil || sum.record != r {
		s.resent.mu.Unlock()
		return nil // the bank will be asked again if need be
	}
	if sum.total == nil {
		sum.total = r.Params.NewSum(h.First, h.Count)
	}
	sum.total.Add(piece[round.HeaderBytes:], sum.awaited[h.Bank].Weight)
	delete(sum.awaited, h.Bank)
	isWhole := len(sum.awaited) == 0
	if isWhole {
		delete(s.resent.sums, sum.file.Shard)
	}
	s.resent.mu.Unlock()
	if !isWhole {
		return nil
	}
	data := sum.total.Bytes()
	if round.HashOf(data) != sum.file.hash {
		s.log.Warn("the pieces that banks have sent again do not add up to the result", "file", sum.file.name())
		return refusal.New(refusal.Unavailable, "some bank has sent another piece than it did to round %d", r.Number)
	}
	defer s.damageFound.Raise() // so that the aggregate is made from it at once
	return s.Put(sum.file, data)
}

// forgetResent frees the sums that have turned up, or whose rounds have gone.
func (s *Store) forgetResent(state *rules.State) {
	s.resent.mu.Lock()
	defer s.resent.mu.Unlock()
	maps.DeleteFunc(s.resent.sums, func(id Shard, sum *resentSum) bool {
		r := state.Rounds[id.Round]
		return r == nil || r.Phase != round.Retired || s.Holds(sum.file)
	})
}
