package admission

import (
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Round is what admission needs to know of a round.
type Round struct {
	Number   round.Number
	Deadline time.Duration
	// UpdateBytes is the size of one bank's whole upload.
	UpdateBytes int64
	// UploadBytes and DownloadBytes are how much of one update, and of the
	// aggregate, this node is a replica for.
	UploadBytes, DownloadBytes   int
	IsOpen, LacksQuorum, IsSmall bool
	// The rest is about one bank. IsReplica says that some of its pieces are meant for this node,
	// and MayUpload that the round is open and has no receipt of it.
	IsReplica, MayUpload bool
	// Doors are the nodes for which its pieces are meant, unless they are down.
	Doors []round.Node
}

// RoundIn describes round n as a node sees it. A round that the node does not know is empty.
func RoundIn(s *rules.State, n round.Number, self round.NodeName) Round {
	r := s.Rounds[n]
	if r == nil {
		return Round{}
	}
	load := Round{Number: n, Deadline: r.Deadline, UpdateBytes: r.Params.WholeUpdateBytes()}
	load.IsOpen, load.LacksQuorum = r.Phase == round.Open, s.ReceiptCount(r) < r.Quorum
	load.IsSmall = r.IsSmall()
	load.UploadBytes, load.DownloadBytes = r.BytesAt(self)
	return load
}

// UploadIn is RoundIn for one bank's upload.
func UploadIn(s *rules.State, n round.Number, self round.NodeName, bank round.Bank) Round {
	load := RoundIn(s, n, self)
	receipt, _ := s.ReceiptOf(n, bank)
	replicas := ReplicasOf(s, n, bank)
	load.IsReplica, load.MayUpload = slices.Contains(replicas, self), load.IsOpen && receipt == nil
	for _, node := range s.Nodes {
		if !node.Down && slices.Contains(replicas, node.Name) {
			load.Doors = append(load.Doors, node)
		}
	}
	return load
}

// ProgressIn is a [Progress] for one bank.
func ProgressIn(s *rules.State, n round.Number, bank round.Bank) (entries int, isUnderWay bool) {
	r := s.Rounds[n]
	if r == nil || len(r.Groups) == 0 {
		return 0, false
	}
	receipts, _ := s.ReceiptsOf(s.GroupOf(r, bank))
	own, _ := s.ReceiptOf(n, bank)
	return len(receipts), own == nil && r.Phase == round.Open
}

// ReplicasOf names the nodes for which a bank's pieces are meant, without those that only stand by.
func ReplicasOf(s *rules.State, n round.Number, bank round.Bank) (names []round.NodeName) {
	r := s.Rounds[n]
	if r == nil || len(r.Groups) == 0 {
		return nil
	}
	for _, replicas := range s.ReplicasFor(r, bank) {
		names = append(names, replicas.Active()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
