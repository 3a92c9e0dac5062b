package ckks

// A bank disputes a tensor that is taken for a variance or a tied copy, if its weights show that to be wrong. It puts
// the same uniform numbers in the flags of tensors that it has equal. So the sum has the same numbers, but for the
// noise, for just those that every bank has equal.

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/narrow"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// Rows says where a model's rows and blocks are. For one update or one sum, it also has the disputed tensors.
type Rows struct {
	*model.Rows
	sent map[string][]uint32

	mu   sync.Mutex
	read map[string]*dispute
}

// dispute is what a sum has in a tensor's flags, in the first ciphertext that has any raised.
type dispute struct {
	first       int
	slots       []float32
	noise, unit float32
}

// NewRows returns the rows of a layout.
func NewRows(l model.Layout) *Rows {
	return &Rows{Rows: model.NewRows(l), sent: map[string][]uint32{}, read: map[string]*dispute{}}
}

// Dispute comes before an update is encrypted. The tensors of one call are equal to each other.
func (r *Rows) Dispute(tensors ...string) {
	numbers := make([]uint32, plan.DisputeFlags)
	narrow.Sample(numbers, freshKeystream().fill)
	for _, name := range tensors {
		r.sent[name] = numbers
	}
}

// tieFlags is how many of a tensor's flags dispute only its tie.
const tieFlags = plan.DisputeFlags / 2

// Untie is Dispute for tensors that are still to be taken for variances.
func (r *Rows) Untie(tensors ...string) {
	r.Dispute(tensors...)
	numbers := r.sent[tensors[0]] // They all share these.
	for i := tieFlags; i < len(numbers); i++ {
		numbers[i] = plan.NarrowPrime / 2 // which is sent as 0
	}
}

// Signed returns the tensors that are not to be taken for variances, once a sum has been decrypted.
func (r *Rows) Signed() (tensors []string) {
	for name, d := range r.read {
		if len(d.slots) < plan.DisputeFlags || !areWithin(d.slots[tieFlags:], d.noise) {
			tensors = append(tensors, name)
		}
	}
	return tensors
}

func (r *Rows) noteDispute(name string, d *dispute) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if known := r.read[name]; known == nil || d.first < known.first {
		r.read[name] = d
	}
}

// Disputed returns what any bank has disputed, once a sum has been decrypted, in groups that every bank has equal.
func (r *Rows) Disputed() (groups [][]string) {
	var firsts []*dispute
	for _, name := range slices.Sorted(maps.Keys(r.read)) {
		i := slices.IndexFunc(firsts, r.read[name].isLike)
		if i < 0 {
			i, firsts, groups = len(groups), append(firsts, r.read[name]), append(groups, nil)
		}
		groups[i] = append(groups[i], name)
	}
	return groups
}

// isLike allows for float32's rounding, and for noise that takes a number round the modulus.
// It multiplies only by powers of two, so every processor gives the same answer.
func (d *dispute) isLike(other *dispute) bool {
	if len(d.slots) < plan.DisputeFlags || len(other.slots) < plan.DisputeFlags {
		return false
	}
	limit, modulus := 2*float64(d.noise)+4*float64(d.unit), float64(d.unit)*(1<<plan.TurnBits)
	for i, v := range d.slots {
		if gap := math.Abs(float64(v) - float64(other.slots[i])); min(gap, modulus-gap) > limit {
			return false
		}
	}
	return true
}
