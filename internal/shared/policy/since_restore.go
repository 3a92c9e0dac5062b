package policy

import "github.com/sealedsum/sealedsum/internal/shared/round"

// SinceRestore says which of a node's orders it has taken since the last restore or override that it knows of.
// The node knows of that from its own disk and voter, so no write to the ledger changes it.
type SinceRestore struct {
	// FirstRound names the restore, or is 0.
	FirstRound round.Number `json:"first_round"`
	// After is where its chain ended before, or its start if the restored ledger was found to have all of that too.
	After round.Position `json:"after"`
}

// Outranks reports whether another chain's resumption gives it no right to differ from the node's. A restore
// gives up only the orders from before it. So if the two part after that, one order has been put in another's place.
func (s SinceRestore) Outranks(other *Policy) bool {
	return s.FirstRound != 0 && s.FirstRound >= other.ResumedAt && other.Extends(s.After)
}
