package residue

import "fmt"

// Sum is the weighted sum of several banks' uploads for one run of
// ciphertexts. It is exact, so the order of additions does not matter. It takes
// 8 bytes a residue, and is not safe for concurrent use.
type Sum struct {
	p        *Params
	count    int
	residues []uint64 // row after row, each value in [0, 2q)
}

// RunningBytes is the memory that a Sum takes for each ciphertext.
func (p *Params) RunningBytes() int { return 8 * len(p.rows) * p.lit.Degree }

// NewSum returns an empty sum of count ciphertexts from index first. It panics
// if they do not lie within an update.
func (p *Params) NewSum(first, count int) *Sum {
	if err := p.checkRun(first, count, 1); err != nil {
		panic("residue: " + err.Error())
	}
	residues := make([]uint64, count*len(p.rows)*p.lit.Degree)
	// A fold reads before it writes. For fresh memory the kernel would then map a shared
	// page of zeros, and interrupt every core to replace it a moment later.
	clear(residues)
	return &Sum{p: p, count: count, residues: residues}
}

// Reset makes s an empty sum of count ciphertexts in the memory that it has, if that is about the right size.
func (s *Sum) Reset(p *Params, count int) bool {
	size := count * len(p.rows) * p.lit.Degree
	if size > cap(s.residues) || size < cap(s.residues)*7/8 {
		return false
	}
	s.p, s.count, s.residues = p, count, s.residues[:size]
	clear(s.residues)
	return true
}

// Add adds a bank's upload at its weight. The upload must have passed Check for
// the same run of ciphertexts. It panics if upload has another length.
func (s *Sum) Add(upload []byte, weight uint64) {
	s.fold(upload, s.p.uploadBytes, s.p.multiplier(weight))
}

// AddSum adds the packed sum of other banks, which must have passed
// SumFingerprint for the same run of ciphertexts. The result is exactly that of
// adding their uploads one by one. It panics if sum has another length.
func (s *Sum) AddSum(sum []byte) { s.fold(sum, s.p.sumBytes, 1) }

// multiplier is what a server multiplies an upload of the given weight by.
func (p *Params) multiplier(weight uint64) uint64 {
	if p.lit.CommonMask {
		return 1 // The bank has applied the weight already.
	}
	return weight
}

// fold adds a multiple of a run of ciphertexts of the given size.
func (s *Sum) fold(run []byte, size int, multiplier uint64) {
	p, acc := s.p, s.residues
	if len(run) != s.count*size {
		panic(fmt.Sprintf("residue: %d bytes folded into a sum that takes %d", len(run), s.count*size))
	}
	for ; len(run) > 0; run = run[size:] {
		for _, r := range p.rows {
			w := multiplier % r.q
			for _, pt := range r.partsIn(run[:size]) {
				p.kernel.mulAdd(acc[pt.column:][:pt.count], pt.packed(run), r.width, mulMod(w, pt.factor, r.q), r.q)
			}
			acc = acc[p.lit.Degree:]
		}
	}
}

// Bytes returns the sum in its canonical packed form, SumBytes a ciphertext.
func (s *Sum) Bytes() []byte {
	p, acc := s.p, s.residues
	out := make([]byte, s.count*p.sumBytes)
	for dst := out; len(dst) > 0; dst = dst[p.sumBytes:] {
		for _, r := range p.rows {
			recode.cut(r.parts[0].packed(dst), acc[:p.lit.Degree], r.width, cutting{q: r.q})
			acc = acc[p.lit.Degree:]
		}
	}
	return out
}
