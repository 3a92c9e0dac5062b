package transport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// PingPath is answered at once by any node whose process runs.
const PingPath = "/v1/ping"

// smallBodyBytes leaves room for a request's head in net/http's buffer of 4 KB.
const smallBodyBytes = 3 << 10

// Conn is a pool of connections to one node.
type Conn struct {
	url, node string
	pools     *pools
	sender    http.RoundTripper // the pools, wrapped
	liveness  liveness
	latencies *latencies
	uplink    *uplink
	unused    atomic.Bool // no call has begun since CloseIdle
}

// URL returns the address that the Conn was made for.
func (c *Conn) URL() string { return c.url }

// Suspect reports whether the node failed lately, or its site did, and has not answered since.
func (c *Conn) Suspect() bool { return c.liveness.suspect() }

// DoubtSite finds out, after a call that was late, whether the node's whole site is silent.
func (c *Conn) DoubtSite() { c.liveness.site.Load().doubt(&c.liveness) }

// CloseIdle closes the connections that are not in use.
func (c *Conn) CloseIdle() {
	c.unused.Store(true)
	c.pools.current.Load().CloseIdleConnections()
}

// RoundTrip is the network's round trip to the node's site or, until that is known, to the nearest node that
// any of the caller's Conns has reached. It is 0 before the first connection, and through a proxy.
func (c *Conn) RoundTrip() time.Duration {
	return cmp.Or(c.liveness.site.Load().roundTrip(), c.latencies.roundTrip())
}

// Connect leaves a connection ready for a later call. Calls that overlap leave one each.
func (c *Conn) Connect(ctx context.Context) {
	// A failure marks the node as suspect, which is all that the later call needs to know.
	_ = c.Do(ctx, Request{Method: http.MethodGet, Path: PingPath}, func(*http.Response) error { return nil })
}

func (c *Conn) heard() {
	c.liveness.heard()
	c.uplink.heard(c)
}

func (c *Conn) ping(ctx context.Context) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+PingPath, nil)
	if err != nil {
		return err
	}
	// A ping to a node that is not in use must leave no connection behind.
	req.Close = c.unused.Load()
	start := time.Now()
	resp, err := c.sender.RoundTrip(req)
	if err != nil {
		return err
	}
	c.latencies.notePing(c.node, time.Since(start))
	c.heard()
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
	// Interim, if set, is given the header of each answer with a status of 1xx.
	Interim func(http.Header)
}

// Do makes a call and hands the answer to read. It gives up on a node
// that has stopped, but not on one that is only slow.
func (c *Conn) Do(ctx context.Context, r Request, read func(*http.Response) error) error {
	c.unused.Store(false)
	if o, ok := ctx.Value(observerKey{}).(*Observer); ok {
		o.conn.Store(c)
	}
	ctx, watch := c.liveness.watch(ctx, r.Quiet)
	defer watch.stop()
	c.liveness.greet(ctx)
	err := c.do(ctx, r, watch, read)
	if errors.Is(err, errOldCertificate) {
		err = c.do(ctx, r, watch, read)
	}
	switch _, refused := errors.AsType[*refusal.Error](err); {
	case err == nil || refused:
		return err
	case c.liveness.device != nil && c.liveness.device.DeviceRefusal() != nil:
		return refusal.New(refusal.Forbidden, "%v", c.liveness.device.DeviceRefusal())
	case ctx.Err() == nil:
		c.liveness.fail()
	default:
		err = context.Cause(ctx)
	}
	return fmt.Errorf("%s at %s: %w", c.node, c.url, err)
}

