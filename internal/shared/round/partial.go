package round

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// PartialSum describes an immutable file: the sum of one shard over the first
// receipts of one group. It lets a replica hold those updates without holding
// their pieces.
type PartialSum struct {
	Shard int `json:"shard"`
	// Receipts is how many receipts it covers, and Entries is their HashEntries.
	Receipts int  `json:"receipts"`
	Entries  Hash `json:"entries"`
	// Hash and Fingerprint are those of the file.
	Hash        Hash                `json:"hash"`
	Fingerprint residue.Fingerprint `json:"fingerprint"`
}

// Rules names all that a replica checks a receipt against, of a round's record: the
// key, the terms, the previous round and the number of shards. It never changes unless a node lies.
func (r *Round) Rules() Hash {
	b := binary.BigEndian.AppendUint64(r.Terms().appendTo(nil), uint64(r.Previous))
	return HashOf(slices.Concat(r.Key.ID[:], binary.BigEndian.AppendUint32(b, uint32(len(r.Placement)))))
}

// HashEntries names a list of receipts that passed under some Rules. A node in another
// group never sees those receipts, and knows only from this name that their banks
// agreed to the terms that it is about to vouch for.
func HashEntries(rules Hash, entries []Entry) Hash {
	buf := rules[:]
	for _, e := range entries {
		buf = e.appendTo(buf)
	}
	return HashOf(buf)
}

// PartialReport is a node's word that some partial sums are right and were
// durable on its disk. It made each of them itself, or copied one that two
// other nodes had reported.
//
// Reports are never replaced, and outlive their node's incarnation. A sum stays
// right when the disks that made it are lost, and whoever has a copy must still
// be able to show that two nodes agreed on it.
type PartialReport struct {
	Round Number       `json:"round"`
	Group int          `json:"group"`
	Node  NodeName     `json:"node"`
	Sums  []PartialSum `json:"sums"`
	// Final says that these sums cover a closed group, and that other groups' nodes need to hear of them.
	Final     bool               `json:"final,omitempty"`
	Signature identity.Signature `json:"signature,omitzero"`
}

const purposePartialSums = "partial sums"

// partialMessage is what a node signs. It says how the node saw the round, so that a
// report is of no use in another federation, or under a forged record of the round.
func (s *State) partialMessage(report PartialReport) []byte {
	report.Signature = identity.Signature{}
	fields := []any{s.Genesis, report}
	if r := s.Rounds[report.Round]; r != nil {
		fields = append(fields, r.Key.ID, r.Terms(), len(r.Groups), len(r.Placement))
	}
	encoded, _ := json.Marshal(fields) // plain numbers and names always encode
	return encoded
}

// SignerOf refuses a report unless the node that it names has signed it. The answer never changes.
func (s *State) SignerOf(report *PartialReport) (identity.Signer, error) {
	return s.signingNode(report.Node, purposePartialSums, s.partialMessage(*report), report.Signature)
}

// counts reports whether the certificate that signed a report may still vouch. That is judged
// at each use, and not when the report is read, so that a node which has watched the ledger all
// along agrees with one that has just started. It reads the clock because a node could backdate
// any time in the ledger.
func (s *State) counts(h PartialHolder) bool { return s.checkMayVouch(h.Signer, time.Now()) == nil }

// ReportPartials signs and records those of a node's sums that the ledger still needs to hear of.
func (s *State) ReportPartials(id GroupID, node NodeName, sums []PartialSum, signer Signer, now time.Time) (change *Change, err error) {
	report := s.NewPartialReport(id, node, sums)
	if report == nil {
		return nil, nil
	}
	message := s.partialMessage(*report)
	if report.Signature, err = signer.Sign(purposePartialSums, message); err != nil {
		return nil, err
	}
	// A report does not count if its certificate has expired or been revoked, so the
	// node would write a new one again and again.
	if err := s.CheckSignedByNode(node, purposePartialSums, message, report.Signature, now); err != nil {
		return nil, err
	}
	return &Change{Partial: report}, nil
}

// PartialHolder is one sum of one report.
type PartialHolder struct {
	PartialSum
	Report *PartialReport
	Signer identity.Signer
}

// AddPartialReport extends a snapshot that nobody else has seen yet.
func (s *State) AddPartialReport(report *PartialReport, by identity.Signer) {
	id := GroupID{report.Round, report.Group}
	g := s.Groups[id]
	g.Holders = clone(g.Holders)
	for _, sum := range report.Sums {
		// Older snapshots share this memory, and never look past their own length.
		g.Holders[sum.Shard] = append(g.Holders[sum.Shard], PartialHolder{sum, report, by})
	}
	s.Groups[id] = g
}

