package workload

import (
	"slices"
	"sync"
)

// A commonModel is what all banks train from in one round of a workload with a step. It is
// held whole, because every bank's update needs it and it takes a draw for each round so far.
type commonModel struct {
	key    modelKey
	values func() []float32
}

// A modelKey names a common model by its first draw and its last step, which fix the steps between.
type modelKey struct {
	start, last Update
	parameters  int
}

// recentModels are those of the last rounds that were asked for. A bank that replays needs two.
var recentModels struct {
	sync.Mutex
	list []*commonModel
}

// IsJump reports whether round n of a workload with a step draws its common model afresh.
func (w *Workload) IsJump(n int) bool { return n <= 1 || slices.Contains(w.Values.Jumps, n) }

func (w *Workload) commonModel(n int) *commonModel {
	var steps []Update
	first := n
	for ; !w.IsJump(first) && !w.Federation.Differences; first-- {
		steps = append(steps, w.draw(Gaussian, w.Values.Step, "common step", first))
	}
	slices.Reverse(steps)
	key := modelKey{start: w.draw(w.Values.Kind, w.Values.Scale, "model", first), parameters: w.Federation.Parameters}
	if w.Federation.Differences { // What the banks' moves have in common is this round's step.
		key.start = w.draw(Gaussian, w.Values.Step, "common step", n)
	}
	if len(steps) > 0 {
		key.last = steps[len(steps)-1]
	}

	recentModels.Lock()
	defer recentModels.Unlock()
	if i := slices.IndexFunc(recentModels.list, func(m *commonModel) bool { return m.key == key }); i >= 0 {
		return recentModels.list[i]
	}
	m := &commonModel{key, sync.OnceValue(func() []float32 { return sumOf(key.parameters, key.start, steps) })}
	recentModels.list = append(recentModels.list[max(len(recentModels.list)-1, 0):], m)
	return m
}

func sumOf(parameters int, start Update, steps []Update) []float32 {
	sum, buffer := make([]float32, parameters), make([]float32, 4096)
	start.Fill(sum, 0)
	for _, step := range steps {
		for first := 0; first < parameters; first += len(buffer) {
			some := buffer[:min(len(buffer), parameters-first)]
			step.Fill(some, first)
			for i, v := range some {
				sum[first+i] += v
			}
		}
	}
	return sum
}
