package history

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// withStrikes takes the answer to an upload for unknown, if that was only a pending entry and the record shows it to
// be gone: the manifest lacks it, or its bank has entered again. The cluster may strike out such an entry, unless
// witnesses have confirmed it. Any other pending entry is held to all that a receipt is.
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
		if isStruck {
			events[i].Outcome, events[i].Receipt = Unknown, nil
		}
	}
	return events
}
