package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// relist reads the whole ledger again, as a node does after a strike.
func (o *oracle) relist() (*rules.State, error) {
	entries, err := o.w.store.List(o.w.ctx, "")
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(entries, func(a, b ledger.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
	return ledger.Apply(&rules.State{Policy: o.state.Policy}, entries)
}

// checkMarks checks the entries that a mark has just saved. Each must be on enough disks in a form that no
// strike can void: as its piece, or in a sum of saved entries alone. An entry that needs no mark is checked at its
// commit too.
func (o *oracle) checkMarks(n round.Number) {
	h, r := o.history(n), o.state.Rounds[n]
	if r == nil || r.Phase != round.Open {
		return
	}
	var nodes []round.NodeName
	for _, node := range o.state.Nodes {
		nodes = append(nodes, node.Name)
	}
	needed := o.disksNeeded(r)
	for group := range r.Groups {
		id := round.GroupID{Round: n, Group: group}
		saved := o.state.Saved(id)
		entries, _ := o.state.ReceiptsOf(id)
		for index, u := range h.groups[group] {
			if u.isSaved && index >= saved {
				o.w.violate("pending again: %s in round %d", u.header.Bank, n)
			}
			isNew := !entries[index].NeedsMark && u.checkedAt != entries[index].Revision
			u.checkedAt = entries[index].Revision
			for shard, p := range u.pieces {
				if !isNew && (u.isSaved || index >= saved) {
					break
				}
				holders := slices.DeleteFunc(slices.Clone(nodes), func(node round.NodeName) bool {
					return !o.hasForGood(node, o.items[p.Hash], saved)
				})
				if len(holders) < needed {
					o.w.violate("saved too early: shard %d of %s in round %d is on %v", shard, u.header.Bank, n, holders)
				}
			}
			if !u.isSaved && index < saved {
				u.isSaved, u.hasSlack = true, o.w.isHealthy()
				o.w.note("entry saved", "oracle", string(u.header.Bank))
			}
		}
	}
}

// disksNeeded is three, unless only two nodes of a small cluster work.
func (o *oracle) disksNeeded(r *round.Round) int {
	staying, working := 0, 0
	for _, node := range o.state.Nodes {
		if !node.Draining {
			staying++
		}
		if !node.Down && !slices.Contains(r.Cramped, node.Name) {
			working++
		}
	}
	if working < 3 && staying < 5 {
		return 2
	}
	return 3
}

// hasForGood reports whether a node has a piece, or a sum of it and of no more than so many entries.
func (o *oracle) hasForGood(node round.NodeName, piece *item, saved int) bool {
	forms := append([]*item{piece}, o.sumsCovering(piece)[:max(saved+1-piece.receipts, 0)]...)
	return slices.ContainsFunc(forms, func(form *item) bool { return o.promised(form.hash, []round.NodeName{node}) > 0 })
}

// checkHeld checks what a node signs of saved entries, on which their banks take their receipts.
func (o *oracle) checkHeld(n round.Number, asked []api.CopiesQuestion, held *api.Held) {
	for _, q := range asked {
		r, u := o.state.Rounds[n], o.updates[q.Digest]
		if r == nil || r.Phase != round.Open || u == nil || !u.isSaved {
			continue
		}
		for _, shard := range held.Shards {
			piece := o.items[u.pieces[shard].Hash]
			o.checkStatementOutlivesALoss(o.w.machine(held.Node), piece)
			if !o.hasForGood(held.Node, piece, o.state.Saved(piece.place.GroupID)) {
				o.w.violate("false copy: %s signs for shard %d of %s in round %d", held.Node, shard, q.Bank, n)
			}
		}
	}
}

// checkStrike takes the entry that has just been struck out of the round's history, with the sums that included it.
// Its bank comes back later, since the round may need it for its quorum.
func (o *oracle) checkStrike(r *round.Round) {
	h, strike := o.history(r.Number), r.Struck[len(r.Struck)-1]
	entry := h.entries[strike.Bank]
	u := o.updates[entry.Digest]
	if u == nil || u.isSaved || h.closed || o.w.isHealthy() {
		o.w.violate("wrongly struck out: %s in round %d", strike.Bank, r.Number)
		return
	}
	index := slices.Index(h.groups[strike.Group], u)
	later := slices.Clone(h.groups[strike.Group][index+1:])
	h.updates = slices.DeleteFunc(h.updates, func(other *update) bool { return other == u })
	h.groups[strike.Group], h.struck = h.groups[strike.Group][:index], append(h.struck, entry)
	delete(h.entries, strike.Bank)
	for _, p := range u.pieces {
		piece := o.items[p.Hash]
		for _, sum := range o.sumsCovering(piece) {
			sum.receipts = 0
			if len(o.signersOf(sum)) == 0 && o.intact(sum.hash, nil) > 0 {
				o.w.note("sum voided", "oracle", "")
			}
		}
		h.sums[piece.place], piece.receipts = h.sums[piece.place][:index], 0
	}
	for _, other := range later {
		o.expectPartialSums(r, strike.Group, other)
	}
	o.w.note("entry struck", "oracle", string(strike.Bank))
	again := &upload{client: o.w.newClient(string(strike.Bank)), update: u}
	o.w.after(again.upTo(20*time.Second), again.submit)
}
