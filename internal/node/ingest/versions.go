package ingest

import (
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// maxVersions bounds the different pieces that one bank may store for one
// shard of a round. Each fresh encryption after a restart is one.
const maxVersions = 8

type bankShard struct {
	bank  round.Bank
	shard int
}

// versions keeps one bank from filling the disk with uploads that it never finishes.
type versions struct {
	mu   sync.Mutex
	seen map[round.Number]map[bankShard][]round.Hash
}

// admit counts a piece against its bank's limit, unless it has been counted before.
func (v *versions) admit(state *rules.State, h record.Header, hash round.Hash) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.seen[h.Round] == nil {
		// Only the newest round can be open, so the earlier ones' counts are of no more use.
		maps.DeleteFunc(v.seen, func(n round.Number, _ map[bankShard][]round.Hash) bool { return n < state.Newest })
		v.seen[h.Round] = map[bankShard][]round.Hash{}
	}
	seen, key := v.seen[h.Round], bankShard{h.Bank, h.Shard}
	if slices.Contains(seen[key], hash) {
		return nil
	}
	if len(seen[key]) >= maxVersions {
		return refusal.New(refusal.Forbidden,
			"%s has started %d different uploads in round %d; finish one of them or wait for the next round",
			h.Bank, maxVersions, h.Round)
	}
	seen[key] = append(seen[key], hash)
	return nil
}
