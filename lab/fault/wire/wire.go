// Package wire cuts the network between processes on one machine, without root.
//
// Every address that a node advertises is a relay to its real listener. A cut
// makes the relay hold what it has read, silently, and deliver it late when the
// cut heals, as TCP would. The kernel says which process made each connection,
// so a cut also stops the calls that the node itself makes.
package wire

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Cut is a way to cut a node off.
type Cut int

// Of the cuts, only Isolate affects banks.
const (
	Partition Cut = iota // nothing passes between the node and its peers
	Isolate              // nothing passes between the node and anyone
	Mute                 // what it sends to its peers is held
	Deafen               // what its peers send to it is held
	Firewall             // it can call its peers, but they cannot call it
	link                 // nothing passes between the node and one peer
	slow                 // everything passes, at a limited speed
)

const (
	bufferBytes = 64 << 10
	// On a slow link the connections take turns of this size, as packets would.
	turnBytes = 4 << 10
	// connectTimeout ends a connection that a cut has kept from its listener.
	// Callers give up sooner, and would otherwise pile up during a long cut.
	connectTimeout = 15 * time.Second
)

// Network is the relays of one cluster.
type Network struct {
	pidOf  func(node string) int
	closed chan struct{}
	tasks  sync.WaitGroup

	mu        sync.RWMutex
	listeners []net.Listener
	calls     map[*call]bool
	cuts      []*cut
	healed    chan struct{} // closed and replaced whenever a cut ends
}

type cut struct {
	node string
	kind Cut
	peer string // the other end of a link
	// in and out are the two directions of a slow link.
	in, out *rate.Limiter
}

// call is one connection through a relay.
type call struct {
	callee   string
	fromBank bool
	socket   uint32 // the inode of the caller's end
	// caller is looked up only among nodes that are cut off, since it is slow.
	caller string
	isLost bool // see Lose
}

// New returns a network. pidOf gives a node's process, or 0 if it has none.
func New(pidOf func(node string) int) *Network {
	return &Network{pidOf: pidOf, closed: make(chan struct{}), calls: map[*call]bool{}, healed: make(chan struct{})}
}

// Relay returns a new address that leads to one of a node's listeners. It is
// either for banks or for other nodes.
func (n *Network) Relay(node, listen string, forBanks bool) (string, error) {
	if err := supported(); err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners = append(n.listeners, listener)
	n.tasks.Go(func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err == nil {
				n.tasks.Go(func() { n.relay(&call{callee: node, fromBank: forBanks}, conn.(*net.TCPConn), listen) })
			}
		}
	})
	return listener.Addr().String(), nil
}

// Cut cuts a node off until heal is called. Cuts may overlap.
func (n *Network) Cut(node string, kind Cut) (heal func()) {
	return n.add(&cut{node: node, kind: kind})
}

// CutLink cuts two nodes off from each other, and from nobody else, until heal is called.
func (n *Network) CutLink(a, b string) (heal func()) {
	// Each end has a cut of its own, since a call is traced only to a node that has one.
	healA, healB := n.add(&cut{node: a, kind: link, peer: b}), n.add(&cut{node: b, kind: link, peer: a})
	return func() { healA(); healB() }
}

// Lose ends the calls between a node that is cut off and its peers, and never
// delivers what they hold. So does a cut that lasts until TCP gives up.
func (n *Network) Lose(node string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for call := range n.calls {
		if !call.fromBank && (call.caller == node) != (call.callee == node) {
			call.isLost = true
		}
	}
}

// Slow limits all of a node's connections together to a speed each way, until heal is called.
func (n *Network) Slow(node string, bytesPerSecond float64) (heal func()) {
	limit := rate.Limit(bytesPerSecond)
	return n.add(&cut{
		node: node, kind: slow, in: rate.NewLimiter(limit, bufferBytes), out: rate.NewLimiter(limit, bufferBytes),
	})
}

func (n *Network) add(c *cut) (heal func()) {
	node, pid := c.node, n.pidOf(c.node)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = append(n.cuts, c)
	sockets := socketsOf(pid)
	for call := range n.calls {
		if sockets[call.socket] {
			call.caller = node
		}
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == c })
		close(n.healed)
		n.healed = make(chan struct{})
	}
}

// Close ends every relay and connection.
func (n *Network) Close() {
	n.mu.Lock()
	close(n.closed)
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.mu.Unlock()
	n.tasks.Wait()
}

