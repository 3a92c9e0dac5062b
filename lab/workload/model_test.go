package workload

import (
	"math"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestRoundsWithAStepFollowOneAnotherUntilAJump(t *testing.T) {
	w := must.Get(Parse([]byte(`
		rounds = 4
		federation = {banks = 2, quorum = 2, parameters = 20000, deadline_s = 1}
		values = {kind = "gaussian", scale = 0.5, step = 0.01, jumps = [3]}`)))
	distance := func(a, b Update) (squares float64) {
		x, y := make([]float32, 15000), make([]float32, 15000)
		a.Fill(x, 5000)
		b.Fill(y, 5000)
		for i := range x {
			squares += float64((x[i] - y[i]) * (x[i] - y[i]))
		}
		return math.Sqrt(squares / float64(len(x)))
	}
	for name, c := range map[string]struct{ got, want float64 }{
		"two banks in a round":  {distance(w.Update(2, 0, 0), w.Update(2, 1, 0)), 0.01 * math.Sqrt(2)},
		"one round to the next": {distance(w.Update(1, 0, 0), w.Update(2, 0, 0)), 0.01 * math.Sqrt(3)},
		"into a jump":           {distance(w.Update(2, 0, 0), w.Update(3, 0, 0)), 0.5 * math.Sqrt(2)},
		"after a jump":          {distance(w.Update(3, 0, 0), w.Update(4, 0, 0)), 0.01 * math.Sqrt(3)},
	} {
		if math.Abs(c.got/c.want-1) > 0.03 {
			t.Errorf("%s: the values differ by %g, want %g", name, c.got, c.want)
		}
	}
}
