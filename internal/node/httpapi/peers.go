package httpapi

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/control"
	"github.com/sealedsum/sealedsum/internal/node/ingest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// Connections are a machine's connections to the other nodes, which all its models use.
type Connections struct {
	// Founding, if set, gives [api.Conn.Founding].
	Founding func() uint64

	credentials *identity.Credentials
	sites       transport.Sites

	mu    sync.Mutex
	conns map[round.NodeName]*api.Conn
}

// NewConnections connects to each node when it is first called.
func NewConnections(c *identity.Credentials) *Connections {
	return &Connections{credentials: c, conns: map[round.NodeName]*api.Conn{}}
}

// RoundTrip is the network's own delay to the farthest node that has been reached.
func (c *Connections) RoundTrip() (longest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		longest = max(longest, conn.RoundTrip())
	}
	return min(longest, timing.RoundTrip)
}

// Peers is aggregator.Peers over the network.
type Peers struct {
	*Connections
	model  string
	health func() *api.Health
}

// Peers returns the calls of one model. health answers its calls to itself.
func (c *Connections) Peers(model string, health func() *api.Health) *Peers {
	return &Peers{Connections: c, model: model, health: health}
}

// conn fails at once for a node that has stopped answering, so that no piece
// waits in memory for it.
func (p *Peers) conn(node round.Node) (*api.Conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	conn := p.conns[node.Name]
	if conn == nil || conn.URL() != node.PeerURL {
		conn = api.Dial(node.PeerURL, transport.Peer.Offer(p.credentials.ClientTLS(string(node.Name))), nil)
		p.conns[node.Name] = conn
	}
	p.sites.Add(conn.Conn, node.Zone)
	conn = &api.Conn{Conn: conn.Conn, Model: p.model}
	if p.Founding != nil {
		conn.Founding = p.Founding()
	}
	if conn.Suspect() {
		return conn, fmt.Errorf("%s is not answering", node.Name)
	}
	return conn, nil
}

// KeepCopy implements aggregator.Peers.
func (p *Peers) KeepCopy(ctx context.Context, to round.Node, run ingest.Run) (record.Ack, error) {
	conn, err := p.conn(to)
	if err != nil {
		return record.Ack{}, err
	}
	answer, err := conn.CopyRun(ctx, run.Round, run.QueuePlace, run.ToSend())
	if err != nil {
		return record.Ack{}, err
	}
	if len(answer.Acks) != 1 {
		return record.Ack{}, fmt.Errorf("%s answered with %d acks", to.Name, len(answer.Acks))
	}
	return answer.Acks[0], nil
}

// File implements aggregator.Peers.
func (p *Peers) File(ctx context.Context, from round.Node, n round.Number, shard int, hash round.Hash) ([]byte, error) {
	conn, err := p.conn(from)
	if err != nil {
		return nil, err
	}
	return conn.PeerFile(ctx, n, shard, hash, nil)
}

// ArchivedManifest implements aggregator.Peers.
func (p *Peers) ArchivedManifest(ctx context.Context, from round.Node, n round.Number) ([]byte, error) {
	conn, err := p.conn(from)
	if err != nil {
		return nil, err
	}
	return conn.PeerManifest(ctx, n)
}

// Consents implements aggregator.Peers.
func (p *Peers) Consents(ctx context.Context, from round.Node, n round.Number) ([]byte, error) {
	conn, err := p.conn(from)
	if err != nil {
		return nil, err
	}
	return conn.Consents(ctx, n)
}

// Health implements aggregator.Peers. It tries even a suspect node, so that
// the status shows one that is back as soon as it is.
func (p *Peers) Health(ctx context.Context, of round.Node) (*api.Health, error) {
	if string(of.Name) == p.credentials.Self().Name {
		return p.health(), nil
	}
	return p.HealthAt(ctx, of)
}

// HealthAt calls even this node's own address, where another process may answer.
func (p *Peers) HealthAt(ctx context.Context, of round.Node) (*api.Health, error) {
	conn, _ := p.conn(of)
	if string(of.Name) == p.credentials.Self().Name {
		defer conn.CloseIdle() // A connection that stays open would not follow the address to another machine.
	}
	return conn.Health(ctx)
}

// Opinion implements aggregator.Peers. It tries even a suspect node.
func (p *Peers) Opinion(ctx context.Context, of round.Node, about []round.NodeName) (*api.Opinion, error) {
	conn, _ := p.conn(of)
	return conn.Opinion(ctx, about)
}

func (s *Server) opinion(c *call) error {
	var about []round.NodeName
	if err := c.readJSON(&about); err != nil {
		return err
	}
	return c.sendJSON(s.Node.Control.Opinion(c.Context(), about), nil)
}

// AwaitWord implements control.Listener.
func (p *Peers) AwaitWord(ctx context.Context, of round.Node, since time.Time) bool {
	conn, _ := p.conn(of)
	return conn.AwaitWord(ctx, since)
}

var _ control.Listener = (*Peers)(nil)

// Activity asks a node what it has seen of the banks. Like Health, it tries
// even a suspect one.
func (p *Peers) Activity(ctx context.Context, of round.Node) (*api.Activity, error) {
	conn, _ := p.conn(of)
	return conn.Activity(ctx)
}

// Inflow asks a node, suspect or not, what has reached it from the banks.
func (p *Peers) Inflow(ctx context.Context, of round.Node) (*api.Inflow, error) {
	conn, _ := p.conn(of)
	return conn.Inflow(ctx)
}

// Holding asks a node, suspect or not, what it has whole.
func (p *Peers) Holding(ctx context.Context, of round.Node) (*round.Holding, error) {
	conn, _ := p.conn(of)
	return conn.Holding(ctx)
}

// HeldResults implements aggregator.Peers. It tries even a suspect node.
func (p *Peers) HeldResults(ctx context.Context, of round.Node, n round.Number, reread *int) ([]round.Hash, error) {
	conn, _ := p.conn(of)
	return conn.HeldResults(ctx, n, reread)
}

// Held implements aggregator.Peers.
func (p *Peers) Held(
	ctx context.Context, by round.Node, n round.Number, q []api.CopiesQuestion,
) (*api.Held, error) {
	conn, err := p.conn(by)
	if err != nil {
		return nil, err
	}
	return conn.Held(ctx, n, q)
}

// FinalSums implements aggregator.Peers.
func (p *Peers) FinalSums(ctx context.Context, of round.Node, n round.Number, shard int) (map[int]round.Hash, error) {
	conn, err := p.conn(of)
	if err != nil {
		return nil, err
	}
	return conn.FinalSums(ctx, n, shard)
}

// Testimony implements aggregator.Peers. A suspect node may be back, but a round waits less for it.
func (p *Peers) Testimony(ctx context.Context, of round.Node, q *api.Inquiry) (*api.Testimony, error) {
	conn, err := p.conn(of)
	if err != nil && q.Handover == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*timing.RoundTrip)
		defer cancel()
	}
	return conn.Testimony(ctx, q)
}
