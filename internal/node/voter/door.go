package voter

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// door keeps the client port for the node's whole life, while members come and
// go behind it. With none there it hangs up, so that callers move on at once.
type door struct {
	net.Listener
	inside atomic.Pointer[hall]
}

func newDoor(l net.Listener) *door {
	d := &door{Listener: l}
	go func() {
		for {
			conn, err := l.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				time.Sleep(heartbeat) // out of file descriptors, most likely
			} else if h := d.inside.Load(); h == nil || !h.admit(conn) {
				conn.Close()
			}
		}
	}()
	return d
}

// open returns a listener that gets the door's connections until it is closed.
// They send nothing more once damage returns an error.
func (d *door) open(damage func() error) net.Listener {
	h := &hall{damage: damage, addr: d.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
	d.inside.Store(h)
	return h
}

type hall struct {
	damage func() error
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (h *hall) admit(conn net.Conn) bool {
	select {
	case h.conns <- conn:
		return true
	case <-h.closed:
		return false
	}
}

func (h *hall) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return gatedConn{conn, h.damage}, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *hall) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

func (h *hall) Addr() net.Addr { return h.addr }

// gatedConn keeps from a client every answer that could rest on a damaged record.
type gatedConn struct {
	net.Conn
	damage func() error
}

func (c gatedConn) Write(p []byte) (int, error) {
	if err := c.damage(); err != nil {
		return 0, errors.Join(err, c.Close())
	}
	return c.Conn.Write(p)
}
