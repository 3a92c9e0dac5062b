package download

import (
	"maps"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/api"
)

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
