package aggregator

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const openingFile = "opening"

// opening is when this node first saw a round, by its own clock.
type opening struct {
	Round round.Number `json:"round"`
	At    time.Time    `json:"at"`
}

// agreement is an age of a round that this node's clock and another's have both reached.
type agreement struct {
	round round.Number
	age   time.Duration
}

// recallOpening keeps a restart from restarting the round's deadline. It has to
// believe the wall clock for that, which may have been stepped in the meantime.
func (n *Node) recallOpening(s *round.State) {
	var o opening
	data, err := n.Disk.Get(openingFile, nil)
	if size := len(round.Hash{}); err == nil && (len(data) < size || round.Hash(data) != round.HashOf(data[size:])) {
		err = errors.New("its checksum is wrong")
	} else if err == nil {
		err = json.Unmarshal(data[size:], &o)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Log.Warn("cannot recall when the round opened, so counting from now", "error", err)
	}
	if err == nil && o.Round == s.Newest {
		// From here on the clock is monotonic.
		o.At = time.Now().Add(-max(time.Since(o.At), 0))
		n.mu.Lock()
		defer n.mu.Unlock()
		n.opening = o
	}
}

// Clock returns this node's own idea of the time in the newest round of s.
func (n *Node) Clock(s *round.State) round.Clock {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.opening.Round < s.Newest {
		n.opening = opening{s.Newest, time.Now()}
		if data, err := json.Marshal(n.opening); err == nil {
			sum := round.HashOf(data)
			go n.put(openingFile, append(sum[:], data...)) // losing it only delays a close
		}
	}
	return round.Clock{Now: time.Now().UTC(), SinceOpening: time.Since(n.opening.At)}
}

// agreedClock is the clock by which rounds are closed and opened. It shows only
// an age that a second node has confirmed, so one wrong clock hurries nothing.
func (n *Node) agreedClock(s *round.State) round.Clock {
	c := n.Clock(s)
	n.mu.Lock()
	defer n.mu.Unlock()
	if c.SinceOpening = 0; n.agreed.round == s.Newest {
		c.SinceOpening = n.agreed.age
	}
	return c
}

// watchDeadline waits until this node's clock reaches the round's deadline or the
// cadence, and then until a neighbour's does too.
func (n *Node) watchDeadline(ctx context.Context) {
	for ctx.Err() == nil {
		state, _ := n.Ledger.State()
		due, pending := nextDue(state, n.agreedClock(state).SinceOpening)
		if !pending {
			n.awaitHead(ctx, state, time.Minute)
		} else if left := due - n.Clock(state).SinceOpening; left > 0 {
			n.awaitHead(ctx, state, left)
		} else if n.neighbourReaches(ctx, state, due) {
			n.mu.Lock()
			n.agreed = agreement{state.Newest, due}
			n.mu.Unlock()
			n.stepDue.raise()
		}
	}
}

// nextDue returns the next age of the newest round, after the given one, at which a step may be due.
func nextDue(s *round.State, after time.Duration) (due time.Duration, pending bool) {
	due, pending = s.Settings.Cadence, s.Newest > 0 && s.Settings.Cadence > after
	if r := s.Current(); r != nil && r.Phase == round.Open && r.Deadline > after && (!pending || r.Deadline < due) {
		return r.Deadline, true
	}
	return due, pending
}

// neighbourReaches reports whether some neighbour soon finds the newest round to be of a given age.
func (n *Node) neighbourReaches(ctx context.Context, s *round.State, age time.Duration) bool {
	reached := errors.New("a neighbour agrees")
	ctx, agree := context.WithCancelCause(ctx)
	defer agree(nil)
	asking, cancel := context.WithTimeout(ctx, 2*probeEvery)
	defer cancel()
	var wg sync.WaitGroup
	for _, peer := range n.neighbours(s) {
		wg.Go(func() {
			for pause := time.Duration(0); clock.Sleep(asking, pause); {
				pause = retryPause
				if h, err := n.Peers.Health(asking, peer); err == nil && h.Round == s.Newest {
					if pause = min(age-h.RoundAge, retryPause); pause <= 0 {
						agree(reached)
					}
				}
			}
		})
	}
	<-asking.Done()
	wg.Wait()
	return context.Cause(ctx) == reached
}
