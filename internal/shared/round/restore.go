package round

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Snapshot is the part of the ledger that outlives a cluster. Receipts of an
// unpublished round are not in it: without their pieces they are of no use.
type Snapshot struct {
	Head       Head         `json:"head"`
	Members    []Member     `json:"members"`
	Revoked    []Revocation `json:"revoked"`
	Gaps       Gaps         `json:"gaps"`
	FormerKeys []KeyID      `json:"former_keys"`
	// Rounds has the published rounds that are retained, oldest first.
	Rounds []*Round `json:"rounds"`
}

// Snapshot returns what a backup keeps of s.
func (s *State) Snapshot() *Snapshot {
	return &Snapshot{
		Head: s.Head, Members: s.Roster(), Gaps: s.Gaps, FormerKeys: s.FormerKeys,
		Revoked: slices.SortedFunc(maps.Keys(s.Revoked), func(a, b Revocation) int { return cmp.Compare(a.String(), b.String()) }),
		Rounds:  slices.DeleteFunc(s.SortedRounds(), func(r *Round) bool { return !r.IsPublished() }),
	}
}

// Past is what a restored cluster starts with, beside its settings and roster.
type Past struct {
	Head       Head         `json:"head"` // its settings and nodes are not used
	Revoked    []Revocation `json:"revoked"`
	Rounds     []*Round     `json:"rounds"`
	Gaps       Gaps         `json:"gaps"`
	FormerKeys []KeyID      `json:"former_keys"`
	Log        []Action     `json:"log"`
}

// maxFirstRound keeps round numbers exact in every language's JSON.
const maxFirstRound Number = 1 << 48

// Restore returns the genesis of a cluster of the given nodes that carries on
// from a snapshot and its log. first, the next round, must be above any that
// the lost cluster ever opened, which the snapshot cannot know: two sums of
// one round would give away their difference.
//
// No round opens until an operator says so, because a revocation or a rotation
// that came after the snapshot has to be made again first.
func (b *Snapshot) Restore(o Order, log []Action, nodes []Node, first Number) (Genesis, error) {
	if first <= b.Head.Newest {
		return Genesis{}, fmt.Errorf("round %d had opened when the backup was made, and more may have since: "+
			"give a first round above any that was ever opened", b.Head.Newest)
	}
	if first > maxFirstRound {
		return Genesis{}, fmt.Errorf("give a first round of at most %d", maxFirstRound)
	}
	if len(nodes) < Replicas {
		return Genesis{}, fmt.Errorf("a cluster needs at least %d nodes, not %d", Replicas, len(nodes))
	}
	for _, n := range nodes {
		if slices.Contains(b.Revoked, Revocation{Role: nodeRole, Name: string(n.Name)}) {
			return Genesis{}, fmt.Errorf("%s was removed or revoked for good: deal kits for nodes with other names", n.Name)
		}
	}
	c := (&State{Head: b.Head}).act(o, "restore a backup whose latest round is %d, and go on from round %d", b.Head.Latest, first)
	if first > b.Head.Latest+1 {
		c.Gaps = append(c.Gaps, Gap{First: b.Head.Latest + 1, Last: first - 1, Reason: "the cluster was restored from a backup that does not have it"})
	}
	c.Head.Newest, c.Head.RestoredAt = first-1, first
	for _, r := range b.Rounds {
		restored := c.editRound(r)
		restored.Phase, restored.Former, restored.Placement = Retired, nil, placeOn(ringOf(nodes), len(r.Results))
	}
	g := Genesis{
		Settings: b.Head.Settings, Members: b.Members, Nodes: nodes,
		Past: &Past{Head: *c.Head, Revoked: b.Revoked, Gaps: slices.Concat(b.Gaps, c.Gaps), FormerKeys: b.FormerKeys, Rounds: c.Rounds, Log: append(slices.Clone(log), *c.Action)},
	}
	g.Settings.Manual = true
	return g, nil
}

// CheckLatest refuses to name the latest round if there is none, or if banks
// may have seen a later one from a cluster that has been lost.
func (h *Head) CheckLatest() error {
	switch {
	case h.Latest < h.RestoredAt:
		return refusal.New(refusal.Unavailable, "the cluster was restored from a backup, so the latest round is unknown until a new one publishes; "+
			"wait for round %d, or fetch an older one by its number", max(h.RestoredAt, h.Newest))
	case h.Latest == 0:
		return refusal.New(refusal.NotPublished, "no round is published yet; wait for the first")
	}
	return nil
}
