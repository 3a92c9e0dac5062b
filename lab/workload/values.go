package workload

import (
	"math"
	"sync"
)

// An Update is one bank's plaintext in one round. Any range of it can be
// computed on its own, so it is never held whole and never has to travel.
type Update struct {
	kind         ValueKind
	scale, bound float32
	key          uint64
	// model is what the values are added to, if the workload has a step.
	model *commonModel
	// zerosFrom is where the padding starts, or 0 if there is none. See [Federation.ModelParameters].
	zerosFrom int
}

// Update returns what a bank sends in round n. Version 0 is the ordinary
// update. A bank that equivocates also sends version 1.
func (w *Workload) Update(n, bank, version int) Update {
	if w.Values.Step > 0 {
		u := w.draw(Gaussian, w.Values.Step, "own step", n, bank, version)
		u.model = w.commonModel(n)
		return u
	}
	if w.Values.Kind == AtBound {
		bank = 0
	}
	return w.draw(w.Values.Kind, w.Values.Scale, "values", n, bank, version)
}

func (w *Workload) draw(kind ValueKind, scale float64, purpose string, index ...int) Update {
	u := Update{
		kind: kind, scale: float32(scale), bound: float32(w.Federation.Bound), key: w.Rand(purpose, index...).Uint64(),
	}
	if float64(u.bound) > w.Federation.Bound {
		u.bound = math.Nextafter32(u.bound, 0)
	}
	u.zerosFrom = w.Federation.zerosFrom()
	return u
}

// Oversize returns an update whose L2 norm is so many times the limit. If that is more than
// values within the bound can have, it must also be multiplied by a whole factor.
func (w *Workload) Oversize(n, bank int, times float64) (_ Update, factor uint64) {
	each := times * w.Federation.NormLimit / math.Sqrt(float64(w.Federation.ModelParameters()))
	factor = uint64(each/w.Federation.Bound) + 1
	return Update{
		kind: AtBound, bound: float32(each / float64(factor)), key: w.Rand("values", n, bank, 0).Uint64(),
	}, factor
}

// spanning is the kind of a SpanningUpdate, and cannot be written in a file.
const spanning ValueKind = "spanning"

// SpanningUpdate returns values that are spread evenly over almost the whole bound.
func SpanningUpdate(seed uint64, bound float64) Update {
	return Update{kind: spanning, scale: float32(0.999 * bound), key: seed}
}

// Fill sets dst to the update's values from index first on.
func (u Update) Fill(dst []float32, first int) {
	if u.zerosFrom > 0 {
		clear(dst)
		first = min(first, u.zerosFrom)
		dst = dst[:min(len(dst), u.zerosFrom-first)]
	}
	switch u.kind {
	case Gaussian:
		u.sample(dst, first, gaussian())
	case StudentT:
		u.sample(dst, first, studentT())
	case AtBound:
		for i := range dst {
			dst[i] = u.bound * float32(int(u.bits(first+i)>>63)*2-1)
		}
	case spanning:
		for i := range dst {
			dst[i] = u.scale * (float32(u.bits(first+i)>>40)/(1<<23) - 1)
		}
	case Constant:
		for i := range dst {
			dst[i] = u.clip(u.scale)
		}
	}
	if u.model != nil {
		for i, common := range u.model.values()[first:][:len(dst)] {
			dst[i] = u.clip(dst[i] + common)
		}
	}
}

// FillIntegers is Fill for a summed model. Of every 16 values one is the bound and one its
// opposite, in every bank's update, so that some totals are as large as they can be.
func (u Update) FillIntegers(dst []int64, first int, bound int64) {
	for i := range dst {
		switch (first + i) % 16 {
		case 0:
			dst[i] = bound
		case 1:
			dst[i] = -bound
		default:
			dst[i] = int64(u.bits(first+i)%uint64(2*bound+1)) - bound
		}
	}
}

// bits is SplitMix64, whose i-th output needs none of the earlier ones.
func (u Update) bits(i int) uint64 {
	z := u.key + uint64(i)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (u Update) clip(x float32) float32 {
	if x > u.bound {
		return u.bound
	}
	if x < -u.bound {
		return -u.bound
	}
	return x
}

const (
	cellBits  = 16
	cells     = 1 << cellBits
	tailCells = 2
)

// A distribution is sampled by inverting its cumulative function. The inverse
// is interpolated from a table, except in the outermost cells, where it is
// computed, so that the tails are as long as they should be.
type distribution struct {
	quantile func(p float64) float64
	edges    [cells + 1]float32
}

func (u Update) sample(dst []float32, first int, d *distribution) {
	for i := range dst {
		bits := u.bits(first + i)
		cell := bits >> (64 - cellBits)
		var x float32
		if cell < tailCells || cell >= cells-tailCells {
			x = float32(d.quantile((float64(bits>>12) + 0.5) / (1 << 52)))
		} else {
			low, along := d.edges[cell], float32(uint16(bits))/(1<<16)
			x = low + (d.edges[cell+1]-low)*along
		}
		dst[i] = u.clip(x * u.scale)
	}
}

func tabulate(quantile func(p float64) float64) func() *distribution {
	return sync.OnceValue(func() *distribution {
		d := &distribution{quantile: quantile}
		for i := tailCells; i <= cells-tailCells; i++ {
			d.edges[i] = float32(quantile(float64(i) / cells))
		}
		return d
	})
}

var gaussian = tabulate(func(p float64) float64 { return math.Sqrt2 * math.Erfinv(2*p-1) })

// With 3 degrees of freedom and t = √3·tan θ, the cumulative function is
// 1/2 + (θ + sin(2θ)/2)/π, which is inverted by bisection.
var studentT = tabulate(func(p float64) float64 {
	low, high := -math.Pi/2, math.Pi/2
	for range 32 {
		if mid := (low + high) / 2; mid+math.Sin(2*mid)/2 < (p-0.5)*math.Pi {
			low = mid
		} else {
			high = mid
		}
	}
	return math.Sqrt(3) * math.Tan((low+high)/2)
})
