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
// September 2024).
var secureModulusBits = map[int]int{4096: 106, 8192: 214}

// ModulusBits returns the width of the plan's modulus, and the widest that
// would still have 128-bit security.
func (p Plan) ModulusBits() (used, limit int) {
	for _, q := range p.Residue.Primes {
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
	lit := p.Residue
	if used, limit := p.ModulusBits(); used > limit {
		return fmt.Errorf("a modulus of %d bits at degree %d is not known to have 128-bit security", used, lit.Degree)
	}
	// Floating point may differ in its last bits between the CPU that made
	// the plan and this one.
	const lastBits = 1 + 1e-9
	switch {
	case lit.Seeded != (p.Profile == Compact) || lit.Paired != (p.Profile == Standard) ||
		lit.Bodies < 1 || p.ValuesPerCiphertext != lit.Bodies*lit.Degree-1:
		return fmt.Errorf("the plan's ciphertext format is not that of the %s profile", p.Profile)
	case lit.Ciphertexts != (p.Parameters-1)/p.ValuesPerCiphertext+1:
		return fmt.Errorf("%d ciphertexts do not hold exactly %d parameters", lit.Ciphertexts, p.Parameters)
	case !(p.Scale > 0) || lit.MaxWeight < p.TotalWeight || lit.FullWeight < lit.MaxWeight || float64(lit.FullWeight) > float64(p.fullWeight())*lastBits+1:
		return errors.New("the plan's modulus cannot hold its total weight")
	case p.Scale*p.Bound > 1<<52:
		return errors.New("the plan's scaled values do not fit a float64")
	case lit.Seeded && float64(uint64(1)<<bits.Len64(lit.Primes[0])-lit.Primes[0])*float64(lit.Degree) > p.Modulus()/8:
		return errors.New("the plan's prime is too far below a power of two for its masks to be uniform")
	case !p.gridHidesKey():
		return errors.New("the plan's rounding is too fine to protect the key")
	case !(p.errorBound() <= p.ErrorBound*lastBits && p.ErrorBound <= min(p.Tolerance, p.Bound*coarsest)):
		return errors.New("the plan does not keep its error bound")
	}
	return nil
}
