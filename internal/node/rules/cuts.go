package rules

import (
	"cmp"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// AvoidCut is for two zones that are cut from each other. A shard that lies in both needs a replica in a third to pass
// its pieces on. If one has none, the smaller zone sits out the round under way, as cramped nodes do.
func (s *State) AvoidCut(a, b string) *Change {
	r := s.Current()
	if r == nil {
		return nil
	}
	inZone, elsewhere := map[string][]round.NodeName{}, 0
	for _, node := range s.Nodes {
		switch {
		case !node.Usable() || !WorksFor(r, node):
		case node.Zone == a || node.Zone == b:
			inZone[node.Zone] = append(inZone[node.Zone], node.Name)
		default:
			elsewhere++
		}
	}
	isElsewhere := func(name round.NodeName) bool {
		return !slices.Contains(inZone[a], name) && !slices.Contains(inZone[b], name)
	}
	isSplit := func(replicas round.ReplicaSet) bool {
		return slices.ContainsFunc(inZone[a], replicas.Has) && slices.ContainsFunc(inZone[b], replicas.Has) &&
			!slices.ContainsFunc(replicas[:], isElsewhere)
	}
	stays, leaves := a, b
	if cmp.Or(cmp.Compare(len(inZone[a]), len(inZone[b])), cmp.Compare(b, a)) < 0 { // Both sides must choose alike.
		stays, leaves = b, a
	}
	shards := slices.Concat(r.ResultReplicas, slices.Concat(r.Groups...))
	if len(inZone[stays])+elsewhere < round.Replicas || !slices.ContainsFunc(shards, isSplit) {
		return nil
	}
	c := s.edit()
	c.editRound(r).CutOff = slices.Concat(r.CutOff, inZone[leaves])
	return c
}
