package history

import "testing"

// Alder's upload to round 2, which publishes without it, has had an answer.
func TestOnlyAPendingEntryThatNobodyHasConfirmedMayBeMissing(t *testing.T) {
	for _, c := range []struct{ isPending, isConfirmed bool }{{true, false}, {true, true}, {false, false}} {
		s := soundStory()
		s["lost"].Outcome, s["lost"].Receipt, s["lost"].IsPending = OK, &alder, c.isPending
		if c.isConfirmed {
			s["confirm"] = &Event{Op: Confirm, Start: 63, End: 64, Outcome: OK, Round: 2, Bank: alder.Bank}
		}
		if broken := s.brokenChecks(t); (len(broken) == 0) != (c.isPending && !c.isConfirmed) {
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
		if broken := s.brokenChecks(t); (len(broken) == 0) != isPending {
			t.Errorf("pending: %t breaks %v", isPending, broken)
		}
	}
}
