package record

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A run is some pieces of one upload that travel in one request, and share their fsync and
// their acks. Most requests of a slow bank, and all for large pieces, are runs of one.
const (
	MaxRunPieces = 16
	// MaxRunBytes bounds a run of several pieces, so that it costs a node no more than a large piece does.
	MaxRunBytes = round.MaxPieceBytes
)

// Ack is a replica's signed word that it has checked a run of pieces and that all of
// them are durable on its disk. The signing key lives only in the memory of
// one incarnation, so a restart voids every ack not yet in a receipt.
type Ack struct {
	Node        round.NodeName `json:"node"`
	Incarnation uint64         `json:"incarnation"`
	// Shards lists those of the run, if it has more than one piece.
	Shards    []int  `json:"shards,omitempty"`
	Signature []byte `json:"signature"`
}

// Acked is what an ack says of one piece.
type Acked struct {
	Header
	Hash round.Hash
}

// SignAck makes the ack of one incarnation of a node.
func SignAck(key ed25519.PrivateKey, node round.NodeName, incarnation uint64, run ...Acked) Ack {
	a := Ack{Node: node, Incarnation: incarnation}
	for _, p := range run {
		if len(run) > 1 {
			a.Shards = append(a.Shards, p.Shard)
		}
	}
	a.Signature = ed25519.Sign(key, a.Message(run))
	return a
}

// Message needs no count of the pieces. A node's name is shorter than a header, so runs of
// different lengths have messages of different lengths.
func (a Ack) Message(run []Acked) []byte {
	m := []byte("sealedsum ack v1\n")
	for _, p := range run {
		m = append(append(m, p.Bytes()...), p.Hash[:]...)
	}
	m = binary.BigEndian.AppendUint64(m, a.Incarnation)
	return append(m, a.Node...)
}
