package api

import (
	"context"
	"net/http"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Finding is what one node has just found by calling another. The zero value says that the other is fit.
type Finding struct {
	// IsAway says that it does no work: it is silent, refuses calls, reports a problem, or its disk has stalled.
	// To be out of touch with the ledger does not count, since load can do that to several nodes at once.
	IsAway bool `json:"is_away,omitempty"`
	// IsUnfit says that it reports a problem, or has not said in time how it is. It may be only busy.
	IsUnfit bool `json:"is_unfit,omitempty"`
	// IsSlow says that it moves bytes far more slowly than other nodes with the same work.
	IsSlow bool `json:"is_slow,omitempty"`
	// IsFull says that its problem is only a lack of room.
	IsFull bool `json:"is_full,omitempty"`
	// Why is for the log.
	Why string `json:"why,omitempty"`
}

// Opinion has a node's findings. It leaves out the nodes that it cannot judge.
type Opinion struct {
	Findings map[round.NodeName]Finding `json:"findings"`
}

// Opinion has a node call some others, and say how it finds them.
func (c *Conn) Opinion(ctx context.Context, about []round.NodeName) (*Opinion, error) {
	return callFor[Opinion](ctx, c, http.MethodPost, "/v1/peer/opinion", about)
}

// EchoBytes is the most that an echo has, in each direction.
const EchoBytes = 128 << 10

// Echo sends a node some padding, and has it send as much back. It times the link alone, which a trial does not.
func (c *Conn) Echo(ctx context.Context, padding []byte) error {
	return c.sendPadding(ctx, "/v1/peer/trial?echo=1", padding, int64(len(padding)))
}
