// Package residue is all the arithmetic that a server does on ciphertexts:
// it checks and fingerprints uploads, folds them into exact weighted sums, and
// shrinks a sum for download. It holds no keys and does no I/O.
//
// A ciphertext is two polynomials in coefficient form. Its body carries the
// values, and its mask is the random part that decryption multiplies by a key.
// When all banks use the same public mask, only the body is sent and summed.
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
	// MaxPrimeBits lets one 64-bit load reach any residue at any bit offset.
	MaxPrimeBits = 56
	// MaxShrunkBits is the widest coefficient that a download may have.
	MaxShrunkBits = 46
	// MaxCiphertexts bounds the length of an update.
	MaxCiphertexts = 1 << 24

	minDegree    = 16
	maxDegree    = 1 << 15
	minPrimeBits = 16
	// minNarrowBits is for differences, whose fingerprint has more scalars.
	minNarrowBits = 8
	minShrunkBits = 4 // so that every packed polynomial fills a 64-bit word
)

// Literal describes a ciphertext format. New checks it.
type Literal struct {
	// Degree is the number of coefficients in a polynomial, a power of two.
	Degree int `json:"degree"`
	// Primes are the one or two factors of the modulus.
	Primes []uint64 `json:"primes"`
	// CommonMask says that an upload is only a body, under a mask that every
	// bank derives for itself. Multiplying such a body would multiply its bank's
	// key as well, so banks apply their own weights and servers only add.
	CommonMask bool `json:"common_mask"`
	// Paired says that an upload is two ring ciphertexts A and B, of which a sum
	// keeps A + B*X^(Degree/2). Real slots leave their imaginary parts empty,
	// and that product moves B's values there.
	Paired bool `json:"paired"`
	// BodyBits and MaskBits are the widths of a coefficient in the download.
	// A common mask is not downloaded, so its width is zero.
	BodyBits int `json:"body_bits"`
	MaskBits int `json:"mask_bits"`
	// HighBits is how many of BodyBits a bank that has the last average leaves out, unless
	// the operator says otherwise. Zero means DefaultHighBits.
	HighBits int `json:"high_bits,omitempty"`
	// Ciphertexts is the length of an update.
	Ciphertexts int `json:"ciphertexts"`
	// MaxWeight is the largest total weight that a sum may have.
	MaxWeight uint64 `json:"max_weight"`
	// FullWeight is the total weight at which a sum fills the modulus. Shrink
	// scales every sum up towards it. Zero means MaxWeight.
	FullWeight uint64 `json:"full_weight"`
	// A sum of LightBanks uploads must have a total weight of at least
	// LightWeight to be precise enough. CheckSum says what that means for other
	// numbers of banks. Zero means that no sum is too light.
	LightBanks  int    `json:"light_banks,omitempty"`
	LightWeight uint64 `json:"light_weight,omitempty"`
	// MaxCap is the largest weight that one bank may have. Zero means MaxWeight.
	MaxCap uint64 `json:"max_cap,omitempty"`
	// Differences says that the noise is a large part of the modulus, as in a model of differences. A sum may then
	// have at most MaxBanks uploads, Shrink does not scale it up, and no low bits are offered.
	Differences bool `json:"differences,omitempty"`
	MaxBanks    int  `json:"max_banks,omitempty"`
}

// Params is a checked Literal. It is immutable and safe for concurrent use.
type Params struct {
	lit         Literal
	rows        []row // of a sum: the body's, then the mask's; each in the order of the primes
	uploadBytes int
	sumBytes    int
	lanes       [2]lane
	kernel      kernel
	segments    int
}

// row is one polynomial of a sum, modulo one prime.
type row struct {
	q     uint64
	width int // bits of a residue
	// parts are what an upload adds to the row. The first covers the whole row,
	// and a packed sum has the row in that same place.
	parts []part
}

// part is a run of packed values in an upload. Times factor, they are added to
// consecutive columns of a row. Every upload format is a list of these.
type part struct {
	at, size int // bytes of the upload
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
	if err := lit.check(); err != nil {
		return nil, fmt.Errorf("ciphertext format: %w", err)
	}
	p := &Params{lit: lit, kernel: fastestKernel(slices.Max(lit.Primes)), segments: lit.segments()}
	p.addPolynomial()
	if !lit.CommonMask {
		p.addPolynomial()
	}
	if lit.Paired {
		p.addPartner()
	}
	for i := range p.lanes {
		p.lanes[i] = newLane(i, lit.Primes[i%len(lit.Primes)], lit.Degree)
	}
	return p, nil
}

