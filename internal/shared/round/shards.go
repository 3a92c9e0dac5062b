package round

import "slices"

// MaxPieceBytes keeps a piece small enough that a node can hold many in memory.
const MaxPieceBytes = 4 << 20

// MaxShards bounds a receipt, which has one hash for each shard.
const MaxShards = 1024

// Span is a run of ciphertext indexes.
type Span struct {
	First int `json:"first"`
	Count int `json:"count"`
}

// SpanOf cuts ciphertexts into nearly equal shards, and returns one.
func SpanOf(shard, shards, ciphertexts int) Span {
	first := shard * ciphertexts / shards
	return Span{First: first, Count: (shard+1)*ciphertexts/shards - first}
}

// ReplicaSet is the nodes that hold a shard.
type ReplicaSet [Replicas]NodeName

// Has reports whether node is in the set.
func (rs ReplicaSet) Has(node NodeName) bool { return slices.Contains(rs[:], node) }

// Active returns the replicas that take the pieces and sum them.
func (rs ReplicaSet) Active() []NodeName { return rs[:ActiveReplicas] }

// Standby returns the replica that is sent no pieces, and copies the others' partial sums.
func (rs ReplicaSet) Standby() NodeName { return rs[ActiveReplicas] }

// MakeStandby has the replica at position i change places with the standby.
func (rs *ReplicaSet) MakeStandby(i int) { rs[i], rs[ActiveReplicas] = rs[ActiveReplicas], rs[i] }

// HeaderBytes is the size of a piece's header.
const HeaderBytes = 124