// direction is which way bytes go in a call.
type direction bool

const toCallee, toCaller direction = true, false

func (c *call) ends(way direction) (from, to string) {
	if way == toCaller {
		return c.callee, c.caller
	}
	return c.caller, c.callee
}

// book reserves size bytes on the slow links that they cross, and returns how long they take.
func (n *Network) book(call *call, way direction, size int) (wait time.Duration, isSlow bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	from, to := call.ends(way)
	for _, c := range n.cuts {
		if c.kind == slow && from != to && (c.node == from || c.node == to) {
			limiter := c.in
			if c.node == from {
				limiter = c.out
			}
			wait, isSlow = max(wait, limiter.ReserveN(time.Now(), size).Delay()), true
		}
	}
	return wait, isSlow
}

// write delivers data at the speed of any slow link on its way.
func (n *Network) write(call *call, way direction, to *net.TCPConn, data []byte) (err error) {
	for len(data) > 0 && err == nil {
		size := min(len(data), turnBytes)
		if wait, isSlow := n.book(call, way, size); isSlow {
			select {
			case <-time.After(wait):
			case <-n.closed:
			}
		} else {
			size = len(data)
		}
		_, err = to.Write(data[:size])
		data = data[size:]
	}
	return err
}

func (c *cut) holds(call *call, way direction) bool {
	from, to := call.ends(way)
	if c.kind == slow || from == to || (call.fromBank && c.kind != Isolate) {
		return false
	}
	switch c.kind {
	case Mute:
		return from == c.node
	case Deafen:
		return to == c.node
	case Firewall:
		return call.callee == c.node
	case link:
		return from == c.node && to == c.peer
	default:
		return from == c.node || to == c.node
	}
}

// pass waits until bytes may go one way, and reports false if it gave up.
func (n *Network) pass(call *call, way direction, timeout <-chan time.Time) bool {
	for {
		n.mu.RLock()
		held, healed := slices.ContainsFunc(n.cuts, func(c *cut) bool { return c.holds(call, way) }), n.healed
		isLost := call.isLost
		n.mu.RUnlock()
		if !held {
			return !isLost
		}
		select {
		case <-healed:
		case <-timeout:
			return false
		case <-n.closed:
			return false
		}
	}
}

// admit records a call. From then on Cut finds its caller; the nodes that were
// cut off before are tried here.
func (n *Network) admit(call *call) {
	n.mu.Lock()
	n.calls[call] = true
	cuts := slices.Clone(n.cuts)
	n.mu.Unlock()
	for _, c := range cuts {
		if !call.fromBank && socketsOf(n.pidOf(c.node))[call.socket] {
			n.mu.Lock()
			call.caller = c.node
			n.mu.Unlock()
			return
		}
	}
}

func (n *Network) relay(call *call, caller *net.TCPConn, listen string) {
	defer caller.Close()
	if !call.fromBank {
		call.socket = farEnd(caller)
	}
	n.admit(call)
	defer func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.calls, call)
	}()
	if !n.pass(call, toCallee, time.After(connectTimeout)) {
		return
	}
	conn, err := net.Dial("tcp", listen)
	if err != nil {
		n.pass(call, toCaller, time.After(connectTimeout))
		caller.SetLinger(0) // the nearest thing to a refusal
		return
	}
	callee := conn.(*net.TCPConn)
	defer callee.Close()
	done := make(chan bool, 2)
	n.tasks.Go(func() { done <- n.pump(call, toCallee, caller, callee) })
	n.tasks.Go(func() { done <- n.pump(call, toCaller, callee, caller) })
	for range 2 {
		select {
		case carryOn := <-done:
			if !carryOn {
				return
			}
		case <-n.closed:
			return
		}
	}
}

// pump copies one direction, and reports whether the other may carry on. News
// that a connection has ended waits for a cut to heal, like any other.
func (n *Network) pump(call *call, way direction, from, to *net.TCPConn) bool {
	buf := make([]byte, bufferBytes)
	for {
		size, err := from.Read(buf)
		if !n.pass(call, way, nil) {
			return false
		}
		if err != nil {
			return err == io.EOF && to.CloseWrite() == nil
		}
		if n.write(call, way, to, buf[:size]) != nil {
			// The other direction first delivers any last words, and then ends.
			return true
		}
	}
}
