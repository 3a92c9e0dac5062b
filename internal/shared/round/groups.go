package round

import (
	"encoding/binary"
	"slices"
)

const (
	// DefaultGroupBanks is the least number of banks that is worth a group. Each
	// further group is one more whole sum to move while every bank waits.
	DefaultGroupBanks = 200
	// MaxGroups keeps a transaction that makes two changes for every group within
	// the 128 operations that etcd allows by default.
	MaxGroups = 50
	// maxBanksInSummary keeps a group's list of banks within one record of the ledger.
	maxBanksInSummary = 10_000
)

// groupCount chooses how many groups a round has.
func groupCount(banks, groupBanks, nodes int) int {
	groups := min(banks/groupBanks, nodes/Replicas, MaxGroups)
	if groups < 2 || banks/groups > maxBanksInSummary {
		return 1
	}
	return groups
}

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

// Group is what a view knows of one group in one round. A node that does not
// follow the group knows only its summary and its final partial sums.
type Group struct {
	// receipts is empty in such a node's view, so it is read through State.ReceiptsOf, which says so.
	receipts []*Receipt
	// Checkpoint is how many receipts the newest checkpoint covers.
	Checkpoint int
	// CheckpointRevision guards the next checkpoint.
	CheckpointRevision int64
	// Holders has, for each shard, every partial sum that a node has reported.
	Holders map[int][]PartialHolder
	Summary GroupSummary
}

// GroupOf returns the group of a bank. It is fixed for the round, so a bank has
// only one place in which it could get a receipt.
func (s *State) GroupOf(r *Round, bank Bank) GroupID {
	return GroupID{r.Number, s.Members[bank].Index % len(r.Groups)}
}

// ReplicasFor returns the nodes that take each of a bank's pieces.
func (s *State) ReplicasFor(r *Round, bank Bank) []ReplicaSet {
	return r.Groups[s.GroupOf(r, bank).Group]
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
	return r.Placement[shard].Has(node) || slices.ContainsFunc(r.Groups, func(g []ReplicaSet) bool { return g[shard].Has(node) })
}

