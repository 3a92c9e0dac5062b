package bench

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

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

// mayMend reports whether banks may send pieces again after round n has published. That takes two disks lost after the
// close, and an earlier fault as well, since the result may then have been on those alone. From any other loss the
// nodes must recover by themselves, however new the receipt, and a bank's help would hide that they had not.
func mayMend(strikes []fault.Strike, n int, began time.Time, times roundTimes) bool {
	return slices.ContainsFunc(strikes, func(s fault.Strike) bool {
		if s.Round != n || !s.Fired || !takesTwoDisks(s.Action, len(s.Nodes)) || s.Done.Sub(began) < times.closed-skew {
			return false
		}
		return times.unfit > 0 && times.unfit < s.At.Sub(began) || slices.ContainsFunc(strikes, func(other fault.Strike) bool {
			return other.Round == n && other.Fired && other.At.Before(s.At)
		})
	})
}
