package place

import "github.com/sealedsum/sealedsum/internal/shared/round"

const (
	// MaxGroups keeps a transaction that makes two changes for every group within
	// the 128 operations that etcd allows by default.
	MaxGroups = 50
	// maxBanksInSummary keeps a group's list of banks within one record of the ledger.
	maxBanksInSummary = 10_000
)

// groupCount chooses how many groups a round has.
func groupCount(banks, groupBanks, nodes int) int {
	groups := min(banks/groupBanks, nodes/round.Replicas, MaxGroups)
	if groups < 2 || banks/groups > maxBanksInSummary {
		return 1
	}
	return groups
}
