package api

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"

	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// PurposeCopies is that of the signature of a [Held].
const PurposeCopies = "copies"

// CopiesQuestion asks which disks have an update that the ledger has counted.
type CopiesQuestion struct {
	// Bank is filled in by the node that passes the question on.
	Bank   round.Bank `json:"bank,omitempty"`
	Digest round.Hash `json:"digest"`
	// Challenge is new in each question, so that no node can pass off an old answer. Other banks never see it.
	Challenge round.Nonce `json:"challenge"`
}

// Hash stands for the question in an answer, which other banks may get too. It tells them nothing of the update.
func (q CopiesQuestion) Hash() round.Hash { return round.HashOf(q.Digest[:], q.Challenge[:]) }

// HashesOf returns those of some questions.
func HashesOf(asked ...CopiesQuestion) (hashes []round.Hash) {
	for _, q := range asked {
		hashes = append(hashes, q.Hash())
	}
	return hashes
}

// Held is one node's signed answer for its own disk, to one question or to several at once.
type Held struct {
	Node        round.NodeName `json:"node"`
	Incarnation uint64         `json:"incarnation"`
	// Shards lists those of which it has each update's piece, an agreed sum that covers it, or the published result.
	Shards []int `json:"shards,omitempty"`
	// Of is how many shards the update has, or 0 if the node does not know the round.
	Of int `json:"of"`
	// NoThird says that the outlook is [custody.OnTwo].
	NoThird bool `json:"no_third,omitempty"`
	// IsOver says that the round has expired or was abandoned, so that there is nothing to keep.
	IsOver bool `json:"is_over,omitempty"`
	// IsLacking says that the node can get some piece from nowhere, and wants it again.
	IsLacking bool `json:"is_lacking,omitempty"`
	// IsArriving says that the bank is sending it a piece. It only puts off a strike, and is not signed.
	IsArriving bool               `json:"is_arriving,omitempty"`
	Signature  identity.Signature `json:"signature"`
}

// Message is what the node signs.
func (h Held) Message(n round.Number, asked []round.Hash) []byte {
	all := record.Digest(asked)
	b := append(binary.BigEndian.AppendUint64(nil, uint64(n)), all[:]...)
	b = binary.BigEndian.AppendUint64(b, h.Incarnation)
	b, _ = binary.Append(b, binary.BigEndian, []bool{h.NoThird, h.IsOver, h.IsLacking}) // their size is fixed
	for _, shard := range append([]int{h.Of}, h.Shards...) {
		b = binary.BigEndian.AppendUint64(b, uint64(shard))
	}
	return b
}

// Copies has the answers that a node has collected from an update's replicas.
type Copies struct {
	// Asked has the hashes of the questions that they answer.
	Asked []round.Hash `json:"asked"`
	Held  []Held       `json:"held"`
	// IsPending says that the ledger has yet to save the update, so that no node would confirm its receipt.
	IsPending bool `json:"is_pending,omitempty"`
	// Awaits names the replicas that were silent, or lack something. It is only shown to people.
	Awaits []round.NodeName `json:"awaits,omitempty"`
}

// AreEnough reports whether the bank may take its receipt: every shard is safe, or two nodes call the round over.
func (c Copies) AreEnough() bool {
	callOver := map[round.NodeName]bool{}
	for _, h := range c.Held {
		if h.IsOver {
			callOver[h.Node] = true
		}
	}
	safe, shards := c.SafeShards()
	return safe > 0 && safe == shards || len(callOver) >= round.VouchersNeeded
}

// SafeShards counts the update's shards, and those that are on enough disks. Nodes that differ on the
// number of shards do not count together, so no one of them decides it.
func (c Copies) SafeShards() (safe, shards int) {
	type part struct{ shard, of int }
	copies := map[part]custody.Disks{}
	for _, h := range c.Held {
		for _, shard := range h.Shards {
			if p := (part{shard, h.Of}); shard >= 0 && shard < h.Of {
				if copies[p] == nil {
					copies[p] = custody.Disks{}
				}
				copies[p].Add(h.Node, h.NoThird)
			}
		}
	}
	safeOf := map[int]int{}
	for p, its := range copies {
		if its.AreSafe() {
			safeOf[p.of]++
		}
	}
	for _, h := range c.Held {
		if shards == 0 || safeOf[h.Of] > safe {
			safe, shards = safeOf[h.Of], h.Of
		}
	}
	return safe, shards
}

// Copies has a node ask the replicas of the bank's update in round n. They wait a little for what they lack.
func (c *Conn) Copies(ctx context.Context, n round.Number, q CopiesQuestion) (*Copies, error) {
	return callFor[Copies](ctx, c, http.MethodPost, fmt.Sprintf("/v1/rounds/%d/copies", n), q)
}

// Held passes the questions of some banks of one group on to a replica.
func (c *Conn) Held(ctx context.Context, n round.Number, asked []CopiesQuestion) (*Held, error) {
	return callFor[Held](ctx, c, http.MethodPost, fmt.Sprintf("/v1/peer/rounds/%d/copies", n), asked)
}
