package residue

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestLeastTotal(t *testing.T) {
	lit := Literal{LightBanks: 100, LightWeight: 1000}
	for banks, want := range map[int]uint64{1: 100, 25: 500, 99: 995, 100: 1000, 101: 1005, 400: 2000} {
		if got := lit.LeastTotal(banks); got != want {
			t.Errorf("%d banks need %d, want %d", banks, got, want)
		}
	}
	if got := (Literal{LightBanks: 1, LightWeight: math.MaxUint64}).LeastTotal(5); got != math.MaxUint64 {
		t.Errorf("the least total wrapped around to %d", got)
	}
}

// CheckRoster looks only at two sets of banks. This test tries all of them.
func TestAnAcceptedRosterCarriesEveryQuorum(t *testing.T) {
	random, accepted := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		lit := Literal{MaxWeight: 300, LightBanks: 1 + random.IntN(8), LightWeight: 1 + random.Uint64N(100)}
		roster, quorum := make(Roster, 8), 1+random.IntN(8)
		for i := range roster {
			least := 1 + random.Uint64N(40)
			roster[i] = WeightRange{least, least + random.Uint64N(25)}
		}
		carried := true
		for set := uint(1); set < 1<<len(roster); set++ {
			var lightest, heaviest uint64
			for i, bank := range roster {
				lightest, heaviest = lightest+bank.Least*uint64(set>>i&1), heaviest+bank.Cap*uint64(set>>i&1)
			}
			if banks := bits.OnesCount(set); banks >= quorum {
				carried = carried && lit.CheckSum(banks, lightest) == nil && lit.CheckSum(banks, heaviest) == nil
			}
		}
		if err := lit.CheckRoster(roster, quorum); (err == nil) != carried {
			t.Fatalf("%+v, %v, quorum %d: got %v, but every quorum is carried: %v", lit, roster, quorum, err, carried)
		} else if err == nil {
			accepted++
		}
	}
	if accepted < 200 || accepted > 1800 {
		t.Errorf("%d of 2000 rosters were accepted, so one of the answers was hardly tested", accepted)
	}
}

func TestRosterRefusalsGiveTheRemedy(t *testing.T) {
	lit := Literal{MaxWeight: 100, LightBanks: 2, LightWeight: 20, MaxCap: 50}
	for want, roster := range map[string]Roster{
		"lower the caps":                 {{10, math.MaxUint64}, {10, 20}},
		"lower that cap":                 {{10, 51}, {10, 20}},
		"raise the banks' least weights": {{10, 50}, {9, 20}},
	} {
		if err := lit.CheckRoster(roster, 2); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", roster, err, want)
		}
	}
}
