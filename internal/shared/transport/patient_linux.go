package transport

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// A node is woken once for much of a large body, and not for each packet. To wake it costs
// more than to decrypt a packet, most of all in a virtual machine (journal/wake-ups.md).
const (
	wakeBytes = 2 << 20
	// batchPatience is far below the silence after which a busy node drops an upload.
	batchPatience = 250 * time.Millisecond
)

// patientReaderOf returns nil if there is no socket under a connection.
func patientReaderOf(conn net.Conn) func(coming int) (*batchBuffer, int, error) {
	if raw := kernelSocketOf(conn); raw != nil {
		return patientSocket{raw}.read
	}
	return nil
}

type patientSocket struct{ syscall.RawConn }

// read holds no batch while it waits, so the few that are in use stay in the processor's cache.
// A sender that is slow, or stops, is read after one tick.
func (s patientSocket) read(coming int) (batch *batchBuffer, n int, failure error) {
	var patience *time.Timer
	err := s.Read(func(fd uintptr) bool {
		batch = batches.Get().(*batchBuffer)
		for failure = unix.EINTR; failure == unix.EINTR; {
			n, failure = unix.Read(int(fd), batch[:min(coming, batchBytes)])
		}
		if failure != unix.EAGAIN {
			return true
		}
		batches.Put(batch)
		batch = nil
		if patience == nil {
			wakeFor(fd, min(coming-recordBytes, wakeBytes)) // TLS may hold the start of a record already
			patience = time.AfterFunc(clock.UntilTick(batchPatience), s.wakeAtOnce)
		}
		return false
	})
	if patience != nil {
		patience.Stop()
		s.wakeAtOnce()
	}
	if n > 0 {
		return batch, n, nil
	}
	if batch == nil {
		batch = batches.Get().(*batchBuffer)
	}
	return batch, 0, cmp.Or(err, os.NewSyscallError("read", failure), io.EOF)
}

func (s patientSocket) wakeAtOnce() {
	_ = s.Control(func(fd uintptr) { wakeFor(fd, 1) }) // It fails only on a closed socket.
}

// wakeFor has the kernel wake a reader only once so many bytes are waiting, or the connection has ended.
// To lower the number wakes a reader for whom enough are waiting already.
func wakeFor(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) // or else it wakes for every byte
}