// ShareOf returns how many bytes of one update, and of the aggregate, a node handles
// for a bank of its group when another replica is down.
func (r *Round) ShareOf(node NodeName) (uploadBytes, downloadBytes int) {
	for shard := range r.Placement {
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

// GroupsInUse is the most groups that any round with receipts has. It is at least 1.
func (s *State) GroupsInUse() int {
	groups := 1
	for _, r := range s.Rounds {
		if r.Phase != Retired {
			groups = max(groups, len(r.Groups))
		}
	}
	return groups
}

// Follows reports whether the view has all the records of the group with this
// number, in every round.
func (s *State) Follows(group int) bool {
	return s.Followed == nil || slices.Contains(s.Followed, group)
}

// GroupsFor returns the groups that a node should follow: those that it is a
// replica in. Every node follows a round's only group, and "" follows them all.
func (s *State) GroupsFor(node NodeName) []int {
	isReplica := func(replicas ReplicaSet) bool { return replicas.Has(node) }
	groups := []int{}
	for group := range s.GroupsInUse() {
		wanted := node == "" || s.GroupsInUse() == 1
		for _, r := range s.Rounds {
			if r.Phase == Retired || group >= len(r.Groups) {
				continue
			}
			// A view that has some of a group's receipts keeps up with them, so that it never holds half a list.
			hasBegun := len(s.Groups[GroupID{r.Number, group}].receipts) > 0
			wanted = wanted || hasBegun || len(r.Groups) == 1 || slices.ContainsFunc(r.Groups[group], isReplica)
		}
		if wanted {
			groups = append(groups, group)
		}
	}
	return groups
}

// AddReceipt extends a snapshot that nobody else has seen yet.
func (s *State) AddReceipt(r *Receipt) {
	id := GroupID{r.Round, r.Group}
	g := s.Groups[id]
	g.receipts = append(g.receipts, r)
	s.Groups[id], s.Receipts[r.Round] = g, s.Receipts[r.Round].With(r)
}

// ReceiptsOf returns a group's receipts, in the order of their commits. If the view does
// not follow the group, known is false, and the group may have any number of them.
func (s *State) ReceiptsOf(id GroupID) (receipts []*Receipt, known bool) {
	return s.Groups[id].receipts, s.Follows(id.Group)
}

// ReceiptOf returns a bank's receipt for round n, or nil. That means that the
// ledger has none only if known is true, since the view may not follow the bank's group.
func (s *State) ReceiptOf(n Number, bank Bank) (receipt *Receipt, known bool) {
	r := s.Rounds[n]
	return s.Receipts[n].Of(bank), r == nil || r.Phase == Retired || s.Follows(s.GroupOf(r, bank).Group)
}

// ReceiptCount is how many receipts a round is known to have. It may be too low
// for the groups that the view does not follow, and is never too high.
func (s *State) ReceiptCount(r *Round) int {
	if r.IsPublished() {
		return r.BanksIn
	}
	count := 0
	for group := range r.Groups {
		g := s.Groups[GroupID{r.Number, group}]
		count += max(len(g.receipts), g.Summary.Banks)
	}
	return count
}

// groupWeights sums up a group's receipts, as far as the view knows them.
func (s *State) groupWeights(id GroupID) (w Weights) {
	receipts, known := s.ReceiptsOf(id)
	if !known {
		return s.Groups[id].Summary.Weights
	}
	for _, receipt := range receipts {
		w.Add(receipt.Weight)
	}
	return w
}

// GroupEntries returns the entries of a group of a closed round, in the order
// of their commits, and whether the view has them yet.
func (s *State) GroupEntries(id GroupID) ([]Entry, bool) {
	g := s.Groups[id]
	if !s.Follows(id.Group) {
		return g.Summary.Entries, g.Summary.Final
	}
	return EntriesOf(g.receipts), true
}

// hasAllEntries reports whether every group of a closed round has listed its banks.
// Other nodes can rebuild the manifest only from those lists, so a round waits for
// them even on a node that follows every group.
func (s *State) hasAllEntries(r *Round) bool {
	for group := range r.Groups {
		if len(r.Groups) > 1 && !s.Groups[GroupID{r.Number, group}].Summary.Final {
			return false
		}
	}
	return true
}

// Entries returns the entries of every group of a round that is past AwaitingLists.
func (s *State) Entries(r *Round) (all []Entry) {
	for group := range r.Groups {
		entries, _ := s.GroupEntries(GroupID{r.Number, group})
		all = append(all, entries...)
	}
	return all
}

// EntriesOf returns the entries of some receipts.
func EntriesOf(receipts []*Receipt) []Entry {
	entries := make([]Entry, len(receipts))
	for i, receipt := range receipts {
		entries[i] = receipt.Entry
	}
	return entries
}

// GroupSummary tells the nodes of other groups how many receipts a group has,
// so that any of them can close the round. After the close it also lists them.
// A round with one group has no summaries.
type GroupSummary struct {
	GroupID
	Weights
	// Final is set, and Entries filled in, once the round has closed.
	Final   bool
	Entries []Entry
	// Revision is that of the summary in the ledger, or of the one to replace.
	Revision int64
}

// Summarize announces a group's receipts if the other groups are waiting to hear
// of them: because the group is complete, the round is still open after its
// deadline, or it has closed. Otherwise the next checkpoint announces them.
func (s *State) Summarize(id GroupID, overdue bool) *Change {
	r, g := s.Rounds[id.Round], s.Groups[id]
	if r == nil || r.IsPublished() || !s.Follows(id.Group) {
		return nil
	}
	isAwaited := len(g.receipts) == r.GroupBanks[id.Group] || overdue
	if summary := s.newSummary(r, id); summary != nil && (summary.Final || isAwaited) {
		return &Change{Summary: summary}
	}
	return nil
}

// newSummary returns nil if there is nothing new to say, or nobody to say it to.
func (s *State) newSummary(r *Round, id GroupID) *GroupSummary {
	g := s.Groups[id]
	summary := &GroupSummary{GroupID: id, Weights: Weights{Banks: len(g.receipts)}, Final: r.Phase != Open, Revision: g.Summary.Revision}
	if len(r.Groups) == 1 || g.Summary.Final || !summary.Final && summary.Banks <= g.Summary.Banks {
		return nil
	}
	summary.Weights = s.groupWeights(id)
	if summary.Final {
		summary.Entries = EntriesOf(g.receipts)
	}
	return summary
}

// Bytes encodes the summary for the ledger. It is binary because every node
// reads every group's list while the banks are waiting.
func (g *GroupSummary) Bytes() []byte {
	b := binary.BigEndian.AppendUint64(nil, uint64(g.Round))
	for _, v := range []uint64{uint64(g.Group), uint64(g.Banks), g.Heaviest, g.Total} {
		b = binary.BigEndian.AppendUint64(b, v)
	}
	if !g.Final {
		return b
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(g.Entries)))
	for _, e := range g.Entries {
		b = e.appendTo(b)
	}
	return b
}

// ParseGroupSummary decodes what Bytes wrote.
func ParseGroupSummary(b []byte) (GroupSummary, error) {
	d := &decoder{rest: b}
	g := GroupSummary{GroupID: GroupID{Number(d.uint64()), int(d.uint64())}, Weights: Weights{int(d.uint64()), d.uint64(), d.uint64()}}
	if g.Final = len(d.rest) > 0; g.Final {
		g.Entries = make([]Entry, d.count(minEntryBytes))
		for i := range g.Entries {
			g.Entries[i] = d.entry()
		}
	}
	return g, d.finish("group summary")
}
