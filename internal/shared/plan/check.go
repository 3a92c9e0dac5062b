package plan

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// secureModulusBits is the widest modulus with 128-bit classical security for
// a uniform ternary secret and noise of deviation 3.2, by ring degree
// (Bossuat et al., Security Guidelines for Implementing Homomorphic Encryption,
// September 2024). A uniform secret and wider noise, as in the compact profile,
// are at least as strong.
var secureModulusBits = map[int]int{4096: 106, 8192: 214}

// lastBits allows for floating point, which may differ in its last bits between
// the CPU that made a plan and the one that checks it.
const lastBits = 1 + 1e-9

// ModulusBits returns the width of the plan's modulus, and the widest that
// would still have 128-bit security.
func (p Plan) ModulusBits() (used, limit int) {
	for _, q := range p.RingPrimes() {
		used += bits.Len64(q)
	}
	return used, secureModulusBits[p.Residue.Degree]
}

// Check verifies a plan that was read from outside: that it is well formed,
// has 128-bit security, cannot overflow and keeps its error bound.
func (p Plan) Check() error {
	if err := p.check(); err != nil {
		return err
	}
	if _, err := residue.New(p.Residue); err != nil {
		return err
	}
	if p.Differences != p.Residue.Differences {
		return errors.New("the plan's ciphertext format is for another kind of model")
	}
	if p.Differences {
		return p.checkDifferences()
	}
	if p.Summed {
		if err := p.checkSummed(); err != nil {
			return err
		}
	}
	lit := p.Residue
	if used, limit := p.ModulusBits(); used > limit {
		return fmt.Errorf("a modulus of %d bits at degree %d is not known to have 128-bit security", used, lit.Degree)
	}
	switch {
	case !p.hasProfilesFormat():
		return fmt.Errorf("the plan's ciphertext format is not that of the %s profile", p.Profile)
	case lit.Ciphertexts != (p.Parameters-1)/p.ValuesPerCiphertext+1:
		return fmt.Errorf("%d ciphertexts do not hold exactly %d parameters", lit.Ciphertexts, p.Parameters)
	case !(p.Scale > 0) || lit.MaxWeight < p.TotalWeight || lit.FullWeight < lit.MaxWeight ||
		float64(lit.FullWeight) > p.Modulus()/(2*p.reach()*p.Scale)*lastBits:
		return errors.New("the plan's modulus cannot hold its total weight")
	case p.Quorum > 0 && p.QuorumWeight < lit.LeastTotal(p.Quorum):
		return errors.New("the plan is too coarse for its lightest quorum")
	case p.NormLimit > 0 && (lit.MaxCap < p.LargestCap || float64(lit.MaxCap) > p.screenedCap()*lastBits):
		return errors.New("the plan's modulus is too small to screen for its norm limit")
	case p.Profile == Standard && p.Scale*p.Bound > 1<<52:
		return errors.New("the plan's scaled values do not fit a float64")
	case p.Profile == Standard && !p.gridHidesKey():
		return errors.New("the plan's rounding is too fine to protect the key")
	case !(p.errorBound() <= p.ErrorBound*lastBits && p.ResultError() <= p.target()-p.inputError()):
		return errors.New("the plan does not keep its error bound")
	}
	return nil
}

func (p Plan) hasProfilesFormat() bool {
	lit := p.Residue
	if p.Profile == Standard {
		return lit.Paired && p.ValuesPerCiphertext == lit.Degree-1
	}
	return lit.CommonMask && lit.Degree == compactDegree && p.ValuesPerCiphertext == lit.Degree-CheckSlots &&
		bits.Len64(lit.Primes[0]) >= minUploadBits && (p.Summed || lit.BodyBits <= maxDownloadBits)
}
