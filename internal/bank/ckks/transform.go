package ckks

// The ring's arithmetic is package wide's where the processor has that, and otherwise Lattigo's. The bits are the same.

import (
	"sync"

	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/bank/wide"
)

// vectorRings has a *wide.Ring, or nil, for each prime and degree.
var vectorRings sync.Map

func vectorRing(sub *ring.SubRing) *wide.Ring {
	name := [2]uint64{sub.Modulus, uint64(sub.N)}
	r, isKnown := vectorRings.Load(name)
	if !isKnown {
		plain := func(x uint64) uint64 { return ring.IMForm(x, sub.Modulus, sub.MRedConstant) }
		r, _ = vectorRings.LoadOrStore(name, wide.NewRing(sub.Modulus, sub.N, func(i int) (uint64, uint64) {
			return plain(sub.RootsForward[i]), plain(sub.RootsBackward[i])
		}))
	}
	return r.(*wide.Ring)
}

// toValues turns coefficients into values.
func toValues(r *ring.Ring, p ring.Poly) {
	for level, sub := range r.SubRings {
		if v := vectorRing(sub); v != nil {
			v.Transform(p.Coeffs[level])
		} else {
			sub.NTT(p.Coeffs[level], p.Coeffs[level])
		}
	}
}

// multiply sets out to the coefficients of a*b. Both are transformed, and b is in Montgomery's form.
func multiply(r *ring.Ring, out, a, b ring.Poly) {
	for level, sub := range r.SubRings {
		if v := vectorRing(sub); v != nil {
			v.Product(out.Coeffs[level], a.Coeffs[level], b.Coeffs[level])
		} else {
			sub.MulCoeffsMontgomeryLazy(a.Coeffs[level], b.Coeffs[level], out.Coeffs[level])
			sub.INTT(out.Coeffs[level], out.Coeffs[level])
		}
	}
}

// addIntegers adds terms, each of magnitude below 2^62, to the coefficients of p.
func addIntegers(r *ring.Ring, p ring.Poly, terms []int64) {
	for level, sub := range r.SubRings {
		q, row := sub.Modulus, p.Coeffs[level]
		if v := vectorRing(sub); v != nil {
			v.AddIntegers(row, terms)
			continue
		}
		lift := (1<<62/q + 1) * q
		for i, term := range terms {
			row[i] = ring.BRedAdd(row[i]+uint64(term)+lift, q, sub.BRedConstant)
		}
	}
}
