package wire

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// The test's own process plays the node "caller". Nobody plays "other".
func newNetwork(t *testing.T) *Network {
	if err := supported(); errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	n := New(func(node string) int { return map[string]int{"caller": os.Getpid()}[node] })
	t.Cleanup(n.Close)
	return n
}

func listen(t *testing.T, n *Network, node string, forBanks bool) (*net.TCPListener, string) {
	listener := must.Get(net.Listen("tcp4", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener.(*net.TCPListener), must.Get(n.Relay(node, listener.Addr().String(), forBanks))
}

// patience is long where something must happen, and short where it must not.
func patience(mustHappen bool) time.Time {
	if mustHappen {
		return time.Now().Add(time.Minute)
	}
	return time.Now().Add(100 * time.Millisecond)
}

func wantByte(t *testing.T, conn net.Conn, arrives bool) {
	t.Helper()
	conn.SetReadDeadline(patience(arrives))
	_, err := conn.Read(make([]byte, 1))
	if (arrives && err != nil) || (!arrives && !errors.Is(err, os.ErrDeadlineExceeded)) {
		t.Errorf("should arrive: %v, but got %v", arrives, err)
	}
}

func TestCutHoldsBytesUntilItHeals(t *testing.T) {
	for name, c := range map[string]struct {
		callee, cutOff     string
		kind               Cut
		bank               bool
		toCallee, toCaller bool
	}{
		"partition of the callee":   {"callee", "callee", Partition, false, false, false},
		"partition of the caller":   {"callee", "caller", Partition, false, false, false},
		"partition of another":      {"callee", "other", Partition, false, true, true},
		"partition spares banks":    {"callee", "callee", Partition, true, true, true},
		"isolation does not":        {"callee", "callee", Isolate, true, false, false},
		"a node can call itself":    {"caller", "caller", Isolate, false, true, true},
		"mute caller":               {"callee", "caller", Mute, false, false, true},
		"deaf caller":               {"callee", "caller", Deafen, false, true, false},
		"firewall stops calls in":   {"callee", "callee", Firewall, false, false, false},
		"firewall spares calls out": {"callee", "caller", Firewall, false, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			listener, address := listen(t, n, c.callee, c.bank)
			caller := must.Get(net.Dial("tcp", address))
			defer caller.Close()
			callee := must.Get(listener.Accept())
			defer callee.Close()
			heal := n.Cut(c.cutOff, c.kind)
			must.Get(caller.Write([]byte{1}))
			must.Get(callee.Write([]byte{2}))
			wantByte(t, callee, c.toCallee)
			wantByte(t, caller, c.toCaller)
			heal()
			wantByte(t, callee, !c.toCallee)
			wantByte(t, caller, !c.toCaller)
		})
	}
}

func TestACutLinkSparesTheOtherLinks(t *testing.T) {
	n := newNetwork(t)
	heal := n.CutLink("caller", "callee")
	for _, node := range []string{"other", "callee"} {
		listener, address := listen(t, n, node, false)
		caller := must.Get(net.Dial("tcp", address))
		defer caller.Close()
		listener.SetDeadline(patience(node == "other"))
		if _, err := listener.Accept(); (err == nil) != (node == "other") {
			t.Fatalf("a call to %s: %v", node, err)
		}
		if node == "callee" {
			heal()
			listener.SetDeadline(patience(true))
			must.Get(listener.Accept())
		}
	}
}

func TestCutHoldsNewCallsAndHangUps(t *testing.T) {
	n := newNetwork(t)
	listener, address := listen(t, n, "callee", false)
	healFirst, healSecond := n.Cut("caller", Partition), n.Cut("caller", Mute)
	caller := must.Get(net.Dial("tcp", address))
	defer caller.Close()
	healFirst()
	listener.SetDeadline(patience(false))
	if _, err := listener.Accept(); err == nil {
		t.Fatal("a call got through a cut")
	}
	healSecond()
	listener.SetDeadline(patience(true))
	callee := must.Get(listener.Accept())

	heal := n.Cut("callee", Partition)
	callee.Close()
	wantByte(t, caller, false)
	heal()
	caller.SetReadDeadline(patience(true))
	if _, err := caller.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("after the cut: %v", err)
	}
}

// A busy machine can only make this slower, so only a lower bound is tested.
func TestSlowLinkIsSharedByAllConnections(t *testing.T) {
	const bytesPerSecond, each = 1e6, 200_000
	n := newNetwork(t)
	listener, address := listen(t, n, "callee", true)
	defer n.Slow("callee", bytesPerSecond)()
	start := time.Now()
	var callees []net.Conn
	for range 2 {
		caller := must.Get(net.Dial("tcp", address))
		defer caller.Close()
		go caller.Write(make([]byte, each))
		callees = append(callees, must.Get(listener.Accept()))
	}
	for _, callee := range callees {
		defer callee.Close()
		must.Get(io.ReadFull(callee, make([]byte, each)))
	}
	if took := time.Since(start).Seconds(); took < (2*each-bufferBytes)/bytesPerSecond {
		t.Errorf("%d bytes passed in %.3f s", 2*each, took)
	}
}

func TestLostBytesNeverArrive(t *testing.T) {
	n := newNetwork(t)
	listener, address := listen(t, n, "callee", false)
	caller := must.Get(net.Dial("tcp", address))
	defer caller.Close()
	callee := must.Get(listener.Accept())
	defer callee.Close()
	heal := n.Cut("caller", Partition)
	must.Get(callee.Write([]byte{1}))
	n.Lose("caller")
	heal()
	caller.SetReadDeadline(patience(true))
	if _, err := caller.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the call should have ended with nothing delivered, but: %v", err)
	}
}
