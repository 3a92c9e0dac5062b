package voter

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// usedRounds remembers the newest rounds of one log, since finding them reads the whole database.
type usedRounds struct {
	mu     sync.Mutex
	end    recovery.Position
	newest map[string]uint64
}

// NewestRounds returns the highest round of each model that the log on disk may have used. It has none while etcd runs.
func (v *Voter) NewestRounds() (map[string]uint64, error) {
	v.mu.Lock()
	c := v.copy
	v.mu.Unlock()
	return v.newestRoundsIn(c)
}

func (v *Voter) newestRoundsIn(c *etcdfiles.Copy) (map[string]uint64, error) {
	if c == nil || c.Log.Last().Index == 0 || v.cfg.NewestRoundIn == nil {
		return nil, nil
	}
	v.used.mu.Lock()
	defer v.used.mu.Unlock()
	if v.used.end == c.Log.Last() {
		return v.used.newest, nil
	}
	newest := map[string]uint64{}
	err := c.EachValue(func(key string, value []byte) {
		model, n := v.cfg.NewestRoundIn(key, value)
		newest[model] = max(newest[model], n)
	})
	if err == nil {
		v.used.end, v.used.newest = c.Log.Last(), newest
	}
	return newest, err
}

// checkFirstRound drops an override that could never be carried out. Once it had been announced, the
// other nodes would take no recovery but one that gives up rounds.
func (v *Voter) checkFirstRound(c *etcdfiles.Copy) error {
	first := v.overriding.FirstRound
	if first == 0 {
		return nil
	}
	byModel, err := v.newestRoundsIn(c)
	newest := slices.Max(slices.AppendSeq([]uint64{0}, maps.Values(byModel)))
	if err == nil && first <= newest {
		err = fmt.Errorf("round %d has been used, so round %d cannot be the first", newest, first)
		v.log.Error("dropping the override", "error", err)
		v.update(func() { v.override = false })
	}
	return err
}
