package transport

import (
	"net"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A handler cannot answer or return while a beat is being written, and keeps all that it holds.
func TestACallerThatReadsNoHeartbeatCannotKeepItsHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, caller := net.Pipe()
		defer caller.Close()
		h := startHeartbeat(httptest.NewRecorder(), node, &servedCall{socket: &batchingSocket{Conn: node}}, heartbeatEvery)
		time.Sleep(heartbeatEvery + timing.Stall)
		synctest.Wait()
		if !h.mu.TryLock() {
			t.Fatal("the handler would still wait for a beat that its caller does not read")
		}
		h.mu.Unlock()
		h.stop()
	})
}
