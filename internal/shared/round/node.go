package round

import (
	"cmp"
	"crypto/ed25519"
)

// Node is the ledger's record of one aggregator.
type Node struct {
	Name NodeName `json:"name"`
	Zone string   `json:"zone,omitempty"`
	// URL is where banks reach the node, and PeerURL where other nodes do.
	URL     string `json:"url"`
	PeerURL string `json:"peer_url"`
	// LedgerClientURL and LedgerPeerURL are its addresses as a voter.
	LedgerClientURL string `json:"ledger_client_url,omitempty"`
	LedgerPeerURL   string `json:"ledger_peer_url,omitempty"`
	// Incarnation rises at every start, and AckKey changes with it.
	Incarnation uint64            `json:"incarnation,omitempty"`
	AckKey      ed25519.PublicKey `json:"ack_key,omitempty"`
	// Down is set and cleared by other nodes. Draining is the
	// operator's. Either way the node's shards move, if they can.
	Down     bool `json:"down,omitempty"`
	Draining bool `json:"draining,omitempty"`
	// Full goes with Down, if all that the node lacks is room. It still serves what it has, so retired rounds stay on it.
	Full bool `json:"full,omitempty"`
	// Slow is set and cleared by other nodes. Rounds that are under way move off the node.
	Slow bool `json:"slow,omitempty"`
	// Quiet is set within a second for a node that other nodes find away, and has the same effect. QuietAt is when it
	// was last set, in Unix milliseconds, and Lapses counts the times that have followed each other closely.
	Quiet   bool  `json:"quiet,omitempty"`
	QuietAt int64 `json:"quiet_at,omitempty"`
	Lapses  int   `json:"lapses,omitempty"`
	// Votes is set by a voter. Voters are spread over the groups of banks, and in a large cluster get none.
	Votes bool `json:"votes,omitempty"`
	// Speed is how much work it can do, where UsualSpeed is the nodes' mean. It is 0 until that has been measured.
	Speed int `json:"speed,omitempty"`
	// DrainOrder is the sequence number of the order that last began to drain it.
	DrainOrder uint64 `json:"drain_order,omitempty"`
}

// UsualSpeed is that of an ordinary node.
const UsualSpeed = 100

// RelativeSpeed is 1 for an ordinary node. Its bounds leave the slowest some work, by which to measure it again.
func (n Node) RelativeSpeed() float64 {
	return min(max(float64(cmp.Or(n.Speed, UsualSpeed))/UsualSpeed, 0.25), 2.5)
}

// Usable reports whether the node may be given shards.
func (n Node) Usable() bool { return !n.Down && !n.Draining }

// KeepsResults reports whether the node's shards of retired rounds stay where they are.
func (n Node) KeepsResults() bool { return (!n.Down || n.Full) && !n.Draining }

// Holding is one incarnation's word on what is durable on its disk. It names
// what it has, not what it lacks, so an old one can only delay a removal.
type Holding struct {
	Incarnation uint64 `json:"incarnation"`
	// Finished lists the rounds of which it has every file that it should, each with the revision of
	// the round's record that it went by. Its partial sums cover every receipt up to that revision.
	Finished map[Number]int64 `json:"finished"`
	// The list of usable nodes decides which manifests a node must keep. ManifestsCompleteFor
	// is the list for which this node has them all, or nil if it lacks one.
	ManifestsCompleteFor []NodeName `json:"manifests_complete_for"`
	// RereadFor is an order to drain. It has since read its manifests, and the files of Finished.
	RereadFor uint64 `json:"reread_for"`
	// Unreadable, if not 0, explains an empty ManifestsCompleteFor: this round's manifest has rotted.
	Unreadable Number `json:"unreadable,omitempty"`
	// IsCollecting is set while it has yet to hear what a draining node has witnessed.
	IsCollecting bool `json:"is_collecting,omitempty"`
	// Snapshot, if not empty, says why the drain of RereadFor must wait for this node's snapshot of the base.
	Snapshot string `json:"snapshot,omitempty"`
}

// TakesWork reports whether the node should be given shards of a round that is under way.
func (n Node) TakesWork() bool { return n.Usable() && !n.IsShunned() }

// IsShunned reports whether other nodes have marked it in any way, so that it is asked last and nobody waits for it.
func (n Node) IsShunned() bool { return n.Down || n.Slow || n.Quiet }

// Loss says that no node has a sound copy of some file of each round from First to Last.
type Loss struct {
	First Number `json:"first"`
	Last  Number `json:"last"`
	// Files is the kind of file: LostResults, LostManifest or LostConsents.
	Files string `json:"files"`
}

// The kinds of file that can be lost.
const (
	LostResults  = "results"
	LostManifest = "manifests"
	LostConsents = "consents"
)
