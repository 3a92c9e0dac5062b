package voter

import (
	"fmt"
	"slices"
	"testing"
)

func TestNodesSpreadOverTheVoters(t *testing.T) {
	for _, voters := range []int{3, 5} {
		served := make([]int, voters)
		for i := range 100 {
			served[homeOf(fmt.Sprintf("node-%d", i+1), voters)]++
		}
		if slices.Max(served) > 150/voters {
			t.Errorf("%d voters serve %v nodes", voters, served)
		}
	}
}
