package api

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// The calls that banks make. Those of operators are in operator.go, and those
// between nodes in peer.go.

// Status asks for the cluster's status.
func (c *Conn) Status(ctx context.Context) (*Status, error) {
	return callFor[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// Round asks where round n's shards are. Round 0 is the latest published.
func (c *Conn) Round(ctx context.Context, n round.Number) (*RoundInfo, error) {
	path := "/v1/latest"
	if n != 0 {
		path = fmt.Sprintf("/v1/rounds/%d", n)
	}
	return callFor[RoundInfo](ctx, c, http.MethodGet, path, nil)
}

// Placement is Round with an answer that may be a few seconds old, and that does not wait for an election.
func (c *Conn) Placement(ctx context.Context, n round.Number) (*RoundInfo, error) {
	return callFor[RoundInfo](ctx, c, http.MethodGet, fmt.Sprintf("/v1/rounds/%d?stale=1", n), nil)
}

// Begin asks to start an upload, so that a refusal comes before the bytes.
func (c *Conn) Begin(ctx context.Context, n round.Number, b Begin) (*RoundInfo, error) {
	body, err := json.Marshal(b)
	if err != nil {
		return nil, err
	}
	r, info := transport.Request{Method: http.MethodPost, Path: fmt.Sprintf("/v1/rounds/%d/begin", n)}, new(RoundInfo)
	r.Body, r.Header = [][]byte{body}, http.Header{"Content-Type": {"application/json"}}
	if b.Heard != nil {
		r.Path += "?pulse=1"
		return info, c.doInQueue(ctx, r, b.Heard, info)
	}
	return info, c.Do(ctx, r, readJSON(info))
}

// PutPiece sends a bank's piece to one of its replicas, which copies it to the
// others.
func (c *Conn) PutPiece(
	ctx context.Context, n round.Number, hash round.Hash, ticket string, piece ...[]byte,
) ([]record.Ack, error) {
	answer, err := c.put(ctx, fmt.Sprintf("/v1/rounds/%d/pieces/%s", n, hash), http.Header{HeaderTicket: {ticket}}, piece)
	return answer.Acks, err
}

func (c *Conn) put(ctx context.Context, path string, header http.Header, piece [][]byte) (Acks, error) {
	var answer Acks
	header.Set("Content-Type", "application/octet-stream")
	request := transport.Request{Method: http.MethodPut, Path: path, Body: piece, Header: header}
	err := c.Do(ctx, request, readJSONUpTo(maxAcksBytes, &answer))
	return answer, err
}

// Probe sends padding, once the node is ready to time it.
func (c *Conn) Probe(ctx context.Context, n round.Number, padding []byte) (answer Probed, err error) {
	header := http.Header{"Content-Type": {"application/octet-stream"}, "Expect": {"100-continue"}}
	request := transport.Request{
		Method: http.MethodPost, Path: fmt.Sprintf("/v1/rounds/%d/probe", n), Body: [][]byte{padding}, Header: header,
	}
	err = c.Do(ctx, request, readJSON(&answer))
	return answer, err
}

// AckAgain asks a replica for new acks of a piece that it may already hold.
func (c *Conn) AckAgain(
	ctx context.Context, n round.Number, shard int, hash round.Hash, ticket string,
) ([]record.Ack, error) {
	var answer Acks
	path := fmt.Sprintf("/v1/rounds/%d/shards/%d/acks/%s", n, shard, hash)
	request := transport.Request{Method: http.MethodPost, Path: path, Header: http.Header{HeaderTicket: {ticket}}}
	err := c.Do(ctx, request, readJSONUpTo(maxAcksBytes, &answer))
	return answer.Acks, err
}

// Commit asks for the receipt.
func (c *Conn) Commit(ctx context.Context, n round.Number, claim record.Claim) (*Receipt, error) {
	return callFor[Receipt](ctx, c, http.MethodPost, fmt.Sprintf("/v1/rounds/%d/commit", n), claim)
}

// Confirm asks a node for its own signature of the receipt that the bank has in round n.
func (c *Conn) Confirm(ctx context.Context, n round.Number) (*Receipt, error) {
	return callFor[Receipt](ctx, c, http.MethodPost, fmt.Sprintf("/v1/rounds/%d/confirm", n), nil)
}

// SendShares gives a node the envelope of an upload again, for key holders that have lost their shares.
func (c *Conn) SendShares(ctx context.Context, n round.Number, envelope json.RawMessage) error {
	return c.Call(ctx, http.MethodPost, fmt.Sprintf("/v1/rounds/%d/shares", n), envelope, nil)
}

// KeySums are the key holders' sums of one round. The caller must check each.
type KeySums struct {
	Sums []round.KeySum `json:"sums,omitempty"`
}

// LateSums has a node ask the key holders again for their sums of a published round.
func (c *Conn) LateSums(ctx context.Context, n round.Number) (*KeySums, error) {
	return callFor[KeySums](ctx, c, http.MethodPost, fmt.Sprintf("/v1/rounds/%d/key-sums", n), nil)
}

// Manifest asks for round n's manifest, and waits a little for it to publish.
func (c *Conn) Manifest(ctx context.Context, n round.Number, detail record.Detail, wait time.Duration) ([]byte, error) {
	return c.AwaitManifest(ctx, n, detail, wait, nil)
}

// AwaitManifest is Manifest for a caller who wants to hear the node's pulses meanwhile.
// The start of the answer counts as a last pulse, since the rest may need a slow link.
func (c *Conn) AwaitManifest(
	ctx context.Context, n round.Number, detail record.Detail, wait time.Duration, heard func(Pulse),
) ([]byte, error) {
	encoded, _, err := c.AwaitResult(ctx, n, detail, "", wait, heard)
	return encoded, err
}

// AwaitResult is AwaitManifest that also asks for a part of the aggregate, unless that is "". A node sends it
// only if it has the one shard of a small round. It sends the whole in place of low bits that the round lacks.
func (c *Conn) AwaitResult(
	ctx context.Context, n round.Number, detail record.Detail, part Part, wait time.Duration, heard func(Pulse),
) (encoded, shard []byte, err error) {
	path := fmt.Sprintf("/v1/rounds/%d/manifest?wait_ms=%d", n, wait.Milliseconds())
	if part != "" {
		path += "&with=" + string(part)
	}
	for name, each := range Details {
		if each == detail {
			path += "&detail=" + name
		}
	}
	r := transport.Request{Method: http.MethodGet, Path: path, Quiet: wait}
	r.Header = http.Header{"Accept-Encoding": {"gzip"}}
	if heard != nil {
		r.Path, r.Interim = path+"&pulse=1", func(h http.Header) { heard(parsePulse(h)) }
	}
	err = c.Do(ctx, r, func(resp *http.Response) (err error) {
		if heard != nil {
			heard(Pulse{Next: timing.Idle})
		}
		encoded, err = readAll(resp, nil)
		if end, _ := strconv.Atoi(resp.Header.Get(HeaderManifestBytes)); end > 0 && end < len(encoded) {
			encoded, shard = encoded[:end:end], encoded[end:]
		}
		if err == nil && resp.Header.Get("Content-Encoding") == "gzip" {
			encoded, err = decompress(encoded)
		}
		return err
	})
	return encoded, shard, err
}

// decompress allows an answer no more room than it could have had without gzip.
func decompress(compressed []byte) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(r, maxMessageBytes+1))
	if len(data) > maxMessageBytes {
		return nil, fmt.Errorf("an answer that grows to over %d bytes is not plausible", maxMessageBytes)
	}
	return data, err
}

