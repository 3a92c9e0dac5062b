package fault_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

func TestRottenLedgerIsMended(t *testing.T) {
	for _, when := range []string{"while idle", "during an outage"} {
		t.Run(when, func(t *testing.T) {
			w := newWorld(t, 3, workload.LedgerRot, workload.Kill)
			w.submit(1, 0, 1)
			rotten := w.leader()
			if when == "while idle" {
				w.apply(workload.LedgerRot, rotten)
			} else {
				restart := w.apply(workload.Kill)
				w.apply(workload.LedgerRot, rotten)
				restart()
			}
			w.until("the voter has mended its copy", func(s *api.Status) bool { return repairs(s, rotten) > 0 })
			w.submit(1, 2, 3)
			w.check(1)
		})
	}
}

// Many of these bits are unused, so the test does not wait for a repair.
func TestRotAnywhereInTheDatabaseIsSurvived(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	w := newWorld(t, 3, fault.LedgerPageRot)
	w.submit(1, 0, 1)
	for range 8 {
		w.apply(fault.LedgerPageRot, w.leader())()
	}
	w.submit(1, 2, 3)
	w.check(1)
}
