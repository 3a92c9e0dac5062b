package model

// The average of networks that were trained from different random weights is of no use. An update does not show its
// start exactly, but training adds its moves to the start, and so leaves that in it. The layout keeps a sample of the
// founder's weights, which is enough to tell that an update has nothing of them. journal/stated-model.md has the rates.

import (
	"fmt"
	"math"
	"slices"
)

const (
	// A sample is spread over a tensor's first values, so that one read gets it.
	glance                      = 1 << 14
	fewestSampled, mostSampled  = 32, 512
	mostSamples, mostOfOneShape = 64, 4
	// Initializers and training keep some matrix of a network well below this size.
	largestOfNetwork = 0.24
	// Values that are further than this from the size of the start are no other draw, but something else altogether.
	leastGrowth, mostGrowth = 0.05, 4
	// Weight decay may have erased the start of a tensor whose median has shrunk below leastMedian. Another
	// initializer is told from that only if the growth of all tensors is within a factor of mostUnlike.
	leastMedian, mostUnlike = 0.5, 2
)

// Sample is what a layout keeps of a tensor's first weights.
type Sample struct {
	// Signs has a bit for each sampled value, which is set if that was above their mean.
	Signs []byte `json:"signs"`
	// Size is their mean distance from that mean.
	Size float32 `json:"size"`
	// IsAdded says that a new shape has added the tensor. Each later shape samples it again, and so can correct it.
	IsAdded bool `json:"added,omitempty"`
}

// sampled returns the values of a sample, less their mean, and their mean size.
func sampled(beginning []float32) (values []float64, size float64) {
	count, mean := min(len(beginning), mostSampled)/8*8, 0.0
	for i := range count {
		values = append(values, float64(beginning[i*len(beginning)/count]))
		mean += values[i] / float64(count)
	}
	for i := range values {
		values[i] -= mean
		size += math.Abs(values[i]) / float64(count)
	}
	return values, size
}

// sampleOf returns nil unless the values look as if they were drawn at random.
func sampleOf(beginning []float32) *Sample {
	values, size := sampled(beginning)
	s, changes := &Sample{Signs: make([]byte, len(values)/8), Size: float32(size)}, 0
	for i, v := range values {
		if v > 0 {
			s.Signs[i/8] |= 1 << (i % 8)
		}
		if i > 0 && v > 0 != (values[i-1] > 0) {
			changes++
		}
	}
	isMixed := 5*changes > len(values) && 5*changes < 4*len(values)
	if len(values) < fewestSampled || !isMixed || !(s.Size > 0) || math.IsInf(float64(s.Size), 0) {
		return nil
	}
	return s
}

func (t Tensor) isMatrix() bool {
	return len(t.Shape) > 1 && t.Role() == Trained && t.Dtype == "" && t.TiedTo == ""
}

// looksLikeANetwork errs towards no, since independent measurements look like unrelated starts too. A network has
// two matrices and some third tensor, and some matrix has the small random values of weights.
func (l Layout) looksLikeANetwork(looks map[string]*look) bool {
	matrices, tensors, hasWeights := 0, 0, false
	for _, t := range l.Shared() {
		if t.TiedTo == "" {
			tensors++
		}
		if start := looks[t.Name].start; t.isMatrix() {
			matrices++
			hasWeights = hasWeights || start != nil && start.Size < largestOfNetwork
		}
	}
	return hasWeights && matrices > 1 && tensors > 2
}

