package voter

import (
	"fmt"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
)

// usedRounds remembers the newest round of one log, since finding it reads the whole database.
type usedRounds struct {
	mu     sync.Mutex
	end    recovery.Position
	newest uint64
}

// NewestRound returns the highest round that the log on disk may have used. It is 0 while etcd runs.
func (v *Voter) NewestRound() (uint64, error) {
	v.mu.Lock()
	c := v.copy
	v.mu.Unlock()
	return v.newestRoundIn(c)
}

func (v *Voter) newestRoundIn(c *etcdfiles.Copy) (newest uint64, err error) {
	if c == nil || c.Log.Last().Index == 0 || v.cfg.NewestRoundIn == nil {
		return 0, nil
	}
	v.used.mu.Lock()
	defer v.used.mu.Unlock()
	if v.used.end == c.Log.Last() {
		return v.used.newest, nil
	}
	err = c.EachValue(func(key string, value []byte) { newest = max(newest, v.cfg.NewestRoundIn(key, value)) })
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
	newest, err := v.newestRoundIn(c)
	if err == nil && first <= newest {
		err = fmt.Errorf("round %d has been used, so round %d cannot be the first", newest, first)
		v.log.Error("dropping the override", "error", err)
		v.update(func() { v.override = false })
	}
	return err
}
