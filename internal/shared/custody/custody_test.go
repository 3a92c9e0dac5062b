package custody

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestOnlyASmallClusterWithTwoWorkingNodesDoesWithTwoDisks(t *testing.T) {
	for _, c := range []struct {
		staying, working int
		want             Outlook
	}{{3, 3, OnThree}, {3, 2, OnTwo}, {4, 2, OnTwo}, {5, 3, OnThree}, {5, 2, Waits}, {12, 2, Waits}, {2, 3, OnThree}} {
		outlook := OutlookOf(c.staying, c.working)
		if two := Of(outlook, "a", "b"); outlook != c.want || two.AreSafe() != (c.want == OnTwo) || two.MayReplace() {
			t.Errorf("%+v: the outlook is %d, and two disks are safe: %t", c, outlook, two.AreSafe())
		}
	}
}

// The rule is spelt out a second time here, over a list of words in which nodes repeat and contradict themselves.
func TestTheRuleAgreesWithItsDefinitionOnRandomWords(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 10000 {
		var all, content []round.NodeName
		disks := Disks{}
		for range dice.IntN(7) {
			name, twoWillDo := round.NodeName(rune('a'+dice.IntN(4))), dice.IntN(2) == 0
			disks.Add(name, twoWillDo)
			if all = append(all, name); twoWillDo {
				content = append(content, name)
			}
		}
		count := func(names []round.NodeName) int { return len(slices.Compact(slices.Sorted(slices.Values(names)))) }
		if disks.AreSafe() != (count(all) >= 3 || count(content) >= 2) || disks.MayReplace() != (count(all) >= 3) {
			t.Fatalf("holders %v, of which %v say that two will do: got %v", all, content, disks)
		}
	}
}