func (c *Conn) do(ctx context.Context, r Request, watch *watchdog, read func(*http.Response) error) error {
	var size int64
	for _, part := range r.Body {
		size += int64(len(part))
	}
	// The end of a handshake is a sign of life, and saves a ping and the handshake that it would need.
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		watch.socket.Store(socketOf(got.Conn))
		if !got.Reused {
			watch.progress()
			c.heard()
		}
		if size >= leastBatchBytes {
			dropUnsentOnClose(socketOf(got.Conn))
		}
	}}
	trace.Got1xxResponse = func(_ int, h textproto.MIMEHeader) error {
		c.heard()
		if r.Interim != nil {
			r.Interim(http.Header(h))
		} else if state := h.Get(headerCallState); state != "" && state != working {
			watch.progress()
		}
		return nil
	}
	req, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), r.Method, c.url+r.Path, nil)
	if err != nil {
		return err
	}
	if r.Header != nil {
		req.Header = r.Header.Clone()
	}
	req.Header.Set(headerCall, watch.name)
	if r.Quiet == 0 && r.Interim == nil {
		askForHeartbeats(req.Header, c.liveness.leastExpected)
	}
	// Every call is safe to repeat. Saying so lets net/http resend one that met
	// a pooled connection which the node had already closed.
	req.Header["Idempotency-Key"] = nil
	if size > 0 {
		req.ContentLength = size
		body := &borrowedBody{watch: watch}
		defer body.end()
		open := func() io.ReadCloser { return body.reader(r.Body) }
		if size <= smallBodyBytes {
			// net/http sends the head by itself, and so wakes the node twice, unless it knows the reader.
			whole := slices.Concat(r.Body...)
			open = func() io.ReadCloser { return io.NopCloser(bytes.NewReader(whole)) }
		}
		req.Body, req.GetBody = open(), func() (io.ReadCloser, error) { return open(), nil }
	}
	pool, began := c.pools.current.Load(), time.Now()
	resp, err := c.sender.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	c.heard()
	// A quick answer shows that pings which began while the site was away timed the outage, and not the link.
	if back := c.liveness.site.Load().cameBackAt(); !back.IsZero() && time.Since(began) < heartbeatEvery {
		c.latencies.forgetBefore(c.node, back)
	}
	if resp.StatusCode == http.StatusForbidden && c.pools.replaceIfOld(pool) {
		return errOldCertificate
	}
	resp.Body = progressReader{resp.Body, watch}
	return read(resp)
}

// dropUnsentOnClose keeps the kernel from sending the rest of a call that was given up,
// which would fill the link for the calls that take its place.
func dropUnsentOnClose(s *batchingSocket) {
	if s == nil {
		return
	}
	if socket, ok := s.Conn.(*net.TCPConn); ok {
		_ = socket.SetLinger(0) // It fails only on a closed socket.
	}
}

// borrowedBody cuts net/http off from the caller's bytes when the call ends. It
// might otherwise go on reading them after the caller has reused the memory.
type borrowedBody struct {
	watch *watchdog
	mu    sync.RWMutex
	ended bool
}

func (b *borrowedBody) end() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ended = true
}

func (b *borrowedBody) reader(parts [][]byte) io.ReadCloser {
	return &bodyReader{b, slices.Clone(parts)}
}

type bodyReader struct {
	*borrowedBody
	unread [][]byte
}

func (r *bodyReader) isRead() bool {
	for len(r.unread) > 0 && len(r.unread[0]) == 0 {
		r.unread = r.unread[1:]
	}
	return len(r.unread) == 0
}

// next lends the next bytes of the body to use, which must not wait for anything.
func (r *bodyReader) next(limit int, use func([]byte) error) error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.isRead() {
		return io.EOF
	}
	if r.ended {
		return io.ErrClosedPipe
	}
	r.watch.progress()
	chunk := r.unread[0][:min(limit, len(r.unread[0]))]
	r.unread[0] = r.unread[0][len(chunk):]
	return use(chunk)
}

func (r *bodyReader) Close() error { return nil }

func (r *bodyReader) Read(p []byte) (n int, err error) {
	err = r.next(len(p), func(chunk []byte) error { n = copy(p, chunk); return nil })
	return n, err
}

type progressReader struct {
	io.ReadCloser
	watch *watchdog
}

func (r progressReader) Read(p []byte) (int, error) {
	r.watch.progress()
	n, err := r.ReadCloser.Read(p)
	if n > 0 {
		r.watch.liveness.heard()
	}
	return n, err
}

// Observer lets the maker of a call see how its node is doing. The zero value is ready to use.
type Observer struct{ conn atomic.Pointer[Conn] }

type observerKey struct{}

// Observe returns the context for the call.
func (o *Observer) Observe(ctx context.Context) context.Context {
	return context.WithValue(ctx, observerKey{}, o)
}

// IsSilent reports whether the node has just said nothing, in this call or any other. One that is only slow does.
func (o *Observer) IsSilent() bool {
	c := o.conn.Load()
	return c != nil && !c.liveness.wasJustHeard()
}

// RoundTrip is [Conn.RoundTrip], or 0 if no call has begun.
func (o *Observer) RoundTrip() time.Duration {
	if c := o.conn.Load(); c != nil {
		return c.RoundTrip()
	}
	return 0
}

// WhenSent returns a context whose calls run sent once the kernel has all of their request.
func WhenSent(ctx context.Context, sent func()) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(info httptrace.WroteRequestInfo) {
		if info.Err == nil {
			sent()
		}
	}})
}
