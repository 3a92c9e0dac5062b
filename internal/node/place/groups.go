package place

import "github.com/sealedsum/sealedsum/internal/shared/round"

const (
	// MaxGroups keeps a transaction that makes two changes for every group within
	// the 128 operations that etcd allows by default.
	MaxGroups = 50
	// maxBanksInSummary keeps a group's list of banks within one record of the ledger.
	maxBanksInSummary = 10_000
	// maxPlacementBytes keeps a publication within the 1.5 MiB that etcd allows a transaction by default.
	// That has two rounds' placements, and the results of one.
	maxPlacementBytes = 400 << 10
)

// groupCount chooses how many groups a round has.
func groupCount(banks, groupBanks, nodes int) int {
	groups := min(banks/groupBanks, nodes/round.Replicas, MaxGroups)
	if groups < 2 || banks/groups > maxBanksInSummary {
		return 1
	}
	return groups
}

// fitsInRecord reports whether a round's record can name the replicas of every shard, in each group and for the results.
func fitsInRecord(nodes []round.Node, groups, shards int) bool {
	longest := 0
	for _, n := range nodes {
		longest = max(longest, len(n.Name))
	}
	return (groups+1)*shards*(round.Replicas*(longest+len(`"",`))+len("[]")) <= maxPlacementBytes
}
