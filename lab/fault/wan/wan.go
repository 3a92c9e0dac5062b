// Package wan puts processes on one machine far apart. It needs Linux, and the right to make network namespaces.
//
// Each host is a namespace whose only device leads to this process, which carries every IP packet to its host.
// So the kernel's own TCP meets the delay, the queues and the losses, as it would on a real path. The namespaces
// have no names and no route to anywhere else, and end with their processes.
package wan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// The sizes of packet that a network can have.
	OrdinaryMTU, LeastMTU, MostMTU = 1500, 576, 65000
	// A link's queue holds a round trip's worth of bytes, as routers' do, and at least this much.
	leastQueue = 50 * time.Millisecond
	// A write to a host does the work of its TCP, so one core could not serve a whole region. Each sender keeps to
	// one of these lanes, and so its packets stay in order.
	lanesPerHost = 4
	// The second byte of an address says which of a host's two it is.
	direct, distant = 98, 99
	mostHosts       = 1<<16 - 2
)

// A Path is what lies between two places. Its loss and its speed are for each way.
type Path struct {
	Between        [2]string
	RoundTrip      time.Duration
	Loss           float64 // a share of the packets
	BytesPerSecond float64 // shared by all; 0 is unlimited
}

// A Host is one namespace. Hosts in one place, or in two that have no path, are unimpaired.
type Host struct {
	Name, Place string
	// Address is reached over the paths. Direct is reached at once, whatever has been cut.
	Address, Direct netip.Addr

	namespace, device *os.File
	number            int
	lanes             []*arrivals
	limits            []*limit // guarded by Network.mu
}

// A limit is a host's own link.
type limit struct{ out, in link }

// A Way is one direction between two places.
type Way struct{ From, To string }

// Count is what has been sent one way. It leaves out what a cut or a full queue dropped.
type Count struct {
	Bytes, Packets int64
	// Lost is how many of the packets the path's loss took.
	Lost int64
}

type way struct {
	Count
	delay time.Duration
	loss  float64
	link  link
}

// A Cut says between which hosts everything is dropped.
type Cut func(from, to *Host) bool

// Network is a set of hosts. It is safe for concurrent use.
type Network struct {
	mtu   int
	tasks sync.WaitGroup

	mu     sync.Mutex
	hosts  []*Host
	ways   map[Way]*way
	cuts   []*Cut
	random *rand.Rand
}

// New returns a network with no hosts yet.
func New(mtu int, seed uint64, paths ...Path) *Network {
	n := &Network{mtu: mtu, ways: map[Way]*way{}, random: rand.New(rand.NewPCG(seed, 0))}
	for _, p := range paths {
		for _, w := range []Way{{p.Between[0], p.Between[1]}, {p.Between[1], p.Between[0]}} {
			n.ways[w] = &way{
				delay: p.RoundTrip / 2, loss: p.Loss,
				link: link{bytesPerSecond: p.BytesPerSecond, queue: max(p.RoundTrip, leastQueue)},
			}
		}
	}
	return n
}

// Add makes a host.
func (n *Network) Add(name, place string) (*Host, error) { return n.add(name, place, inNewNamespace) }

// AddSelf makes this process a host. It must have been started with [Enclose].
func (n *Network) AddSelf(name string) (*Host, error) { return n.add(name, "", inUnusedNamespace) }

func (n *Network) add(name, place string, in func(work func() error) error) (*Host, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	number := len(n.hosts) + 1
	if number > mostHosts {
		return nil, fmt.Errorf("a network has room for %d hosts", mostHosts)
	}
	h := &Host{
		Name: name, Place: place, number: number,
		Address: netip.AddrFrom4([4]byte{10, distant, byte(number >> 8), byte(number)}),
		Direct:  netip.AddrFrom4([4]byte{10, direct, byte(number >> 8), byte(number)}),
	}
	if err := in(func() error { return h.plugIn(n.mtu) }); err != nil {
		h.close()
		return nil, fmt.Errorf("making a network namespace for %s: %w", name, err)
	}
	n.hosts = append(n.hosts, h)
	n.tasks.Go(func() { n.carryFrom(h) })
	for _, lane := range h.lanes {
		n.tasks.Go(lane.deliver)
	}
	return h, nil
}

// Host returns the first host that matches, or nil.
func (n *Network) Host(match func(*Host) bool) *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.IndexFunc(n.hosts, match); i >= 0 {
		return n.hosts[i]
	}
	return nil
}

// Namespace returns a path by which [Enter] finds the host, in any process, while the network lasts.
func (h *Host) Namespace() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), h.namespace.Fd())
}

// Cut silently drops packets until heal is called. Cuts may overlap.
func (n *Network) Cut(cut Cut) (heal func()) { return hold(n, &n.cuts, &cut) }

// Limit gives a host a link of its own, with a speed each way, until heal is called.
func (n *Network) Limit(h *Host, bytesPerSecond float64) (heal func()) {
	l := link{bytesPerSecond: bytesPerSecond, queue: 2 * leastQueue}
	return hold(n, &h.limits, &limit{l, l})
}

func hold[T any](n *Network, list *[]*T, item *T) (release func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	*list = append(*list, item)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		*list = slices.DeleteFunc(*list, func(other *T) bool { return other == item })
	}
}

// Totals is what a network has done so far.
type Totals struct {
	Ways map[Way]Count
	// Late is the sum of the times by which the Delayed packets came after they were due.
	Late    time.Duration
	Delayed int64
	// Missed counts the packets that the kernel dropped because this process did not read them in time.
	Missed int64
}

// Totals returns the counts so far.
func (n *Network) Totals() Totals {
	t := Totals{Ways: map[Way]Count{}}
	n.mu.Lock()
	hosts := slices.Clone(n.hosts)
	for name, w := range n.ways {
		t.Ways[name] = w.Count
	}
	n.mu.Unlock()
	for _, h := range hosts {
		for _, lane := range h.lanes {
			t.Late += time.Duration(lane.late.Load())
			t.Delayed += lane.delivered.Load()
		}
		t.Missed += h.missed()
	}
	return t
}

// Close ends the network. A namespace is gone once its processes are too.
func (n *Network) Close() error {
	n.mu.Lock()
	var err error
	for _, h := range n.hosts {
		err = errors.Join(err, h.close())
	}
	n.mu.Unlock()
	n.tasks.Wait()
	return err
}

func (h *Host) close() error {
	err := errors.Join(h.device.Close(), h.namespace.Close())
	for _, lane := range h.lanes {
		close(lane.closed)
		err = errors.Join(err, lane.device.Close())
	}
	return err
}
