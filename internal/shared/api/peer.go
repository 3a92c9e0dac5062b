package api

import (
	"context"
	"fmt"
	"io"
	"net/http"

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
	return c.get(ctx, fmt.Sprintf("/v1/peer/rounds/%d/shards/%d/files/%s", n, shard, hash), buf)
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
	r := transport.Request{
		Method: http.MethodPost,
		Path:   "/v1/peer/trial",
		Body:   [][]byte{padding},
		Header: http.Header{"Content-Type": {"application/octet-stream"}},
	}
	return c.Do(ctx, r, func(resp *http.Response) error {
		_, err := io.CopyN(io.Discard, resp.Body, TrialBytes)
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
