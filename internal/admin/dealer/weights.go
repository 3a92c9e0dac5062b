package dealer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// exposeSetting is how a cluster file says that its heavy banks need not be hidden.
const exposeSetting = "allow_exposing_heavy_banks"

// DefaultLeastWeight is a quarter of the cap, rounded up. Each halving of the least
// weights adds a bit to every value of a compact upload, and a bank's number of
// transactions seldom falls to a quarter of its peak.
func DefaultLeastWeight(limit uint64) uint64 { return limit/4 + min(limit%4, 1) }

// checkShare refuses a largest share that would not hide a bank, and a roster that
// could not meet its share even if every bank came with its whole cap.
func (c *clusterFile) checkShare(s Spec) {
	share := s.Federation.LargestShare
	if share > round.SafeShare && !c.Federation.ExposeHeavyBanks {
		c.refuse("a largest share of %d%% can let the second heaviest bank read the update of the heaviest: "+
			"set federation.largest_share to at most %d, or set federation.%s = true", share, round.SafeShare,
			exposeSetting)
	}
	hasNoCap := func(b Bank) bool { return b.Cap == 0 } // which Deal refuses
	if share < 1 || share > 99 || len(s.Banks) == 0 || slices.ContainsFunc(s.Banks, hasNoCap) {
		return
	}
	heaviest, limit := s.heaviestBank(), s.capThatMeets(share)
	switch {
	case len(s.Banks)*share < 100:
		c.refuse("%d banks cannot all keep to a largest share of %d%%: that takes at least %d; add banks, "+
			"or set federation.%s = true", len(s.Banks), share, (99+share)/share, exposeSetting)
	case limit < heaviest.Cap:
		c.refuse("bank %q has more than the largest share of %d%% of all the caps, so no round could publish with "+
			"its full weight: lower every cap to at most %d, or set federation.%s = true",
			heaviest.Name, share, limit, exposeSetting)
	}
}

func (s Spec) heaviestBank() Bank {
	return slices.MaxFunc(s.Banks, func(a, b Bank) int { return cmp.Compare(a.Cap, b.Cap) })
}

// capThatMeets returns the largest limit on all caps under which the whole roster meets the share.
func (s Spec) capThatMeets(share int) uint64 {
	low, high := uint64(0), s.heaviestBank().Cap
	for low < high {
		limit := high - (high-low)/2
		weights := round.Weights{Heaviest: limit}
		for _, bank := range s.Banks {
			weights.Total = residue.AddWeights(weights.Total, min(bank.Cap, limit))
		}
		if (round.Terms{LargestShare: share}).MetBy(weights) {
			low = limit
		} else {
			high = limit - 1
		}
	}
	return low
}

// ShareAdvice says what the largest share means for this roster, or returns "" if
// any round that has all the banks meets it.
func (s Spec) ShareAdvice() string {
	share := s.Federation.LargestShare
	if share == 0 || share > round.SafeShare {
		return fmt.Sprintf("Warning: without a largest share of at most %d%%, one node or operator can arrange "+
			"a round from which a bank reads another's update. See SECURITY.md.", round.SafeShare)
	}
	heaviest := s.heaviestBank()
	var least, caps float64 // of the other banks
	for _, bank := range s.Banks {
		if bank.Name != heaviest.Name {
			least, caps = least+float64(max(bank.Least, 1)), caps+float64(bank.Cap)
		}
	}
	needed := float64(heaviest.Cap) * float64(100-share) / float64(share)
	if least >= needed {
		return ""
	}
	return fmt.Sprintf("Note: when %s declares its whole cap, a round publishes only if the other banks bring "+
		"%.0f%% of theirs. If they may bring less, lower its cap. See docs/administration.md#terms.",
		heaviest.Name, 100*needed/caps)
}
