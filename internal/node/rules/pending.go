package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// An entry is pending from its commit, when it is on two disks, until its group's mark reaches it. It is then saved.
// One that is on three disks at its commit needs no mark, and is saved as soon as all before it are.
// The saved entries are always the first of their group, and the mark only moves forward.
//
// No witness notes a pending entry, so no bank has a receipt for one, and it may be struck out. To take out a saved
// one is to delete a receipt, which the witnesses prevent. A round closes only when nothing is pending, so the list
// that nodes and key holders sign for never changes. journal/pending-entries.md has the argument.

// Saved is how many of a followed group's first entries are saved.
func (s *State) Saved(id round.GroupID) int {
	if r := s.Rounds[id.Round]; r != nil && r.Phase != round.Open {
		return len(s.groups[id].receipts)
	}
	return s.groups[id].saved
}

// PendingIn returns the entries of a followed group that are not saved.
func (s *State) PendingIn(id round.GroupID) []*record.Receipt {
	return s.groups[id].receipts[s.Saved(id):]
}

// Pending returns those of a round, in the groups that the view follows.
func (s *State) Pending(r *round.Round) (pending []*record.Receipt) {
	for group := range r.Groups {
		if s.Follows(group) {
			pending = append(pending, s.PendingIn(round.GroupID{Round: r.Number, Group: group})...)
		}
	}
	return pending
}

// IsPending is given a receipt of the view, or nil.
func (s *State) IsPending(receipt *record.Receipt) bool {
	return receipt != nil && slices.Contains(s.PendingIn(receipt.GroupID()), receipt)
}

// ApplyMark saves a group's entries up to a bank's, in a [State.Copy] that nobody else has seen yet.
func (s *State) ApplyMark(id round.GroupID, last round.Bank, revision int64) {
	s.EditGroup(id, func(g *Group) {
		g.saved += 1 + slices.Index(g.receipts[g.saved:], s.receipts[id.Round].Of(last))
		g.MarkRevision = revision
		g.saveUnmarked()
	})
}

func (g *Group) saveUnmarked() {
	for g.saved < len(g.receipts) && !g.receipts[g.saved].NeedsMark {
		g.saved++
	}
}

// Word is that of one run of a node: of these shards, its disk has all the entries that it was asked about.
type Word struct {
	Node        round.NodeName
	Incarnation uint64
	Shards      []int
}

// SaveCheckpoint moves a group's mark to its checkpoint, once enough nodes have reported that sum in every shard.
func (s *State) SaveCheckpoint(id round.GroupID) *Change {
	if r := s.Rounds[id.Round]; r != nil {
		return s.Save(id, len(r.Struck), s.groups[id].Checkpoint, nil)
	}
	return nil
}

// SaveAndCheckpoint is SaveCheckpoint, with the next checkpoint in the same step if an entry would still be pending.
func (s *State) SaveAndCheckpoint(id round.GroupID) *Change {
	c, g := s.SaveCheckpoint(id), s.groups[id]
	if c != nil && slices.ContainsFunc(g.receipts[g.Checkpoint:], func(r *record.Receipt) bool { return r.NeedsMark }) {
		c.Checkpoint, c.Summary = &id, s.newSummary(s.Rounds[id.Round], id)
	}
	return c
}

// Save moves a group's mark to so many entries, if the checked sums and some nodes' words put them on enough disks.
// The words were given when the round had so many strikes.
//
// The mark never stops short of a checkpoint. A disk may have entries only in that sum, and nothing can be taken out
// of a sum, so it would be of no use once a later one of them had been struck out.
func (s *State) Save(id round.GroupID, strikes, entries int, words []Word) *Change {
	r, g := s.Rounds[id.Round], s.groups[id]
	if r == nil || len(r.Struck) != strikes || !s.Follows(id.Group) ||
		entries <= s.Saved(id) || entries < g.Checkpoint || entries > len(g.receipts) {
		return nil
	}
	outlook := s.Outlook(r)
	areSafe := func(holdersOfSum func(round.GroupShard) []round.NodeName) bool {
		for shard := range r.Shards() {
			holders := holdersOfSum(round.GroupShard{GroupID: id, Shard: shard})
			for _, word := range words {
				if s.IsSameRun(word.Node, word.Incarnation) && slices.Contains(word.Shards, shard) {
					holders = append(holders, word.Node)
				}
			}
			if !custody.Of(outlook, holders...).AreSafe() {
				return false
			}
		}
		return true
	}
	// This is asked after every report, so the fingerprints are added up only once there are enough disks.
	if !areSafe(func(shard round.GroupShard) []round.NodeName { return s.holdersOfAgreed(shard, entries) }) {
		return nil
	}
	sums, _ := s.CheckedSums(id, entries)
	if !areSafe(func(shard round.GroupShard) []round.NodeName {
		if sums == nil {
			return nil
		}
		return s.holdersOf(shard, sums[shard.Shard])
	}) {
		return nil
	}
	return &Change{Save: g.receipts[entries-1]}
}

