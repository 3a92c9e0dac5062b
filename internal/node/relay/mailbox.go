// Package relay is a node's part in the key holders' protocol. It carries sealed messages
// between banks and holders, and keeps none of them. It can read no share, sketch of a
// plaintext or sum of keys.
package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// A holder polls again as soon as it has an answer. One that has not for so long is away.
	awayAfter = time.Second
	// slowestLink, in bytes a second, gives a holder the time to download its calls before that second begins.
	slowestLink = 10_000
	// callsPerPoll keeps the answer to a poll to a few megabytes.
	callsPerPoll = 8
)

// mailbox lets a node call a holder, although only the holder can open a connection.
type mailbox struct {
	mu       sync.Mutex
	polls    int // under way
	polledAt time.Time
	// downloadTime is how long the answer to its last poll may take to reach it, and answeredAt when it last answered.
	downloadTime time.Duration
	answeredAt   time.Time
	// returns counts the polls that did not wait. A holder makes one when it starts, or has been cut off.
	returns int
	queue   []*holders.Call
	posted  clock.Signal // wakes a poll
	waiting map[uint64]chan holders.Answer
}

// Mailboxes has a node's mailbox for each key holder. Its zero value is ready for use.
type Mailboxes struct {
	mu       sync.Mutex
	byHolder map[string]*mailbox
	screens  *semaphore.Weighted
}

// screensAtOnce bounds the uploads that one node has at the holders. With more, all would advance a little, and none end.
const screensAtOnce = 4

// awaitTurn waits until another upload may go to the holders. The first to ask is served first.
func (all *Mailboxes) awaitTurn(ctx context.Context) (end func(), err error) {
	all.mu.Lock()
	if all.screens == nil {
		all.screens = semaphore.NewWeighted(screensAtOnce)
	}
	all.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timing.Stall/2)
	defer cancel()
	if all.screens.Acquire(ctx, 1) != nil {
		return nil, refusal.New(refusal.Overloaded, "the key holders are busy with earlier uploads; try again shortly")
	}
	return func() { all.screens.Release(1) }, nil
}

func (r *Relay) mailbox(holder string) *mailbox {
	all := r.Mailboxes
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byHolder == nil {
		all.byHolder = map[string]*mailbox{}
	}
	if all.byHolder[holder] == nil {
		all.byHolder[holder] = &mailbox{posted: clock.NewSignal(), waiting: map[uint64]chan holders.Answer{}}
	}
	return all.byHolder[holder]
}

// Poll returns the calls for a holder, and waits a while if there are none.
func (r *Relay) Poll(ctx context.Context, holder string, wait time.Duration) []holders.Call {
	m := r.mailbox(holder)
	m.notePoll(1)
	if wait == 0 {
		m.noteReturn()
	}
	defer m.notePoll(-1)
	for until := time.Now().Add(wait); ctx.Err() == nil; clock.Await(ctx, nil, m.posted, time.Until(until)) {
		if calls := m.take(); len(calls) > 0 || !time.Now().Before(until) {
			return calls
		}
	}
	return nil
}

// Deliver hands a holder's answer to whoever still waits for it.
func (r *Relay) Deliver(holder string, a holders.Answer) {
	m := r.mailbox(holder)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.answeredAt = time.Now()
	if answered := m.waiting[a.ID]; answered != nil {
		delete(m.waiting, a.ID)
		answered <- a
	}
}

func (m *mailbox) notePoll(change int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.polls, m.polledAt = m.polls+change, time.Now()
}

func (m *mailbox) noteReturn() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.returns++
}

func (m *mailbox) countReturns() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.returns
}

func (m *mailbox) take() (calls []holders.Call) {
	m.mu.Lock()
	defer m.mu.Unlock()
	bytes := 0
	for _, call := range m.queue[:min(len(m.queue), callsPerPoll)] {
		calls, bytes = append(calls, *call), bytes+sealedBytes(call)
	}
	m.downloadTime = min(time.Duration(bytes/slowestLink)*time.Second, timing.Stall)
	m.queue = slices.Delete(m.queue, 0, len(calls))
	return calls
}

// sealedBytes is the size of the shares in a call, beside which the rest is small.
func sealedBytes(call *holders.Call) (bytes int) {
	switch {
	case call.Check != nil:
		bytes = len(call.Check.Share.Sealed)
	case call.Keep != nil:
		for _, share := range call.Keep.Shares {
			bytes += len(share.Sealed)
		}
	case call.Judge != nil:
		for _, shares := range []map[int][]byte{call.Judge.Spares, call.Judge.Copies, call.Judge.Parts} {
			for _, sealed := range shares {
				bytes += len(sealed)
			}
		}
	}
	return bytes
}

// isPresent counts a holder that is still downloading its calls, or answering them.
func (m *mailbox) isPresent() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.polls > 0 || time.Since(m.polledAt) < awayAfter+m.downloadTime || time.Since(m.answeredAt) < awayAfter
}

// ask makes one call. It gives up on a holder that is away, and not on one that is only busy.
func (m *mailbox) ask(ctx context.Context, call holders.Call) (holders.Answer, error) {
	// A random ID keeps an answer that was meant for this node's last run from being taken for a new one.
	call.ID = rand.Uint64()
	answered := make(chan holders.Answer, 1)
	m.mu.Lock()
	m.queue, m.waiting[call.ID] = append(m.queue, &call), answered
	m.mu.Unlock()
	defer m.withdraw(&call)
	m.posted.Raise()
	for giveUp := time.Now().Add(timing.Stall); m.isPresent() && time.Now().Before(giveUp); {
		select {
		case a := <-answered:
			if a.Refusal != nil {
				return a, a.Refusal
			}
			return a, nil
		case <-ctx.Done():
			return holders.Answer{}, ctx.Err()
		case <-time.After(timing.QuickRetry):
		}
	}
	return holders.Answer{}, refusal.New(refusal.Unavailable, "it is away")
}

func (m *mailbox) withdraw(call *holders.Call) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.waiting, call.ID)
	m.queue = slices.DeleteFunc(m.queue, func(queued *holders.Call) bool { return queued == call })
}
