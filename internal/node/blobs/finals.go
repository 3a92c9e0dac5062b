package blobs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// With several groups, only the ledger says which partial sums make up a result, and a forged retirement
// deletes that. So each replica also notes its own final sums, in the folder that they are deleted with.

// finals has the hashes of a node's final sums, by shard and group.
type finals map[int]map[int]round.Hash

// finalsNote can be done without, since the group's other replicas have theirs.
func (s *Store) finalsNote(n round.Number) durable.Note[finals] {
	return durable.NewNote[finals](s.Notes(), fmt.Sprintf("%s/%s/finals", roundFolder(n), partial), durable.Forget)
}

// NoteFinalSums adds to that note. Only one goroutine may call it.
func (s *Store) NoteFinalSums(id round.GroupID, sums []record.PartialSum) error {
	all, isNews := finals{}, false
	noted, _ := s.finalsNote(id.Round).Read()
	maps.Copy(all, noted)
	for _, sum := range sums {
		if all[sum.Shard] == nil {
			all[sum.Shard] = map[int]round.Hash{}
		}
		if sum.Receipts > 0 && all[sum.Shard][id.Group] != sum.Hash {
			all[sum.Shard][id.Group], isNews = sum.Hash, true
		}
	}
	if !isNews {
		return nil
	}
	return s.putBeside(id.Round, "finals", func() error { return s.finalsNote(id.Round).Write(all) })
}

// FinalSums gives another node the hashes of this one's final sums of a shard, by group.
func (s *Store) FinalSums(n round.Number, shard int) map[int]round.Hash {
	all, _ := s.finalsNote(n).Read()
	return all[shard]
}

// addAgain makes a published sum from the groups' final sums. One node may name false ones, so
// if the total has the wrong hash, it does without the word of each node in turn.
func (s *Store) addAgain(ctx context.Context, r *round.Round, f File) ([]byte, error) {
	nodes := s.state().Nodes
	answers := peers.Survey(ctx, nodes, timing.ProbeTimeout,
		func(ctx context.Context, node round.Node) (*map[int]round.Hash, error) {
			if node.Name == s.self {
				return new(s.FinalSums(f.Round, f.Index)), nil
			}
			sums, err := s.fetcher.peers.FinalSums(ctx, node, f.Round, f.Index)
			return &sums, err
		})
	var tried []map[int]round.Hash
	for without := -1; without < len(nodes) && ctx.Err() == nil; without++ {
		chosen, holders := map[int]round.Hash{}, map[round.Hash][]round.NodeName{}
		for i, sums := range answers {
			if sums != nil && i != without && len(*sums) <= place.MaxGroups {
				maps.Copy(chosen, *sums)
				for _, hash := range *sums {
					holders[hash] = append(holders[hash], nodes[i].Name)
				}
			}
		}
		if len(chosen) == 0 || slices.ContainsFunc(tried, func(t map[int]round.Hash) bool { return maps.Equal(t, chosen) }) {
			continue
		}
		tried = append(tried, chosen)
		if sum, err := s.add(ctx, r, f.Shard, chosen, holders); err == nil && round.HashOf(sum) == f.hash {
			return sum, nil
		}
	}
	return nil, errors.New("the groups' sums are gone too")
}

func (s *Store) add(
	ctx context.Context, r *round.Round, id Shard, sums map[int]round.Hash, holders map[round.Hash][]round.NodeName,
) ([]byte, error) {
	span := r.Span(id.Index)
	total := r.Params.NewSum(span.First, span.Count)
	for _, group := range slices.Sorted(maps.Keys(sums)) {
		f := id.Partial(sums[group])
		data, err := s.Load(f, nil)
		if err != nil {
			data, err = s.FetchFrom(ctx, f, holders[f.hash])
		}
		if err != nil {
			return nil, err
		}
		if _, err := r.Params.SumFingerprint(span.First, data); err != nil || len(data) != span.Count*r.Params.SumBytes() {
			return nil, fmt.Errorf("the sum of group %d is malformed", group)
		}
		total.AddSum(data)
	}
	return total.Bytes(), nil
}
