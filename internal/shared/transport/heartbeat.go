package transport

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A kernel takes a whole piece at once, so its sender cannot see it cross a full link, and a ping would have to
// cross that link too. So the node tells a caller who asks for it the state of the call, in an interim answer on the
// call's own connection, until the real answer begins. A node that is paused says nothing (journal/budget.md).
const (
	// headerHeartbeat has the milliseconds between two beats, of which a node takes at least heartbeatEvery.
	headerHeartbeat = "Sealedsum-Heartbeat"
	// heartbeatLead leaves a beat some time on the way before its caller would ping.
	heartbeatLead  = 300 * time.Millisecond
	heartbeatEvery = silenceBeforePing - heartbeatLead
)

// askForHeartbeats is for a caller who never pings before some silence.
func askForHeartbeats(h http.Header, silence time.Duration) {
	h.Set(headerHeartbeat, strconv.FormatInt(max(silence-heartbeatLead, heartbeatEvery).Milliseconds(), 10))
}

// heartbeatsAskedIn returns the pause between two beats, or 0 if none are wanted.
func heartbeatsAskedIn(h http.Header) time.Duration {
	if ms, err := strconv.ParseUint(h.Get(headerHeartbeat), 10, 16); err == nil && ms > 0 {
		return max(time.Duration(ms)*time.Millisecond, heartbeatEvery)
	}
	return 0
}

// heartbeat writes straight to the connection, because a ResponseWriter belongs to the handler's goroutine.
// It stands between the two only to stop before the handler writes.
type heartbeat struct {
	http.ResponseWriter
	conn  io.WriteCloser
	call  *servedCall
	every time.Duration

	mu    sync.Mutex
	timer *time.Timer // nil once it has stopped
	last  string
}

func startHeartbeat(w http.ResponseWriter, conn io.WriteCloser, call *servedCall, every time.Duration) *heartbeat {
	h := &heartbeat{ResponseWriter: w, conn: conn, call: call, every: every}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.timer = time.AfterFunc(every, h.beat)
	return h
}

// beat says nothing while the node waits for a body of which no more has come. That call may be lost.
func (h *heartbeat) beat() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timer == nil {
		return
	}
	if state := h.call.state(); state == working || state != h.last {
		h.last = state
		// The handler waits for this write. A deadline would not do, since the handler sets its own.
		defer time.AfterFunc(timing.Stall, func() { h.conn.Close() }).Stop()
		if _, err := fmt.Fprintf(h.conn, "HTTP/1.1 102 Processing\r\n%s: %s\r\n\r\n", headerCallState, state); err != nil {
			return
		}
	}
	h.timer.Reset(h.every)
}

func (h *heartbeat) stop() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timer != nil {
		h.timer.Stop()
		h.timer = nil
	}
}

func (h *heartbeat) WriteHeader(status int) {
	h.stop()
	h.ResponseWriter.WriteHeader(status)
}

func (h *heartbeat) Write(p []byte) (int, error) {
	h.stop()
	return h.ResponseWriter.Write(p)
}

// FlushError and Unwrap are for http.ResponseController.
func (h *heartbeat) FlushError() error {
	h.stop()
	return http.NewResponseController(h.ResponseWriter).Flush()
}

func (h *heartbeat) Unwrap() http.ResponseWriter { return h.ResponseWriter }
