package residue

import (
	"fmt"
	"sync"
)

// Sum is the weighted sum of several banks' uploads for one run of ciphertexts. It is exact, so the order
// of additions does not matter. It is kept packed, as it is stored, and is not safe for concurrent use.
type Sum struct {
	p      *Params
	packed []byte
	// isEmpty means that the sum is zero, whatever packed holds.
	isEmpty bool
}

// Upload is a bank's ciphertexts for a Sum's run, which have passed Check, and its weight.
type Upload struct {
	Ciphertexts []byte
	Weight      uint64
}

// NewSum returns an empty sum of count ciphertexts from index first. It panics
// if they do not lie within an update.
func (p *Params) NewSum(first, count int) *Sum {
	if err := p.checkRun(first, count, 1); err != nil {
		panic("residue: " + err.Error())
	}
	return p.EmptySumIn(make([]byte, count*p.sumBytes))
}

// EmptySumIn is NewSum in the caller's memory, which has SumBytes for each ciphertext.
func (p *Params) EmptySumIn(memory []byte) *Sum { return &Sum{p, memory, true} }

// ResumeSum goes on, in place, with a packed sum that has passed SumFingerprint.
func (p *Params) ResumeSum(packed []byte) *Sum { return &Sum{p, packed, false} }

// Add adds a bank's upload at its weight. The upload must have passed Check for
// the same run of ciphertexts. It panics if upload has another length.
func (s *Sum) Add(upload []byte, weight uint64) { s.AddAll(Upload{upload, weight}) }

// AddAll is Add for several uploads, for which the sum is unpacked and packed only once.
func (s *Sum) AddAll(uploads ...Upload) { s.fold(s.p.uploadBytes, uploads...) }

// AddSum adds the packed sum of other banks, which must have passed
// SumFingerprint for the same run of ciphertexts. The result is exactly that of
// adding their uploads one by one. It panics if sum has another length.
func (s *Sum) AddSum(sum []byte) { s.fold(s.p.sumBytes, Upload{sum, 1}) }

// multiplier is what a server multiplies an upload of the given weight by.
func (p *Params) multiplier(weight uint64) uint64 {
	if p.lit.CommonMask {
		return 1 // The bank has applied the weight already.
	}
	return weight
}

var unpackedRows = sync.Pool{New: func() any { return new([maxDegree]uint64) }}

// fold adds runs of ciphertexts of the given size. It unpacks one row at a time, which stays in the processor's cache.
func (s *Sum) fold(size int, runs ...Upload) {
	p, count := s.p, len(s.packed)/s.p.sumBytes
	for _, run := range runs {
		if len(run.Ciphertexts) != count*size {
			panic(fmt.Sprintf("residue: %d bytes folded into a sum that takes %d", len(run.Ciphertexts), count*size))
		}
	}
	if p.lit.CommonMask || len(runs) == 0 {
		s.addPlainly(runs)
		return
	}
	room := unpackedRows.Get().(*[maxDegree]uint64)
	defer unpackedRows.Put(room)
	acc := room[:p.lit.Degree]
	for index := range count {
		for _, r := range p.rows {
			row := r.parts[0].packed(s.packed[index*p.sumBytes:])
			if clear(acc); !s.isEmpty {
				p.kernel.mulAdd(acc, row, r.width, 1, r.q)
			}
			for _, run := range runs {
				ciphertext, w := run.Ciphertexts[index*size:][:size], p.multiplier(run.Weight)%r.q
				for _, pt := range r.partsIn(ciphertext) {
					p.kernel.mulAdd(acc[pt.column:][:pt.count], pt.packed(ciphertext), r.width, mulMod(w, pt.factor, r.q), r.q)
				}
			}
			recode.cut(row, acc, r.width, cutting{q: r.q})
		}
	}
	s.isEmpty = false
}

func (s *Sum) addPlainly(runs []Upload) {
	f := fieldsOf(s.p.rows[0].q, s.p.rows[0].width)
	for _, run := range runs {
		if s.isEmpty {
			copy(s.packed, run.Ciphertexts)
		} else {
			recode.addPacked(s.packed, run.Ciphertexts, &f)
		}
		s.isEmpty = false
	}
}

// Bytes returns the sum in its canonical packed form, SumBytes a ciphertext. The next addition changes them.
func (s *Sum) Bytes() []byte {
	if s.isEmpty {
		clear(s.packed)
		s.isEmpty = false
	}
	return s.packed
}
