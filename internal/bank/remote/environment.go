package remote

import (
	"context"
	"crypto/tls"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// Environment is all that this package uses of the world. Only this file touches a
// socket, a disk, a clock or a random source, so the simulation can run the rest unchanged.
type Environment interface {
	round.Signer
	round.Verifier
	// Dial must not block: a Node connects when it is first called.
	Dial(api.Address) Node
	Now() time.Time
	// Sleep returns when d has passed or ctx ends, and reports whether ctx still lives.
	Sleep(ctx context.Context, d time.Duration) bool
	// IntN returns a random number below n.
	IntN(n int) int
}

// Node is the part of [api.Conn] that uploads and downloads use.
type Node interface {
	Round(context.Context, round.Number) (*api.RoundInfo, error)
	Placement(context.Context, round.Number) (*api.RoundInfo, error)
	Begin(context.Context, round.Number, api.Begin) (*api.RoundInfo, error)
	Probe(ctx context.Context, n round.Number, padding []byte) (api.Probed, error)
	PutRun(ctx context.Context, n round.Number, ticket string, run []api.Piece) (api.Acks, error)
	PutAlone(ctx context.Context, n round.Number, ticket string, run []api.Piece) (api.Acks, error)
	AckAgain(ctx context.Context, n round.Number, shard int, hash round.Hash, ticket string) ([]record.Ack, error)
	Commit(context.Context, round.Number, record.Claim) (*api.Receipt, error)
	Confirm(context.Context, round.Number) (*api.Receipt, error)
	Copies(context.Context, round.Number, api.CopiesQuestion) (*api.Copies, error)
	AwaitManifest(
		ctx context.Context, n round.Number, detail record.Detail, wait time.Duration, heard func(api.Pulse),
	) ([]byte, error)
	Notices(ctx context.Context, after int) ([]*policy.SignedOrder, error)
	Complain(context.Context, record.Complaint) error
	Shard(ctx context.Context, n round.Number, shard int, part api.Part, buf []byte) ([]byte, error)
	Connect(context.Context)
	RoundTrip() time.Duration
	Suspect() bool
	CloseIdle()
}

// network is the real Environment.
type network struct {
	*identity.Credentials
	federation kit.Federation
	dialer     transport.Dialer
	notices    func() policy.Notices
}

func (n *network) Dial(a api.Address) Node {
	// Much rests on the unsigned word of two nodes, so a node that is known to be revoked must not be one of them.
	// A connection can outlast its node's certificate, so each answer is checked again.
	check := func(state *tls.ConnectionState) error {
		certificate := state.PeerCertificates[0]
		peer, err := identity.Of(certificate)
		if err == nil && n.notices().Revoked.Bars(peer) {
			return fmt.Errorf("%s has been revoked", peer)
		} else if err == nil && time.Now().After(certificate.NotAfter) {
			return fmt.Errorf("the connection to %s has outlived its certificate", peer)
		}
		return err
	}
	config := n.FollowingClientTLS(string(a.Name))
	isThatNode := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := isThatNode(state); err != nil {
			return err
		}
		return check(&state)
	}
	return &api.Conn{Conn: n.dialer.Dial(a.URL, config), Model: n.Model(), CheckNode: check}
}

// slowness is what load and distance now add to a call. A caller that asked another node any sooner would add to the load.
func (c *Cluster) slowness() time.Duration {
	if n, ok := c.env.(*network); ok {
		return n.dialer.Slowness()
	}
	return 0
}

func (*network) Now() time.Time                                  { return time.Now() }
func (*network) Sleep(ctx context.Context, d time.Duration) bool { return clock.Sleep(ctx, d) }
func (*network) IntN(n int) int                                  { return rand.IntN(n) }

// New returns the cluster of a kit, over the real network and any proxy that the
// environment names. wrap may be nil.
func New(k *kit.Kit, wrap api.Wrap) *Cluster {
	var addresses []api.Address
	for _, n := range k.Federation.Nodes {
		addresses = append(addresses, addressIn(k.Federation, n))
	}
	env := &network{Credentials: k.Credentials, federation: k.Federation}
	env.dialer = transport.Dialer{Wrap: wrap, Proxy: transport.ProxyFromEnvironment, Device: k.Credentials}
	c := NewIn(env, Pinned{k.Federation.Genesis, k.Federation.Terms, k.Federation.TwoOperators}, addresses)
	env.notices, c.dealtBanks = c.Notices, k.Federation.Founding.Banks
	if k.Credentials.Self().Role != identity.Bank {
		c.Detail = record.Full
	} else {
		// One of many banks makes too few calls to learn that the nodes are busy, and each of its pings and
		// second calls would cost them a handshake.
		env.dialer.LeastSlowness = c.crowding()
		c.followed = follow(k)
	}
	return c
}

func (c *Cluster) crowding() time.Duration {
	return timing.Crowding(c.dealtBanks, len(c.nodes.names()))
}

// The methods below give access to calls that Node lacks, so they work only on a
// Cluster that New made.

// Credentials are those of the kit.
func (c *Cluster) Credentials() *identity.Credentials { return c.env.(*network).Credentials }

// Conn returns the connection to a node, or nil if there is no such node.
func (c *Cluster) Conn(name round.NodeName) *api.Conn {
	conn, _ := c.nodes.conn(name).(*api.Conn)
	return conn
}

// Nodes yields the names of the known nodes, the healthy ones first.
func (c *Cluster) Nodes() iter.Seq[round.NodeName] { return c.nodes.healthyFirst(c.nodes.names()) }

// Any makes a call on one node after another, until one gives a final answer.
func (c *Cluster) Any(ctx context.Context, call func(*api.Conn) error) error {
	ask := func(_ context.Context, node Node) (any, error) { return nil, call(node.(*api.Conn)) }
	_, err := question[any]{ask: ask}.of(ctx, c)
	return err
}

// statusWithin lets a node wait for the ledger, and then for the other nodes.
const statusWithin = timing.LedgerRequest + timing.ProbeTimeout

// Status returns the cluster's status.
func (c *Cluster) Status(ctx context.Context) (*api.Status, error) {
	return question[*api.Status]{ask: c.statusOf, within: statusWithin}.of(ctx, c)
}

func (c *Cluster) statusOf(ctx context.Context, node Node) (*api.Status, error) {
	status, err := node.(*api.Conn).Status(ctx)
	if err == nil {
		var addresses []api.Address
		for _, n := range status.Nodes {
			addresses = append(addresses, n.Address)
		}
		c.learnFrom(c.nodes.nameOf(node), addresses)
	}
	return status, err
}

// StateFile is the [Memory] in a bank's state folder.
func StateFile(stateDir string) Memory { return memoryFile(filepath.Join(stateDir, "nodes.json")) }

type memoryFile string

func (f memoryFile) Load() (listings []Listing) {
	if data, err := os.ReadFile(string(f)); err != nil || !durable.DecodeRecord(data, &listings) {
		return nil
	}
	return listings
}

// Store replaces the file in one step. If two processes do so at once, either's list will do.
func (f memoryFile) Store(listings []Listing) {
	data, err := durable.EncodeRecord(listings)
	if err == nil && durable.MkdirAll(filepath.Dir(string(f)), 0o700) == nil {
		_ = durable.WriteFile(string(f), data, 0o600)
	}
}
