package decide

import (
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Departure is a node that an order has taken away in the round under way. It may have been an honest witness.
type Departure struct {
	// IsDrained is set if the operator has only retired it, and so has said nothing against it.
	IsDrained bool
	// HasToldAll is set if it has said what it had witnessed, and could witness no more.
	HasToldAll bool
	// WasLost is its last Peer.IsLost.
	WasLost bool
	// IsSettledByOthers is set if two nodes that have answered await nobody because of it. They pass on what they heard.
	IsSettledByOthers bool
}

// Departures are those of one round. journal/departures.md argues their rules.
type Departures map[round.NodeName]Departure

// WasLarge reports whether the cluster had five nodes or more before some left. A smaller one is left with three,
// which do not bear a liar with a node out of reach anyway.
func (r Roll) WasLarge(d Departures) bool {
	nodes := 1 + len(r)
	for name := range d {
		if _, stays := r[name]; !stays { // It does if only its certificate is revoked.
			nodes++
		}
	}
	return nodes >= round.NodesForDepartures
}

// untold counts those that may have taken some testimony with them, and those of them that are worth a wait.
func (d Departures) untold() (all, unsettled int) {
	for _, gone := range d {
		if gone.HasToldAll {
			continue
		}
		all++
		if !gone.WasLost && !gone.IsSettledByOthers {
			unsettled++
		}
	}
	return all, unsettled
}

// Awaited returns the nodes that must not be passed over, since each may be the last witness of something.
// A node that was lost before it left would have been passed over anyway, so its leaving makes nobody wait.
func (r Roll) Awaited(d Departures) []round.NodeName {
	if _, unsettled := d.untold(); unsettled == 0 {
		return nil
	}
	var awaited []round.NodeName
	for _, name := range slices.Sorted(maps.Keys(r)) {
		p := r[name]
		_, hasLeft := d[name]
		isHeard := p.HasTestified || p.HasAnswered && !p.IsInDoubt
		if !hasLeft && !isHeard && !p.IsGone {
			awaited = append(awaited, name)
		}
	}
	return awaited
}

// IsHeeded reports whether what a node held against the round still counts, now that it has left. If it alone has
// left and it spoke the truth, another witness will say the same. If two have, that witness may be the other.
func (d Departures) IsHeeded(name round.NodeName) bool {
	gone, hasLeft := d[name]
	untold, _ := d.untold()
	return hasLeft && (gone.IsDrained || untold > 1)
}
