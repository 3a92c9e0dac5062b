package history

import (
	"slices"
	"testing"
)

// withFaultAt adds a fault. The story's own ends before the uploads of round 2 begin.
func (s story) withFaultAt(at Event) story {
	s["disk"] = &Event{Op: Fault, Start: at.Start, End: at.End, Note: "wipe", Nodes: []string{"node-2"}}
	return s
}

// Alder's upload to round 2, which publishes without it, has had an answer.
func TestOnlyAPendingEntryThatNobodyHasConfirmedMayBeMissingAndOnlyAfterAFault(t *testing.T) {
	for _, c := range []struct{ isPending, isConfirmed, hasFault bool }{
		{true, false, true}, {true, false, false}, {true, true, true}, {false, false, true},
	} {
		s := soundStory()
		s["lost"].Outcome, s["lost"].Receipt, s["lost"].IsPending = OK, &alder, c.isPending
		if c.isConfirmed {
			s["confirm"] = &Event{Op: Confirm, Start: 63, End: 64, Outcome: OK, Round: 2, Bank: alder.Bank}
		}
		if c.hasFault {
			s.withFaultAt(*s["lost"])
		}
		if broken := s.brokenChecks(t); (len(broken) == 0) != (c.isPending && !c.isConfirmed && c.hasFault) {
			t.Errorf("%+v breaks %v", c, broken)
		}
	}
}

func TestABankMayEnterAgainOnlyAfterAPendingEntry(t *testing.T) {
	for _, isPending := range []bool{true, false} {
		s := soundStory()
		s["first"] = &Event{
			Op: Submit, Start: 5, End: 6, Outcome: OK, Round: 1, Sent: &alder, Receipt: &alder, IsPending: isPending,
		}
		if broken := s.withFaultAt(*s["first"]).brokenChecks(t); (len(broken) == 0) != isPending {
			t.Errorf("pending: %t breaks %v", isPending, broken)
		}
	}
}

func TestAStrikeIsAnAnswer(t *testing.T) {
	for what, isAnswered := range map[string]bool{Struck: true, "": false} {
		events := withStrikes([]Event{
			{Op: Submit, Start: 1, End: 2, Outcome: OK, Round: 1, Bank: "alder", Sent: &alder, Receipt: &alder, IsPending: true},
			{Op: Fault, Start: 2, End: 3},
			{Op: Confirm, Start: 2, End: 4, Outcome: Unknown, Round: 1, Bank: "alder", What: what},
			{Op: Submit, Start: 5, End: 6, Outcome: OK, Round: 1, Bank: "alder", Sent: &alder, Receipt: &alder},
			{Op: Download, Start: 7, End: 8, Outcome: OK, Round: 1, Bank: "alder"},
		})
		r := &record{Terms: Terms{LoadTest: true, Banks: 1}}
		r.rounds = []*roundRecord{{number: 1, events: events, manifest: new(Contents)}}
		var complaints []string
		checkAnswered(r, func(format string, _ ...any) { complaints = append(complaints, format) })
		if slices.Equal(complaints, nil) != isAnswered {
			t.Errorf("a confirmation that ends as %q draws %q", what, complaints)
		}
	}
}
