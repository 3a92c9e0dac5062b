package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// The calls that only nodes may make.

// CopyPiece sends a piece from one replica to another.
func (c *Conn) CopyPiece(
	ctx context.Context, n round.Number, hash round.Hash, place int64, piece []byte,
) (Acks, error) {
	return c.CopyRun(ctx, n, place, []Piece{{Hash: hash, Ciphertexts: piece}})
}

// PeerFile reads a piece or a result that another node holds, by its hash.
func (c *Conn) PeerFile(ctx context.Context, n round.Number, shard int, hash round.Hash, buf []byte) ([]byte, error) {
	return c.getFile(ctx, fmt.Sprintf("/v1/peer/rounds/%d/shards/%d/files/%s", n, shard, hash), buf)
}

// PeerManifest reads a manifest from another node's archive.
func (c *Conn) PeerManifest(ctx context.Context, n round.Number) ([]byte, error) {
	return c.get(ctx, fmt.Sprintf("/v1/peer/rounds/%d/manifest", n), nil)
}

// Health asks another node how it is.
func (c *Conn) Health(ctx context.Context) (*Health, error) {
	return callFor[Health](ctx, c, http.MethodGet, "/v1/peer/health", nil)
}

// TrialBytes is the size of the file in a trial of a node's speed, and the most padding that is sent with it.
const TrialBytes = 2 << 20

// Trial sends padding to another node, which stores a file, reads it back and sends it.
func (c *Conn) Trial(ctx context.Context, padding []byte) error {
	return c.sendPadding(ctx, "/v1/peer/trial", padding, TrialBytes)
}

func (c *Conn) sendPadding(ctx context.Context, path string, padding []byte, answerBytes int64) error {
	r := transport.Request{
		Method: http.MethodPost,
		Path:   path,
		Body:   [][]byte{padding},
		Header: http.Header{"Content-Type": {"application/octet-stream"}},
	}
	return c.Do(ctx, r, func(resp *http.Response) error {
		_, err := io.CopyN(io.Discard, resp.Body, answerBytes)
		return err
	})
}

// Activity asks another node what it has seen of the banks.
func (c *Conn) Activity(ctx context.Context) (*Activity, error) {
	return getLarge[Activity](ctx, c, "/v1/peer/activity")
}

// Holding asks another node what it has whole.
func (c *Conn) Holding(ctx context.Context) (*round.Holding, error) {
	return getLarge[round.Holding](ctx, c, "/v1/peer/holding")
}

// HeldResults asks another node for the hashes of a round's sums and aggregates that are sound on its disk.
// If reread names a shard, the node speaks only of that one, and reads it first.
func (c *Conn) HeldResults(ctx context.Context, n round.Number, reread *int) ([]round.Hash, error) {
	path := fmt.Sprintf("/v1/peer/rounds/%d/results", n)
	if reread != nil {
		path = fmt.Sprintf("/v1/peer/rounds/%d/shards/%d/results", n, *reread)
	}
	held, err := callFor[[]round.Hash](ctx, c, http.MethodGet, path, nil)
	return *held, err
}

// FinalSums asks another node for the hashes of its final partial sums of a shard, by group.
func (c *Conn) FinalSums(ctx context.Context, n round.Number, shard int) (map[int]round.Hash, error) {
	path := fmt.Sprintf("/v1/peer/rounds/%d/shards/%d/finals", n, shard)
	sums, err := callFor[map[int]round.Hash](ctx, c, http.MethodGet, path, nil)
	return *sums, err
}

// Lists has the hashes of the lists of banks of some of a closed round's groups.
type Lists struct {
	Round  round.Number       `json:"round"`
	Groups int                `json:"groups"`
	Hashes map[int]round.Hash `json:"hashes,omitempty"`
}

// Commitment is the last closed round that a node has checked, and may have vouched for.
type Commitment struct {
	Lists
	Statement round.Hash `json:"statement"`
	// By is the certificate of the connection on which it came. The receiver sets it.
	By identity.Identity `json:"-"`
}

// Word is what a node says of itself.
type Word struct {
	// URL is where other nodes reach it.
	URL        string     `json:"url"`
	Commitment Commitment `json:"commitment"`
	// StartedAt is when its process began, in nanoseconds. It only tells processes apart, so the clock may be wrong.
	StartedAt int64 `json:"started_at,omitempty,string"`
	// Lost is the node that it has lost, if there is just one.
	Lost round.NodeName `json:"lost,omitempty"`
	// WordsHeard counts what its process has heard from others, and so puts its own words in order.
	WordsHeard uint64 `json:"words_heard,omitempty"`
}

