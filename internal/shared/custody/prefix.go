package custody

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Cover says that a disk can stand for one shard of a group's pending entries, up to the k-th entry of the group,
// for any k from Least to Most.
//
// Least is above the saved entries if the disk has a sum in place of their pieces. Nothing can be taken out of a sum,
// so it is of no use once one of its entries has been struck out. It therefore saves all of them together, or none.
type Cover struct {
	Shard int `json:"shard"`
	Least int `json:"least"`
	Most  int `json:"most"`
}

// SavedPrefix returns the most of a group's first entries that some nodes' covers make safe in every shard, or 0.
func SavedPrefix(outlook Outlook, shards, entries int, covers map[round.NodeName][]Cover) int {
	var ends []int
	for _, its := range covers {
		for _, c := range its {
			ends = append(ends, min(c.Most, entries))
		}
	}
	slices.Sort(ends)
	for _, k := range slices.Backward(slices.Compact(ends)) {
		holders := make([][]round.NodeName, shards)
		for name, its := range covers {
			for _, c := range its {
				if c.Least <= k && k <= c.Most && c.Shard >= 0 && c.Shard < shards {
					holders[c.Shard] = append(holders[c.Shard], name)
				}
			}
		}
		if !slices.ContainsFunc(holders, func(names []round.NodeName) bool { return !Of(outlook, names...).AreSafe() }) {
			return max(k, 0)
		}
	}
	return 0
}
