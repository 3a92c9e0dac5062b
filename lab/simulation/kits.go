package simulation

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// addressBook is what one bank has on its disk of where the nodes are. It is the bank's
// remote.Memory, whose methods are called without the world's lock.
type addressBook struct {
	w        *world
	kit      []api.Address
	listings []remote.Listing
}

func (b *addressBook) Load() []remote.Listing {
	b.w.mu.Lock()
	defer b.w.mu.Unlock()
	return b.listings
}

func (b *addressBook) Store(listings []remote.Listing) {
	b.w.mu.Lock()
	defer b.w.mu.Unlock()
	b.listings = listings
}

// addressBook returns a bank's addresses. Its kit names the founding nodes, and it must hear
// of their successors from the cluster. Only if every node that it knows of is gone for good,
// or can lead it nowhere, so that no client could find the cluster, does the operator send it a new list.
func (c client) addressBook() *addressBook {
	book := c.w.addressBooks[c.name]
	if book == nil {
		book = &addressBook{w: c.w, kit: addressesOf(c.w.machines[:c.w.Nodes])}
		c.w.addressBooks[c.name] = book
	}
	remains := func(a api.Address) bool { return c.w.leadsToCluster(c.w.machine(a.Name)) }
	switch {
	case slices.ContainsFunc(book.kit, remains):
	case slices.ContainsFunc(book.listings, func(l remote.Listing) bool { return slices.ContainsFunc(l.Nodes, remains) }):
		c.w.note("bank relies on remembered nodes", c.name, "")
	default:
		c.w.note("bank needs a new kit", c.name, "")
		book.kit = addressesOf(c.w.machines)
	}
	return book
}

// leadsToCluster reports whether a bank that knows only m could find a node that works. If m
// has a lasting handicap, it must be able to answer. Only if it is cut off from the ledger may it
// know of no node that is still there.
func (w *world) leadsToCluster(m *machine) bool {
	remains := func(m *machine) bool { return !m.lost && !m.removed }
	switch {
	case !remains(m) || m.handicap == "pause" || m.handicap == "no network":
		return false
	case m.handicap != "no ledger" || m.process == nil:
		return true
	}
	state, _ := m.process.node.View.State()
	return slices.ContainsFunc(state.Nodes, func(n round.Node) bool {
		return n.Name != m.record.Name && remains(w.machine(n.Name))
	})
}

func addressesOf(machines []*machine) (addresses []api.Address) {
	for _, m := range machines {
		addresses = append(addresses, api.Address{Name: m.record.Name, URL: m.record.URL})
	}
	return addresses
}