// Inquiry asks a node for the receipts that it has seen in some groups. That of round 0 only greets it.
type Inquiry struct {
	Word
	About Lists `json:"about"`
	// Orders is the end of the chain, at the node that asks.
	Orders round.Position `json:"orders,omitzero"`
	// IsNewOrder says that it has just carried out the last of them.
	IsNewOrder bool `json:"is_new_order,omitempty"`
	// HasNodeLeft goes with that, if an order has taken a node away in the round under way.
	HasNodeLeft bool `json:"has_node_left,omitempty"`
	// GivenUp is a round that the node is about to call abandoned to a reader.
	GivenUp round.Number `json:"given_up,omitempty"`
	// WantsClearance has the node wait a little until it is free to sign for the round.
	WantsClearance bool `json:"wants_clearance,omitempty"`
	// WantsRoll has the node greet all the others, since one of them may just have stopped.
	WantsRoll bool `json:"wants_roll,omitempty"`
	// Vouched is set by a node that has just signed. It asks for nothing.
	Vouched *Vouched `json:"vouched,omitempty"`
	// WantsHandover is set by a node that has started, has seen another leave, or has damaged notes.
	WantsHandover bool `json:"wants_handover,omitempty"`
	// Draining goes with that. It names the nodes that should confirm no more receipts, though their view may lag.
	Draining []round.NodeName `json:"draining,omitempty"`
	// Handover is set by a node that is about to stop. It then asks for the other's, and for nothing else.
	Handover Handover `json:"handover,omitempty"`
}

// Vouched is a signed report that its node is writing to the ledger.
type Vouched struct {
	Round       round.Number         `json:"round"`
	Incarnation uint64               `json:"incarnation"`
	Results     map[int]round.Result `json:"results"`
	Signature   identity.Signature   `json:"signature"`
	// Replaces is the revision of the node's report before, or 0.
	Replaces int64 `json:"replaces,omitempty"`
}

// Handover is all that a node could be asked, for each model by the hash of its genesis.
type Handover map[string]Seen

// Seen is what a node has witnessed in one model.
type Seen struct {
	Commitment Commitment `json:"commitment"`
	// Over is the last round that it has forgotten.
	Over round.Number `json:"over,omitempty"`
	// Orders is how many it has. They count for nothing after a later restore than that of ResumedAt.
	Orders    uint64       `json:"orders,omitempty"`
	ResumedAt round.Number `json:"resumed_at,omitempty"`
	// Chain is the end of those orders, and SinceRestore is as in a Testimony.
	Chain        round.Position       `json:"chain,omitzero"`
	SinceRestore *policy.SinceRestore `json:"since_restore,omitempty"`
	// DrainOrder is the order, if any, by which it knows that it is draining. It then confirms no more receipts.
	DrainOrder uint64 `json:"drain_order,omitempty"`
	// Receipts has their digests, from the round of its commitment on.
	Receipts map[round.Number]map[round.Bank]round.Hash `json:"receipts,omitempty"`
}

// Clearance says that a node is free to sign a statement: the others have been asked, and none holds anything against it.
type Clearance struct {
	Round     round.Number   `json:"round"`
	Statement round.Hash     `json:"statement"`
	Orders    round.Position `json:"orders"`
}

// Testimony answers an Inquiry.
type Testimony struct {
	Word
	// Receipts has their digests. It leaves out those that the node knows to be in the asker's lists.
	Receipts map[round.Bank]round.Hash `json:"receipts,omitempty"`
	// Hearsay has more of those, by the node that told it of them.
	Hearsay map[round.NodeName]map[round.Bank]round.Hash `json:"hearsay,omitempty"`
	// Settled names the nodes that have left in this round, if it has since heard all that it must.
	Settled []round.NodeName `json:"settled,omitempty"`
	// IsOver says that the node has done with the round, and may have forgotten its receipts.
	IsOver bool `json:"is_over,omitempty"`
	// HasPublished says that the node knows GivenUp to have published, or has told a reader so.
	HasPublished bool `json:"has_published,omitempty"`
	// Conflict names a node that has told this one of a later close than the asker's, or of another for its round.
	Conflict round.NodeName `json:"conflict,omitempty"`
	// IsInDoubt says that the node's notes were damaged, so it may have seen more.
	IsInDoubt bool `json:"is_in_doubt,omitempty"`
	// NextOrder is the order that follows those of the Inquiry, if the node has one.
	NextOrder *policy.SignedOrder `json:"next_order,omitempty"`
	// Chain is the place in the node's own chain after as many orders as the Inquiry has, or its end if that is
	// earlier. ResumedAt is the first round after the last restore that its orders confirm.
	Chain     round.Position `json:"chain,omitzero"`
	ResumedAt round.Number   `json:"resumed_at,omitempty"`
	// SinceRestore says which of its orders no restore that it knows of can have given up.
	SinceRestore *policy.SinceRestore `json:"since_restore,omitempty"`
	// IsOutOfTouch says that the node cannot reach the ledger, so a restore may have given NextOrder up.
	IsOutOfTouch bool `json:"is_out_of_touch,omitempty"`
	// Clearance answers WantsClearance. It is the node's newest, and may be of another round.
	Clearance Clearance `json:"clearance,omitzero"`
	// Handover answers that of an Inquiry.
	Handover Handover `json:"handover,omitempty"`
}

// Testimony asks another node what it has witnessed.
func (c *Conn) Testimony(ctx context.Context, q *Inquiry) (*Testimony, error) {
	body, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	answer, request := new(Testimony), transport.Request{
		Method: http.MethodPost, Path: "/v1/peer/testimony",
		Body: [][]byte{body}, Header: http.Header{"Content-Type": {"application/json"}},
	}
	return answer, c.Do(ctx, request, func(resp *http.Response) error {
		if resp.TLS != nil && len(resp.TLS.PeerCertificates) > 0 {
			answer.Commitment.By, _ = identity.Of(resp.TLS.PeerCertificates[0]) // the handshake has checked it
		}
		return readJSON(answer)(resp)
	})
}
