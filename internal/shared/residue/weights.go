package residue

import (
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"slices"
)

// WeightRange is the weights that one bank may declare.
type WeightRange struct{ Least, Cap uint64 }

// Roster is the weight ranges of the banks that may take part in a round.
type Roster []WeightRange

// Heaviest is the sum of the caps, or the largest uint64 if that is less.
func (r Roster) Heaviest() (total uint64) {
	for _, bank := range r {
		total = AddWeights(total, bank.Cap)
	}
	return total
}

// LargestCap is the largest weight that any one bank may declare.
func (r Roster) LargestCap() (largest uint64) {
	for _, bank := range r {
		largest = max(largest, bank.Cap)
	}
	return largest
}

// Lightest is the least total weight that count of the banks can have.
func (r Roster) Lightest(count int) (total uint64) {
	least := make([]uint64, len(r))
	for i, bank := range r {
		least[i] = max(bank.Least, 1)
	}
	slices.Sort(least)
	for _, weight := range least[:max(0, min(count, len(least)))] {
		total = AddWeights(total, weight)
	}
	return total
}

// AddWeights adds two weights, and stops at the largest uint64. A total that
// wrapped around could pass for a small one.
func AddWeights(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	if carry != 0 {
		return math.MaxUint64
	}
	return sum
}

// CheckSum refuses a sum of so many banks with this total weight if it could
// overflow, or would be too light to keep the error bound.
func (lit Literal) CheckSum(banks int, totalWeight uint64) error {
	if totalWeight < 1 || totalWeight > lit.MaxWeight {
		return fmt.Errorf("a total weight of %d is not from 1 to %d", totalWeight, lit.MaxWeight)
	}
	if lit.Differences && banks > lit.MaxBanks {
		return fmt.Errorf("this key takes at most %d banks, not %d", lit.MaxBanks, banks)
	}
	if least := lit.LeastTotal(banks); totalWeight < least {
		return fmt.Errorf("%d banks need a total weight of at least %d to keep the tolerance, not %d",
			banks, least, totalWeight)
	}
	return nil
}

// LeastTotal is the least total weight that a sum of so many banks may have.
// Every upload is rounded alike whatever its weight. The roundings add up as the
// square root of their number, and are then divided by the total weight. So the
// total must be at least LightWeight times the root of banks/LightBanks.
// With differences it must be at least LightWeight, and in proportion for more banks.
func (lit Literal) LeastTotal(banks int) uint64 {
	if lit.LightBanks < 1 || lit.LightWeight < 1 || banks < 1 {
		return 1
	}
	if lit.Differences {
		high, low := bits.Mul64(lit.LightWeight, uint64(max(banks, lit.LightBanks)))
		if high >= uint64(lit.LightBanks) {
			return math.MaxUint64
		}
		least, rest := bits.Div64(high, low, uint64(lit.LightBanks))
		return AddWeights(least, min(rest, 1))
	}
	// Whole numbers make every machine agree. The result is one more than the
	// largest total whose square is too small.
	n := new(big.Int).SetUint64(lit.LightWeight)
	n.Mul(n, n).Mul(n, big.NewInt(int64(banks))).Sub(n, big.NewInt(1))
	n.Div(n, big.NewInt(int64(lit.LightBanks))).Sqrt(n)
	if !n.IsUint64() {
		return math.MaxUint64
	}
	return AddWeights(n.Uint64(), 1)
}

// CheckRoster refuses a roster and a quorum under which some round that could
// publish would fail CheckSum, and says what to change. It need only look at the
// lightest quorum: each further bank weighs at least as much as those before it,
// so it raises the total by more than it raises LeastTotal.
func (lit Literal) CheckRoster(r Roster, quorum int) error {
	if lit.MaxCap == 1 && r.LargestCap() > 1 {
		return fmt.Errorf("every bank weighs 1 in this model, so give a cap of 1 and not %d", r.LargestCap())
	}
	if lit.Differences && len(r) > lit.MaxBanks {
		return fmt.Errorf("the noise of more than %d banks could overflow this key's modulus; "+
			"have 'sealedsum model reshape' plan it again first", lit.MaxBanks)
	}
	if r.Heaviest() > lit.MaxWeight {
		return fmt.Errorf("the banks' caps add up to more than %d, which could overflow this key's modulus; "+
			"lower the caps or rotate to a key planned for more", lit.MaxWeight)
	}
	if lit.MaxCap > 0 && r.LargestCap() > lit.MaxCap {
		return fmt.Errorf("a cap of %d is above the %d that this key's norm limit allows; "+
			"lower that cap or rotate to a key planned for it", r.LargestCap(), lit.MaxCap)
	}
	// With fewer banks than the quorum no round can open, and the check is made
	// when the last of them is enrolled.
	if lightest, least := r.Lightest(quorum), lit.LeastTotal(quorum); len(r) >= quorum && lightest < least {
		return fmt.Errorf("a quorum of %d could weigh as little as %d, and this key needs %d to keep its tolerance; "+
			"raise the banks' least weights or the quorum, or rotate to a key planned for a lighter quorum",
			quorum, lightest, least)
	}
	return nil
}
