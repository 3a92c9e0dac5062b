package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestQuickRoundsSlowNoBankButOldRoundsRenewNoBudget(t *testing.T) {
	for _, w := range []work{calls, newPieces, repeatedPieces, downloads} {
		synctest.Test(t, func(t *testing.T) {
			a, r, start := newNode(), large, time.Now()
			half := int(budgetOf(w, r).burst / 2)
			for r.Number = 1; r.Number <= 50; r.Number++ {
				if _, err := a.charge(t.Context(), "quick", w, r, half); err != nil || time.Since(start) > 0 {
					t.Fatalf("%s of round %d waited %v: %v", workNames[w], r.Number, time.Since(start), err)
				}
			}
			for r.Number = 46; r.Number <= 50; r.Number++ {
				_, _ = a.charge(t.Context(), "quick", w, r, half)
			}
			if time.Since(start) == 0 {
				t.Errorf("a bank got more %s by going back to earlier rounds", workNames[w])
			}
		})
	}
}
