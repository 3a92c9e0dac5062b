// Package remote is a cluster as seen from outside: it sends updates and reads
// results, with retries and failover. It handles only ciphertext.
package remote

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Cluster calls a cluster with one kit's identity. It is safe for concurrent
// use. Its methods retry through outages until their context ends, and then
// return the refusal Unavailable or Overloaded.
type Cluster struct {
	// Patience, if not 0, is how long one step may keep failing before the
	// method gives up early. Set it before the first call.
	Patience time.Duration
	// UplinkMBS, if not 0, is the speed of the bank's link. It only keeps a very slow
	// link from starting several pieces at once. Set it before the first call.
	UplinkMBS float64

	credentials *identity.Credentials
	wrap        api.Wrap
	// lane says which of each shard's replicas is asked first. It stays the same,
	// so that a download resumes the TLS sessions of the upload.
	lane int
	pace api.Pace

	mu    sync.Mutex
	order []round.NodeName // shuffled, so that banks spread over the nodes
	nodes map[round.NodeName]*node
}

type node struct {
	api.Address
	conn *api.Conn // made on first use
	// shunnedUntil is set when the node answers but cannot serve.
	shunnedUntil time.Time
}

const (
	shunFor = 3 * time.Second
	// triesPerPause is how many nodes are tried before backing off.
	triesPerPause      = round.Replicas
	minPause, maxPause = 50 * time.Millisecond, time.Second
)

// New returns the cluster of a kit. wrap may be nil.
func New(k *kit.Kit, wrap api.Wrap) *Cluster {
	c := &Cluster{credentials: k.Credentials, wrap: wrap, lane: rand.IntN(round.Replicas), nodes: map[round.NodeName]*node{}}
	var addresses []api.Address
	for _, n := range k.Federation.Nodes {
		addresses = append(addresses, api.Address{Name: round.NodeName(n.Name), URL: n.URL})
	}
	c.learn(addresses)
	return c
}

// Credentials are those of the kit.
func (c *Cluster) Credentials() *identity.Credentials { return c.credentials }

// Bank is the name in the kit's certificate.
func (c *Cluster) Bank() round.Bank { return round.Bank(c.credentials.Self().Name) }

// Rest closes the connections that are not in use.
func (c *Cluster) Rest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		if n.conn != nil {
			n.conn.Rest()
		}
	}
}

// learn takes in the ledger's list of nodes, which may be newer than the kit's.
func (c *Cluster) learn(addresses []api.Address) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range addresses {
		// The list is not signed. TLS proves who answers at an address, so a node
		// must not be able to send the caller to one without TLS.
		if !strings.HasPrefix(a.URL, "https://") {
			continue
		}
		known, ok := c.nodes[a.Name]
		if !ok {
			c.order = slices.Insert(c.order, rand.IntN(len(c.order)+1), a.Name)
		}
		if !ok || known.URL != a.URL {
			c.nodes[a.Name] = &node{}
		}
		c.nodes[a.Name].Address = a
	}
}

// Conn returns the connection to a node, or nil if there is no such node.
func (c *Cluster) Conn(name round.NodeName) *api.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.nodes[name]
	if n == nil {
		return nil
	}
	if n.conn == nil {
		n.conn = c.pace.Dial(n.URL, c.credentials.ClientTLS(string(name)), c.wrap)
	}
	return n.conn
}

// preferred yields the known nodes among names, those in good standing first.
// It looks at a node only when its turn comes, because looking may ping it.
func (c *Cluster) preferred(names []round.NodeName) iter.Seq[round.NodeName] {
	return func(yield func(round.NodeName) bool) {
		var doubtful []round.NodeName
		for _, name := range names {
			switch known, good := c.standing(name); {
			case good && !yield(name):
				return
			case known && !good:
				doubtful = append(doubtful, name)
			}
		}
		slices.Values(doubtful)(yield)
	}
}

func (c *Cluster) standing(name round.NodeName) (known, good bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.nodes[name]
	return n != nil, n != nil && !n.Down && time.Now().After(n.shunnedUntil) && (n.conn == nil || !n.conn.Suspect())
}

