package transport

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// impatient hangs up where it would wait for an answer.
type impatient struct{ net.Conn }

func (c impatient) Read([]byte) (int, error) {
	c.Close()
	return 0, net.ErrClosed
}

func TestANodeComputesNoHandshakeForACallerThatHasGone(t *testing.T) {
	t.Parallel()
	kits, port := roundtest.New(), must.Get(OpenPort(context.Background(), "127.0.0.1:0"))
	defer port.Close()
	caller := impatient{must.Get(net.Dial("tcp", port.Addr().String()))}
	_ = tls.Client(caller, kits.Bank("bank").ClientTLS("a")).Handshake()
	socket := must.Get(port.Accept())
	for !hasHungUp(socket) {
		time.Sleep(time.Millisecond)
	}
	config, accepted := kits.Node("a").ServerTLS(), make(chanPort, 1)
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		t.Error("the handshake has begun")
		return nil, nil
	}
	accepted <- socket
	var reason HandshakeFailure
	listener := Listen(Porch(accepted, func() int { return 1 }, func() {}), config)
	defer ReportHandshakes(listener, func(f FailedHandshake) { reason = f.Reason }).Close()
	if must.Get(listener.Accept()).(*acceptedConn).ConnectionState(); reason != Unfinished {
		t.Errorf("it is reported as %q", reason)
	}
}
