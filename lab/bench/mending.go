package bench

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// slack is how long after its receipt an update must outlive two disks of a healthy cluster, with no help.
const slack = 10 * time.Second

// takesTwoDisks reports whether a fault takes two disks at once, with their nodes' memory.
func takesTwoDisks(action workload.Action, count int) bool {
	return count >= round.AcksNeeded && (action == workload.Wipe || action == workload.Rollback)
}

// losesTwoDisks reports whether round n has such a fault.
func losesTwoDisks(w *workload.Workload, n int) bool {
	return slices.ContainsFunc(w.Faults, func(f workload.Fault) bool {
		count := f.Count
		if f.Target == workload.WholeSite && len(w.Sites) < round.Replicas {
			count = round.AcksNeeded // With fewer sites than replicas, one site has two of a shard's.
		}
		return f.Rounds.Has(n) && takesTwoDisks(f.Action, count)
	})
}

// roundTimes are on the run's clock. unfit is when a node was first seen to be so in the round, or 0.
type roundTimes struct{ closed, unfit time.Duration }

// mendSince returns the time from which a receipt lets its bank send pieces again after round n has published,
// or 0 if none may. That takes two disks lost after the close, since the result may have been on those alone.
// From any other loss the nodes must recover by themselves, and a bank's help would hide that they had not.
func mendSince(strikes []fault.Strike, n int, began time.Time, times roundTimes) (since time.Duration) {
	const anyReceipt = time.Nanosecond
	for _, s := range strikes {
		if s.Round != n || !s.Fired || !takesTwoDisks(s.Action, len(s.Nodes)) || s.Done.Sub(began) < times.closed-skew {
			continue
		}
		followsAnother := slices.ContainsFunc(strikes, func(other fault.Strike) bool {
			return other.Round == n && other.Fired && other.At.Before(s.At)
		})
		at := s.At.Sub(began)
		if followsAnother || (times.unfit > 0 && times.unfit < at) {
			return anyReceipt
		}
		since = max(at-slack, anyReceipt)
	}
	return since
}
