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

	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// testPorch is a node's port, with the room that the test gives it.
type testPorch struct {
	room, refused atomic.Int64
	port          chanPort
	bank          *tls.Config
}

type chanPort chan net.Conn

func (p chanPort) Addr() net.Addr { return nil }
func (p chanPort) Close() error   { close(p); return nil }
func (p chanPort) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func newTestPorch(t *testing.T) *testPorch {
	kits := roundtest.New()
	p, config := &testPorch{port: make(chanPort), bank: kits.Bank("bank").ClientTLS("a")}, kits.Node("a").ServerTLS()
	config.SessionTicketsDisabled = true // A pipe has no buffer for them.
	listener := Listen(Porch(p.port, func() int { return int(p.room.Load()) }, func() { p.refused.Add(1) }), config)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go conn.(*acceptedConn).ConnectionState()
		}
	}()
	return p
}

// call starts a caller's handshake on its end of a pipe, as through wraps it.
func (p *testPorch) call(ctx context.Context, e Errand, through func(net.Conn) net.Conn) <-chan error {
	caller, node := net.Pipe()
	p.port <- node
	done := make(chan error, 1)
	context.AfterFunc(ctx, func() { caller.Close() })
	go func() { done <- turnedAway(tls.Client(through(caller), e.Offer(p.bank)).Handshake()) }()
	synctest.Wait()
	return done
}

func plain(c net.Conn) net.Conn { return c }

func TestACrowdedNodeGreetsOnlyAFewNewcomersButEveryOtherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTestPorch(t)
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

func TestANewcomerThatHasWaitedElsewhereKeepsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTestPorch(t)
		defer time.Sleep(NewcomerWait) // for the last handshakes to end
		for range 100 {
			p.call(t.Context(), Newcomer.After(0), plain)
		}
		began := time.Now()
		later := p.call(t.Context(), Newcomer.After(time.Minute), plain)
		earlier := p.call(t.Context(), Newcomer.After(1000*time.Hour), plain)
		if err := <-earlier; err != nil || len(later) > 0 {
			t.Errorf("the one that had waited longest heard %v, after %d others that had waited", err, len(later))
		}
		if err := <-later; err != nil || time.Since(began) > 4*time.Second/newcomersPerS {
			t.Errorf("the next heard %v, after %s", err, time.Since(began))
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
		p := newTestPorch(t)
		defer time.Sleep(NewcomerWait) // for the last handshakes to end
		p.room.Store(1000)
		for range 2 * runtime.GOMAXPROCS(0) {
			p.call(t.Context(), Newcomer, func(c net.Conn) net.Conn { return deafConn{c, t.Context().Done()} })
		}
		// These send a byte of their first message, or nothing.
		for i := range 4 * runtime.GOMAXPROCS(0) {
			caller, node := net.Pipe()
			p.port <- node
			go caller.Write([]byte{22}[:i%2])
		}
		began := time.Now()
		for _, errand := range []Errand{Newcomer, Passerby, "none"} {
			if err := <-p.call(t.Context(), errand, plain); err != nil || time.Since(began) > 0 {
				t.Errorf("%s: %v, after %s", errand, err, time.Since(began))
			}
		}
	})
}

// Bug 435. A wait there would not count against the bank's patience.
func TestANodeThatIsStartingKeepsNoNewcomerWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := newTestPorch(t), time.Now()
		defer time.Sleep(NewcomerWait) // for the last handshakes to end
		p.room.Store(Starting)
		var err error
		for range fewNewcomers + 1 {
			err = <-p.call(t.Context(), Newcomer, plain)
		}
		if !errors.Is(err, ErrStarting) || time.Since(began) > 0 {
			t.Errorf("the last heard %v after %s", err, time.Since(began))
		}
	})
}
