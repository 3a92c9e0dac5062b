package control

import (
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A round's age leaves out every outage of the cluster that begins before its deadline (journal/outages.md).
//
// No node can tell an outage from its own absence, so each leaves out the long gaps in its own touch with the
// ledger. It then catches up with the age that two others both report. After an outage they have left out as much.
// After any other absence they have not, and one node that is wrong, or lies, is not two.

// ageSlack is by how much two nodes' ages may differ and still count as the same.
const ageSlack = time.Second

// reading is the age of a round when this node was last in touch with the ledger, by its own clock.
type reading struct {
	Round round.Number `json:"round"`
	At    time.Time    `json:"at"`
	// Age is negative until a round that was opened before its cadence is due.
	Age time.Duration `json:"age_ns,omitempty"`
	// Unseen is the longest that the round can have been open before this node began to time it, or 0 if not known.
	Unseen time.Duration `json:"unseen_ns,omitempty"`
}

// roundTimer times the newest round. It is pure: its caller tells it the time.
type roundTimer struct {
	mu   sync.Mutex
	last reading
	// before is the last reading of the round before.
	before reading
	// deadline is 0 unless the round is open.
	deadline time.Duration
	// agreed is an age that this node's clock and another's have both reached.
	agreed time.Duration
	// lead is how far this node is ahead of all the others that it has asked.
	lead time.Duration
	// isUnsure is set from a gap until the node has compared its age with others'.
	isUnsure bool
}

// follow moves on to a later round, and reports whether r was of one. It also notes the deadline of the same round.
// Any node can open a round, so one that comes before its cadence is timed from when it was due.
// A node that cannot tell takes the latest time at which that may be, until two others know better.
func (t *roundTimer) follow(r reading, deadline, cadence time.Duration) (isLater bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if isLater = r.Round > t.last.Round; isLater {
		if r.Round == t.last.Round+1 && !t.last.At.IsZero() && r.Age == 0 {
			r.Unseen, r.Age = min(max(r.At.Sub(t.last.At), 0), timing.MaxStaleness)+ageSlack, -t.timeUntil(r.At, cadence)
		} else if cadence > 0 && deadline > 0 {
			r.Age = -cadence
		}
		t.isUnsure = t.isUnsure || r.Age < -ageSlack
		t.before, t.last, t.deadline, t.agreed, t.lead = t.last, r, deadline, 0, 0
	} else if t.last.Round == 0 {
		t.last.At = r.At
	} else if r.Round == t.last.Round && deadline == 0 {
		t.deadline = 0
	}
	return isLater
}

// timeUntil returns how long the round may yet take to reach an age.
func (t *roundTimer) timeUntil(now time.Time, age time.Duration) time.Duration {
	return max(age-(t.last.Unseen+t.last.Age+now.Sub(t.last.At)), 0)
}

// hold keeps the clock of round n from starting.
func (t *roundTimer) hold(now time.Time, n round.Number) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n == t.last.Round {
		t.last.At, t.last.Age = now, -readEvery
	}
}

// goBack is for an opening that a forger has taken back. The true one would otherwise find its deadline used up.
func (t *roundTimer) goBack(n round.Number, deadline time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.before.Round != n {
		t.before = reading{}
	}
	t.last, t.deadline, t.agreed, t.lead = t.before, deadline, 0, 0
}

// touch notes when the node was last in touch with the ledger. It reports whether it is, or was, out of touch.
// What was agreed is then void, since it may have counted the beginning of an outage.
func (t *roundTimer) touch(now, inTouchAt time.Time) (wasAway bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if gap := inTouchAt.Sub(t.last.At); gap > 0 && t.last.Round > 0 {
		wasAway, t.last.At = gap > timing.MaxStaleness, inTouchAt
		if t.counts(gap, timing.Outage) {
			t.last.Age += gap
		} else {
			t.isUnsure = true
		}
	}
	wasAway = t.deadline > 0 && (wasAway || now.Sub(t.last.At) > timing.MaxStaleness)
	if wasAway {
		t.agreed = 0
	}
	return wasAway
}

func (t *roundTimer) counts(gap, longest time.Duration) bool {
	return gap <= longest || t.last.Age >= t.deadline
}

// age counts the time since the node was last in touch only if that is no longer than longest.
func (t *roundTimer) age(now time.Time, longest time.Duration) time.Duration {
	if gap := now.Sub(t.last.At); t.last.Round > 0 && t.counts(gap, longest) {
		return t.last.Age + max(gap, 0)
	}
	return t.last.Age
}

// sure returns the age that the node acts on, and tells others.
func (t *roundTimer) sure(now time.Time) (round.Number, time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.last.Round, t.age(now, timing.MaxStaleness)
}

// likely returns the age to show. A node that is ahead of all the others closes nothing by that.
func (t *roundTimer) likely(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(t.age(now, timing.Outage)-t.lead, 0)
}

// compare takes in the two highest ages of round n that other nodes have just reported.
func (t *roundTimer) compare(now time.Time, n round.Number, highest, second time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n != t.last.Round || now.Sub(t.last.At) > timing.MaxStaleness {
		return
	}
	own := t.age(now, timing.MaxStaleness)
	t.lead, t.isUnsure = 0, false
	if second > own+ageSlack {
		t.last.Age += second - own
	} else if highest < own-ageSlack {
		t.lead = own - max(highest, 0)
	}
}

// snapshot returns the last reading, whether an outage would still stop the clock, and whether others may know better.
func (t *roundTimer) snapshot() (last reading, mayStop, isUnsure bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.last, t.last.Age < t.deadline, t.isUnsure || t.lead > 0
}

func (t *roundTimer) agreedAge(n round.Number) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n != t.last.Round {
		return 0
	}
	return t.agreed
}

// agree does nothing if an outage has come since the node reached that age.
func (t *roundTimer) agree(now time.Time, n round.Number, age time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n == t.last.Round && t.age(now, timing.MaxStaleness) >= age {
		t.agreed = age
	}
}
