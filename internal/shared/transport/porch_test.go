package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// testPorch is a node's port, with the room that the test gives it.
type testPorch struct {
	room, refused atomic.Int64
	port          pipePort
	listener      net.Listener
	bank          *tls.Config
}

func newTestPorch() *testPorch {
	p, kits := new(testPorch), roundtest.New()
	config := WithPorch(kits.Node("a").ServerTLS(), func() int { return int(p.room.Load()) }, func() { p.refused.Add(1) })
	config.SessionTicketsDisabled = true // A pipe has no buffer for them.
	p.listener, p.bank = Listen(&p.port, config), kits.Bank("bank").ClientTLS("a")
	return p
}

// call starts a caller's handshake on its end of a pipe, as through wraps it.
func (p *testPorch) call(ctx context.Context, e Errand, through func(net.Conn) net.Conn) <-chan error {
	caller, node := net.Pipe()
	p.port.next = node
	accepted, done := must.Get(p.listener.Accept()).(*acceptedConn), make(chan error, 1)
	context.AfterFunc(ctx, func() { caller.Close() })
	go accepted.ConnectionState()
	go func() { done <- turnedAway(tls.Client(through(caller), e.Offer(p.bank)).Handshake()) }()
	synctest.Wait()
	return done
}

func plain(c net.Conn) net.Conn { return c }

func TestACrowdedNodeGreetsOnlyAFewNewcomersButEveryOtherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTestPorch()
		defer time.Sleep(NewcomerWait) // for the last handshakes to end
		var newcomers []<-chan error
		for range 100 {
			newcomers = append(newcomers, p.call(t.Context(), Newcomer, plain))
		}
		greeted := func() (n int) {
			for _, done := range newcomers {
				n += len(done)
			}
			return n
		}
		if greeted() != fewNewcomers {
			t.Errorf("%d newcomers were greeted by a node with no room", greeted())
		}
		began := time.Now()
		for errand, want := range map[Errand]error{Peer: nil, "none": nil, Passerby: ErrCrowded} {
			if err := <-p.call(t.Context(), errand, plain); !errors.Is(err, want) || time.Since(began) > 0 {
				t.Errorf("%s: %v, after %s", errand, err, time.Since(began))
			}
		}
		p.room.Store(20)
		time.Sleep(porchBeat - 1)
		if synctest.Wait(); greeted() != 20 {
			t.Errorf("with room for 20, %d have been greeted", greeted())
		}
		p.room.Store(0)
		err := <-newcomers[99]
		if !errors.Is(err, ErrCrowded) || time.Since(began) >= NewcomerWait || p.refused.Load() < 2 {
			t.Errorf("the last heard %v after %s, and %d refusals were counted", err, time.Since(began), p.refused.Load())
		}
	})
}

// deafConn sends its first message, and then takes no answer.
type deafConn struct {
	net.Conn
	until <-chan struct{}
}

func (c deafConn) Read([]byte) (int, error) {
	<-c.until
	return 0, net.ErrClosed
}

func TestCallersThatStallInTheHandshakeHoldNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTestPorch()
		defer time.Sleep(NewcomerWait) // for the last handshakes to end
		p.room.Store(1000)
		for range 2 * runtime.GOMAXPROCS(0) {
			p.call(t.Context(), Newcomer, func(c net.Conn) net.Conn { return deafConn{c, t.Context().Done()} })
		}
		began := time.Now()
		for _, errand := range []Errand{Newcomer, Passerby, "none"} {
			if err := <-p.call(t.Context(), errand, plain); err != nil || time.Since(began) > 0 {
				t.Errorf("%s: %v, after %s", errand, err, time.Since(began))
			}
		}
	})
}