func (c *Cluster) names() []round.NodeName {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.order)
}

// try calls one node, and reports whether another node might do better.
func (c *Cluster) try(name round.NodeName, wait *backoff, call func(*api.Conn) error) (again bool, err error) {
	conn, began := c.Conn(name), time.Now()
	err = call(conn)
	_, refused := errors.AsType[*refusal.Error](err)
	if err == nil || refused && !refusal.Is(err, refusal.Unavailable, refusal.Overloaded) {
		return false, err
	}
	if refusal.Is(err, refusal.Overloaded) {
		wait.excuse(time.Since(began))
	}
	conn.Rest()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[name].shunnedUntil = time.Now().Add(shunFor)
	return true, err
}

// Any makes a call on one node after another, until one gives an answer that
// another would give too.
func (c *Cluster) Any(ctx context.Context, call func(*api.Conn) error) error {
	wait := c.backoff()
	for {
		names, tries := c.names(), 0
		if len(names) == 0 {
			return refusal.New(refusal.BadRequest, "the kit lists no nodes; get a new one from the operator")
		}
		for name := range c.preferred(names) {
			again, err := c.try(name, wait, call)
			if !again {
				return err
			}
			if tries++; tries%triesPerPause == 0 || tries == len(names) || ctx.Err() != nil {
				if err := wait.after(ctx, err); err != nil {
					return err
				}
			}
		}
	}
}

// ask is Any for a call that has an answer.
func ask[T any](ctx context.Context, c *Cluster, call func(*api.Conn) (T, error)) (answer T, err error) {
	err = c.Any(ctx, func(conn *api.Conn) (err error) {
		answer, err = call(conn)
		return err
	})
	return answer, err
}

// backoff spaces out the attempts at one thing.
type backoff struct {
	patience time.Duration
	since    time.Time // of the first failure
	pause    time.Duration
	cause    error
}

func (c *Cluster) backoff() *backoff { return &backoff{patience: c.Patience} }

// excuse discounts time spent in a busy node's queue, which is not an outage.
// A node that refuses at once, as with a full disk, uses patience up.
func (b *backoff) excuse(queued time.Duration) { b.since = b.since.Add(queued) }

// after waits before the next attempt. If ctx ends first, it returns the
// refusal that explains the failure.
func (b *backoff) after(ctx context.Context, failure error) error {
	if b.cause == nil {
		b.since = time.Now()
	}
	if ctx.Err() == nil || b.cause == nil {
		b.cause = failure
	}
	b.pause = min(max(2*b.pause, minPause), maxPause)
	pause := b.pause/2 + rand.N(b.pause/2)
	if refusal.Is(failure, refusal.Overloaded) {
		pause += refusal.From(failure).RetryAfter()
	}
	if b.patience == 0 || time.Since(b.since) < b.patience {
		select {
		case <-time.After(pause):
			return nil
		case <-ctx.Done():
		}
	}
	if refusal.Is(b.cause, refusal.Overloaded) {
		return b.cause
	}
	return refusal.New(refusal.Unavailable, "the cluster did not answer in time, so the outcome is unknown; try again (last failure: %v)", b.cause)
}

// Status returns the cluster's status.
func (c *Cluster) Status(ctx context.Context) (*api.Status, error) {
	return ask(ctx, c, func(conn *api.Conn) (*api.Status, error) { return conn.Status(ctx) })
}

// Round tells where round n's shards are. Round 0 is the latest published.
func (c *Cluster) Round(ctx context.Context, n round.Number) (*api.RoundInfo, error) {
	return c.roundInfo(ctx, func(conn *api.Conn) (*api.RoundInfo, error) { return conn.Round(ctx, n) })
}

func (c *Cluster) roundInfo(ctx context.Context, call func(*api.Conn) (*api.RoundInfo, error)) (info *api.RoundInfo, err error) {
	err = c.Any(ctx, func(conn *api.Conn) error {
		if info, err = call(conn); err == nil && (len(info.Placement) == 0 || len(info.Placement) > info.Key.Residue.Ciphertexts) {
			return errors.New("the node sent an impossible placement")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	c.learn(info.Nodes)
	return info, nil
}
