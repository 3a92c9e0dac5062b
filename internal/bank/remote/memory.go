package remote

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A kit names the nodes of the day on which it was dealt, and in time all of them may be
// replaced. So a bank remembers the lists of nodes that it is given.
//
// A list is not signed, and the node that gives it may lie. The bank therefore keeps the
// lists of several nodes, of which each can replace only its own, and still tries its kit first.
const (
	maxListings = 3
	// maxListed bounds the time that a false list can waste.
	maxListed = 16
)

// Listing is the nodes that were up according to one node.
type Listing struct {
	From  round.NodeName `json:"from"`
	Nodes []api.Address  `json:"nodes"`
}

// Memory keeps listings between runs, newest first. Any node can give a new one, so
// failures are not reported: Load returns nothing, and Store does nothing.
type Memory interface {
	Load() []Listing
	Store([]Listing)
}

// UseMemory has the cluster fall back on the nodes in memory, and keep those that it hears
// of there. Call it before the first call on the cluster.
func (c *Cluster) UseMemory(memory Memory) {
	c.memory = memory
	listings := memory.Load()
	for _, listing := range listings {
		c.nodes.addFallbacks(listing.Nodes)
	}
	group := agreedGroup(listings)
	c.nodes.prefer(func(name round.NodeName) bool {
		return slices.ContainsFunc(group, func(a api.Address) bool { return a.Name == name })
	})
}

// agreedGroup returns the nodes that served the bank last, if two nodes have named the
// same ones. Asking those first saves a handshake with a node of another group. One
// node's word is not enough, or a node that lies could have the bank always ask it first.
func agreedGroup(listings []Listing) []api.Address {
	for i, listing := range listings {
		agrees := func(other Listing) bool { return slices.Equal(other.Nodes, listing.Nodes) }
		// A list that was cut short would send every bank to the same few nodes.
		if len(listing.Nodes) < maxListed && slices.ContainsFunc(listings[i+1:], agrees) {
			return listing.Nodes
		}
	}
	return nil
}

// Addresses returns the nodes of the kit, and those that have been heard of since.
func (c *Cluster) Addresses() []api.Address { return c.nodes.addresses() }

// learnFrom takes in the list of nodes that one of them has just given.
func (c *Cluster) learnFrom(from round.NodeName, addresses []api.Address) {
	c.nodes.learn(addresses)
	if c.memory == nil {
		return
	}
	up := slices.DeleteFunc(slices.Clone(addresses), func(a api.Address) bool { return a.Down || !isPlausible(a) })
	if from == "" || len(up) == 0 {
		return
	}
	if listings, changed := withListing(c.memory.Load(), Listing{from, up[max(len(up)-maxListed, 0):]}); changed {
		c.memory.Store(listings)
	}
}

// withListing puts a listing first, unless it adds nothing. One that two other nodes have
// already given adds nothing, which spares a bank a write to its disk in most runs.
func withListing(listings []Listing, latest Listing) (_ []Listing, changed bool) {
	agreeing := 0
	for _, l := range listings {
		if slices.Equal(l.Nodes, latest.Nodes) {
			agreeing++
			if agreeing == 2 || l.From == latest.From {
				return listings, false
			}
		}
	}
	others := slices.DeleteFunc(slices.Clone(listings), func(l Listing) bool { return l.From == latest.From })
	return append([]Listing{latest}, others[:min(len(others), maxListings-1)]...), true
}
