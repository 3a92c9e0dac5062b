package round

import (
	"math/rand/v2"
	"slices"
	"time"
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

// MaxFirstRound is the highest that fits in the ledger's terms, where it makes a restored ledger outrank a lost one.
const MaxFirstRound Number = 1 << 40

// FirstAfter returns a round above any that can have opened in some time since round newest was the newest.
// It has two leading digits at most, since people read it out to each other.
func FirstAfter(newest Number, elapsed time.Duration) Number {
	// A round takes uploads and several commits in turn, which no cluster does in 10 ms. The slack is for wrong clocks.
	const shortestRound, slack = 10 * time.Millisecond, time.Hour
	bound, unit := min(newest, MaxFirstRound)+Number(max(elapsed, 0)/shortestRound+slack/shortestRound), Number(1)
	for bound/unit >= 100 {
		unit *= 10
	}
	return min((bound/unit+1)*unit, MaxFirstRound)
}
