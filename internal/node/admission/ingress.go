package admission

import (
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Pieces arrive slowly either because each bank's own link is slow, or because all share one that is full. In the
// first case all must upload side by side, and in the second few at a time. Only a trial can tell which it is: the link
// is shared if more uploads slow the earlier ones down, and bring no more bytes in all (journal/full-link.md).
const (
	// In a trial, the uploads have become so many times as many, the earlier ones have at most so much
	// of their speed left, and the total has changed by no more than the factor sameRate.
	trialGrowth, trialSlowdown, sameRate = 1.3, 0.8, 1.2
	// An upload over a full link should take this part of the deadline, so that few are half done at the close.
	// Until the link is known to be full, no more are let in than would end within riskedPart if it were.
	aimedPart, riskedPart = 1.0 / 8, 0.6
	// flowsKept is enough for a load that grows slowly.
	flowsKept = 120
	// flowsInRate outlasts a dip, such as that between two uploads.
	flowsInRate = 12
	// refutedAbove is more than a node adds to a flow that catches up after a stall.
	refutedAbove = 2
	// fewUploads may always be under way.
	fewUploads = 3
)

// flow is what reached all of a group's nodes in one short spell.
type flow struct {
	banks int     // that sent something, and have more to send
	total float64 // in bytes a second
	// steady has the rate of each bank that was in mid-upload.
	steady map[round.Bank]float64
	// halfDone are those of them that have sent most of their update.
	halfDone []round.Bank
	// isWhole is false for the first flows of a series, which are too short to trust.
	isWhole bool
}

// wasSlowedBy reports whether another flow has more uploads, which only take from those of this one.
func (f flow) wasSlowedBy(other flow) bool {
	if float64(other.banks) < trialGrowth*float64(f.banks) || !isSameRate(f.total, other.total) {
		return false
	}
	banks, slowed := 0, 0
	for bank, before := range f.steady {
		if after, ok := other.steady[bank]; ok {
			banks++
			if after <= trialSlowdown*before {
				slowed++
			}
		}
	}
	return slowed > 1 && 2*slowed > banks
}

// isHopeless reports whether many uploads are under way, and nearly all would need more than the deadline.
func (f flow) isHopeless(r Round) bool {
	inTime := 0
	for _, rate := range f.steady {
		if rate*r.Deadline.Seconds() >= float64(r.UpdateBytes) {
			inTime++
		}
	}
	return len(f.steady) > fewUploads+len(r.Doors) && 5*inTime <= len(f.steady)
}

func isSameRate(a, b float64) bool { return a <= sameRate*b && b <= sameRate*a }

// ingress is what a node has learnt in one round of the link from the banks. It is pure.
type ingress struct {
	flows []flow // the latest last
	// capacity is in bytes a second, and 0 unless the link has been found full.
	capacity float64
	// isGuess says that no trial has confirmed it yet, and guessedWrong that such a guess has failed.
	isGuess, guessedWrong bool
	// peak is the most that it has carried. A far lower limit is that of a link which only some banks share.
	peak float64
}

// note takes in a flow. Only while pieces arrive slowly can it be the link that holds them up.
func (in *ingress) note(f flow, r Round, isSlow bool) {
	in.flows = append(in.flows[max(len(in.flows)+1-flowsKept, 0):], f)
	if f.isWhole {
		in.peak = max(in.peak, f.total)
	}
	switch {
	case in.capacity > 0 && in.peak > refutedAbove*in.capacity:
		in.capacity = 0
	case !isSlow:
	case in.capacity > sameRate*in.usualRate() && len(in.flows) > flowsInRate:
		// Those that are left do not take up what others gave. So their own links are slow, or this one has changed.
		*in = ingress{flows: []flow{f}, guessedWrong: in.guessedWrong || in.isGuess, peak: in.peak}
	case in.peak > refutedAbove*in.usualRate():
	case slices.ContainsFunc(in.flows, func(other flow) bool { return other.wasSlowedBy(f) || f.wasSlowedBy(other) }):
		in.capacity, in.isGuess = max(in.capacity, in.usualRate()), false
	case in.capacity == 0 && !in.guessedWrong && r.LacksQuorum && f.isHopeless(r):
		// Too many may have been let in before any had shown. The trial is then that some give way.
		in.capacity, in.isGuess = in.usualRate(), true
	}
}

func (in *ingress) latest() (f flow) {
	if len(in.flows) > 0 {
		f = in.flows[len(in.flows)-1]
	}
	return f
}

// usualRate is the median of the latest flows' totals.
func (in *ingress) usualRate() float64 {
	totals := []float64{0}
	for _, f := range in.flows[max(len(in.flows)-flowsInRate, 0):] {
		totals = append(totals, f.total)
	}
	slices.Sort(totals)
	return totals[len(totals)/2]
}

func (in *ingress) isFull() bool { return in.capacity > 0 && isSameRate(in.usualRate(), in.capacity) }

// fitting is how many uploads at once would end within a part of the deadline, if they shared the usual rate.
func (in *ingress) fitting(r Round, part float64) int {
	return max(int(part*in.usualRate()*r.Deadline.Seconds()/float64(max(r.UpdateBytes, 1))), fewUploads)
}

// room returns how many more uploads may be starting at all the doors together, if the link sets any limit.
func (in *ingress) room(r Round, isSlow bool) (uploads int, isLimited bool) {
	shown := len(in.latest().steady)
	if in.isFull() {
		return max(in.fitting(r, aimedPart)-shown, 0), true
	}
	isLimited = isSlow && !in.guessedWrong && (len(in.flows) == 0 || in.latest().banks >= fewUploads)
	return max(in.fitting(r, riskedPart)-shown, shown*2/5, 1), isLimited // That is enough for a trial.
}

// isOneTooMany reports whether an upload should give way. Every node picks the same ones, and others in each round.
// Each door lets in at least one at a time, so that many too many are left alone.
func (in *ingress) isOneTooMany(bank round.Bank, r Round) bool {
	f, wanted := in.latest(), in.fitting(r, aimedPart)
	if !in.isFull() || len(f.steady) <= wanted+len(r.Doors) || f.steady[bank] == 0 || slices.Contains(f.halfDone, bank) {
		return false
	}
	lotOf := func(bank round.Bank) []byte {
		lot := round.HashOf(fmt.Append(nil, r.Number, bank))
		return lot[:]
	}
	own, before := lotOf(bank), 0
	for other := range f.steady {
		if slices.Compare(lotOf(other), own) < 0 {
			before++
		}
	}
	return before >= wanted
}
