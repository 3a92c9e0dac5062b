package api

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Piece is a piece as it is sent.
type Piece struct {
	Hash                round.Hash
	Header, Ciphertexts []byte
}

// PutRun sends some pieces that have the same replicas to one of those, in the order of
// their shards. Each ack covers them all. A run of one is the same request as PutPiece makes.
func (c *Conn) PutRun(ctx context.Context, n round.Number, ticket string, run []Piece) (Acks, error) {
	hashes, body := encodeRun(run)
	return c.put(ctx, fmt.Sprintf("/v1/rounds/%d/pieces/%s", n, hashes), http.Header{HeaderTicket: {ticket}}, body)
}

// PutAlone is PutRun for a bank that sends the run to the other replicas itself. The node acks only its own copy.
func (c *Conn) PutAlone(ctx context.Context, n round.Number, ticket string, run []Piece) (Acks, error) {
	hashes, body := encodeRun(run)
	return c.put(ctx, fmt.Sprintf("/v1/rounds/%d/pieces/%s?alone=1", n, hashes), http.Header{HeaderTicket: {ticket}}, body)
}

// MostGivingsWay is how often one upload can be sent back to the queue.
const MostGivingsWay = 2

// CopyRun sends a run from one replica to another.
func (c *Conn) CopyRun(ctx context.Context, n round.Number, place int64, run []Piece) (Acks, error) {
	hashes, body := encodeRun(run)
	header := http.Header{HeaderPlace: {strconv.FormatInt(place, 10)}}
	return c.put(ctx, fmt.Sprintf("/v1/peer/rounds/%d/pieces/%s", n, hashes), header, body)
}

// encodeRun puts all the headers first, so that a node can refuse a run before it finds memory for it.
func encodeRun(run []Piece) (hashes string, body [][]byte) {
	var names []string
	body = [][]byte{nil}
	for _, p := range run {
		names, body[0] = append(names, p.Hash.String()), append(body[0], p.Header...)
		body = append(body, p.Ciphertexts)
	}
	return strings.Join(names, ","), body
}

// ParseRun returns the hashes in the path of a run.
func ParseRun(text string) ([]round.Hash, error) {
	names := strings.Split(text, ",")
	if len(names) > record.MaxRunPieces {
		return nil, fmt.Errorf("a run has at most %d pieces", record.MaxRunPieces)
	}
	hashes := make([]round.Hash, len(names))
	for i, name := range names {
		if err := hashes[i].UnmarshalText([]byte(name)); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// Shards is Shard for a run of shards, whose files come one after another.
func (c *Conn) Shards(ctx context.Context, n round.Number, shards []int, part Part, buf []byte) ([]byte, error) {
	var names []string
	for _, shard := range shards {
		names = append(names, strconv.Itoa(shard))
	}
	return c.getShards(ctx, n, strings.Join(names, ","), part, buf)
}

// ParseShards returns the shards in the path of a download.
func ParseShards(text string) (shards []int, err error) {
	for name := range strings.SplitSeq(text, ",") {
		shard, err := strconv.ParseUint(name, 10, 16)
		if err != nil {
			return nil, err
		}
		if shards = append(shards, int(shard)); len(shards) > record.MaxRunPieces {
			return nil, fmt.Errorf("a run has at most %d shards", record.MaxRunPieces)
		}
	}
	return shards, nil
}
