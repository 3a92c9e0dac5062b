package round

import "slices"

// DefaultGroupBanks is the least number of banks that is worth a group. Each
// further group is one more whole sum to move while every bank waits.
const DefaultGroupBanks = 200

// GroupID names one group of banks in one round.
type GroupID struct {
	Round Number
	Group int
}

// GroupShard names the ciphertexts of one shard, as sent by the banks of one group.
type GroupShard struct {
	GroupID
	Shard int
}

// ReplicasOf returns the nodes that sum one shard of one group.
func (r *Round) ReplicasOf(id GroupShard) ReplicaSet { return r.Groups[id.Group][id.Shard] }

// GroupShardsOf returns the shards of groups that a node is a replica of.
func (r *Round) GroupShardsOf(node NodeName) []GroupShard {
	var ids []GroupShard
	for group, placement := range r.Groups {
		for shard, replicas := range placement {
			if replicas.Has(node) {
				ids = append(ids, GroupShard{GroupID{r.Number, group}, shard})
			}
		}
	}
	return ids
}

// GroupsOf returns the groups in which a node is a replica of some shard.
func (r *Round) GroupsOf(node NodeName) []int {
	var groups []int
	for group, placement := range r.Groups {
		if slices.ContainsFunc(placement, func(replicas ReplicaSet) bool { return replicas.Has(node) }) {
			groups = append(groups, group)
		}
	}
	return groups
}

// Serves reports whether readers may ask a node for a shard's result. Banks ask
// their own group's replicas, which fetch it once from the nodes that keep it.
func (r *Round) Serves(node NodeName, shard int) bool {
	return r.ResultReplicas[shard].Has(node) ||
		slices.ContainsFunc(r.Groups, func(g []ReplicaSet) bool { return g[shard].Has(node) })
}

// BytesAt returns how many bytes of one update, and of the aggregate, a node handles
// for a bank of its group when another replica is down.
func (r *Round) BytesAt(node NodeName) (uploadBytes, downloadBytes int) {
	for shard := range r.Shards() {
		if slices.ContainsFunc(r.Groups, func(g []ReplicaSet) bool { return g[shard].Has(node) }) {
			uploadBytes += r.PieceBytes(shard)
			downloadBytes += r.Span(shard).Count * r.Params.ShrunkBytes()
		}
	}
	return uploadBytes, downloadBytes
}

// Involves reports whether a node is a replica of anything in the round.
func (r *Round) Involves(node NodeName) bool {
	return len(r.ShardsOf(node)) > 0 || len(r.GroupShardsOf(node)) > 0
}
