package rules

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ackChecker checks the acks of one claim. Each piece of a run lists the same ack, which is verified once.
type ackChecker struct {
	state   *State
	outlook custody.Outlook
	claimed []record.Acked // by shard
	isValid map[string]bool
	// isSafe stays set while every shard has had acks from enough working disks to need no mark.
	isSafe bool
}

// isAcked reports whether enough of a shard's replicas have acked its piece since they
// last started. It looks at one ack at most for each replica, so that no node counts
// twice and a flood of false acks costs nothing.
func (c *ackChecker) isAcked(r *round.Round, shard int, replicas round.ReplicaSet, acks []record.Ack) (isAcked bool) {
	holders, disks := make([]round.NodeName, 0, round.Replicas), custody.Disks{}
	for _, name := range replicas {
		i := slices.IndexFunc(acks, func(a record.Ack) bool { return a.Node == name })
		if i < 0 || isAcked && !c.isSafe || !c.covers(acks[i], shard) {
			continue
		}
		holders = append(holders, name)
		isAcked = c.state.AreEnoughCopies(replicas, holders)
		if node, _ := c.state.Node(name); WorksFor(r, node) {
			disks.Add(name, c.outlook == custody.OnTwo)
		}
	}
	c.isSafe = c.isSafe && disks.AreSafe()
	return isAcked
}

// covers reports whether the present incarnation of a node signed an ack for a run with the shard's piece in it.
func (c *ackChecker) covers(a record.Ack, shard int) bool {
	if len(a.Shards) == 0 {
		a.Shards = []int{shard}
	}
	node, known := c.state.Node(a.Node)
	if !known || a.Incarnation != node.Incarnation || len(node.AckKey) != ed25519.PublicKeySize {
		return false
	}
	if len(a.Signature) != ed25519.SignatureSize ||
		len(a.Shards) > record.MaxRunPieces || !slices.Contains(a.Shards, shard) {
		return false
	}
	key := fmt.Sprintf("%s %v %s", a.Node, a.Shards, a.Signature)
	if c.isValid[key] {
		return true
	}
	var run []record.Acked
	for _, shard := range a.Shards {
		if shard < 0 || shard >= len(c.claimed) {
			return false
		}
		run = append(run, c.claimed[shard])
	}
	c.isValid[key] = ed25519.Verify(node.AckKey, a.Message(run), a.Signature)
	return c.isValid[key]
}