// Notices asks for a page of the orders that banks need, skipping the first after of them.
func (c *Conn) Notices(ctx context.Context, after int) ([]*policy.SignedOrder, error) {
	return c.getOrders(ctx, fmt.Sprintf("/v1/notices?after=%d", after))
}

// Complain files a bank's complaint about a round.
func (c *Conn) Complain(ctx context.Context, complaint record.Complaint) error {
	return c.Call(ctx, http.MethodPost, "/v1/complaints", complaint, nil)
}

// Part names something that readers may ask for of a shard.
type Part string

// Banks read the aggregate, either whole or as its low bits and, if those are not enough,
// its high bits. Only operators, who hold no key, read the sum.
const (
	Aggregate Part = "aggregate"
	Low       Part = "low"
	High      Part = "high"
	Sum       Part = "sum"
)

// HashIn returns the hash that a result gives for the part.
func (p Part) HashIn(r round.Result) round.Hash {
	switch p {
	case Low:
		return r.Low
	case High:
		return r.High
	case Sum:
		return r.Sum
	}
	return r.Aggregate
}

// BytesEach returns the size of the part for one ciphertext, in a round with so many low bits.
func (p Part) BytesEach(params *residue.Params, lowBits int) int {
	switch p {
	case Low:
		return params.LowBytes(lowBits)
	case High:
		return params.ShrunkBytes() - params.LowBytes(lowBits)
	case Sum:
		return params.SumBytes()
	}
	return params.ShrunkBytes()
}

// RestFrom is the one kind of Range header that nodes heed.
const RestFrom = "bytes=%d-"

// Shard reads a published file. If buf is not nil it reads into that, and refuses a file that does not fit.
// What buf holds is taken to be the file's start. A call that fails returns that, and whatever has arrived since.
func (c *Conn) Shard(ctx context.Context, n round.Number, shard int, part Part, buf []byte) ([]byte, error) {
	return c.Shards(ctx, n, []int{shard}, part, buf)
}

func (c *Conn) getShards(ctx context.Context, n round.Number, shards string, part Part, buf []byte) ([]byte, error) {
	request := transport.Request{Method: http.MethodGet, Path: fmt.Sprintf("/v1/rounds/%d/shards/%s/%s", n, shards, part)}
	if buf == nil {
		data, err := c.getFile(ctx, request.Path, nil)
		if err != nil {
			return nil, err
		}
		return data, nil
	}
	held := c.mask.Load()
	switch {
	case len(buf) > 0:
		request.Header = http.Header{"Range": {fmt.Sprintf(RestFrom, len(buf))}}
	case held != nil:
		request.Header = http.Header{headerMask: {held.hash}}
	case part == Aggregate:
		request.Header = http.Header{headerMask: {noMask}}
	}
	err := c.Do(ctx, request, func(resp *http.Response) (err error) {
		if resp.StatusCode != http.StatusPartialContent {
			buf = buf[:0]
		}
		if bytes := FileBytes(resp); bytes < 0 || bytes > int64(cap(buf)-len(buf)) {
			return fmt.Errorf("a shard of %d bytes is not what the manifest allows", bytes)
		}
		if shape, hasOneMask := shapeOf(resp); hasOneMask {
			buf, err = c.readBodies(resp, shape, held, buf)
			return err
		}
		arrived, err := io.ReadFull(resp.Body, buf[len(buf):][:resp.ContentLength])
		buf = buf[:len(buf)+arrived]
		return err
	})
	return buf, err
}
