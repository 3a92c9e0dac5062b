package round

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Snapshot is the part of the ledger that outlives a cluster. Receipts of an
// unpublished round are not in it: without their pieces they are of no use.
type Snapshot struct {
	Head Head `json:"head"`
	// Rounds has the published rounds that are retained, oldest first.
	Rounds []*Round `json:"rounds"`
	// Orders is how far the chain of orders had come.
	Orders Position `json:"orders"`

	// The rest shows operators what those orders add up to. A restore works it out afresh.
	Settings  Settings      `json:"settings"`
	Terms     Terms         `json:"terms"`
	Proposals []Proposal    `json:"proposals,omitempty"`
	Members   []Member      `json:"members"`
	Revoked   []Revocation  `json:"revoked"`
	Gaps      Gaps          `json:"gaps,omitempty"`
	Shape     *OrderedShape `json:"shape,omitempty"`
	Models    []string      `json:"models,omitempty"`
}

// Snapshot returns what a backup keeps of s.
func (s *State) Snapshot() *Snapshot {
	return &Snapshot{
		Head: s.Head, Orders: s.Position(), Settings: s.Settings, Terms: s.Terms, Proposals: s.Proposals, Members: s.Roster(), Gaps: s.Gaps,
		Shape: s.Shape, Models: s.ModelNames(),
		Revoked: slices.SortedFunc(maps.Keys(s.Revoked), func(a, b Revocation) int { return cmp.Compare(a.String(), b.String()) }),
		Rounds:  slices.DeleteFunc(s.SortedRounds(), func(r *Round) bool { return !r.IsPublished() }),
	}
}

// Past is what a restored cluster starts with.
type Past struct {
	Head   Head           `json:"head"` // its nodes are not used
	Rounds []*Round       `json:"rounds"`
	Orders []*SignedOrder `json:"orders"`
	// Models has the same for each added model.
	Models map[string]*Past `json:"models,omitempty"`
}

// maxFirstRound keeps round numbers exact in every language's JSON.
const maxFirstRound Number = 1 << 48

// Restore returns the genesis with which the founders in g carry on from a
// snapshot and its orders. first, the next round, must be above any that the lost
// cluster ever opened, which the snapshot cannot know: two sums of one round would
// give away their difference.
func (b *Snapshot) Restore(g Genesis, v Verifier, orders []*SignedOrder, first Number) (Genesis, error) {
	p, err := g.Policy(v)
	if err != nil {
		return g, err
	}
	return b.RestoreModel(g, p, orders, first)
}

// RestoreModel is Restore for any model, whose policy before its first order is p.
func (b *Snapshot) RestoreModel(g Genesis, p Policy, orders []*SignedOrder, first Number) (Genesis, error) {
	if first <= b.Head.Newest {
		return g, fmt.Errorf("round %d had opened when the backup was made, and more may have since: "+
			"give a first round above any that was ever opened", b.Head.Newest)
	}
	if first > maxFirstRound {
		return g, fmt.Errorf("give a first round of at most %d", maxFirstRound)
	}
	_, err := g.Head()
	if err != nil {
		return g, err
	}
	if p, err = p.With(orders...); err != nil || p.Position() != b.Orders {
		return g, errors.Join(errors.New("the backup's orders are not this federation's, or some are missing: use another backup"), err)
	}
	for _, n := range g.Nodes {
		if p.Revoked.Has(revocationOfNode(n.Name)) {
			return g, fmt.Errorf("%s was removed or revoked for good: deal kits for nodes with other names", n.Name)
		}
	}
	g.Past = &Past{Head: b.Head, Orders: orders}
	g.Past.Head.Newest, g.Past.Head.RestoredAt = first-1, first
	g.Past.Head.NodesAsOf, g.Past.Head.FirstOrders = 0, 0
	for _, r := range b.Rounds {
		restored := *r
		restored.Phase, restored.Former, restored.Placement = Retired, nil, placeOn(ringOf(g.Nodes), len(r.Results))
		restored.Groups, restored.GroupBanks = [][]ReplicaSet{restored.Placement}, []int{r.Banks}
		g.Past.Rounds = append(g.Past.Rounds, &restored)
	}
	return g, nil
}

// awaitsResumption reports whether the cluster was restored, and no operator has
// confirmed that yet. No round opens until one does, because a revocation or a
// rotation that came after the backup has to be made again first.
func (s *State) awaitsResumption() bool { return s.RestoredAt > s.ResumedAt }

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
