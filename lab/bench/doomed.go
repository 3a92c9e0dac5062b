package bench

import (
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

func (c *coordinator) doomed(placement []round.ReplicaSet) string {
	_, health := c.monitor.last()
	return doomedBy(c.w, c.faults.Report().Strikes, health, placement)
}

// doomedBy says how the faults so far took a majority of the ledger or every
// copy of a piece for good, or returns "" if they did not.
func doomedBy(w *workload.Workload, strikes []fault.Strike, health map[round.NodeName]api.Health, placement []round.ReplicaSet) string {
	lostLog, lostPieces := losses(w, strikes)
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
	for shard, replicas := range placement {
		lost := len(slices.DeleteFunc(replicas[:], func(n round.NodeName) bool { return !lostPieces[n] }))
		// A receipted piece may have had no third copy yet.
		if lost == round.Replicas || (lost == round.AcksNeeded && lacking[shard]) {
			return fmt.Sprintf("the faults took every copy of a piece of shard %d", shard)
		}
	}
	return ""
}

// losses returns the nodes whose ledger log, and those whose pieces, will never be had again.
func losses(w *workload.Workload, strikes []fault.Strike) (log, pieces map[round.NodeName]bool) {
	log, pieces = map[round.NodeName]bool{}, map[round.NodeName]bool{}
	for n := 1; len(strikes) > 0; n++ {
		for _, f := range w.Faults {
			if !f.Rounds.Has(n) || len(strikes) == 0 {
				continue
			}
			strike, isLastRound := strikes[0], n == strikes[len(strikes)-1].Round
			strikes = strikes[1:]
			gone := f.For == nil && f.Action != workload.Bitrot && f.Action != workload.LedgerRot && f.Action != workload.SlowDisk
			destroyed := isLastRound && (f.Action == workload.Wipe || f.Action == workload.Rollback || f.Action == workload.Bitrot)
			for _, node := range strike.Nodes {
				name := round.NodeName(node)
				log[name] = log[name] || (strike.Fired && (gone || (destroyed && f.Action == workload.Wipe)))
				pieces[name] = pieces[name] || (strike.Fired && (gone || destroyed))
			}
		}
	}
	return log, pieces
}
