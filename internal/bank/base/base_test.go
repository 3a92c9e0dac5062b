package base

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// Each tensor has 50 values, and each cell 64.
var layout = model.Layout{
	{Name: "bn.running_var", Shape: []int{50}},
	{Name: "codebook", Shape: []int{50}, Buffer: true},
	{Name: "lm_head.weight", Shape: []int{5, 10}},
	{Name: "mask", Shape: []int{50}},
	{Name: "wte.weight", Shape: []int{5, 10}, TiedTo: "lm_head.weight"},
}

var outer = plan.Plan{Request: plan.Request{OuterRate: 0.7, OuterMomentum: 0.9, HalfError: true}, ErrorBound: 1e-4}

func initial() model.Slice[float32] {
	values := slices.Repeat([]float32{0.01}, layout.Parameters())
	copy(values[150:], []float32{0, float32(math.Copysign(0, -1)), float32(math.Inf(-1)), -1e30})
	return values
}

// stepOf has noise in the second of the tied tensors, and none in the mask.
func stepOf(n round.Number, i int) float32 {
	if i/50 == 3 {
		return 0
	}
	noise := 0
	if i >= 200 {
		i, noise = i-100, i%5
	}
	return float32((i*7919+int(n)*104729)*(i+int(n))%2003-1001+noise) / 1e5
}

func first(st Store) *State {
	h := snapshot.Header{Parameters: int64(layout.Parameters()), CellValues: 64, HasMomentum: true}
	d := must.Get(st.Begin(context.Background(), h, Secret{1}))
	defer d.Close()
	must.Do(d.Fill(initial(), nil))
	return must.Get(d.Commit())
}

// advance takes a round's step, and calls pause between every two things that it does to the disk.
func advance(st Store, from *State, pause func()) *State {
	defer from.Close()
	h := from.Header
	h.Round++
	d := must.Get(st.Begin(context.Background(), h, Secret{1}))
	defer d.Close()
	stepper := NewStepper(from, d, layout, outer)
	for cell := from.cells() - 1; cell >= 0; cell-- {
		pause()
		must.Do(stepper.Step(cell, func(before []float32) (steps []float32, _ error) {
			for i := range before {
				steps = append(steps, stepOf(h.Round, 64*cell+i))
			}
			return steps, nil
		}))
	}
	pause()
	must.Do(stepper.Finish(nil))
	pause()
	next := must.Get(d.Commit())
	pause()
	st.Prune()
	pause()
	return next
}

func valuesOf(s *State) []float32 {
	values := make([]float32, s.Parameters)
	must.Do(s.ReadValues(values[:70], 0))
	must.Do(s.ReadValues(values[70:], 70))
	return values
}

func newest(st Store) *State {
	s := st.Open(st.List()[0])
	s.Unlock(Secret{1})
	return s
}

// Run it with GOAMD64=v3 too, where the compiler fuses products and sums as it does for arm64.
func TestAThousandRoundsGiveTheSameBitsEverywhere(t *testing.T) {
	t.Parallel()
	st := Store(t.TempDir())
	s, want, speeds := first(st), make([]float64, 150), make([]float64, 150)
	for n := round.Number(1); n <= 1000; n++ {
		s = advance(st, s, func() {})
		got := valuesOf(s)
		for i := 50; i < 150; i++ {
			step := float64(stepOf(n, i))
			if i >= 100 {
				speeds[i] = 0.9*speeds[i] + step
				step = 0.7 * (step + 0.9*speeds[i])
			}
			want[i] += step
			if i%5 == 0 && math.Abs(float64(got[i])-0.01-want[i]) > 1e-4 {
				t.Fatalf("round %d has %v at %d, not %v", n, got[i], i, 0.01+want[i])
			}
		}
		switch {
		case slices.Min(got[:50]) < 0:
			t.Fatalf("a variance is negative in round %d", n)
		case !slices.Equal(got[100:150], got[200:]):
			t.Fatalf("the tied tensors differ in round %d", n)
		case !bytes.Equal(model.Memory(got[150:200]), model.Memory(initial()[150:200])):
			t.Fatalf("the mask has changed in round %d", n)
		}
	}
	defer s.Close()
	if tag := s.Tag.String(); tag != "06bde5ef449bf0ae90615af1c575dfcf8a4fbd0cab0f883709618c5183c2797b" {
		t.Errorf("the tag is %s, so this bank would not agree with one on another processor or version", tag)
	}
}

func TestACrashAtAnyStepLeavesTheOldStateOrTheNew(t *testing.T) {
	st := Store(t.TempDir())
	s := advance(st, first(st), func() {})
	var crashes []Store
	s = advance(st, s, func() {
		crashes = append(crashes, Store(t.TempDir()))
		must.Do(os.CopyFS(string(crashes[len(crashes)-1]), os.DirFS(string(st))))
	})
	s = advance(st, s, func() {})
	defer s.Close()
	for step, crashed := range crashes {
		recovered := newest(crashed)
		for recovered.Round < s.Round {
			recovered = advance(crashed, recovered, func() {})
		}
		if files := must.Get(os.ReadDir(string(crashed))); recovered.Tag != s.Tag || len(files) != 2 {
			t.Errorf("after a crash at step %d, the bank has another base, or is left with %v", step, files)
		}
		recovered.Close()
	}
}

func TestAKilledProcessLeavesARightState(t *testing.T) {
	const variable = "SEALEDSUM_TEST_BASE_FOLDER"
	if st := Store(os.Getenv(variable)); st != "" {
		for s := newest(st); ; fmt.Println() {
			s = advance(st, s, func() {})
		}
	}
	t.Parallel()
	killed, calm := Store(t.TempDir()), Store(t.TempDir())
	first(killed).Close()
	want := first(calm)
	for i := range 20 {
		child := exec.Command(os.Args[0], "-test.run="+t.Name())
		child.Env = append(os.Environ(), variable+"="+string(killed))
		output := bufio.NewReader(must.Get(child.StdoutPipe()))
		must.Do(child.Start())
		line, _ := output.ReadString('\n')
		time.Sleep(time.Duration(i) * 137 * time.Microsecond)
		must.Do(child.Process.Kill())
		child.Wait()
		got := newest(killed)
		for want.Round < got.Round {
			want = advance(calm, want, func() {})
		}
		if line != "\n" || got.Tag != want.Tag || got.Verify() != nil {
			t.Fatalf("kill %d left a wrong state of round %d, or the process said %q", i, got.Round, line)
		}
		got.Close()
	}
	want.Close()
}

func TestAMoveOfAHugeWeightOrToANegativeVarianceIsRefused(t *testing.T) {
	for words, c := range map[string]struct {
		at       int
		from, to float32
	}{"too coarse": {100, 2000, 2000.25}, "variance": {3, 0.01, -0.01}, "<nil>": {100, 2000, 2000}} {
		start, trained, moves := initial(), initial(), initial()
		start[c.at], trained[c.at] = c.from, c.to
		m := NewMoves(start, layout, func(string) string { return "F32" })
		must.Do(m.Of(moves, trained, 0))
		m.Note(moves, trained, 0)
		if err := m.Check(0.5); !strings.Contains(fmt.Sprint(err), words) {
			t.Errorf("a move from %v to %v gave %v", c.from, c.to, err)
		}
	}
}
