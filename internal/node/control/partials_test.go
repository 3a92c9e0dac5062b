package control

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const noDroppedReceipt = "promise 2, that a round does not publish without a receipted update"

func twoGroups(s *policy.Settings) { s.GroupBanks = 1 }

func TestANodeSignsNoFinalSumOfAGroupWithoutAReceiptThatItSaw(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		withCluster(t, 6, twoGroups, func(x *cluster) {
			a := x.start("a")
			x.Receive(0, 2)
			a.RunLoops(a.Witness.Run)()
			if isDeleted {
				x.DeleteReceipts()
			}
			x.Forge(func(r *round.Round) { r.Phase = round.Closed })
			a = x.prepare("a", a.Disk).join()
			s := x.State()
			if err := a.Witness.ClearFinalSum(x.Context(), s, firstGroup); (err != nil) != isDeleted {
				t.Errorf("%s: with the receipts deleted (%t), the answer is %v", noDroppedReceipt, isDeleted, err)
			}
			if !x.prepare("a", a.Disk).join().Witness.HasSeenClosed(1) && !isDeleted {
				t.Error("it would sign a final sum, and forget that the round has closed")
			}
			if isDeleted {
				a.RunLoops(a.reportPartials)
				x.ExpectAfter(never, noDroppedReceipt+", a signature that the group is empty", func(s *rules.State) bool {
					g, _ := s.Group(firstGroup)
					return len(g.Sums) > 0
				})
			}
		})
	}
}

func TestANodeThatHandsOverIsNotReady(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a := x.start("a")
		a.Witness.HandOver(x.Context())
		if problem := a.Problem(); !strings.Contains(problem, "it is stopping") {
			t.Errorf("it must not be ready, and its problem is %q", problem)
		}
	})
}
