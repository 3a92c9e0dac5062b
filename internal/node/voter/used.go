package voter

import (
	"fmt"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// Reach is the highest round of a model that was used, and the number of its orders.
type Reach struct{ Round, Published, Orders uint64 }

// usedRounds remembers the reaches of one log, since finding them reads the whole database.
type usedRounds struct {
	mu     sync.Mutex
	end    recovery.Position
	newest map[string]Reach
}

// Reaches returns how far each model may have come in the log on disk. It has none while etcd runs.
func (v *Voter) Reaches() (map[string]Reach, error) {
	v.mu.Lock()
	c := v.copy
	v.mu.Unlock()
	return v.reachesIn(c)
}

func (v *Voter) reachesIn(c *etcdfiles.Copy) (map[string]Reach, error) {
	if c == nil || c.Log.Last().Index == 0 || v.cfg.ReachIn == nil {
		return nil, nil
	}
	v.used.mu.Lock()
	defer v.used.mu.Unlock()
	if v.used.end == c.Log.Last() {
		return v.used.newest, nil
	}
	newest := map[string]Reach{}
	err := c.EachValue(func(key string, value []byte) {
		model, its := v.cfg.ReachIn(key, value)
		had := newest[model]
		newest[model] = Reach{max(had.Round, its.Round), max(had.Published, its.Published), max(had.Orders, its.Orders)}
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
	byModel, err := v.reachesIn(c)
	var newest uint64
	for _, reach := range byModel {
		newest = max(newest, reach.Round)
	}
	if err == nil && first <= newest {
		err = fmt.Errorf("round %d has been used, so round %d cannot be the first", newest, first)
		v.log.Error("dropping the override", "error", err)
		v.update(func() { v.override = false })
	}
	return err
}
