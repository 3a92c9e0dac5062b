package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/lab/fault"
)

// The generators keep in step by meeting the coordinator at each of these steps.
// Each brings a small message, and all take away the same answer.
type stepKind string

const (
	stepJoin    stepKind = "join"    // Hello; the cluster's number for the first round
	stepReady   stepKind = "ready"   // nothing; when the round opened
	stepPlayed  stepKind = "played"  // RoundRecord; outcome
	stepChecked stepKind = "checked" // Accuracy; whether another round follows
	stepFloor   stepKind = "floor"   // nothing; a floor.Job or nothing
)

// outcome is what a generator must know to check its share of an aggregate.
type outcome struct {
	Published bool `json:"published"`
	// Second lists the banks whose second plaintext got the receipt.
	Second []int `json:"second"`
}

// Progress is how far some banks have come in a round of the run.
type Progress struct {
	Round      int   `json:"round"`
	Receipts   int64 `json:"receipts"`
	Sent       int64 `json:"sent_bytes"`
	Acked      int64 `json:"acked_bytes"`
	Downloaded int64 `json:"downloaded_bytes"`
	// Awaited has the node of each request that is being held back, and Held is
	// at least the size of those requests' shards.
	Awaited []string `json:"awaited,omitempty"`
	Held    int64    `json:"held_bytes"`
}

// orders is the coordinator's answer to a report of progress.
type orders struct {
	// GivenUp is the last round that was given up.
	GivenUp int `json:"given_up"`
	// Hold applies to Round.
	Round int        `json:"round"`
	Hold  fault.Hold `json:"hold"`
}

// A meeting is a generator's way to the coordinator.
type meeting interface {
	// attend brings a message to a step, and waits for the answer.
	attend(ctx context.Context, kind stepKind, n int, message []byte) ([]byte, error)
	// beat reports progress.
	beat(ctx context.Context, p Progress) (orders, error)
	// pulse is the time between beats.
	pulse() time.Duration
}

func meet(ctx context.Context, m meeting, kind stepKind, n int, message, answer any) error {
	text, err := json.Marshal(message)
	if err == nil {
		text, err = m.attend(ctx, kind, n, text)
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

// A hub is the coordinator's side of the meetings.
type hub struct {
	mu       sync.Mutex
	steps    map[stepKey]*step
	progress []Progress
	heardAt  []time.Time
	orders   orders
}

type stepKey struct {
	kind stepKind
	n    int
}

type step struct {
	messages [][]byte
	missing  int
	full     chan struct{}
	answer   []byte
	answered chan struct{}
}

func newHub(generators int) *hub {
	return &hub{steps: map[stepKey]*step{}, progress: make([]Progress, generators), heardAt: make([]time.Time, generators)}
}

func (h *hub) step(kind stepKind, n int) *step {
	h.mu.Lock()
	defer h.mu.Unlock()
	key := stepKey{kind, n}
	if h.steps[key] == nil {
		count := len(h.progress)
		h.steps[key] = &step{messages: make([][]byte, count), missing: count, full: make(chan struct{}), answered: make(chan struct{})}
	}
	return h.steps[key]
}

// collect waits for every generator's message at a step.
func collect[T any](ctx context.Context, h *hub, kind stepKind, n int) ([]T, error) {
	s := h.step(kind, n)
	select {
	case <-s.full:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	messages := make([]T, len(s.messages))
	for i, text := range s.messages {
		if err := json.Unmarshal(text, &messages[i]); err != nil {
			return nil, fmt.Errorf("generator %d's message: %w", i, err)
		}
	}
	return messages, nil
}

// answer lets the generators go on from a step.
func (h *hub) answer(kind stepKind, n int, answer any) {
	s := h.step(kind, n)
	s.answer, _ = json.Marshal(answer) // plain data always encodes
	close(s.answered)
}

func (h *hub) direct(change func(*orders)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change(&h.orders)
}

// total adds up the generators' progress in round n.
func (h *hub) total(n int) Progress {
	h.mu.Lock()
	defer h.mu.Unlock()
	sum := Progress{Round: n}
	for _, p := range h.progress {
		if p.Round == n {
			sum = Progress{n, sum.Receipts + p.Receipts, sum.Sent + p.Sent, sum.Acked + p.Acked, sum.Downloaded + p.Downloaded, append(sum.Awaited, p.Awaited...), sum.Held + p.Held}
		}
	}
	return sum
}

// silent returns a generator that has joined and then said nothing for long.
func (h *hub) silent(limit time.Duration) (index int, found bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, at := range h.heardAt {
		if i > 0 && !at.IsZero() && time.Since(at) > limit {
			return i, true
		}
	}
	return 0, false
}

// A seat is one generator's place at a hub in the same process.
type seat struct {
	hub   *hub
	index int
}

// attend may be repeated: only the first message counts.
func (s seat) attend(ctx context.Context, kind stepKind, n int, message []byte) ([]byte, error) {
	step := s.hub.step(kind, n)
	s.hub.mu.Lock()
	if step.messages[s.index] == nil {
		step.messages[s.index] = message
		if step.missing--; step.missing == 0 {
			close(step.full)
		}
	}
	s.hub.mu.Unlock()
	select {
	case <-step.answered:
		return step.answer, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (s seat) hasAttended(kind stepKind, n int) bool {
	step := s.hub.step(kind, n)
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	return step.messages[s.index] != nil
}

func (s seat) beat(_ context.Context, p Progress) (orders, error) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	s.hub.progress[s.index], s.hub.heardAt[s.index] = p, time.Now()
	return s.hub.orders, nil
}

func (s seat) pulse() time.Duration { return tick }
