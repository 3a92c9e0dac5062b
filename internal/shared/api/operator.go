package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The calls that only operators may make, and their messages.

// Abandon gives the reason for giving up a round.
type Abandon struct {
	Reason string `json:"reason"`
}

// Cap is the highest weight that a bank may declare. 0 suspends it.
type Cap struct {
	Cap *uint64 `json:"cap"`
}

// Draining says whether a node is to be taken out of service.
type Draining struct {
	Draining bool `json:"draining"`
}

// Outcome is the answer to an operator's order.
type Outcome struct {
	// Revision is one at which the ledger has the change.
	Revision int64 `json:"revision"`
	// NextRound is the first round that had not opened.
	NextRound round.Number `json:"next_round"`
	// Warning is set while a quorum is out of reach.
	Warning string `json:"warning,omitempty"`
	// Waiting says why a node has not been removed yet.
	Waiting string `json:"waiting,omitempty"`
}

// Overview asks for the node's overview of the cluster.
func (c *Conn) Overview(ctx context.Context) (*Overview, error) {
	return callFor[Overview](ctx, c, http.MethodGet, "/v1/overview", nil)
}

// OpenRound opens round n now.
func (c *Conn) OpenRound(ctx context.Context, n round.Number) error {
	return c.Call(ctx, http.MethodPost, fmt.Sprintf("/v1/rounds/%d/open", n), nil, nil)
}

// Abandon gives up round n.
func (c *Conn) Abandon(ctx context.Context, n round.Number, reason string) error {
	return c.Call(ctx, http.MethodPost, fmt.Sprintf("/v1/rounds/%d/abandon", n), Abandon{Reason: reason}, nil)
}

// SetCap enrols a bank, changes its cap or, with 0, suspends it.
func (c *Conn) SetCap(ctx context.Context, bank round.Bank, limit uint64) (*Outcome, error) {
	return callFor[Outcome](ctx, c, http.MethodPut, "/v1/banks/"+url.PathEscape(string(bank))+"/cap", Cap{Cap: &limit})
}

// Amend changes settings, or rotates the key.
func (c *Conn) Amend(ctx context.Context, a round.Amendment) (*Outcome, error) {
	return callFor[Outcome](ctx, c, http.MethodPatch, "/v1/settings", a)
}

// Revoke bars a certificate or a holder.
func (c *Conn) Revoke(ctx context.Context, r round.Revocation) (*Outcome, error) {
	return callFor[Outcome](ctx, c, http.MethodPost, "/v1/revocations", r)
}

// SetDraining starts or stops moving a node's shards and vote to others.
func (c *Conn) SetDraining(ctx context.Context, name round.NodeName, draining bool) (*Outcome, error) {
	return callFor[Outcome](ctx, c, http.MethodPut, nodePath(name)+"/draining", Draining{Draining: draining})
}

// Remove removes a draining node, or says what that is waiting for.
func (c *Conn) Remove(ctx context.Context, name round.NodeName) (*Outcome, error) {
	return callFor[Outcome](ctx, c, http.MethodDelete, nodePath(name), nil)
}

func nodePath(name round.NodeName) string { return "/v1/nodes/" + url.PathEscape(string(name)) }

// Snapshot asks for the settings, the roster, the revocations and the retained rounds.
func (c *Conn) Snapshot(ctx context.Context) (*round.Snapshot, error) {
	return callFor[round.Snapshot](ctx, c, http.MethodGet, "/v1/ledger", nil)
}

// Log asks what operators did, oldest first.
func (c *Conn) Log(ctx context.Context) ([]round.Action, error) {
	log, err := callFor[[]round.Action](ctx, c, http.MethodGet, "/v1/log", nil)
	return *log, err
}
