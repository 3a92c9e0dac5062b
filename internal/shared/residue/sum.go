package residue

import "fmt"

// Sum is the weighted sum of several banks' uploads for one run of
// ciphertexts. It is exact, so the order of additions does not matter. It takes
// 8 bytes a residue, and is not safe for concurrent use.
type Sum struct {
	p        *Params
	count    int
	residues []uint64 // row after row, each value in [0, 2q)
	scratch  []byte
}

// NewSum returns an empty sum of count ciphertexts from index first. It panics
// if they do not lie within an update.
func (p *Params) NewSum(first, count int) *Sum {
	if err := p.checkRun(first, count, 1); err != nil {
		panic("residue: " + err.Error())
	}
	return &Sum{p: p, count: count, residues: make([]uint64, count*len(p.rows)*p.lit.Degree), scratch: p.seedScratch()}
}

// Add adds weight times upload, which must have passed Check for the same run
// of ciphertexts. It panics if upload has another length.
func (s *Sum) Add(upload []byte, weight uint64) { s.fold(upload, weight, false) }

// Sub undoes an Add with the same arguments.
func (s *Sum) Sub(upload []byte, weight uint64) { s.fold(upload, weight, true) }

func (s *Sum) fold(upload []byte, weight uint64, negate bool) {
	p, acc := s.p, s.residues
	if len(upload) != s.count*p.uploadBytes {
		panic(fmt.Sprintf("residue: %d bytes folded into a sum that takes %d", len(upload), s.count*p.uploadBytes))
	}
	for ; len(upload) > 0; upload = upload[p.uploadBytes:] {
		for _, r := range p.rows {
			w := weight % r.q
			if negate {
				w = (r.q - w) % r.q
			}
			for _, pt := range r.parts {
				p.kernel.mulAdd(acc[pt.column:][:pt.count], pt.packed(upload, s.scratch), pt.width, mulMod(w, pt.factor, r.q), r.q)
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
			values := acc[:p.lit.Degree]
			for i, x := range values {
				values[i] = reduceOnce(x, r.q)
			}
			pack(dst[r.at:], values, r.width)
			acc = acc[p.lit.Degree:]
		}
	}
	return out
}