// HasMiscountedSums reports whether a round's pending entries wait for a sum that is agreed, and wrong.
func (s *State) HasMiscountedSums(r *round.Round) bool {
	for group := range r.Groups {
		id := round.GroupID{Round: r.Number, Group: group}
		if due := s.groups[id].Checkpoint; due > s.Saved(id) {
			if _, areWrong := s.CheckedSums(id, due); areWrong {
				return true
			}
		}
	}
	return false
}

// Awaited names the replicas for which a mark or the publication waits, in shards that others have reported.
// A standby is not among them until two have, since it copies what they agree on.
func (s *State) Awaited() (names []round.NodeName) {
	r := s.Current()
	if r == nil {
		return nil
	}
	note := func(replicas round.ReplicaSet, holders []round.NodeName) {
		due := replicas[:]
		if len(holders) < round.VouchersNeeded {
			due = due[:round.ActiveReplicas]
		}
		if len(holders) > 0 && !custody.Of(s.Outlook(r), holders...).AreSafe() {
			isHolder := func(name round.NodeName) bool { return slices.Contains(holders, name) }
			names = append(names, slices.DeleteFunc(due, isHolder)...)
		}
	}
	for id, g := range s.groups {
		isWaiting := id.Round == r.Number && id.Group < len(r.Groups) && g.Checkpoint > s.Saved(id)
		for shard := 0; isWaiting && shard < r.Shards(); shard++ {
			id := round.GroupShard{GroupID: id, Shard: shard}
			holders := s.holdersOfAgreed(id, g.Checkpoint)
			for _, h := range s.signedSums(id) {
				if holders == nil && h.Receipts == g.Checkpoint && s.showsDisk(h) {
					holders = append(holders, h.Report.Node)
				}
			}
			note(r.ReplicasOf(id), holders)
		}
	}
	for shard := 0; r.Phase == round.Closed && shard < r.Shards(); shard++ {
		agreed, _ := s.Agreement(r, shard)
		note(r.ResultReplicas[shard], s.holdersOfResult(r, shard, agreed))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// holdersOfResult names the replicas that report a result.
func (s *State) holdersOfResult(r *round.Round, shard int, result round.Result) []round.NodeName {
	replicas := r.ResultReplicas[shard]
	return slices.DeleteFunc(replicas[:], func(name round.NodeName) bool {
		own, isReported := s.CurrentReport(r.Number, name).Results[shard]
		return !isReported || own != result
	})
}

// holdersOfAgreed names the nodes whose disks have an agreed sum of just so many entries.
func (s *State) holdersOfAgreed(id round.GroupShard, entries int) (holders []round.NodeName) {
	for _, sum := range s.AgreedSums(id, entries) {
		if sum.Receipts == entries {
			holders = append(holders, s.holdersOf(id, sum)...)
		}
	}
	return holders
}

// Strike takes out an entry whose pieces are lost, if it is still pending. The round then takes entries again, since it
// may need them for its terms, and the bank may enter anew.
func (s *State) Strike(lost *record.Receipt) *Change {
	r, entry := s.Rounds[lost.Round], s.receipts[lost.Round].Of(lost.Bank)
	if r == nil || !s.Follows(lost.Group) || !s.IsPending(entry) || entry.Revision != lost.Revision {
		return nil
	}
	c := s.edit()
	c.Strike = entry
	edited, index := c.editRound(r), slices.Index(s.groups[entry.GroupID()].receipts, entry)
	edited.Struck = append(slices.Clone(r.Struck), round.Strike{Bank: entry.Bank, Group: entry.Group, Index: index})
	edited.IsClosing, edited.Overdue, edited.Heaviest = false, nil, 0
	return c
}

// isVoid reports whether an entry that is in a reported sum has been struck out since.
func (s *State) isVoid(report *record.PartialReport, sum record.PartialSum) bool {
	r := s.Rounds[report.Round]
	if r == nil || report.Strikes < 0 || report.Strikes >= len(r.Struck) {
		return false
	}
	return slices.ContainsFunc(r.Struck[report.Strikes:], func(strike round.Strike) bool {
		return strike.Group == report.Group && strike.Index < sum.Receipts
	})
}
