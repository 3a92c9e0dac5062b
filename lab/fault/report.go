package fault

import (
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Strike is what became of one fault in one round.
type Strike struct {
	Round   int             `json:"round"`
	Fault   string          `json:"fault"`
	Action  workload.Action `json:"action"`
	ForGood bool            `json:"for_good,omitempty"`
	Fired   bool            `json:"fired"`
	// Why says what kept the fault from firing.
	Why      string    `json:"why,omitempty"`
	Nodes    []string  `json:"nodes,omitempty"`
	At       time.Time `json:"at,omitzero"`
	AfterS   float64   `json:"after_s,omitempty"` // since the opening
	HealedAt time.Time `json:"healed_at,omitzero"`
	// Done is when the fault had surely struck, which it began to do at At.
	Done time.Time `json:"-"`
	// Unread is set if a fault during the download struck only nodes from which
	// no reader wanted anything, as when the ledger's leader holds no shard.
	Unread bool `json:"unread,omitempty"`
}

// Report returns the strikes so far, and a line for each fault that did not fire
// or could not be undone.
func (in *Injector) Report() (strikes []Strike, failures []string) {
	in.note(func() {
		for _, s := range in.strikes {
			strikes = append(strikes, *s)
			if !s.Fired {
				failures = append(failures, fmt.Sprintf("round %d: the fault %q did not fire: %s", s.Round, s.Fault, s.Why))
			}
		}
		for _, err := range in.errs {
			failures = append(failures, "undoing a fault: "+err.Error())
		}
	})
	return strikes, failures
}

// Doom says how the strikes so far took a majority of the ledger, or every copy of
// a piece, for good. It returns "" if they did not, and the round must publish.
func Doom(strikes []Strike, health map[round.NodeName]api.Health, groups ...[]round.ReplicaSet) string {
	lostLog, lostPieces := losses(strikes)
	var voters, lostVoters int
	lacking := map[int]bool{}
	for name, h := range health {
		if slices.Contains([]string{"leader", "voter", "waiting"}, h.LedgerRole) {
			voters++
			if lostLog[name] {
				lostVoters++
			}
		}
		for _, lack := range h.Lacking {
			lacking[lack.Shard] = true
		}
	}
	if lostVoters > 0 && 2*lostVoters >= voters {
		return fmt.Sprintf("the faults took %d of the ledger's %d voters for good", lostVoters, voters)
	}
	for _, placement := range groups {
		for shard, replicas := range placement {
			lost := len(slices.DeleteFunc(replicas[:], func(n round.NodeName) bool { return !lostPieces[n] }))
			// A receipted piece may not have been in a partial sum on the third replica yet.
			if lost == round.Replicas || (lost == round.AcksNeeded && lacking[shard]) {
				return fmt.Sprintf("the faults took every copy of a piece of shard %d", shard)
			}
		}
	}
	return ""
}

// losses returns the nodes whose ledger log, and those whose pieces, will never be had again.
func losses(strikes []Strike) (log, pieces map[round.NodeName]bool) {
	log, pieces = map[round.NodeName]bool{}, map[round.NodeName]bool{}
	for _, s := range strikes {
		gone := s.ForGood && (silences(s.Action) || s.Action == workload.DiskFull)
		// What was destroyed in an earlier round has been made up for.
		destroyed := s.Round == strikes[len(strikes)-1].Round &&
			slices.Contains([]workload.Action{workload.Wipe, workload.Rollback, workload.Bitrot}, s.Action)
		for _, node := range s.Nodes {
			name := round.NodeName(node)
			log[name] = log[name] || (s.Fired && (gone || (destroyed && s.Action == workload.Wipe)))
			pieces[name] = pieces[name] || (s.Fired && (gone || destroyed))
		}
	}
	return log, pieces
}

// silences reports whether an action keeps a node from answering its peers.
func silences(action workload.Action) bool {
	return slices.Contains([]workload.Action{
		workload.Kill, workload.Pause, workload.Partition, workload.Isolate, workload.Wipe, workload.Rollback,
	}, action)
}
