package transport

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
)

// batchBytes is how much goes to or from the kernel in one call. crypto/tls alone
// moves each 16 KB record by itself, and the system calls and small packets
// then cost more than the encryption.
const batchBytes = 256 << 10

// leastBatchBytes is the shortest read that is worth a batch.
const leastBatchBytes = batchBytes / 4

// recordBytes is more than the longest record of TLS.
const recordBytes = 17 << 10

// batchBuffer has room for a batch and its records' overhead.
type batchBuffer [batchBytes + batchBytes/64]byte

// A connection holds one of batches only while it writes, or while it reads a large body.
var batches = sync.Pool{New: func() any { return new(batchBuffer) }}

// batchedConn is a TLS connection that reads and writes in batches.
type batchedConn struct {
	*tls.Conn
	socket *batchingSocket
}

// newBatchedConn starts TLS on a socket. side is tls.Client or tls.Server.
func newBatchedConn(socket net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) batchedConn {
	s := &batchingSocket{Conn: socket}
	return batchedConn{side(s, config), s}
}

// batchingSocket is the connection under TLS.
type batchingSocket struct {
	net.Conn
	reads atomic.Int64 // how many have ended
	// patient is set at a node. It waits for much of so many bytes, and returns a batch with some of them.
	patient func(coming int) (*batchBuffer, int, error)
	// coming is what is left of a request's large body, while its handler reads that.
	coming atomic.Int64

	mu    sync.Mutex
	batch []byte // not nil while records are being gathered

	// The rest belongs to the one goroutine that reads.
	wanted    int // by the reader above TLS
	readAhead *batchBuffer
	unread    []byte // part of readAhead
}

// Read reads ahead only as far as the reader above TLS will go. So a connection
// that is idle, or whose request is waiting for its turn, holds no batch.
func (s *batchingSocket) Read(p []byte) (n int, err error) {
	if s.readAhead == nil {
		defer s.reads.Add(1)
		coming := max(s.wanted, int(s.coming.Load()))
		if coming < leastBatchBytes {
			return s.Conn.Read(p)
		}
		if s.patient != nil {
			s.readAhead, n, err = s.patient(coming)
		} else {
			s.readAhead = batches.Get().(*batchBuffer)
			n, err = s.Conn.Read(s.readAhead[:min(coming, batchBytes)])
		}
		s.unread = s.readAhead[:n]
		if n > 0 {
			err = nil // the next read will meet it again
		}
	}
	n = copy(p, s.unread)
	s.unread = s.unread[n:]
	if len(s.unread) == 0 {
		batches.Put(s.readAhead)
		s.readAhead, s.unread = nil, nil
	}
	return n, err
}

func (s *batchingSocket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.batch == nil {
		return s.Conn.Write(p)
	}
	s.batch = append(s.batch, p...)
	return len(p), nil
}

// gather sends all that write writes, in one piece.
func (s *batchingSocket) gather(write func() error) error {
	s.mu.Lock()
	if s.batch != nil { // a caller is gathering already
		s.mu.Unlock()
		return write()
	}
	batch := batches.Get().(*batchBuffer)
	defer batches.Put(batch)
	s.batch = batch[:0]
	s.mu.Unlock()
	err := write()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		_, err = s.Conn.Write(s.batch)
	}
	s.batch = nil
	return err
}

// WriteAtOnce sends some parts of an answer, of up to 256 KB together, in one call to the kernel. net/http
// would send the head and the first 4 KB by themselves, and so wake the reader twice.
func WriteAtOnce(w http.ResponseWriter, r *http.Request, parts ...[]byte) error {
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	socket := socketOf(conn)
	write := func() (err error) {
		for i := 0; i < len(parts) && err == nil; i++ {
			_, err = w.Write(parts[i])
		}
		return err
	}
	if socket == nil || len(parts) == 1 && len(parts[0]) <= batchBytes/64 {
		return write()
	}
	err := socket.gather(func() error {
		if err := write(); err != nil {
			return err
		}
		return http.NewResponseController(w).Flush()
	})
	if err != nil {
		socket.Close() // net/http may not have seen the failure, and would wait for another request
	}
	return err
}

// Read goes on while whole records are at hand, since each return passes through a dozen readers and their locks.
// It must not be called concurrently, and net/http does not.
func (c batchedConn) Read(p []byte) (n int, err error) {
	c.socket.wanted = len(p)
	for err == nil && (n == 0 || len(c.socket.unread) >= recordBytes) && n < len(p) {
		var more int
		more, err = c.Conn.Read(p[n:])
		n += more
	}
	return n, err
}

// Write must not be called concurrently, and net/http does not.
func (c batchedConn) Write(p []byte) (written int, err error) {
	if len(p) <= batchBytes/16 {
		return c.Conn.Write(p)
	}
	for chunk := range slices.Chunk(p, batchBytes) {
		if err := c.socket.gather(func() error { _, err := c.Conn.Write(chunk); return err }); err != nil {
			return written, err
		}
		written += len(chunk)
	}
	return written, nil
}

// ReadFrom makes net/http send a request's body a batch at a time.
func (c batchedConn) ReadFrom(r io.Reader) (int64, error) {
	if limited, ok := r.(*io.LimitedReader); ok {
		if body, ok := limited.R.(*bodyReader); ok {
			return c.writeBorrowed(body)
		}
	}
	buf := batches.Get().(*batchBuffer)
	defer batches.Put(buf)
	return io.CopyBuffer(struct{ io.Writer }{c}, r, buf[:batchBytes])
}

// writeBorrowed encrypts a body straight from its owner's memory. That is in use only
// while a batch is gathered, and never while the socket makes the batch wait.
func (c batchedConn) writeBorrowed(body *bodyReader) (written int64, err error) {
	const overheadBytes = 32
	for err == nil && !body.isRead() {
		err = c.socket.gather(func() error {
			// A record's overhead counts, or many short parts would overfill the batch.
			for room := batchBytes; room > 0 && !body.isRead(); room -= overheadBytes {
				err := body.next(room, func(chunk []byte) error {
					n, err := c.Conn.Write(chunk)
					written, room = written+int64(n), room-n
					return err
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return written, err
}

// Close does not wait behind a write to a peer that has stopped reading. HTTP
// frames its own messages, so it needs no closing record from TLS.
func (c batchedConn) Close() error { return c.socket.Close() }

// withTLSState fills in a response's TLS state, which net/http does only for
// a bare tls.Conn.
type withTLSState struct{ *http.Transport }

func (t withTLSState) RoundTrip(r *http.Request) (*http.Response, error) {
	var state tls.ConnectionState
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if c, ok := got.Conn.(batchedConn); ok {
			state = c.Conn.ConnectionState()
		}
	}}
	resp, err := t.Transport.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
	if err == nil && state.HandshakeComplete {
		resp.TLS = &state
	}
	return resp, err
}
