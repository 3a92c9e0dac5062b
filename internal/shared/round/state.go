package round

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// State is one consistent snapshot of the ledger. Nothing in it may be changed.
type State struct {
	Head
	Policy
	// Tampering, if not empty, describes something in the ledger that no honest node would have written.
	Tampering string
	// Revision is the ledger's revision, and HeadRevision that of its last
	// change to the head.
	Revision, HeadRevision int64
	// Rounds has every round that is not yet past retention.
	Rounds map[Number]*Round
	// Receipts, Groups and Reports cover the rounds that are not yet retired.
	// Receipts has only those of the groups in Followed, where nil means all. To learn
	// that a receipt does not exist, ask ReceiptOf or ReceiptsOf, which know the difference.
	Followed []int
	Groups   map[GroupID]Group
	Receipts map[Number]Receipts
	Reports  map[Number]map[NodeName]*Report
	// Complaints cover the retained rounds. ComplaintsAbout checks them.
	Complaints map[Number][]*Complaint
}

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
}

// Gap is a run of round numbers that were used up without publishing.
type Gap struct {
	First  Number `json:"first"`
	Last   Number `json:"last"`
	Reason string `json:"reason"`
}

// Settings apply from the next round to open.
type Settings struct {
	Key    Key `json:"key"`
	Quorum int `json:"quorum"`
	// Deadline is the time from a round's opening to its planned close.
	Deadline time.Duration `json:"deadline_ns"`
	// Cadence is the least time from one opening to the next.
	Cadence time.Duration `json:"cadence_ns,omitempty"`
	// Manual leaves the opening of each round to an operator.
	Manual bool `json:"manual,omitempty"`
	// RetainRounds is how many published aggregates are kept.
	RetainRounds int `json:"retain_rounds,omitempty"`
	// ReplaceAfter is how long a node may be silent before its shards move.
	ReplaceAfter time.Duration `json:"replace_after_ns,omitempty"`
	// GroupBanks is the least number of banks in a group, if a round has several.
	GroupBanks int `json:"group_banks,omitempty"`
	// LowBits is how many low bits of each coefficient a bank needs if it has the last average. 0 is the default.
	LowBits int `json:"low_bits,omitempty"`
}

// Key is all that a server knows of the banks' key: its name and its ring.
type Key struct {
	ID      KeyID           `json:"id"`
	Residue residue.Literal `json:"residue"`
	// Holders is nil if the uploads' keys come from the banks' shared secret.
	Holders *Holders `json:"holders,omitempty"`
}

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
	// Down is set by a neighbour and cleared by the node. Draining is the
	// operator's. Either way the node's shards move, if they can.
	Down     bool `json:"down,omitempty"`
	Draining bool `json:"draining,omitempty"`
	// Slow is set and cleared by other nodes. Rounds that are under way move off the node.
	Slow bool `json:"slow,omitempty"`
	// Votes is set by a voter of a large cluster, which then gets no group of banks.
	Votes bool `json:"votes,omitempty"`
	// DrainOrder is the sequence number of the order that last began to drain it.
	DrainOrder uint64 `json:"drain_order,omitempty"`
}

// Usable reports whether the node may be given shards.
func (n Node) Usable() bool { return !n.Down && !n.Draining }

// Phase is how far a round has come. It only moves forward.
type Phase string

// The phases. An abandoned round has none: it leaves a Gap.
const (
	Open      Phase = "open"      // taking receipts
	Closed    Phase = "closed"    // the bank set is frozen
	Published Phase = "published" // the manifest and the aggregate may be read
	Retired   Phase = "retired"   // published, and its pieces and receipts are deleted
)

