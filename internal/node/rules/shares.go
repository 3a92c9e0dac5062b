package rules

import (
	"maps"
	"math"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// A node's word for its speed counts only within this factor of the middle node's.
	believedFactor = 3
	// A speed is worth a change of the head by itself if it is off by this factor. If none is, only half of each
	// difference is believed, since a virtual machine's speed wavers by a tenth from one measurement to the next.
	newsFactor = 1.3
	// A shard's new replica must first fetch the latest pieces, which does not pay once this part of the banks is in.
	nearlyDone = 0.85
	// A large round's uploads and checkpoints take so long that it would fetch those of about largeBacklog banks.
	// Its shards stay once no more are left, unless less than earlyPart of them are in.
	largeBacklog, earlyPart = 24, 0.25
)

// NoteSpeeds records the speeds that some nodes have measured, in any one unit, and deals the open round's shards
// by them. Those nodes have the same speed in all as before. It returns nil if that would change little.
func (s *State) NoteSpeeds(measured map[round.NodeName]float64) *Change {
	measured = maps.Clone(measured)
	maps.DeleteFunc(measured, func(name round.NodeName, speed float64) bool {
		n, known := s.Node(name)
		return !known || !n.TakesWork() || !(speed > 0)
	})
	if len(measured) < 2 {
		return nil
	}
	sorted := slices.Sorted(maps.Values(measured))
	middle := sorted[(len(sorted)-1)/2]/2 + sorted[len(sorted)/2]/2
	var before, now float64
	for _, n := range s.Nodes {
		if speed, isMeasured := measured[n.Name]; isMeasured {
			measured[n.Name] = min(max(speed/middle, 1.0/believedFactor), believedFactor)
			before, now = before+n.RelativeSpeed(), now+measured[n.Name]
		}
	}
	factors, isNews := make([]float64, len(s.Nodes)), false
	for i, n := range s.Nodes {
		if speed, isMeasured := measured[n.Name]; isMeasured {
			measure := round.Node{Speed: int(math.Ceil(round.UsualSpeed * speed * before / now))}
			factors[i] = measure.RelativeSpeed() / n.RelativeSpeed()
			isNews = isNews || max(factors[i], 1/factors[i]) >= newsFactor
		}
	}
	c := s.edit()
	for i, factor := range factors {
		if !isNews {
			factor = math.Sqrt(factor)
		}
		if factor > 0 {
			c.Head.Nodes[i].Speed = int(math.Round(round.UsualSpeed * s.Nodes[i].RelativeSpeed() * factor))
		}
	}
	if !s.balanceOpenRound(c) && !isNews {
		return nil
	}
	return c
}

// IsHeavy reports whether a round's updates would keep each node at work for some seconds.
func (s *State) IsHeavy() bool {
	const bytesForNode = 512 << 20
	params, err := residue.New(s.Settings.Key.Residue)
	return err == nil && int64(s.banksIn(s.Newest+1))*params.WholeUpdateBytes() >= bytesForNode*int64(len(s.Nodes))
}

// ShareOut deals the open round's shards by the speeds that are recorded. It returns nil if that would change little.
func (s *State) ShareOut() *Change {
	if c := s.edit(); s.balanceOpenRound(c) {
		return c
	}
	return nil
}

// balanceOpenRound adds to c what its speeds mean for the open round, and reports whether any shard moves.
func (s *State) balanceOpenRound(c *Change) bool {
	r := s.Current()
	if r == nil || r.Phase != round.Open || r.IsClosing || s.isTooLateToMove(r) {
		return false
	}
	next := *s
	next.Head = *c.Head
	groups, isBetter := place.Balance(next.headFor(r).Nodes, r)
	if !isBetter {
		return false
	}
	edited := c.editRound(r)
	edited.Former = slices.Clone(r.Former)
	for group, placement := range r.Groups {
		for shard, was := range placement {
			if !groups[group][shard].Has(was.Standby()) && !slices.Contains(edited.Former, was.Standby()) {
				edited.Former = append(edited.Former, was.Standby())
			}
		}
	}
	setGroups(edited, groups)
	return true
}

func (s *State) isTooLateToMove(r *round.Round) bool {
	in, banks := float64(s.ReceiptCount(r)), float64(r.Banks)
	if in > max(banks-largeBacklog, earlyPart*banks) && place.SumBytesPerNode(r) > place.LargeSumBytes {
		return true
	}
	return in > nearlyDone*banks
}

// balanceNewRound deals the shards of a round that has no pieces yet, so that any replica may change.
func balanceNewRound(nodes []round.Node, r *round.Round) {
	for range round.Replicas {
		if groups, isBetter := place.Balance(nodes, r); isBetter {
			setGroups(r, groups)
		}
	}
}

func setGroups(r *round.Round, groups [][]round.ReplicaSet) {
	if r.Groups = groups; len(groups) == 1 {
		r.ResultReplicas = slices.Clone(groups[0])
	}
}
