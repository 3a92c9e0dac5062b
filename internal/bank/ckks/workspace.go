package ckks

import (
	"github.com/tuneinsight/lattigo/v6/ring"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// workspace is the memory for encrypting or decrypting one ciphertext. A key
// keeps a pool of them, since an update has thousands of ciphertexts.
type workspace struct {
	values        []float64 // one for each coefficient, or for each half of a slot
	terms         []int64   // noise, to which a message may be added
	body          []uint64  // of a download
	random        []byte
	mask, product ring.Poly

	// Only the standard profile uses these.
	slots      []complex128
	publicBody ring.Poly
	bodies     [2]ring.Poly // of each half of a pair
}

// workspace takes one from the pool, to which the caller returns it.
func (k *Key) workspace() *workspace {
	if w, ok := k.workspaces.Get().(*workspace); ok {
		return w
	}
	r, n := k.ring(), k.ring().N()
	w := &workspace{
		values: make([]float64, n), terms: make([]int64, n), body: make([]uint64, n),
		random: make([]byte, 8*n), mask: r.NewPoly(), product: r.NewPoly(),
	}
	if k.plan.Profile == plan.Standard {
		w.slots, w.publicBody = make([]complex128, n/2), r.NewPoly()
		w.bodies = [2]ring.Poly{r.NewPoly(), r.NewPoly()}
	}
	return w
}
