package campaign

import (
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/bank/receive"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// What a campaign with Options.Training adds.
const (
	// A step is so large that now and then a value leaves the window of the low bits, and nearly all stay in it.
	trainingStep = 0.004
	jumpOneIn    = 8
	// mostRounds is more than a campaign plays.
	mostRounds = 20_000
)

// planTraining draws the rounds in which the model jumps. Some of its values lie at the bound.
func (l *load) planTraining() {
	if !l.Training || l.terms.Summed {
		return
	}
	w, p := &workload.Workload{Seed: l.Seed}, l.key.Plan()
	w.Federation.Parameters, w.Federation.Bound = p.Parameters, p.Bound
	w.Values.Kind, w.Values.Scale, w.Values.Step = workload.Gaussian, p.Bound/3, trainingStep
	random := l.draws(0, "jumps")
	for n := 4; n < mostRounds; n++ {
		if random.IntN(jumpOneIn) == 0 {
			w.Values.Jumps = append(w.Values.Jumps, n)
		}
	}
	l.training = w
}

// readersOf returns the banks that fetch round n. In training, the first follows every round, the
// second has always lost its last average, and the third is sometimes absent or finds it damaged.
func (l *load) readersOf(n round.Number) []int {
	random, banks := l.draws(n, "readers"), len(l.trusted())
	if l.training == nil || banks < 3 {
		return random.Perm(banks)[:min(2, banks)]
	}
	averagesOf := func(bank int) string {
		options := l.readerOptions(l.banks[bank])
		return receive.Folder(options.StateDir, options.Model)
	}
	// If either harm fails, that reader only has an easier round.
	_ = os.RemoveAll(averagesOf(1))
	switch random.IntN(6) {
	case 0:
		return []int{0, 1}
	case 1:
		files, _ := filepath.Glob(filepath.Join(averagesOf(2), "*.bin"))
		for _, file := range files {
			if data, _ := os.ReadFile(file); len(data) > 0 {
				data[random.IntN(len(data))] ^= 0xff
				_ = os.WriteFile(file, data, 0o600)
			}
		}
	}
	return []int{0, 1, 2}
}
