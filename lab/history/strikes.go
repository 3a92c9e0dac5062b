package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// withStrikes takes the answer to an upload for unknown, if that was only a pending entry and the record shows it to
// be gone: the manifest lacks it, or its bank has entered again. The cluster may strike out such an entry if a
// fault has struck in its round, unless witnesses have confirmed it. Any other is held to all that a receipt is.
func withStrikes(events []Event) []Event {
	type turn struct {
		round round.Number
		bank  round.Bank
	}
	manifests, turns := map[round.Number]*Contents{}, map[turn][]Event{}
	for _, e := range events {
		if e.Contents != nil {
			manifests[e.Round] = cmp.Or(manifests[e.Round], e.Contents)
		}
		if e.Outcome == OK && e.Op == Confirm {
			turns[turn{e.Round, e.Bank}] = append(turns[turn{e.Round, e.Bank}], e)
		} else if e.Outcome == OK && e.Op == Submit && e.Sent != nil {
			turns[turn{e.Round, e.Sent.Bank}] = append(turns[turn{e.Round, e.Sent.Bank}], e)
		}
	}
	events = slices.Clone(events)
	for i, e := range events {
		if !e.IsPending || e.Receipt == nil {
			continue
		}
		m := manifests[e.Round]
		isStruck := m != nil && !slices.Contains(m.Banks, *e.Receipt)
		later := slices.DeleteFunc(slices.Clone(turns[turn{e.Round, e.Receipt.Bank}]), func(next Event) bool {
			return next.Start < e.End
		})
		if len(later) > 0 {
			isStruck = slices.MinFunc(later, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) }).Op == Submit
		}
		if isStruck && isDisturbed(events, e.Round) {
			events[i].Outcome, events[i].Receipt, events[i].What = Unknown, nil, Struck
		}
	}
	return events
}

// isDisturbed reports whether anything that can take a piece away overlaps the uploads to round n, or their confirming.
func isDisturbed(events []Event, n round.Number) bool {
	first, last := time.Duration(math.MaxInt64), time.Duration(0)
	for _, e := range events {
		if e.Round == n && (e.Op == Submit || e.Op == Confirm) {
			first, last = min(first, e.Start), max(last, e.End)
		}
	}
	if published := First(events, func(e Event) bool { return e.Round == n && e.Contents != nil }); published != nil {
		last = max(last, published.End)
	}
	return slices.ContainsFunc(events, func(e Event) bool {
		isFault := slices.Contains([]Op{Fault, Outage, Exit, Expel, Upgrade, Lie}, e.Op)
		return isFault && e.Start <= last && max(e.Start, e.End) >= first
	})
}
