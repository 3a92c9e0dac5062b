package round

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
)

// A run is some pieces of one upload that travel in one request, and share their fsync and
// their acks. Most requests of a slow bank, and all for large pieces, are runs of one.
const (
	MaxRunPieces = 16
	// MaxRunBytes bounds a run of several pieces, so that it costs a node no more than a large piece does.
	MaxRunBytes = maxPieceBytes
)

// Ack is a replica's signed word that it has checked a run of pieces and that all of
// them are durable on its disk. The signing key lives only in the memory of
// one incarnation, so a restart voids every ack not yet in a receipt.
type Ack struct {
	Node        NodeName `json:"node"`
	Incarnation uint64   `json:"incarnation"`
	// Shards lists those of the run, if it has more than one piece.
	Shards    []int  `json:"shards,omitempty"`
	Signature []byte `json:"signature"`
}

// Acked is what an ack says of one piece.
type Acked struct {
	Header
	Hash Hash
}

// SignAck makes the ack of one incarnation of a node.
func SignAck(key ed25519.PrivateKey, node NodeName, incarnation uint64, run ...Acked) Ack {
	a := Ack{Node: node, Incarnation: incarnation}
	for _, p := range run {
		if len(run) > 1 {
			a.Shards = append(a.Shards, p.Shard)
		}
	}
	a.Signature = ed25519.Sign(key, a.message(run))
	return a
}

// message needs no count of the pieces. A node's name is shorter than a header, so runs of
// different lengths have messages of different lengths.
func (a Ack) message(run []Acked) []byte {
	m := []byte("sealedsum ack v1\n")
	for _, p := range run {
		m = append(append(m, p.Bytes()...), p.Hash[:]...)
	}
	m = binary.BigEndian.AppendUint64(m, a.Incarnation)
	return append(m, a.Node...)
}

// ackChecker checks the acks of one claim. Each piece of a run lists the same ack, which is verified once.
type ackChecker struct {
	head    *Head
	claimed []Acked // by shard
	isValid map[string]bool
}

// isAcked reports whether enough of a shard's replicas have acked its piece since they
// last started. It looks at one ack at most for each replica, so that no node counts
// twice and a flood of false acks costs nothing.
func (c *ackChecker) isAcked(shard int, replicas ReplicaSet, acks []Ack) bool {
	valid := 0
	for _, name := range replicas {
		i := slices.IndexFunc(acks, func(a Ack) bool { return a.Node == name })
		if i >= 0 && c.covers(acks[i], shard) {
			if valid++; valid == AcksNeeded {
				return true
			}
		}
	}
	return false
}

// covers reports whether the present incarnation of a node signed an ack for a run with the shard's piece in it.
func (c *ackChecker) covers(a Ack, shard int) bool {
	if len(a.Shards) == 0 {
		a.Shards = []int{shard}
	}
	node, known := c.head.Node(a.Node)
	if !known || a.Incarnation != node.Incarnation || len(node.AckKey) != ed25519.PublicKeySize {
		return false
	}
	if len(a.Signature) != ed25519.SignatureSize || len(a.Shards) > MaxRunPieces || !slices.Contains(a.Shards, shard) {
		return false
	}
	key := fmt.Sprintf("%s %v %s", a.Node, a.Shards, a.Signature)
	if c.isValid[key] {
		return true
	}
	var run []Acked
	for _, shard := range a.Shards {
		if shard < 0 || shard >= len(c.claimed) {
			return false
		}
		run = append(run, c.claimed[shard])
	}
	c.isValid[key] = ed25519.Verify(node.AckKey, a.message(run), a.Signature)
	return c.isValid[key]
}
