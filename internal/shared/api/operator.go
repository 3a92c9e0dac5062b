package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The calls about operators' orders, and their messages.

// OrdersPerPage bounds one answer about the chain of orders.
const OrdersPerPage = 200

// Outcome is the answer to an operator's order.
type Outcome struct {
	// Revision is one at which the ledger has the change.
	Revision int64 `json:"revision"`
	// NextRound is the first round that the order applies to. Repeating an order does not change it.
	NextRound round.Number `json:"next_round"`
	// Warning is set while rounds cannot go on without another order.
	Warning string `json:"warning,omitempty"`
	// Waiting says why a node has not been removed yet, or why new terms do not apply yet.
	Waiting string `json:"waiting,omitempty"`
	// Witnesses is how many nodes must carry the order out, by this node's word.
	Witnesses int `json:"witnesses,omitempty"`
	// Models names the added models, in the answer to an order of the first.
	Models []string `json:"models,omitempty"`
}

// Overview asks for the node's overview of the cluster.
func (c *Conn) Overview(ctx context.Context) (*Overview, error) {
	return getLarge[Overview](ctx, c, "/v1/overview")
}

// Order asks where the chain of orders ends, signs the next order and gives it. If
// the chain or the rounds move on in between, it fails with Unavailable, and may be repeated.
func (c *Conn) Order(ctx context.Context, operator round.Signer, what policy.Instruction) (*Outcome, error) {
	// An opening names its round, so it does no harm if it is signed for an old tip. It is then only refused.
	if what.Open != 0 {
		tip, err := callFor[policy.Tip](ctx, c, http.MethodGet, "/v1/orders/tip?stale=1", nil)
		if err != nil {
			return nil, err
		}
		if outcome, err := c.OrderAt(ctx, *tip, operator, what); !refusal.Is(err, refusal.Unavailable) {
			return outcome, err
		}
	}
	tip, err := c.Tip(ctx)
	if err != nil {
		return nil, err
	}
	return c.OrderAt(ctx, *tip, operator, what)
}

// CheckedTip is Tip, but the node refuses a ledger whose rounds are not borne out by signatures and its own memory.
func (c *Conn) CheckedTip(ctx context.Context) (*policy.Tip, error) {
	return callFor[policy.Tip](ctx, c, http.MethodGet, "/v1/orders/tip?checked=1", nil)
}

// TipToAbandon is Tip, but the node first puts back the rounds whose publication the ledger has lost. It refuses if
// round n has published.
func (c *Conn) TipToAbandon(ctx context.Context, n round.Number) (*policy.Tip, error) {
	return callFor[policy.Tip](ctx, c, http.MethodPost, fmt.Sprintf("/v1/orders/tip?abandon=%d", n), nil)
}

// TipToRevert is CheckedTip, but the node first puts those rounds back too.
func (c *Conn) TipToRevert(ctx context.Context) (*policy.Tip, error) {
	return callFor[policy.Tip](ctx, c, http.MethodPost, "/v1/orders/tip?checked=1", nil)
}

// ProvenTip is Tip, but leaves out the rounds for which CheckedTip would refuse a ledger.
func (c *Conn) ProvenTip(ctx context.Context) (*policy.Tip, error) {
	return callFor[policy.Tip](ctx, c, http.MethodGet, "/v1/orders/tip?proven=1", nil)
}

// Tip asks where the chain of orders ends, and how far the rounds have come.
func (c *Conn) Tip(ctx context.Context) (*policy.Tip, error) {
	return callFor[policy.Tip](ctx, c, http.MethodGet, "/v1/orders/tip", nil)
}

// OrderAt is Order for a caller who has the tip already.
func (c *Conn) OrderAt(
	ctx context.Context, tip policy.Tip, operator round.Signer, what policy.Instruction,
) (*Outcome, error) {
	order, err := tip.Sign(operator, time.Now(), what)
	if err != nil {
		return nil, err
	}
	return c.Give(ctx, order)
}

// Give sends a signed order. A node that has it in the chain already only confirms that.
func (c *Conn) Give(ctx context.Context, order *policy.SignedOrder) (*Outcome, error) {
	path := "/v1/orders"
	if ctx.Value(ifEmptyKey{}) == c.Model {
		path += "?if_empty=1"
	}
	return callFor[Outcome](ctx, c, http.MethodPost, path, order)
}

type ifEmptyKey struct{}

// RevokingIfEmpty returns a context under which a revocation is refused if one model's open round has an entry.
// That is no part of the signed order, since it only guards against a race, and every bank must be able to read those.
func RevokingIfEmpty(ctx context.Context, model string) context.Context {
	return context.WithValue(ctx, ifEmptyKey{}, model)
}

// Preview is the answer to an instruction that is only checked.
type Preview struct {
	// Order says in words what it would do, or is empty if things are as it asks.
	Order string `json:"order"`
	// NeedsApproval says that it would only be proposed, since it takes two operators.
	NeedsApproval bool `json:"needs_approval,omitempty"`
	// IsNeeded says that the round under way could never publish after the revocation, even if it has no receipt yet.
	IsNeeded bool `json:"is_needed,omitempty"`
	// Strands counts the receipts of such a round.
	Strands int `json:"strands,omitempty"`
}

// Preview has a node check an instruction. Nothing is signed, so nothing can come of it.
func (c *Conn) Preview(ctx context.Context, what policy.Instruction) (*Preview, error) {
	return callFor[Preview](ctx, c, http.MethodPost, "/v1/orders/preview", what)
}

// Orders asks for a page of the chain, skipping the first after orders.
func (c *Conn) Orders(ctx context.Context, after int) ([]*policy.SignedOrder, error) {
	return c.getOrders(ctx, fmt.Sprintf("/v1/orders?after=%d", after))
}

// Snapshot asks for the settings, the roster, the revocations and the retained rounds.
func (c *Conn) Snapshot(ctx context.Context) (*policy.Snapshot, error) {
	return getLarge[policy.Snapshot](ctx, c, "/v1/ledger")
}

// CheckedSnapshot is Snapshot, with the checks of CheckedTip. The node also refuses a ledger that lacks a record.
func (c *Conn) CheckedSnapshot(ctx context.Context) (*policy.Snapshot, error) {
	return getLarge[policy.Snapshot](ctx, c, "/v1/ledger?checked=1")
}

// HandOver has a node tell the others what it has witnessed, if a revocation would bar it.
func (c *Conn) HandOver(ctx context.Context, r round.Revocation) error {
	return c.Call(ctx, http.MethodPost, "/v1/handover", r, nil)
}

// Reread tells a node to read all its files of one model again.
func (c *Conn) Reread(ctx context.Context) error {
	return c.Call(ctx, http.MethodPost, "/v1/reread", nil, nil)
}

// Consents asks for the banks' signatures that the node has kept of round n.
func (c *Conn) Consents(ctx context.Context, n round.Number) ([]byte, error) {
	return c.get(ctx, fmt.Sprintf("/v1/rounds/%d/consents", n), nil)
}
