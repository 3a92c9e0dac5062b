package fold

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Receipts and rounds wait for a replica for as long as it is not marked down. One may answer every probe, and yet
// get no copy: its own calls are cut off, or its disk takes only the small write that tests it. It must then say so.

// stuckAfter is how long such failures must go on before they count, and how long after the last one they still do.
// Nodes that have just died are thus marked down before the one that cannot reach them.
const stuckAfter = 5 * time.Second

// Failures is a series of them, in all the models of a machine. Its zero value is ready for use.
type Failures struct {
	mu          sync.Mutex
	first, last time.Time
	cause       string
}

func (f *Failures) note(cause string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.last) > stuckAfter {
		f.first = time.Now()
	}
	f.last, f.cause = time.Now(), cause
}

// Problem says why this node keeps failing to get its copies, or returns "". To be slow is no failure.
func (f *Failures) Problem() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.last) > stuckAfter || f.last.Sub(f.first) < stuckAfter {
		return ""
	}
	return f.cause
}

const cannotCall = "it cannot call the nodes that have its shards"

// noteFailedFetch blames this node if at least two of those that it asked are up, and none of them answers it.
func (s *Service) noteFailedFetch(ctx context.Context, asked []round.NodeName) {
	state, _ := s.View.State()
	up := slices.DeleteFunc(slices.Clone(asked), func(name round.NodeName) bool {
		node, known := state.Node(name)
		return !known || node.Down || name == s.self
	})
	if len(up) < round.AcksNeeded {
		return
	}
	nodes := slices.DeleteFunc(slices.Clone(state.Nodes), func(node round.Node) bool { return !slices.Contains(up, node.Name) })
	answers := peers.Survey(ctx, nodes, timing.ProbeTimeout, s.Peers.Health)
	if ctx.Err() == nil && !slices.ContainsFunc(answers, func(h *api.Health) bool { return h != nil }) {
		s.Failures.note(cannotCall)
		s.unreached.Store(&up)
		s.callFailed.Raise()
	}
}

// retryCalls keeps trying the nodes that this one could not call. Between rounds, and once it is marked down, nothing
// else would fail. It would pass for fit, and hold up the next round too.
func (s *Service) retryCalls(ctx context.Context) {
	for ctx.Err() == nil {
		names := s.unreached.Load()
		if names == nil || s.Failures.Problem() != cannotCall {
			clock.Await(ctx, nil, s.callFailed, timing.Idle)
			continue
		}
		state, _ := s.View.Head()
		if self, _ := state.Node(s.self); !self.Down { // Those may have died, and need not be marked while no bank waits.
			names = new([]round.NodeName)
			for _, node := range state.Nodes {
				*names = append(*names, node.Name)
			}
		}
		s.noteFailedFetch(ctx, *names)
		clock.Sleep(ctx, timing.ProbeEvery)
	}
}

// awaitDiskRoom holds up a step that was refused room on the disk, so that nothing is fetched or added only to be
// refused again.
func (s *Service) awaitDiskRoom(ctx context.Context, n round.Number, err error) {
	for refusal.Is(err, refusal.Overloaded) && clock.Sleep(ctx, timing.SlowRetry) {
		err = s.Files.CheckRoomForSums(n, 0)
	}
}
