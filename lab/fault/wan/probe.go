package wan

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// Listen opens a TCP port on the host's Address.
func (h *Host) Listen() (listener net.Listener, err error) {
	err = Enter(h.Namespace(), func() error {
		listener, err = net.Listen("tcp", netip.AddrPortFrom(h.Address, 0).String())
		return err
	})
	return listener, err
}

// Dial connects from the host.
func (h *Host) Dial(ctx context.Context, to net.Addr) (conn net.Conn, err error) {
	err = Enter(h.Namespace(), func() error {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", to.String())
		return err
	})
	return conn, err
}

// RoundTrip times one TCP handshake with another host.
func (h *Host) RoundTrip(ctx context.Context, to *Host) (time.Duration, error) {
	listener, err := to.Listen()
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	began := time.Now()
	conn, err := h.Dial(ctx, listener.Addr())
	took := time.Since(began)
	if err != nil {
		return 0, err
	}
	return took, conn.Close()
}
