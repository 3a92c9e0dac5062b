package round

import (
	"math/rand/v2"
	"slices"
)

// RestoreID tells one restore, or override with a first round, from any other that was given the same round.
// People read it out to each other, so it is a multiple of 97, which a wrong digit or two swapped ones never are.
type RestoreID uint32

const restoreIDStep = 97

// NewRestoreID draws one of ten million.
func NewRestoreID() RestoreID { return restoreIDStep * (1 + rand.N[RestoreID](10_000_000)) }

// IsWellFormed reports whether id can have been drawn, or is 0.
func (id RestoreID) IsWellFormed() bool { return id%restoreIDStep == 0 }

// Address is where banks reach a node.
type Address struct {
	Name NodeName `json:"name"`
	URL  string   `json:"url"`
}

// AddressesOf returns those of some nodes.
func AddressesOf(nodes []Node) (addresses []Address) {
	for _, n := range nodes {
		addresses = append(addresses, Address{n.Name, n.URL})
	}
	return addresses
}

// JoinAddresses returns each address of the lists once.
func JoinAddresses(lists ...[]Address) (all []Address) {
	for _, a := range slices.Concat(lists...) {
		if !slices.Contains(all, a) {
			all = append(all, a)
		}
	}
	return all
}
