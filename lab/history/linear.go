package history

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Opening, closing and publishing are not calls of any client. The models take
// those steps as late as they can: when an answer shows that they were taken.

// searchLimit ends a search that would take too long, as a failure.
const searchLimit = 2 * time.Minute

// timeline gathers one model's operations. What an answer says holds over one
// stretch of time, because nothing in these models is ever undone. So of equal
// answers only two can matter: the first to end and the last to start.
type timeline[Answer comparable] map[Answer][2]porcupine.Operation

func (t timeline[Answer]) add(a Answer, start, end time.Duration) {
	op := porcupine.Operation{Input: a, Call: int64(start), Return: int64(end)}
	kept, ok := t[a]
	if !ok || op.Return < kept[0].Return {
		kept[0] = op
	}
	if !ok || op.Call > kept[1].Call {
		kept[1] = op
	}
	t[a] = kept
}

func (t timeline[Answer]) check(model porcupine.Model) porcupine.CheckResult {
	var ops []porcupine.Operation
	for _, kept := range t {
		ops = append(ops, slices.Compact(kept[:])...)
	}
	return porcupine.CheckOperationsTimeout(model, ops, searchLimit)
}

// bounds is an answer about the latest published round.
type bounds struct{ atLeast, atMost round.Number }

// checkReadsInOrder requires that all readers together saw one number, the
// latest published round, which never went down.
func checkReadsInOrder(r *record, complain complain) (applied int) {
	byClock := map[int][]Event{}
	for _, e := range r.events {
		byClock[e.Clock] = append(byClock[e.Clock], e)
		if e.showsPublished() || e.Outcome == refusal.NotPublished {
			applied++
		}
	}
	for _, events := range byClock {
		orderReads(events, 0, complain)
	}
	if len(byClock) > 1 {
		orderReads(r.events, r.Skew, complain)
	}
	return applied
}

func orderReads(events []Event, skew time.Duration, complain complain) {
	t := timeline[bounds]{}
	for _, e := range events {
		e.End += skew
		switch {
		case e.Op == Latest && (e.Outcome == OK || e.Outcome == refusal.NotPublished):
			t.add(bounds{e.Round, e.Round}, e.Start, e.End)
		case e.showsPublished():
			t.add(bounds{e.Round, math.MaxUint64}, e.Start, e.End)
		case e.Outcome == refusal.NotPublished:
			t.add(bounds{0, e.Round - 1}, e.Start, e.End)
		}
	}
	result := t.check(porcupine.Model{
		Init: func() any { return round.Number(0) },
		Step: func(state, answer, _ any) (bool, any) {
			latest, b := state.(round.Number), answer.(bounds)
			return latest <= b.atMost, max(latest, b.atLeast)
		},
	})
	if result == porcupine.Ok {
		return
	}
	for earlier, first := range t {
		for later, last := range t {
			if first[0].Return < last[1].Call && earlier.atLeast > later.atMost {
				complain("round %d was seen published by %v, and a read begun at %v said that the latest was at most %d",
					earlier.atLeast, time.Duration(first[0].Return), time.Duration(last[1].Call), later.atMost)
				return
			}
		}
	}
	complain("the search for an order of the reads ended in %q", result)
}

type phase int

const (
	unopened phase = iota
	open
	closed
	published
	abandoned
)

// roundState is the model of one round.
type roundState struct {
	phase    phase
	receipts map[round.Bank]Update
}

// answer is what one call said about a round. A read has no update, and its
// outcome is OK if the round was published.
type answer struct {
	outcome Outcome
	update  Update
	// attempt sets apart the calls that may have written: none stands for another.
	attempt time.Duration
}

// checkOneHistory requires that each round's answers, from whichever nodes, could
// have come from one machine that never failed: a receipt only while the round
// is open and the bank has none, and a manifest of exactly those receipts.
func checkOneHistory(r *record, complain complain) (applied int) {
	if r.LoadTest {
		return 0 // the search would never end among hundreds of concurrent uploads
	}
	for _, n := range r.rounds {
		answers := n.answers()
		applied += len(answers)
		result := answers.check(porcupine.Model{
			Init: func() any { return roundState{receipts: map[round.Bank]Update{}} },
			Step: func(state, a, _ any) (bool, any) { return n.step(state.(roundState), a.(answer)) },
			Equal: func(a, b any) bool {
				return a.(roundState).phase == b.(roundState).phase && maps.Equal(a.(roundState).receipts, b.(roundState).receipts)
			},
		})
		if result != porcupine.Ok {
			complain("no order of the answers about round %d obeys the rules: the search ended in %q", n.number, result)
		}
	}
	return applied
}

func (n *roundRecord) answers() timeline[answer] {
	t := timeline[answer]{}
	for _, e := range n.events {
		switch {
		case e.showsPublished():
			t.add(answer{outcome: OK}, e.Start, e.End)
		case e.showsAbandoned():
			t.add(answer{outcome: refusal.Abandoned}, e.Start, e.End)
		case e.Outcome == refusal.NotPublished:
			t.add(answer{outcome: e.Outcome}, e.Start, e.End)
		case e.Op != Submit:
		case e.Outcome == refusal.Duplicate && e.Receipt != nil:
			t.add(answer{outcome: e.Outcome, update: *e.Receipt}, e.Start, e.End)
		case e.Outcome == OK:
			t.add(answer{OK, *e.Sent, e.Start}, e.Start, e.End)
		case e.Outcome == refusal.RoundClosed || e.Outcome == refusal.RoundNotOpen:
			t.add(answer{outcome: e.Outcome, update: Update{Bank: e.Sent.Bank}}, e.Start, e.End)
		case e.Outcome == Unknown && n.tookEffect(*e.Sent):
			t.add(answer{Unknown, *e.Sent, e.Start}, e.Start, math.MaxInt64)
		}
	}
	return t
}

// tookEffect reports whether anything shows that u got a receipt. An update
// with an unknown outcome and no such trace is taken to have been lost.
func (n *roundRecord) tookEffect(u Update) bool { return n.listed[u] || n.receipted[u] }

func (n *roundRecord) step(s roundState, a answer) (bool, roundState) {
	held, has := s.receipts[a.update.Bank]
	switch {
	case a.outcome == refusal.NotPublished:
		return s.phase < published, s
	case a.outcome == refusal.RoundNotOpen:
		return s.phase == unopened, s
	case a.outcome == refusal.Abandoned, a.outcome == refusal.RoundClosed && has && n.isAbandoned():
		// Its receipts go with it, so a bank that had one is then only late.
		return s.phase != published, roundState{abandoned, s.receipts}
	case a.outcome == refusal.RoundClosed:
		return !has && n.isFinal(s), roundState{max(s.phase, closed), s.receipts}
	case a.update == Update{}:
		return s.phase != abandoned && n.isFinal(s), roundState{published, s.receipts}
	case has || a.outcome == refusal.Duplicate || s.phase > open:
		// An accepted upload may have found its own receipt, from a retry.
		return held == a.update || a.outcome == Unknown, s
	}
	receipts := maps.Clone(s.receipts)
	receipts[a.update.Bank] = a.update
	return true, roundState{open, receipts}
}

// isFinal reports whether the round may close in state s.
func (n *roundRecord) isFinal(s roundState) bool {
	return n.manifest == nil || (len(s.receipts) == len(n.manifest.Banks) &&
		!slices.ContainsFunc(n.manifest.Banks, func(u Update) bool { return s.receipts[u.Bank] != u }))
}