func (p *Params) addPolynomial() {
	for _, q := range p.lit.Primes {
		width := bits.Len64(q)
		whole := part{at: p.sumBytes, size: p.rowBytes(width), count: p.lit.Degree, factor: 1}
		p.rows = append(p.rows, row{q: q, width: width, parts: []part{whole}})
		p.sumBytes += whole.size
	}
	p.uploadBytes = p.sumBytes
}

// addPartner appends the second ring ciphertext of a pair. Multiplying it by
// X^(Degree/2) swaps the halves of each row and negates the one that wraps.
func (p *Params) addPartner() {
	half := p.lit.Degree / 2
	for i := range p.rows {
		r := &p.rows[i]
		size := p.rowBytes(r.width) / 2
		r.parts = append(r.parts,
			part{at: p.uploadBytes, size: size, column: half, count: half, factor: 1},
			part{at: p.uploadBytes + size, size: size, column: 0, count: half, factor: r.q - 1})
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
	case lit.CommonMask && (len(lit.Primes) != 1 || lit.Paired || lit.MaskBits != 0):
		return errors.New("a format with a common mask takes one prime, no pairs and no width for the mask")
	case lit.BodyBits < minShrunkBits || lit.BodyBits > MaxShrunkBits:
		return fmt.Errorf("a downloaded body of %d bits, want %d to %d", lit.BodyBits, minShrunkBits, MaxShrunkBits)
	case !lit.CommonMask && (lit.MaskBits < lit.BodyBits || lit.MaskBits > MaxShrunkBits):
		return fmt.Errorf("a downloaded mask of %d bits, want %d to %d", lit.MaskBits, lit.BodyBits, MaxShrunkBits)
	case lit.LightBanks < 0 || (lit.LightBanks == 0) != (lit.LightWeight == 0):
		return errors.New("the lightest sum needs both a number of banks and a weight, or neither")
	case lit.Differences && (!lit.CommonMask || lit.Degree < 4*minDegree):
		return errors.New("differences need a common mask, and a degree that can be cut into segments")
	case lit.Differences && (lit.LightBanks < 1 || lit.MaxBanks < lit.LightBanks):
		return errors.New("differences need a lightest sum, and room for at least as many banks")
	case lit.Ciphertexts < 1 || lit.Ciphertexts > MaxCiphertexts:
		return fmt.Errorf("%d ciphertexts, want 1 to %d", lit.Ciphertexts, MaxCiphertexts)
	case lit.MaxWeight < 1 || lit.MaxWeight > lit.FullWeight:
		return fmt.Errorf("maximum weight %d, want 1 to the full weight %d", lit.MaxWeight, lit.FullWeight)
	}
	leastBits := minPrimeBits
	if lit.Differences {
		leastBits = minNarrowBits
	}
	for _, q := range lit.Primes {
		if n := bits.Len64(q); n < leastBits || n > MaxPrimeBits || !new(big.Int).SetUint64(q).ProbablyPrime(0) {
			return fmt.Errorf("%d is not a prime of %d to %d bits", q, leastBits, MaxPrimeBits)
		}
		// A weight that is a multiple of a prime would vanish from a fingerprint.
		if !lit.CommonMask && lit.MaxWeight >= q {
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

// SumBytes is the size of one ciphertext of an unshrunk sum. With a common
// mask, a sum has exactly the size and the layout of an upload.
func (p *Params) SumBytes() int { return p.sumBytes }

// ShrunkBytes is the size of one ciphertext of an aggregate.
func (p *Params) ShrunkBytes() int { return p.rowBytes(p.lit.BodyBits + p.lit.MaskBits) }

// WholeUpdateBytes is the size of all the ciphertexts that a bank sends.
func (p *Params) WholeUpdateBytes() int64 { return int64(p.Ciphertexts()) * int64(p.UploadBytes()) }

// WholeAggregateBytes is the size of all the ciphertexts of an aggregate.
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
