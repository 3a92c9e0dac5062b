package httpapi

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/auditlog"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

const (
	// maxJSONBytes fits a claim with the most shards that a round can have, and the most key holders.
	maxJSONBytes = 2 << 20
	// smallJSONBytes is less than the connection's own buffers, so it needs no lease.
	smallJSONBytes = 16 << 10
	writeChunk     = 256 << 10
)

// call is one request, with its caller and the values in its path.
type call struct {
	*http.Request
	w      http.ResponseWriter
	caller identity.Identity
	round  round.Number
	shard  int
	hash   round.Hash
	// hashes are those of a run, or else just hash.
	hashes []round.Hash
	// shards are those of a run that is downloaded, or else just shard.
	shards []int
	// leases are held until the answer has been sent.
	leases []*admission.Lease
	// audit has what only the handler can tell the audit log.
	audit auditlog.Line
	// complaint is what the caller has sent, once that has been read.
	complaint *record.Complaint
}

func (c *call) bank() round.Bank { return round.Bank(c.caller.Name) }

// checkProtocol refuses a caller that is too old or too new. A request that names no
// version, such as one made by hand with curl, is taken to be in this node's own.
func (c *call) checkProtocol() error {
	text := c.Header.Get(api.HeaderProtocol)
	if text == "" {
		return nil
	}
	protocol, err := strconv.Atoi(text)
	if err != nil {
		return refusal.New(refusal.BadRequest, "the header %s must be a number", api.HeaderProtocol)
	}
	return version.CheckCaller(protocol)
}

func (c *call) parsePath() error {
	if text := c.PathValue("round"); text != "" {
		n, err := strconv.ParseUint(text, 10, 63)
		c.round = round.Number(n)
		if err != nil {
			return err
		}
	}
	if text := c.PathValue("shard"); text != "" {
		shards, err := api.ParseShards(text)
		if err != nil {
			return err
		}
		part := api.Part(path.Base(c.Pattern))
		if len(shards) > 1 && !slices.Contains([]api.Part{api.Aggregate, api.Low, api.High}, part) {
			return errors.New("this call takes one shard")
		}
		c.shard, c.shards = shards[0], shards
	}
	if name := c.PathValue("name"); name != "" {
		return identity.CheckName(name)
	}
	if text := c.PathValue("hash"); text != "" {
		hashes, err := api.ParseRun(text)
		if err != nil {
			return err
		}
		if len(hashes) > 1 && c.Method != http.MethodPut {
			return errors.New("this call takes one hash")
		}
		c.hash, c.hashes = hashes[0], hashes
	}
	return nil
}

// setReadDeadline can fail only on a connection that is closed, where the next
// read fails too.
func (c *call) setReadDeadline(t time.Time) { _ = http.NewResponseController(c.w).SetReadDeadline(t) }

// jsonBytes is the most that readJSON will read. A body of unknown length counts as the largest.
func (c *call) jsonBytes() int { return int(min(uint64(c.ContentLength), maxJSONBytes)) }

func (c *call) readJSON(v any) error { return c.readJSONUpTo(maxJSONBytes, v) }

func (c *call) readJSONUpTo(limit int64, v any) error {
	c.setReadDeadline(time.Now().Add(timing.Stall))
	defer c.setReadDeadline(time.Time{})
	return c.decodeJSON(c.Body, limit, v)
}

func (c *call) decodeJSON(r io.Reader, limit int64, v any) error {
	body, err := io.ReadAll(http.MaxBytesReader(c.w, io.NopCloser(r), limit))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return refusal.New(refusal.Unavailable, "the request took too long to arrive; try again")
	}
	if err == nil {
		err = json.Unmarshal(body, v)
	}
	if err != nil {
		return refusal.New(refusal.BadRequest, "the request's body is malformed: %v", err)
	}
	return nil
}

func errStalled() error {
	return refusal.New(refusal.Overloaded, "the piece arrives too slowly; send it again, and fewer at once")
}

// readFull is readBody that fills buf.
func (c *call) readFull(buf []byte, check func(silence time.Duration) error) error {
	return c.readBody(check, func(body io.Reader) error {
		_, err := io.ReadFull(body, buf)
		return err
	})
}

// readBody waits for a slow sender but not for a silent one. While read runs, it tells
// check now and then how long the sender has been silent, and stops at its refusal.
func (c *call) readBody(check func(silence time.Duration) error, read func(body io.Reader) error) error {
	var reads atomic.Int64
	done, stopped, began := make(chan struct{}), make(chan error), time.Now()
	const tick = admission.MaxSilenceWhenBusy / 4
	watch := time.AfterFunc(clock.UntilTick(tick), func() {
		for seen, movedAt := int64(0), began; ; {
			if now := reads.Load(); now != seen {
				seen, movedAt = now, time.Now()
			}
			err := check(time.Since(movedAt))
			if err == nil && time.Since(movedAt) > timing.Stall {
				err = errStalled()
			}
			if err != nil {
				c.setReadDeadline(time.Now())
				stopped <- err
				return
			}
			select {
			case <-done:
				stopped <- nil
				return
			case <-time.After(clock.UntilTick(tick)):
			}
		}
	})
	err := read(countingReader{c.Body, &reads})
	close(done)
	if watch.Stop() { // Most bodies have arrived before the first tick.
		close(stopped)
	}
	if refused := <-stopped; refused != nil {
		c.w.Header().Set("Connection", "close")
		return refused
	}
	if _, refused := errors.AsType[*refusal.Error](err); err != nil && !refused {
		return refusal.New(refusal.BadUpdate, "the piece is truncated (%v); send it again", err)
	}
	return err
}

type countingReader struct {
	io.Reader
	reads *atomic.Int64
}

func (r countingReader) Read(p []byte) (int, error) {
	r.reads.Add(1)
	return r.Reader.Read(p)
}

// sendJSON sends v, unless there is an error to return instead.
func (c *call) sendJSON(v any, err error) error {
	if err != nil {
		return err
	}
	body, err := json.Marshal(v)
	if err == nil {
		c.send(http.StatusOK, "application/json", body)
	}
	return err
}

// sendBytes sends data, unless there is an error to return instead.
func (c *call) sendBytes(data []byte, err error) error {
	if err == nil {
		c.send(http.StatusOK, "application/octet-stream", data)
	}
	return err
}

// send moves its deadline on with each chunk: a slow reader is served, and one
// that has stopped is dropped.
func (c *call) send(status int, contentType string, body ...[]byte) {
	left := 0
	for _, part := range body {
		left += len(part)
	}
	if c.caller.Role == identity.Bank {
		// A bank whose manifest stood behind the shards would take its node for silent, and queue again at another.
		defer transport.AwaitLink(c.Request, left, c.shards == nil)()
	}
	transport.Answering(c.Request)
	c.w.Header().Set("Content-Type", contentType)
	c.w.Header().Set("Content-Length", strconv.Itoa(left))
	c.w.WriteHeader(status)
	for ; left > 0; left -= writeChunk {
		var chunk [][]byte
		for room := min(left, writeChunk); room > 0; {
			n := min(room, len(body[0]))
			chunk, body[0], room = append(chunk, body[0][:n]), body[0][n:], room-n
			if len(body[0]) == 0 {
				body = body[1:]
			}
		}
		_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(timing.Stall)) // as in setReadDeadline
		if transport.WriteAtOnce(c.w, c.Request, chunk...) != nil {
			c.audit.Outcome = auditlog.CutOff
			return
		}
	}
}
