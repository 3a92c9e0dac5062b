package client_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// inEitherKind runs a test on whole weights, and on differences.
func inEitherKind(t *testing.T, test func(w *training)) {
	t.Run("differences", func(t *testing.T) { inTraining(t, specOfDifferences(4, 0), test) })
	t.Run("whole weights", func(t *testing.T) {
		spec := specOf(3, 4, 0)
		spec.Federation.Model = pretrained
		inMemory(t, spec, func(w *world) { test(&training{world: w, base: make([]float32, pretrained.Parameters())}) })
	})
}

// playAmong has some banks send to a round, and fetch it.
func (w *training) playAmong(n uint64, banks ...int) {
	w.sendAll(n, banks...)
	for _, bank := range banks {
		w.after, w.base = n, must.Get(w.bank(bank).Fetch(w.Context(), n, wait)).Values
	}
}

func TestALateUpdateCrossesARestore(t *testing.T) {
	for _, isBaseLost := range []bool{false, true} {
		t.Run(fmt.Sprint("its base is lost: ", isBaseLost), func(t *testing.T) {
			inEitherKind(t, func(w *training) {
				w.playAmong(1, 0, 1, 2, 3)
				after, base := w.after, w.base
				w.goingBackToNow(func() {
					w.playAmong(2, 0, 1, 2)
					if isBaseLost {
						after, base = 2, must.Get(w.bank(3).Fetch(w.Context(), 2, wait)).Values
					}
				})
				w.resumeAt(100_000)
				w.playAmong(100_000, 0, 1, 2)
				w.playAmong(100_001, 0, 1, 2)
				_, err := w.bank(3).SubmitLate(w.Context(), w.openRound(), after, 1, 5, trained(base, 3, 1))
				w.expectRefusal("promise 7", "two rounds late", err, client.ErrStale, "")
				if _, err := w.bank(3).SubmitLate(w.Context(), 100_002, after, 2, 5, trained(base, 3, 1)); err != nil {
					w.Errorf("an update within its lag has no receipt: %v", err)
				}
			})
		})
	}
}

func TestABankWithoutItsStateSendsNoSecondUpdateFromOneBase(t *testing.T) {
	inEitherKind(t, func(w *training) {
		w.playAmong(1, 0, 1, 2, 3)
		base := w.base
		w.playAmong(2, 0, 1, 2, 3)
		w.playAmong(3, 0, 1, 2)
		must.Do(os.RemoveAll(w.stateOf(3, "")))
		_, err := w.bank(3).SubmitLate(w.Context(), w.openRound(), 1, 2, 5, trained(base, 3, 4))
		w.expectRefusal(noForgery, "a second update from round 1", err, client.ErrStale, "round 2 already has")
	})
}
