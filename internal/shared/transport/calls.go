package transport

import (
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// A connection can be lost where the caller's kernel cannot see it, such as behind a proxy. The node still answers
// pings, and the call looks like one that it is slow to serve. So each call has a name, and after a long silence a
// ping asks after it. The call is lost if the node is not working on it, and neither end gets a byte for a while.
const (
	headerCall, headerAskAfter, headerCallState = "Sealedsum-Call", "Sealedsum-Ask-After", "Sealedsum-Call-State"
	// working is the state of a call that waits for its node. That of a call whose node waits for the request's
	// body is a number, which changes whenever a byte arrives. Any other call has none.
	working = "working"

	// A silent call is first asked after at silenceBeforeAsking, and can be given up askEvery later.
	silenceBeforeAsking, askEvery = 10 * time.Second, 5 * time.Second
	maxCallName                   = 64
)

// Calls is the calls that a node is serving. The zero value is ready to use.
type Calls struct {
	byName  sync.Map
	outflow outflow
}

type servedCall struct {
	socket                 *batchingSocket // nil if it is not known
	outflow                *outflow
	isReading, isAnswering atomic.Bool
}

type (
	connKey struct{}
	callKey struct{}
)

// ConnContext is for the http.Server of a listener from [Listen].
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

func socketOf(conn net.Conn) *batchingSocket {
	switch conn := conn.(type) {
	case *batchingSocket:
		return conn
	case batchedConn:
		return conn.socket
	case *acceptedConn:
		return conn.batchedConn.socket
	case *tls.Conn: // through a proxy
		return socketOf(conn.NetConn())
	}
	return nil
}

// Serve passes a request to h, and remembers it meanwhile.
func (all *Calls) Serve(h http.Handler, w http.ResponseWriter, r *http.Request) {
	if name := r.Header.Get(headerCall); name != "" && len(name) <= maxCallName {
		conn, _ := r.Context().Value(connKey{}).(net.Conn)
		c := &servedCall{socket: socketOf(conn), outflow: &all.outflow}
		// net/http may repeat a request under the same name, and it is then the later one that counts.
		all.byName.Store(name, c)
		defer all.byName.CompareAndDelete(name, c)
		r = r.WithContext(context.WithValue(r.Context(), callKey{}, c))
		r.Body = &servedBody{ReadCloser: r.Body, call: c, left: r.ContentLength}
		if every := heartbeatsAskedIn(r.Header); c.socket != nil && every > 0 {
			beating := startHeartbeat(w, conn, c, every)
			defer beating.stop()
			w = beating
		}
	}
	h.ServeHTTP(w, r)
}

type servedBody struct {
	io.ReadCloser
	call *servedCall
	left int64 // negative if it is not known
	// isWanted is set by the first large read. A handler that makes one goes on to the end.
	isWanted bool
}

func (b *servedBody) Read(p []byte) (int, error) {
	b.call.isReading.Store(true)
	defer b.call.isReading.Store(false)
	if b.isWanted = b.isWanted || len(p) >= leastBatchBytes; b.isWanted && b.call.socket != nil {
		b.call.socket.coming.Store(min(b.left, math.MaxInt32))
		defer b.call.socket.coming.Store(0)
	}
	n, err := b.ReadCloser.Read(p)
	b.left -= int64(n)
	return n, err
}

// Answering says that the whole answer to a request is ready, and waits only for the network.
func Answering(r *http.Request) {
	if c, ok := r.Context().Value(callKey{}).(*servedCall); ok {
		c.isAnswering.Store(true)
	}
}

// AnswerPing answers a ping, with the state of the call that it asks after. Names are random, so nobody
// can ask after another's call.
func (all *Calls) AnswerPing(w http.ResponseWriter, r *http.Request) {
	found, _ := all.byName.Load(r.Header.Get(headerAskAfter))
	if c, ok := found.(*servedCall); ok && !c.isAnswering.Load() {
		w.Header().Set(headerCallState, c.state())
	}
	w.WriteHeader(http.StatusNoContent)
}

func (c *servedCall) state() string {
	if c.isReading.Load() && c.socket != nil {
		return strconv.FormatInt(c.socket.reads.Load(), 10)
	}
	return working
}

// askAfter returns the state of a call. It is taken to be working unless the node says otherwise.
func (c *Conn) askAfter(ctx context.Context, name string) string {
	ctx, cancel := context.WithTimeout(ctx, maxPingTimeout) // Its own connection may be lost too.
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+PingPath, nil)
	if err != nil {
		return working
	}
	req.Header.Set(headerAskAfter, name)
	resp, err := c.sender.RoundTrip(req)
	if err != nil {
		return working
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusMultipleChoices {
		return working
	}
	return resp.Header.Get(headerCallState)
}

// askUntilLost ends a silent call once two answers in a row show that nothing has moved at either end. It returns if
// the call makes progress. Bytes count as they come off the socket, since on a slow link a record of TLS takes long.
func (w *watchdog) askUntilLost(seen int64) {
	defer w.isAsking.Store(false)
	for lastState, lastReads := working, int64(0); ; {
		state, reads := w.liveness.askAfter(w.ctx, w.name), int64(0)
		if socket := w.socket.Load(); socket != nil {
			reads = socket.reads.Load()
		}
		if state != working && state == lastState && reads == lastReads && w.moves.Load() == seen {
			w.cancel(errLost)
		}
		lastState, lastReads = state, reads
		if !clock.Sleep(w.ctx, askEvery) || w.moves.Load() != seen {
			return
		}
	}
}
