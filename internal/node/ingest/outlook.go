package ingest

import (
	"math"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// rateMemory is about how far back the recent rate looks.
	rateMemory = 2 * time.Second
	// ampleTime is a wide margin because a disk's first burst can be several times its real speed.
	ampleTime = 4
	// nearlyThrough is as much work as may be let in at once. More would wait in
	// the nodes' queues for so long that pieces are turned away and sent again.
	// journal/overload.md compares this rule with one that has no such bound.
	nearlyThrough = 10 * time.Second
)

// recentRate is the bytes a second of late. After a rest it starts from zero, so it errs low.
type recentRate struct {
	mu    sync.Mutex
	bytes float64
	at    time.Time
}

// add counts some bytes, and returns the bytes a second.
func (m *recentRate) add(bytes int) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	m.bytes, m.at = m.bytes*math.Exp(-now.Sub(m.at).Seconds()/rateMemory.Seconds())+float64(bytes), now
	return m.bytes / rateMemory.Seconds()
}

// HasTimeForAll reports whether this node, at the rate at which it has lately been
// storing pieces, would have its part of every missing update soon, and long before the deadline.
func (s *Service) HasTimeForAll(number round.Number) bool {
	state, _ := s.View.State()
	r := state.Rounds[number]
	if r == nil || r.Phase != round.Open {
		return false
	}
	// A node serves one group, and stores two of every three pieces of its shards.
	bytesHere, _ := r.BytesAt(s.self)
	missing := float64(r.Banks-state.ReceiptCount(r)) * float64(bytesHere) *
		round.ActiveReplicas / float64(round.Replicas*len(r.Groups))
	return isAmple(r.Deadline-s.RoundAge(state), missing, s.rate.add(0))
}

func isAmple(left time.Duration, bytes, bytesPerS float64) bool {
	return bytes < bytesPerS*min(left/ampleTime, nearlyThrough).Seconds()
}
