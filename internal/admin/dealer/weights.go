package dealer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// exposeSetting is how a cluster file says that its heavy banks need not be hidden.
const exposeSetting = "allow_exposing_heavy_banks"

// waitSetting is how it says that a round with its quorum may have to wait for more weight.
const waitSetting = "allow_waiting_for_weight"

// checkPortion refuses a largest portion that would not hide a bank, and a roster that
// could not meet its portion even if every bank came with its whole cap.
func (c *clusterFile) checkPortion(s Spec) {
	portion := s.Federation.LargestPortion
	if portion > round.SafePortion && !c.Federation.ExposeHeavyBanks {
		c.refuse("a largest portion of %d%% can let the second heaviest bank read the update of the heaviest: "+
			"set federation.largest_portion to at most %d, or set federation.%s = true", portion, round.SafePortion,
			exposeSetting)
	}
	hasNoCap := func(b Bank) bool { return b.Cap == 0 } // which Deal refuses
	if portion < 1 || portion > 99 || len(s.Banks) == 0 || slices.ContainsFunc(s.Banks, hasNoCap) {
		return
	}
	heaviest, limit := s.heaviestBank(), s.capThatMeets(portion)
	switch {
	case len(s.Banks)*portion < 100:
		c.refuse("%d banks cannot all keep to a largest portion of %d%%: that takes at least %d; add banks, "+
			"or set federation.%s = true", len(s.Banks), portion, (99+portion)/portion, exposeSetting)
	case limit < heaviest.Cap:
		c.refuse("bank %q has more than the largest portion of %d%% of all the caps, so no round could publish with "+
			"its full weight: lower every cap to at most %d, or set federation.%s = true",
			heaviest.Name, portion, limit, exposeSetting)
	case s.Federation.NoWaitForWeight:
		terms := round.Terms{Quorum: s.Federation.Quorum, LargestPortion: portion}
		if err := policy.CheckNoWait(s.Roster(), terms); err != nil {
			c.refuse("%v, or accept that wait with federation.%s = true", err, waitSetting)
		}
	}
}

func (s Spec) heaviestBank() Bank {
	return slices.MaxFunc(s.Banks, func(a, b Bank) int { return cmp.Compare(a.Cap, b.Cap) })
}

// capThatMeets returns the largest limit on all caps under which the whole roster meets the portion.
func (s Spec) capThatMeets(portion int) uint64 {
	low, high := uint64(0), s.heaviestBank().Cap
	for low < high {
		limit := high - (high-low)/2
		weights := round.Weights{Heaviest: limit}
		for _, bank := range s.Banks {
			weights.Total = residue.AddWeights(weights.Total, min(bank.Cap, limit))
		}
		if (round.Terms{LargestPortion: portion}).MetBy(weights) {
			low = limit
		} else {
			high = limit - 1
		}
	}
	return low
}

// PortionAdvice says what the largest portion means for this roster, or returns "" if
// any round that has all the banks meets it.
func (s Spec) PortionAdvice() string {
	portion := s.Federation.LargestPortion
	if portion == 0 || portion > round.SafePortion {
		return fmt.Sprintf("Warning: without a largest portion of at most %d%%, one node or operator can arrange "+
			"a round from which a bank reads another's update. See SECURITY.md.", round.SafePortion)
	}
	heaviest := s.heaviestBank()
	var least, caps float64 // of the other banks
	for _, bank := range s.Banks {
		if bank.Name != heaviest.Name {
			least, caps = least+float64(max(bank.Least, 1)), caps+float64(bank.Cap)
		}
	}
	needed := float64(heaviest.Cap) * float64(100-portion) / float64(portion)
	if least >= needed {
		return ""
	}
	return fmt.Sprintf("Note: when %s declares its whole cap, a round publishes only if the other banks bring "+
		"%.0f%% of theirs. If they may bring less, lower its cap. See docs/administration.md#terms.",
		heaviest.Name, 100*needed/caps)
}
