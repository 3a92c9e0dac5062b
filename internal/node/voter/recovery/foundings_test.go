package recovery

import (
	"strings"
	"testing"
)

// Bug 198. A disk from before the first start has its founder's own origin, and belongs to the ledger all the same.
func TestARottenVoterMayContinueAFoundersFirstDatabase(t *testing.T) {
	first := func(name string, origin uint64) Report {
		return Report{Name: name, Log: &Summary{Last: Genesis, Term: 1, Members: membersNamed("abc"), Origin: origin}}
	}
	rotten := Report{Name: "c", Damaged: true, Log: &Summary{}}
	rotten.BeforeDamage = &Summary{Last: Position{2, 9}, Term: 2, Members: membersNamed("abc"), Origin: 5}
	c := compare(first("a", 1), []Report{first("b", 3), rotten})
	if !strings.Contains(c.obstacle, "waiting for c to continue") {
		t.Errorf("promise 10: only c has the writes, and the obstacle is %q", c.obstacle)
	}
}
