package witness

import "github.com/sealedsum/sealedsum/internal/shared/round"

// SawPublished returns the last round that this node knows to have published, whatever the ledger says now.
// Call it before the ledger is read, since another round may publish meanwhile.
func (w *Service) SawPublished() round.Number {
	if seen := w.vouching.seen.Load(); seen != nil {
		return seen.Published
	}
	return 0
}