// Round is the ledger's record of one round.
type Round struct {
	Number       Number        `json:"number"`
	Phase        Phase         `json:"phase"`
	Key          Key           `json:"key"`
	Quorum       int           `json:"quorum"`
	LargestShare int           `json:"largest_share,omitempty"` // as in Terms
	Banks        int           `json:"banks"`                   // how many may take part
	Deadline     time.Duration `json:"deadline_ns"`
	// LowBits is where each coefficient of the aggregate is cut in two, or 0 if it is not.
	LowBits int `json:"low_bits,omitempty"`
	// The times come from whichever node made the change, and decide nothing.
	OpenedAt    time.Time `json:"opened_at"`
	ClosedAt    time.Time `json:"closed_at,omitzero"`
	PublishedAt time.Time `json:"published_at,omitzero"`
	// Groups has, for each group of banks and each shard, the replicas that take its
	// pieces. The first two sum them, and the third stands by with their partial sums.
	Groups [][]ReplicaSet `json:"groups"`
	// GroupBanks is how many of Banks each group has.
	GroupBanks []int `json:"group_banks"`
	// Placement has, for each shard, the replicas that add the groups' sums and keep
	// the result. With one group they are that group's replicas.
	Placement []ReplicaSet `json:"placement"`
	// Former lists the nodes that have been replaced. They keep what they had.
	Former []NodeName `json:"former,omitempty"`
	// Barred lists those of Banks that have been revoked since the opening.
	Barred []Bank `json:"barred,omitempty"`
	// Previous and PreviousManifest chain this round to the last one published.
	Previous         Number `json:"previous"`
	PreviousManifest Hash   `json:"previous_manifest"`
	// Shortcuts lead further back along that chain.
	Shortcuts []Link `json:"shortcuts,omitempty"`
	// Heaviest is the largest weight that may have been too large a share when it was receipted.
	Heaviest uint64 `json:"heaviest,omitempty"`
	// Orders is how many orders there were at the close.
	Orders uint64 `json:"orders,omitempty"`
	// Salt is set at the close, and kept from banks. They see a hash of all the uploads' digests
	// and fingerprints, and could otherwise test guesses at the others' updates against it.
	Salt Hash `json:"salt,omitzero"`

	// KeySums are set between the close and publication if the key has holders, and go at retirement.
	KeySums []KeySum `json:"key_sums,omitempty"`

	// The rest is set at publication. Vouchers are encoded as in the manifest.
	Vouchers    []byte   `json:"vouchers,omitempty"`
	Results     []Result `json:"results,omitempty"`
	Manifest    Hash     `json:"manifest,omitzero"`
	BanksIn     int      `json:"banks_in,omitempty"`
	TotalWeight uint64   `json:"total_weight,omitempty"`

	// Revision is that of the last change to this record.
	Revision int64 `json:"-"`
	// Params is Key.Residue, checked.
	Params *residue.Params `json:"-"`
}

// IsPublished reports whether the round's results may be read.
func (r *Round) IsPublished() bool { return r.Phase == Published || r.Phase == Retired }

// Shards returns how many shards an update is cut into.
func (r *Round) Shards() int { return len(r.Placement) }

// Span returns the ciphertexts of a shard.
func (r *Round) Span(shard int) Span {
	return SpanOf(shard, len(r.Placement), r.Key.Residue.Ciphertexts)
}

// PieceBytes returns the exact size of a piece of a shard.
func (r *Round) PieceBytes(shard int) int {
	return HeaderBytes + r.Span(shard).Count*r.Params.UploadBytes()
}