func clone[K comparable, V any](m map[K]V) map[K]V {
	c := make(map[K]V, len(m))
	maps.Copy(c, m)
	return c
}

func (s *State) partialHolders(id GroupShard) []PartialHolder {
	return s.Groups[id.GroupID].Holders[id.Shard]
}

// HoldersOf returns the different nodes that have reported a partial sum, the
// earliest first.
func (s *State) HoldersOf(id GroupShard, sum PartialSum) []NodeName {
	var nodes []NodeName
	for _, h := range s.partialHolders(id) {
		if h.PartialSum == sum && !slices.Contains(nodes, h.Report.Node) && s.counts(h) {
			nodes = append(nodes, h.Report.Node)
		}
	}
	return nodes
}

// AgreedSums returns the partial sums of a shard that cover at least some
// number of receipts and that two different nodes have reported, the newest
// first. One node's word is never enough: a fingerprint catches accidents, but a
// node that lies could match it.
func (s *State) AgreedSums(id GroupShard, leastReceipts int) []PartialSum {
	var agreed []PartialSum
	for _, h := range s.partialHolders(id) {
		if h.Receipts >= leastReceipts && !slices.Contains(agreed, h.PartialSum) && len(s.HoldersOf(id, h.PartialSum)) >= VouchersNeeded {
			agreed = append(agreed, h.PartialSum)
		}
	}
	slices.SortStableFunc(agreed, func(a, b PartialSum) int { return cmp.Compare(b.Receipts, a.Receipts) })
	return agreed
}

// IsReported reports whether any node has a sum of a shard that covers this many receipts.
func (s *State) IsReported(id GroupShard, receipts int) bool {
	return slices.ContainsFunc(s.partialHolders(id), func(h PartialHolder) bool {
		return h.Receipts >= receipts && s.counts(h)
	})
}

// DueSum is how many of a group's receipts its replicas should now have a partial
// sum of. The close is the last checkpoint. Only a view that follows the group can tell, so
// the caller must have had the group's receipts from ReceiptsOf.
func (s *State) DueSum(id GroupID) int {
	if r := s.Rounds[id.Round]; r != nil && r.Phase != Open {
		return len(s.Groups[id].receipts)
	}
	return s.Groups[id].Checkpoint
}

// IsCheckpointAgreed reports whether every shard of a group has an agreed sum for the newest checkpoint.
func (s *State) IsCheckpointAgreed(id GroupID) bool {
	due := s.DueSum(id)
	for shard := range s.Rounds[id.Round].Placement {
		if due > 0 && len(s.AgreedSums(GroupShard{id, shard}, due)) == 0 {
			return false
		}
	}
	return true
}

// Checkpoint asks a group's replicas for a partial sum of its receipts so far.
//
// The record holds no number. It covers the receipts that were committed before
// it, so a replica always learns of a checkpoint before it can fold past it.
func (s *State) Checkpoint(id GroupID) *Change {
	r, g := s.Rounds[id.Round], s.Groups[id]
	if r == nil || r.Phase != Open || !s.Follows(id.Group) || len(g.receipts) == g.Checkpoint {
		return nil
	}
	return &Change{Checkpoint: &id, Summary: s.newSummary(r, id)}
}

// NewPartialReport returns a report of those of a node's sums that the ledger
// still needs to hear of, or nil. The sums must all be final, or none of them.
func (s *State) NewPartialReport(id GroupID, node NodeName, sums []PartialSum) *PartialReport {
	r := s.Rounds[id.Round]
	if r == nil || r.Phase == Retired || !s.Follows(id.Group) || len(sums) == 0 {
		return nil
	}
	report := &PartialReport{Round: id.Round, Group: id.Group, Node: node}
	report.Final = len(r.Groups) > 1 && r.Phase != Open && sums[0].Receipts == s.DueSum(id)
	for _, sum := range sums {
		if !slices.ContainsFunc(s.partialHolders(GroupShard{id, sum.Shard}), func(h PartialHolder) bool {
			return h.PartialSum == sum && h.Report.Node == node && (h.Report.Final || !report.Final) && s.counts(h)
		}) {
			report.Sums = append(report.Sums, sum)
		}
	}
	if len(report.Sums) == 0 {
		return nil
	}
	return report
}
