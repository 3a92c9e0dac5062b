package orders

import (
	"cmp"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Revocations tells the embedded ledger who is revoked: by the orders in this node's view, which starts
// from those on its disk, or by what other nodes have shown it. It implements voter.Revocations.
type Revocations struct {
	// MayBeStray keeps the node from passing its own on before it has joined. It is for a disk with orders and no trace
	// of their ledger, whose word counts as an empty disk's anyway. Set it before the voter starts.
	MayBeStray bool

	view *ledger.Ledger
	self string

	mu sync.Mutex
	// heard is by the founding of the cluster that gave the orders, or 0 if that is unknown. A node with an empty disk
	// learns only later which is its own, and a trial's revocations then cease to count.
	heard map[uint64]*hearsay
}

// maxFoundings bounds those that a liar can make up.
const maxFoundings = 8

// hearsay is what other nodes have shown of one founding's revocations.
type hearsay struct {
	notices atomic.Pointer[policy.Notices]
	// shown has the *policy.SignedOrder of each round.Revocation in those.
	shown sync.Map
	// allShown also has the revocations of banks, which are no notices. It keeps each order, by its hash,
	// since a node whose disk is empty learns only later which of them are void. Revocations.mu guards it.
	allShown map[round.Revocation]map[round.Hash]shownOrder
}

type shownOrder struct {
	*policy.Order
	by identity.Identity
}

// passedOn is an order as one node shows it to another.
type passedOn struct {
	*policy.SignedOrder
	Founding uint64 `json:"founding,omitempty,string"`
}

// NewRevocations is for the first model's ledger.
func NewRevocations(view *ledger.Ledger, self string) *Revocations {
	return &Revocations{view: view, self: self, heard: map[uint64]*hearsay{}}
}

func (r *Revocations) isOfAnother(founding uint64) bool {
	own := r.view.OwnFounding.Load()
	return min(own, founding) != 0 && own != founding
}

// believed returns the hearsay that may be of this node's own cluster.
func (r *Revocations) believed() map[uint64]*hearsay {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.heard, func(founding uint64, _ *hearsay) bool { return r.isOfAnother(founding) })
	return maps.Clone(r.heard)
}

func (r *Revocations) hearsayOf(founding uint64) *hearsay {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard[founding] == nil && len(r.heard) >= maxFoundings {
		founding = 0
	}
	if r.heard[founding] == nil {
		r.heard[founding] = &hearsay{allShown: map[round.Revocation]map[round.Hash]shownOrder{}}
		r.heard[founding].notices.Store(new(policy.Notices))
	}
	return r.heard[founding]
}

// Encode also passes on what this node has only been shown. Another may take it for a witness on the strength of that.
func (r *Revocations) Encode() json.RawMessage {
	state, _ := r.view.State()
	if r.MayBeStray && state.HeadRevision == 0 {
		state = new(rules.State)
	}
	var orders []passedOn
	own, resume := r.view.OwnFounding.Load(), lastResume(state.Notices)
	for _, signed := range state.Notices {
		orders = append(orders, passedOn{signed, own})
	}
	for founding, h := range r.believed() {
		for revocation, shown := range h.shown.Range {
			signed := shown.(*policy.SignedOrder)
			if !state.Revoked.Has(revocation.(round.Revocation)) && !givesWay(signed.Peek(), resume) {
				orders = append(orders, passedOn{signed, founding})
			}
		}
	}
	for _, signed := range state.Orders {
		if !strings.Contains(signed.Text, `"revoke"`) {
			continue // This saves decoding every order of a long chain.
		}
		if o := signed.Peek(); o.Revoke != nil && o.Revoke.Role == string(identity.Bank) {
			orders = append(orders, passedOn{signed, own})
		}
	}
	data, _ := json.Marshal(orders) // strings and bytes always encode
	return data
}

// givesWay reports whether an order is from a disk from before a restore, which gave up its orders.
func givesWay(o, resume *policy.Order) bool {
	return resume != nil && o.At.Newest <= resume.At.Newest && o.Time.Before(resume.Time)
}

func (r *Revocations) Count() (n int) {
	state, _ := r.view.State()
	for revocation := range state.Revoked {
		if revocation.Role == string(identity.Node) || revocation.Serial != "" {
			n++
		}
	}
	return n
}

func (r *Revocations) Learn(data json.RawMessage) {
	var orders []passedOn
	if json.Unmarshal(data, &orders) != nil {
		orders = nil
	}
	state, _ := r.view.State()
	fresh, resume := map[uint64][]*policy.SignedOrder{}, lastResume(state.Notices)
	for _, passed := range orders[:min(len(orders), policy.MaxNotices)] {
		if passed.SignedOrder == nil || r.isOfAnother(passed.Founding) {
			continue
		}
		if o := passed.Peek(); !state.Has(o.Sequence(), passed.SignedOrder) && !givesWay(o, resume) {
			fresh[passed.Founding] = append(fresh[passed.Founding], passed.SignedOrder)
		}
	}
	for founding, orders := range fresh {
		r.learn(r.hearsayOf(founding), state, orders)
	}
}

