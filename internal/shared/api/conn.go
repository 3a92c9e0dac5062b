package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

const (
	idleTimeout     = 20 * time.Second
	maxIdleConns    = 64
	maxProblemBytes = 1 << 20
	maxMessageBytes = 64 << 20
)

// Conn calls one node over mutual TLS. It uses HTTP/1.1 on purpose: bodies are
// megabytes, and one connection each keeps a stalled one from slowing the rest.
//
// A call ends in an answer, a *refusal.Error, or any other error, which means
// that the outcome is unknown.
type Conn struct {
	url       string
	transport *http.Transport
	sender    http.RoundTripper
	liveness  liveness
	pace      *Pace
	resting   atomic.Bool // no call has begun since Rest
}

// Wrap puts something of the caller's between a Conn and the network, such as
// a rate limit or a recorder.
type Wrap func(http.RoundTripper) http.RoundTripper

// Dial returns a Conn, which connects when it is first used. wrap may be nil.
func Dial(url string, config *tls.Config, wrap Wrap) *Conn { return new(Pace).Dial(url, config, wrap) }

// Dial is the function Dial, for one of many Conns that keep the same pace.
func (p *Pace) Dial(url string, config *tls.Config, wrap Wrap) *Conn {
	c := &Conn{url: url, pace: p, transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			start := time.Now()
			conn, err := dialLink(ctx, address, config)
			if err == nil {
				p.note(url, time.Since(start))
			}
			return conn, err
		},
		MaxIdleConnsPerHost:   maxIdleConns,
		IdleConnTimeout:       idleTimeout,
		ExpectContinueTimeout: idleTimeout, // a probe waits for its turn
		DisableCompression:    true,
	}}
	c.sender = linkTransport{c.transport}
	if wrap != nil {
		c.sender = wrap(c.sender)
	}
	c.liveness.ping, c.liveness.expected = c.ping, func() time.Duration { return p.expected(url) }
	return c
}

// URL returns the address that the Conn was made for.
func (c *Conn) URL() string { return c.url }

// Suspect reports whether the node failed lately and has not answered since.
func (c *Conn) Suspect() bool { return c.liveness.suspect() }

// Rest closes the connections that are not in use.
func (c *Conn) Rest() {
	c.resting.Store(true)
	c.transport.CloseIdleConnections()
}

func (c *Conn) ping(ctx context.Context) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+PingPath, nil)
	if err != nil {
		return err
	}
	// A ping to a node that is not in use must leave no connection behind.
	req.Close = c.resting.Load()
	start := time.Now()
	resp, err := c.sender.RoundTrip(req)
	if err != nil {
		return err
	}
	c.pace.note(c.url, time.Since(start))
	c.liveness.heard()
	return resp.Body.Close()
}

// Request is one call.
type Request struct {
	Method, Path string
	Header       http.Header
	// Body is sent part after part. It is not touched after Do returns.
	Body [][]byte
	// Quiet is how long the node is expected to say nothing.
	Quiet time.Duration
}

// Do makes a call and hands a successful answer to read. It gives up on a node
// that has stopped, but not on one that is only slow.
func (c *Conn) Do(ctx context.Context, r Request, read func(*http.Response) error) error {
	c.resting.Store(false)
	ctx, watch := c.liveness.watch(ctx, r.Quiet)
	defer watch.stop()
	err := c.do(ctx, r, watch, read)
	switch _, refused := errors.AsType[*refusal.Error](err); {
	case err == nil || refused:
		return err
	case ctx.Err() == nil:
		c.liveness.fail()
	default:
		err = context.Cause(ctx)
	}
	return fmt.Errorf("%s: %w", c.url, err)
}

func (c *Conn) do(ctx context.Context, r Request, watch *watch, read func(*http.Response) error) error {
	// The end of a handshake is a sign of life, and saves a ping with another.
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if !got.Reused {
			watch.progress()
		}
	}})
	req, err := http.NewRequestWithContext(ctx, r.Method, c.url+r.Path, nil)
	if err != nil {
		return err
	}
	if r.Header != nil {
		req.Header = r.Header
	}
	// Every call is safe to repeat. Saying so lets net/http resend one that met
	// a pooled connection which the node had already closed.
	req.Header["Idempotency-Key"] = nil
	for _, part := range r.Body {
		req.ContentLength += int64(len(part))
	}
	if req.ContentLength > 0 {
		loan := &loan{watch: watch}
		defer loan.end()
		req.GetBody = func() (io.ReadCloser, error) { return loan.reader(r.Body), nil }
		req.Body = loan.reader(r.Body)
	}
	resp, err := c.sender.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	c.liveness.heard()
	resp.Body = progressReader{resp.Body, watch}
	if resp.StatusCode >= http.StatusMultipleChoices {
		return readProblem(resp)
	}
	return read(resp)
}

func readProblem(resp *http.Response) error {
	var p Problem
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxProblemBytes))
	if err != nil || json.Unmarshal(body, &p) != nil || p.Code == "" {
		return fmt.Errorf("unexpected answer %q", resp.Status)
	}
	return &p.Error
}

// Call sends in and decodes the answer into out, both as JSON. Either may be nil.
func (c *Conn) Call(ctx context.Context, method, path string, in, out any) error {
	r := Request{Method: method, Path: path}
	if in != nil {
		body, err := json.Marshal(in)
		if err != nil {
			return err
		}
		r.Body, r.Header = [][]byte{body}, http.Header{"Content-Type": {"application/json"}}
	}
	return c.Do(ctx, r, readJSON(out))
}

func readJSON(out any) func(*http.Response) error {
	return func(resp *http.Response) error {
		body, err := io.ReadAll(io.LimitReader(resp.Body, maxMessageBytes))
		if err != nil || out == nil {
			return err
		}
		return json.Unmarshal(body, out)
	}
}

// loan lends the caller's bytes to net/http, which may go on reading a body
// after the call has ended, when the caller has reused the memory.
type loan struct {
	watch *watch
	mu    sync.RWMutex
	ended bool
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = true
}

func (l *loan) reader(parts [][]byte) io.ReadCloser {
	readers := make([]io.Reader, len(parts))
	for i, part := range parts {
		readers[i] = bytes.NewReader(part)
	}
	return io.NopCloser(loanReader{l, io.MultiReader(readers...)})
}

type loanReader struct {
	*loan
	parts io.Reader
}

func (r loanReader) Read(p []byte) (int, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.ended {
		return 0, io.ErrClosedPipe
	}
	r.watch.progress()
	return r.parts.Read(p)
}

type progressReader struct {
	io.ReadCloser
	watch *watch
}

func (r progressReader) Read(p []byte) (int, error) {
	r.watch.progress()
	return r.ReadCloser.Read(p)
}
