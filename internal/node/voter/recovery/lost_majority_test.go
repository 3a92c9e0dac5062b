package recovery

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
)

// The log of a has every receipt, and the only override that ends the wait gives up the open round.
// These reports would be the same if a had been behind, so a fix needs other evidence that it was not.
func TestTwoLostDisksOfThreeCostNoRoundThatTheThirdHasWhole(t *testing.T) {
	if knownbug.Stands(t, "bug 6", "the open round must be given up: .*b, c have lost their logs.*--first-round") {
		return
	}
	a := Report{Name: "a", Log: &Summary{Last: Position{2, 9}, Term: 2, Members: membersNamed("abc")}}
	if c := compare(a, []Report{{Name: "b", Log: new(Summary)}, {Name: "c", Log: new(Summary)}}); c.inDoubt {
		t.Fatalf("the open round must be given up: %q", c.obstacle)
	}
}
