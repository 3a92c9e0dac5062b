// Package residue is all the arithmetic that a server does on ciphertexts:
// it checks and fingerprints uploads, folds them into exact weighted sums, and
// shrinks a sum for download. It holds no keys and does no I/O.
//
// A ciphertext is a few polynomials in coefficient form. Its bodies carry the
// values and its mask is the random part that decryption multiplies by a key.
// A row is one polynomial modulo one prime, bit-packed. The formats are
// specified in docs/ciphertexts.md.
package residue

import (
	"errors"
	"fmt"
	"math/big"
	"math/bits"
	"slices"
)

const (
	// SeedBytes is the length of the seed that stands for a mask.
	SeedBytes = 32
	// MaxPrimeBits lets one 64-bit load reach any residue at any bit offset.
	MaxPrimeBits = 56
	// MaxShrunkBits is the widest coefficient that a download may have.
	MaxShrunkBits = 46
	// MaxCiphertexts bounds the length of an update.
	MaxCiphertexts = 1 << 24

	minDegree     = 16
	maxDegree     = 1 << 15
	maxBodies     = 64
	minPrimeBits  = 16
	minShrunkBits = 4 // so that every packed polynomial fills a 64-bit word
)

// Literal describes a ciphertext format. New checks it.
type Literal struct {
	// Degree is the number of coefficients in a polynomial, a power of two.
	Degree int `json:"degree"`
	// Primes are the one or two factors of the modulus.
	Primes []uint64 `json:"primes"`
	// Seeded says that an upload carries a seed in place of its mask.
	Seeded bool `json:"seeded"`
	// Bodies is the number of bodies that share a seeded mask, each under its
	// own key. Zero means one.
	Bodies int `json:"bodies"`
	// DroppedBits is the number of low bits rounded off an uploaded body, in a
	// seeded format.
	DroppedBits int `json:"dropped_bits"`
	// Paired says that an upload is two ring ciphertexts A and B, of which a sum
	// keeps A + B*X^(Degree/2). Real slots leave their imaginary parts empty,
	// and that product moves B's values there.
	Paired bool `json:"paired"`
	// BodyBits and MaskBits are the widths of a coefficient in the download.
	BodyBits int `json:"body_bits"`
	MaskBits int `json:"mask_bits"`
	// Ciphertexts is the length of an update.
	Ciphertexts int `json:"ciphertexts"`
	// MaxWeight is the largest total weight that a sum may have.
	MaxWeight uint64 `json:"max_weight"`
	// FullWeight is the total weight at which a sum fills the modulus. Shrink
	// scales every sum up towards it. Zero means MaxWeight.
	FullWeight uint64 `json:"full_weight"`
}

// Params is a checked Literal. It is immutable and safe for concurrent use.
type Params struct {
	lit         Literal
	rows        []row // of a sum: the bodies', then the mask's; each in the order of the primes
	uploadBytes int
	sumBytes    int
	lanes       [2]lane
	kernel      kernel
}

// row is one polynomial of a sum, modulo one prime.
type row struct {
	q     uint64
	width int // bits of a residue
	at    int // byte offset in a packed sum
	parts []part
}

// part is a run of packed values in an upload. Times factor, they are added to
// consecutive columns of a row. Every upload format is a list of these.
type part struct {
	at, size int  // bytes of the upload, or of the keystream
	seeded   bool // expanded from the seed
	width    int
	limit    uint64 // every value is below it
	column   int
	count    int
	factor   uint64
}

// New checks that lit is a format that the arithmetic can handle. Whether it
// is secure and precise enough is package plan's concern.
func New(lit Literal) (*Params, error) {
	lit.Primes = slices.Clone(lit.Primes)
	if lit.FullWeight == 0 {
		lit.FullWeight = lit.MaxWeight
	}
	if lit.Bodies == 0 {
		lit.Bodies = 1
	}
	if err := lit.check(); err != nil {
		return nil, fmt.Errorf("ciphertext format: %w", err)
	}
	p := &Params{lit: lit, kernel: fastestKernel(slices.Max(lit.Primes))}
	if lit.Seeded {
		p.uploadBytes = SeedBytes
	}
	for range lit.Bodies {
		p.addPolynomial(lit.DroppedBits, false)
	}
	p.addPolynomial(0, lit.Seeded)
	if lit.Paired {
		p.addPartner()
	}
	for i := range p.lanes {
		p.lanes[i] = newLane(i, lit.Primes[i%len(lit.Primes)], lit.Degree)
	}
	return p, nil
}

func (p *Params) addPolynomial(dropped int, seeded bool) {
	for _, q := range p.lit.Primes {
		r := row{q: q, width: bits.Len64(q), at: p.sumBytes}
		p.sumBytes += p.rowBytes(r.width)
		whole := part{
			size: p.rowBytes(r.width - dropped), seeded: seeded, width: r.width - dropped,
			limit: (q-1)>>dropped + 1, count: p.lit.Degree, factor: 1 << dropped,
		}
		if seeded {
			whole.limit = 1 << r.width // a keystream is taken modulo q, not refused
		} else {
			whole.at = p.uploadBytes
			p.uploadBytes += whole.size
		}
		r.parts = []part{whole}
		p.rows = append(p.rows, r)
	}
}

