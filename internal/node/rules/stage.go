package rules

import "github.com/sealedsum/sealedsum/internal/shared/round"

// Stage says what a round is waiting for. The ledger records only the Phase. The stage is
// worked out from a view's records, so it can fall back, as when a restart voids a report.
// docs/architecture.md has the diagram, with the loop that ends each stage.
type Stage int

// The stages, in the order in which a round passes them.
const (
	// AwaitingReceipts is the stage of an open round.
	AwaitingReceipts Stage = iota
	// AwaitingLists lasts from the close until every group has listed its banks.
	// A round with one group skips it.
	AwaitingLists
	// AwaitingKeySums lasts until the ledger has the key holders' sums, with which banks can decrypt
	// the round. A round without key holders skips it.
	AwaitingKeySums
	// AwaitingResults lasts until two replicas of every shard report the same result.
	// From here on the manifest is known but for its results, so a node can vouch for it.
	AwaitingResults
	// AwaitingPublication lasts until a node finds the results on enough disks, vouched for and true to the receipts.
	AwaitingPublication
	// AwaitingCopies lasts from publication until three nodes hold all that must be kept.
	AwaitingCopies
	// AwaitingNothing is the stage of a retired round.
	AwaitingNothing
)

func (s Stage) String() string {
	return "awaiting " + [...]string{"receipts", "lists", "key sums", "results", "publication", "copies", "nothing"}[s]
}

// Stage returns what a round is waiting for, as far as this view can tell.
func (s *State) Stage(r *round.Round) Stage {
	switch {
	case r.Phase == round.Retired:
		return AwaitingNothing
	case r.Phase != round.Closed && r.Phase != round.Published:
		return AwaitingReceipts
	case !s.hasAllEntries(r):
		return AwaitingLists
	case r.Phase == round.Published:
		return AwaitingCopies
	case r.LacksKeySums():
		return AwaitingKeySums
	}
	if _, found := s.UnagreedShard(r); found {
		return AwaitingResults
	}
	return AwaitingPublication
}

// UnagreedShard returns the first shard of which no two replicas report the same result, if there is one.
func (s *State) UnagreedShard(r *round.Round) (shard int, found bool) {
	for shard := range r.Shards() {
		_, replicas := s.Agreement(r, shard)
		if replicas < round.VouchersNeeded {
			return shard, true
		}
	}
	return 0, false
}
