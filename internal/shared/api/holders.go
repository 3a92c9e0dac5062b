package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/sketch"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// PollWait is how long a node holds a key holder's poll when it has no call for it.
const PollWait = 2 * time.Second

// Calls is the answer to a key holder's poll.
type Calls struct {
	Calls []holders.Call `json:"calls,omitempty"`
	// Nodes comes with an answer that has no calls. The holder polls every one of them.
	Nodes []Address `json:"nodes,omitempty"`
}

// SketchRequest asks a replica for the sketch of a piece.
type SketchRequest struct {
	Challenge sketch.Challenge `json:"challenge"`
}

// HolderStatus is how a key holder looks from one node.
type HolderStatus struct {
	Name string `json:"name"`
	Away bool   `json:"away,omitempty"`
	// Problem says why it cannot help to unmask the newest round.
	Problem string `json:"problem,omitempty"`
}

// Rejection names a bank that the key holders found cheating.
type Rejection struct {
	Round  round.Number `json:"round"`
	Bank   round.Bank   `json:"bank"`
	Reason string       `json:"reason"`
}

// Poll asks a node for its calls to this key holder. It may wait up to PollWait for some.
func (c *Conn) Poll(ctx context.Context, wait bool) (calls Calls, err error) {
	path := fmt.Sprint("/v1/holder/calls?wait=", wait)
	request := transport.Request{Method: http.MethodGet, Path: path, Quiet: PollWait}
	if err = c.Do(ctx, request, readJSONUpTo(maxMessageBytes, &calls)); err != nil {
		return Calls{}, err
	}
	return calls, nil
}

// Answer gives a node a key holder's answer to one of its calls.
func (c *Conn) Answer(ctx context.Context, a holders.Answer) error {
	return c.Call(ctx, http.MethodPost, "/v1/holder/answers", a, nil)
}

// Sketch asks another node for the sketch of a piece that it holds.
func (c *Conn) Sketch(
	ctx context.Context, n round.Number, shard int, piece round.Hash, r SketchRequest,
) (residues []uint64, err error) {
	err = c.Call(ctx, http.MethodPost,
		fmt.Sprintf("/v1/peer/rounds/%d/shards/%d/sketches/%s", n, shard, piece), r, &residues)
	return residues, err
}
