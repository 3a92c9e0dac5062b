package download

import (
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// halves are the low bits and the high bits of one shard of an aggregate.
type halves struct{ low, high []byte }

// halvesCache keeps those of the latest round, since every bank will ask for them.
type halvesCache struct {
	cutting singleflight.Group

	mu     sync.Mutex
	latest map[blobs.Shard]halves
}

// get calls cut unless the halves are kept, or another reader is cutting them now.
func (c *halvesCache) get(id blobs.Shard, isLatest bool, cut func() (halves, error)) (halves, error) {
	c.mu.Lock()
	kept, ok := c.latest[id]
	c.mu.Unlock()
	if ok {
		return kept, nil
	}
	both, err, _ := c.cutting.Do(fmt.Sprint(id), func() (any, error) {
		both, err := cut()
		if err == nil && isLatest {
			c.keep(id, both)
		}
		return both, err
	})
	return both.(halves), err
}

func (c *halvesCache) keep(id blobs.Shard, both halves) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest == nil {
		c.latest = map[blobs.Shard]halves{}
	}
	maps.DeleteFunc(c.latest, func(other blobs.Shard, _ halves) bool { return other.Round < id.Round })
	c.latest[id] = both
}

// sentShards counts the shards that readers were sent, by part.
type sentShards struct {
	mu     sync.Mutex
	counts map[api.Part]int64
}

func (s *sentShards) count(part api.Part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counts == nil {
		s.counts = map[api.Part]int64{}
	}
	s.counts[part]++
}

// ShardsSent counts the shards that readers have been sent since the start, by part.
func (d *Service) ShardsSent() map[api.Part]int64 {
	d.sent.mu.Lock()
	defer d.sent.mu.Unlock()
	return maps.Clone(d.sent.counts)
}
