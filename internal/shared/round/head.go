package round

import (
	"cmp"
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Head is the ledger's central record. Every change but a receipt or a report
// rewrites it, and every change is guarded by it, so a rule never acts on a
// round, a placement or an incarnation that has been superseded. Because it is
// rewritten so often, nothing that grows with the federation's age belongs in it.
type Head struct {
	Nodes []Node `json:"nodes"` // sorted by name
	// NodesAsOf is the revision of the first model's head from which an added model
	// copied Nodes, and FirstOrders is how many orders the first model had then.
	NodesAsOf   int64  `json:"nodes_as_of,omitempty"`
	FirstOrders uint64 `json:"first_orders,omitempty"`
	// Newest is the highest round ever opened.
	Newest Number `json:"newest"`
	// Latest is the highest round ever published, and LatestManifest its hash.
	Latest         Number `json:"latest"`
	LatestManifest Hash   `json:"latest_manifest"`
	// LatestLinks are the links of that manifest. Their number grows only with the logarithm of the round.
	LatestLinks []Link `json:"latest_links,omitempty"`
	// RestoredAt is the first round after the last restore from a backup.
	RestoredAt Number `json:"restored_at,omitempty"`
	// Restore is the id of that restore, in the first model's head. FormerNodes are the nodes
	// of the cluster that was lost, until an operator has made sure of that, and resumed.
	Restore     RestoreID `json:"restore,omitempty"`
	FormerNodes []Address `json:"former_nodes,omitempty"`
	// Founding is a random number that tells two clusters with the same kits apart. Restores and overrides keep it.
	Founding uint64 `json:"founding,omitempty,string"`
	// Stop is set once a node has found that the ledger has gone back.
	Stop *Stop `json:"stop,omitempty"`
	// LostRevocations are orders that a restore has lost, and that banks have shown.
	LostRevocations []LostOrder `json:"lost_revocations,omitempty"`
}

// LostOrder is an operator's signed order that the chain lacks. Its reader must check it.
type LostOrder struct {
	Text      string             `json:"text"`
	Signature identity.Signature `json:"signature"`
}

// Stop is a node's signed word that the ledger has lost writes of a round.
type Stop struct {
	Round     Number             `json:"round"`
	Signature identity.Signature `json:"signature"`
	// Cause is set if it rests on a receipt that a bank has shown.
	Cause *StopCause `json:"cause,omitempty"`
}

// StopCause has a signature of its own, since stops were once signed without it.
type StopCause struct {
	ShownBy   Bank               `json:"shown_by"`
	SignedBy  NodeName           `json:"signed_by"`
	Signature identity.Signature `json:"signature"`
}

// CheckShape refuses a head that no honest node would have written.
func (h *Head) CheckShape() error {
	// Nodes go through every round up to the latest, and with a forged one that might never end.
	if h.Latest > h.Newest {
		return errors.New("its latest round has not opened yet")
	}
	for i := 1; i < len(h.Nodes); i++ {
		if h.Nodes[i-1].Name >= h.Nodes[i].Name {
			return errors.New("its nodes are not in the order of their names")
		}
	}
	return nil
}

// Node returns the record of a node.
func (h *Head) Node(name NodeName) (Node, bool) {
	if i, ok := h.IndexOf(name); ok {
		return h.Nodes[i], true
	}
	return Node{}, false
}

// UsableNodes returns the names of the nodes that may be given shards, sorted.
func (h *Head) UsableNodes() []NodeName {
	var names []NodeName
	for _, n := range h.Nodes {
		if n.Usable() {
			names = append(names, n.Name)
		}
	}
	return names
}

// LastDrain returns the order that began the newest drain under way, or 0. A
// name would not do: a drain can be called off and begun again unobserved.
func (h *Head) LastDrain() (order uint64) {
	for _, n := range h.Nodes {
		if n.Draining {
			order = max(order, n.DrainOrder)
		}
	}
	return order
}

// CheckLatest refuses to name the latest round if there is none, or if banks
// may have seen a later one from a cluster that has been lost.
func (h *Head) CheckLatest() error {
	switch {
	case h.Latest < h.RestoredAt:
		return refusal.New(refusal.Unavailable,
			"the cluster was restored from a backup, or overridden, "+
				"so the latest round is unknown until a new one publishes; "+
				"wait for round %d, or fetch an older one by its number", max(h.RestoredAt, h.Newest))
	case h.Latest == 0:
		return refusal.New(refusal.NotPublished, "no round is published yet; wait for the first")
	}
	return nil
}

// IndexOf returns where a node is in Nodes, or where it would go, and whether it is there.
func (h *Head) IndexOf(name NodeName) (int, bool) {
	return slices.BinarySearchFunc(h.Nodes, name, func(n Node, name NodeName) int { return cmp.Compare(n.Name, name) })
}