// ShardsOf returns the shards whose results a node keeps.
func (r *Round) ShardsOf(node NodeName) []int {
	var shards []int
	for shard, replicas := range r.Placement {
		if replicas.Has(node) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Result names the two files that a shard's fold ends in.
type Result struct {
	// Sum is the hash of the exact weighted sum, kept for audit.
	Sum Hash `json:"sum"`
	// Aggregate is the hash of the shrunk sum, which banks download.
	Aggregate Hash `json:"aggregate"`
	// Low and High are the hashes of its low bits and of the rest, if the round has LowBits.
	// They are not stored, because a node can cut them from the aggregate at any time.
	Low  Hash `json:"low,omitzero"`
	High Hash `json:"high,omitzero"`
	// Fingerprint is recomputed from the stored sum.
	Fingerprint residue.Fingerprint `json:"fingerprint"`
}

// WithAggregate returns r with the hashes of an aggregate and of its two parts.
func (r Result) WithAggregate(aggregate []byte, params *residue.Params, lowBits int) Result {
	r.Aggregate, r.Low, r.High = HashOf(aggregate), Hash{}, Hash{}
	if lowBits > 0 {
		low, high := params.Split(aggregate, lowBits)
		r.Low, r.High = HashOf(low), HashOf(high)
	}
	return r
}

// Report is what one incarnation of a node holds durably of a closed round.
type Report struct {
	Round       Number         `json:"round"`
	Node        NodeName       `json:"node"`
	Incarnation uint64         `json:"incarnation"`
	Results     map[int]Result `json:"results"`
	HasManifest bool           `json:"has_manifest,omitempty"`
	// Consents lists the groups whose banks' signatures the node holds.
	Consents []int `json:"consents,omitempty"`
	// Signature makes the results a Voucher. It is empty if the node does not vouch for them.
	Signature identity.Signature `json:"signature,omitzero"`
	// Revision is that of the report in the ledger, or of the one to replace.
	Revision int64 `json:"-"`
}

// Change is what one transaction does to the ledger. A nil Change does nothing.
type Change struct {
	Head    *Head
	Rounds  []*Round
	Receipt *Receipt
	// Checkpoint names a group whose receipts so far are to be summed.
	Checkpoint *GroupID
	Partial    *PartialReport
	Summary    *GroupSummary
	Report     *Report
	Complaint  *Complaint
	// Orders are added to the chain. FirstOrder is the sequence number of the first.
	Orders     []*SignedOrder
	FirstOrder uint64
	// Retire deletes the receipts and reports of these rounds.
	Retire []Number
	// Drop deletes the records of these rounds, and the complaints about them.
	Drop []Number
}

// edit starts a change with its own copy of the head.
func (s *State) edit() *Change {
	head := s.Head
	head.Nodes = slices.Clone(head.Nodes)
	return &Change{Head: &head}
}

// editRound adds a copy of r to the change.
func (c *Change) editRound(r *Round) *Round {
	edited := *r
	c.Rounds = append(c.Rounds, &edited)
	return &edited
}

// Node returns the record of a node.
func (h *Head) Node(name NodeName) (Node, bool) {
	if i, ok := h.findNode(name); ok {
		return h.Nodes[i], true
	}
	return Node{}, false
}

// Gap returns the gap that round n lies in, if any.
func (s *State) Gap(n Number) (Gap, bool) {
	if s.awaitsResumption() && n > s.Latest && n <= s.Newest {
		return lostInRestore(s.Tip().Moment), true
	}
	return s.Gaps.Of(n)
}

// Gaps is a list of gaps, in order.
type Gaps []Gap

// Of returns the gap that round n lies in, if any.
func (gaps Gaps) Of(n Number) (Gap, bool) {
	i := sort.Search(len(gaps), func(i int) bool { return gaps[i].Last >= n })
	if i < len(gaps) && gaps[i].First <= n {
		return gaps[i], true
	}
	return Gap{}, false
}

// Current returns the round that is open or closed but not published, or nil.
// There is never more than one.
func (s *State) Current() *Round {
	if r := s.Rounds[s.Newest]; r != nil && !r.IsPublished() {
		return r
	}
	return nil
}

// SortedRounds returns the retained rounds, oldest first.
func (s *State) SortedRounds() []*Round {
	rounds := make([]*Round, 0, len(s.Rounds))
	for _, n := range slices.Sorted(maps.Keys(s.Rounds)) {
		rounds = append(rounds, s.Rounds[n])
	}
	return rounds
}