// noteStarts samples the matrices that are new, if the founder says that they are trained or they look so.
func (l Layout) noteStarts(looks map[string]*look, present Layout) {
	isNetwork := l.looksLikeANetwork(looks)
	added, ofShape, count := map[string]bool{}, map[string]int{}, 0
	for _, name := range l.AddedSince(present) {
		added[name] = true
	}
	for _, t := range present {
		added[t.Name] = added[t.Name] || t.Start != nil && t.Start.IsAdded
	}
	for _, most := range []int{1, mostOfOneShape} { // A head is seldom shaped like any other layer.
		for i, t := range l {
			shape, start := fmt.Sprint(t.Shape), looks[t.Name].start
			isWanted := added[t.Name] && t.isMatrix() && (t.Stated || isNetwork)
			if isWanted && start != nil && t.Start == nil && ofShape[shape] < most && count < mostSamples {
				start.IsAdded = present != nil
				l[i].Start, ofShape[shape], count = start, ofShape[shape]+1, count+1
			}
		}
	}
	isSampled := count > 0
	for i, t := range l { // Any other model that begins with small random values may be trained too.
		start := looks[t.Name].start
		isWanted := present == nil && !isSampled && t.Role() == Trained && t.Dtype == "" && t.TiedTo == ""
		if isWanted && start != nil && start.Size < largestOfNetwork && count < mostSamples {
			l[i].Start, count = start, count+1
		}
	}
	for i, t := range l {
		if before, _ := present.find(t.Name); !t.Local && !added[t.Name] {
			l[i].Start = before.Start
		}
	}
}

// forgetStarts is for a founder whose file has other weights than those from which the banks must start.
func (l Layout) forgetStarts() {
	for i := range l {
		l[i].Start = nil
	}
}

// trace is how much of its start a tensor has: about 1 if it was trained from that, and 0 if it was not.
type trace struct{ share, variance, growth, median float64 }

func (s *Sample) traceIn(beginning []float32) (t trace) {
	values, size := sampled(beginning)
	if len(values) != 8*len(s.Signs) || !(s.Size > 0) { // One operator can write a layout.
		return t
	}
	count := float64(len(values))
	for i, v := range values {
		v *= float64(2*int(s.Signs[i/8]>>(i%8)&1)-1) / float64(s.Size)
		t.share, t.variance = t.share+v/count, t.variance+v*v/count/count
	}
	for i, v := range values {
		values[i] = math.Abs(v)
	}
	slices.Sort(values)
	t.growth, t.median = size/float64(s.Size), values[len(values)/2]/float64(s.Size)
	return t
}

// isMissing errs towards no. Large moves hide a start, and so give a large variance.
func (t trace) isMissing() bool { return t.share < 0.3 && t.share+4*math.Sqrt(t.variance) < 0.8 }

// DrawnAnew returns those of some tensors that were plainly not trained from the founder's values. One tensor alone
// must be of about the size that it had, as a layer is that each bank has drawn for itself.
func (l Layout) DrawnAnew(update Source[float32], among []string) (names []string, err error) {
	var sampled, judged []string
	var traces []trace
	least, most := math.Inf(1), 0.0
	for first, t := range l.Placed() {
		if t.Start == nil || !slices.Contains(among, t.Name) {
			continue
		}
		beginning := make([]float32, min(t.Parameters(), glance))
		if err := update.ReadValues(beginning, first); err != nil {
			return nil, err
		}
		own := t.Start.traceIn(beginning)
		sampled, traces = append(sampled, t.Name), append(traces, own)
		least, most = min(least, own.growth), max(most, own.growth)
	}
	var shares, weights float64
	for i, own := range traces {
		hasDecayed := own.median < leastMedian && most > mostUnlike*least
		if hasDecayed || !(own.growth > leastGrowth && own.growth < mostGrowth) {
			continue
		}
		if own.growth < 1 { // Weight decay scales a start down.
			own.share, own.variance = own.share/own.growth, own.variance/own.growth/own.growth
		}
		if own.isMissing() && own.growth > 0.75 && own.growth < 1.5 {
			names = append(names, sampled[i])
		}
		judged, shares, weights = append(judged, sampled[i]), shares+own.share/own.variance, weights+1/own.variance
	}
	if len(judged) > 1 && (trace{share: shares / weights, variance: 1 / weights}).isMissing() {
		return judged, nil
	}
	return names, nil
}