// addPartner appends the second ring ciphertext of a pair. Multiplying it by
// X^(Degree/2) swaps the halves of each row and negates the one that wraps.
func (p *Params) addPartner() {
	half := p.lit.Degree / 2
	for i := range p.rows {
		r := &p.rows[i]
		size := p.rowBytes(r.width) / 2
		r.parts = append(r.parts,
			part{at: p.uploadBytes, size: size, width: r.width, limit: r.q, column: half, count: half, factor: 1},
			part{at: p.uploadBytes + size, size: size, width: r.width, limit: r.q, column: 0, count: half, factor: r.q - 1})
		p.uploadBytes += 2 * size
	}
}

func (lit Literal) check() error {
	switch {
	case lit.Degree < minDegree || lit.Degree > maxDegree || lit.Degree&(lit.Degree-1) != 0:
		return fmt.Errorf("degree %d is not a power of two from %d to %d", lit.Degree, minDegree, maxDegree)
	case len(lit.Primes) < 1 || len(lit.Primes) > 2:
		return fmt.Errorf("%d primes, want 1 or 2", len(lit.Primes))
	case len(lit.Primes) == 2 && lit.Primes[0] == lit.Primes[1]:
		return errors.New("the two primes are equal")
	case lit.Seeded && (len(lit.Primes) != 1 || lit.Paired):
		return errors.New("a seeded format takes one prime and no pairs")
	case !lit.Seeded && (lit.Bodies != 1 || lit.DroppedBits != 0):
		return errors.New("only a seeded format can share its mask or drop bits")
	case lit.Bodies < 1 || lit.Bodies > maxBodies:
		return fmt.Errorf("%d bodies, want 1 to %d", lit.Bodies, maxBodies)
	case lit.BodyBits < minShrunkBits || lit.BodyBits > lit.MaskBits || lit.MaskBits > MaxShrunkBits:
		return fmt.Errorf("download widths %d and %d, want %d <= body <= mask <= %d", lit.BodyBits, lit.MaskBits, minShrunkBits, MaxShrunkBits)
	case lit.Ciphertexts < 1 || lit.Ciphertexts > MaxCiphertexts:
		return fmt.Errorf("%d ciphertexts, want 1 to %d", lit.Ciphertexts, MaxCiphertexts)
	case lit.MaxWeight < 1 || lit.MaxWeight > lit.FullWeight:
		return fmt.Errorf("maximum weight %d, want 1 to the full weight %d", lit.MaxWeight, lit.FullWeight)
	}
	for _, q := range lit.Primes {
		if n := bits.Len64(q); n < minPrimeBits || n > MaxPrimeBits || !new(big.Int).SetUint64(q).ProbablyPrime(0) {
			return fmt.Errorf("%d is not a prime of %d to %d bits", q, minPrimeBits, MaxPrimeBits)
		}
		// With q = 1 modulo 2^DroppedBits, rounding cannot lift a residue past q.
		if lit.DroppedBits < 0 || lit.DroppedBits > min(bits.Len64(q)-minPrimeBits, bits.TrailingZeros64(q-1)) {
			return fmt.Errorf("%d bits cannot be dropped modulo %d", lit.DroppedBits, q)
		}
		// A weight that is a multiple of a prime would vanish from a fingerprint.
		if lit.MaxWeight >= q {
			return fmt.Errorf("maximum weight %d is not below the prime %d", lit.MaxWeight, q)
		}
	}
	return nil
}

// Ciphertexts is the number of ciphertexts in an update.
func (p *Params) Ciphertexts() int { return p.lit.Ciphertexts }

// MaxWeight is the largest total weight that a sum may have.
func (p *Params) MaxWeight() uint64 { return p.lit.MaxWeight }

// UploadBytes is the size of one ciphertext as a bank sends it.
func (p *Params) UploadBytes() int { return p.uploadBytes }

// SumBytes is the size of one ciphertext of an unshrunk sum.
func (p *Params) SumBytes() int { return p.sumBytes }

// ShrunkBytes is the size of one ciphertext as a bank downloads it.
func (p *Params) ShrunkBytes() int {
	return p.rowBytes(p.lit.Bodies*p.lit.BodyBits + p.lit.MaskBits)
}

// WholeUpdateBytes is the size of all the ciphertexts that a bank sends.
func (p *Params) WholeUpdateBytes() int64 { return int64(p.Ciphertexts()) * int64(p.UploadBytes()) }

// WholeAggregateBytes is the size of all the ciphertexts that a bank downloads.
func (p *Params) WholeAggregateBytes() int64 { return int64(p.Ciphertexts()) * int64(p.ShrunkBytes()) }

func (p *Params) rowBytes(width int) int { return p.lit.Degree / 8 * width }

// checkRun reports whether length bytes are whole ciphertexts of the given
// size that lie within an update when they start at index first.
func (p *Params) checkRun(first, length, size int) error {
	if length == 0 || length%size != 0 {
		return fmt.Errorf("%d bytes are not whole ciphertexts of %d bytes", length, size)
	}
	if count := length / size; first < 0 || first > p.lit.Ciphertexts-count {
		return fmt.Errorf("%d ciphertexts from index %d do not lie within an update of %d", count, first, p.lit.Ciphertexts)
	}
	return nil
}
