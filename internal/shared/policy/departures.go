package policy

import (
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// departures is what the orders say of nodes that leave. A round needs to know which of its witnesses have.
type departures struct {
	// recent has the revocations that may be of a node, since a round was last given up.
	recent []departure
	// drains has the nodes that are draining, or that left by a drain and were never revoked otherwise.
	drains map[round.NodeName]uint64
}

type departure struct {
	round.Revocation
	// order is its sequence number, and models is how many had been added by then.
	order  uint64
	models int
}

// DrainOrder is the number of the order that began a node's drain, or 0 if that was called off or the node revoked.
// It outlasts the node's removal. Ask the first model's policy.
func (p *Policy) DrainOrder(name round.NodeName) uint64 { return p.departures.drains[name] }

func (p *Policy) setDrainOrder(name round.NodeName, order uint64) {
	drains := map[round.NodeName]uint64{}
	maps.Copy(drains, p.departures.drains)
	drains[name] = order
	p.departures.drains = drains
}

func (p *Policy) noteDeparture(o *Order, r round.Revocation) {
	if r.Role != string(identity.Node) && r.Serial == "" {
		return
	}
	if !p.Revoked.Has(r) {
		p.departures.recent = append(p.departures.recent, departure{r, o.Sequence(), len(p.Models)})
	}
	if p.disownsDrain(o) {
		p.setDrainOrder(round.NodeName(r.Name), 0)
	}
}

// disownsDrain reports whether an order revokes a node that is draining, or has been drained.
func (p *Policy) disownsDrain(o *Order) bool {
	return o.Revoke != nil && o.Revoke.Role == string(identity.Node) && p.DrainOrder(round.NodeName(o.Revoke.Name)) != 0
}

// DeparturesAfter returns the revocations that may be of a node, and that came after so many of this model's orders
// and after the last round that was given up. It includes those that have reached only the first model so far.
func (p *Policy) DeparturesAfter(orders uint64, first *Policy) round.Revocations {
	found := round.Revocations{}
	for _, d := range p.departures.recent {
		if d.order > orders {
			found[d.Revocation] = p.Revoked[d.Revocation]
		}
	}
	for _, d := range first.departures.recent {
		if !p.Revoked.Has(d.Revocation) && slices.Index(first.ModelNames(), p.Model) < d.models {
			found[d.Revocation] = first.Revoked[d.Revocation]
		}
	}
	return found
}