func (r *Revocations) learn(h *hearsay, state *rules.State, fresh []*policy.SignedOrder) {
	notices := policy.RevocationsIn(state.Verifier, state.Revoked, fresh)
	for old := h.notices.Load(); !h.notices.CompareAndSwap(old, new(old.With(notices...))); {
		old = h.notices.Load()
	}
	for _, signed := range fresh {
		for _, n := range policy.RevocationsIn(state.Verifier, state.Revoked, []*policy.SignedOrder{signed}) {
			h.shown.LoadOrStore(*n.Revoked, signed)
		}
		if o, by, err := signed.Open(state.Verifier, state.Revoked); err == nil && o.Revoke != nil {
			r.noteShown(h, signed.Hash(), shownOrder{o, by})
		}
	}
}

// CheckCaughtUp refuses a bank whose revocation this node has been shown, until its own orders reach that place.
// A node with an empty disk would otherwise serve the bank while a liar keeps the order out of the ledger.
// An order that was signed and never filed has its place taken by the next, so it stops nobody for good.
func (r *Revocations) CheckCaughtUp(bank identity.Identity) error {
	state, _ := r.view.State()
	for _, o := range r.shownAgainst(bank) {
		if o.Sequence() > uint64(len(state.Orders)) && !state.Revoked.Bars(o.by) &&
			!givesWay(o.Order, lastResume(state.Notices)) {
			return refusal.New(refusal.Unavailable,
				"%s has been shown an order that revokes %s, and its ledger lacks that; tell the operator",
				r.self, o.Revoke.Canonical())
		}
	}
	return nil
}

func (r *Revocations) shownAgainst(bank identity.Identity) (orders []shownOrder) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, revocation := range []round.Revocation{{Role: string(bank.Role), Name: bank.Name}, {Serial: bank.Serial}} {
		for founding, h := range r.heard {
			if !r.isOfAnother(founding) {
				orders = slices.AppendSeq(orders, maps.Values(h.allShown[revocation]))
			}
		}
	}
	return orders
}

func (r *Revocations) noteShown(h *hearsay, hash round.Hash, o shownOrder) {
	r.mu.Lock()
	defer r.mu.Unlock()
	revocation := o.Revoke.Canonical()
	if h.allShown[revocation] == nil {
		h.allShown[revocation] = map[round.Hash]shownOrder{}
	}
	h.allShown[revocation][hash] = o
}

func lastResume(notices []*policy.SignedOrder) *policy.Order {
	for _, signed := range slices.Backward(notices) {
		if o := signed.Peek(); o.Resume {
			return o
		}
	}
	return nil
}

func (r *Revocations) WereMissed(cert *x509.Certificate, before time.Time) bool {
	earlier := round.Revocations{}
	for _, h := range r.believed() {
		for revocation, signed := range h.shown.Range {
			if signed.(*policy.SignedOrder).Peek().Time.Before(before) {
				earlier[revocation.(round.Revocation)] = round.Moment{}
			}
		}
	}
	state, _ := r.view.State()
	return checkCertificate(earlier, cert) != nil && checkCertificate(state.Revoked, cert) == nil
}

func (r *Revocations) WereKept(cert *x509.Certificate, before time.Time) bool {
	state, _ := r.view.State()
	if checkCertificate(state.Revoked, cert) == nil {
		return false
	}
	earlier := slices.DeleteFunc(slices.Clone(state.Notices), func(signed *policy.SignedOrder) bool {
		return !signed.Peek().Time.Before(before)
	})
	notices := policy.Notices{}.With(policy.RevocationsIn(state.Verifier, nil, earlier)...)
	return checkCertificate(notices.Revoked, cert) != nil
}

func (r *Revocations) HasNode(name string) bool {
	state, _ := r.view.State()
	revocation := round.RevocationOfNode(round.NodeName(name))
	return state.Revoked.Has(revocation) || r.heardRevoked().Has(revocation)
}

// TakeTwoOperators reports whether the right of one operator to act alone is among them.
func (r *Revocations) TakeTwoOperators() bool {
	state, _ := r.view.State()
	return state.Revoked.Has(round.ActingAlone) || r.heardRevoked().Has(round.ActingAlone)
}

func (r *Revocations) heardRevoked() round.Revocations {
	revoked := round.Revocations{}
	for _, h := range r.believed() {
		maps.Copy(revoked, h.notices.Load().Revoked)
	}
	return revoked
}

// Check does not hold others' word against this node itself. See revoked.go for that.
func (r *Revocations) Check(cert *x509.Certificate) error {
	state, _ := r.view.State()
	if id, _ := identity.Of(cert); id.Name == r.self {
		return checkCertificate(state.Revoked, cert)
	}
	return cmp.Or(checkCertificate(state.Revoked, cert), checkCertificate(r.heardRevoked(), cert))
}

func checkCertificate(revoked round.Revocations, cert *x509.Certificate) error {
	id, err := identity.Of(cert)
	if err != nil {
		return fmt.Errorf("a peer's certificate: %w", err)
	}
	return revoked.CheckAt(id, round.AtAnyMoment)
}
