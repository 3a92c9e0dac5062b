package ckks

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

func TestTheSumOfTheKeysIsTheSameOnAnyNumberOfCores(t *testing.T) {
	r := thisRound(newTestKey(plan.Request{Profile: plan.Compact, Parameters: 10, Bound: 8, TotalWeight: 1000}))
	banks := make([]Contributor, 4*fewestKeysForACore+1)
	for i := range banks {
		banks[i] = Contributor{Bank: fmt.Sprint(i), Weight: 1}
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, cores := range []int{1, 3, 8} {
		runtime.GOMAXPROCS(cores)
		for _, count := range []int{0, 1, fewestKeysForACore, len(banks)} {
			if !slices.Equal(r.keySum(banks[:count]), r.keySumOnOneCore(banks[:count])) {
				t.Errorf("the sum of %d keys differs on %d cores", count, cores)
			}
		}
	}
}
