package control

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/nodetest"
	"github.com/sealedsum/sealedsum/internal/node/orders"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/witness"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const never = nodetest.Never

var (
	kits       = nodetest.Kits
	firstGroup = nodetest.FirstGroup
	errBroken  = nodetest.ErrBroken
	pass       = nodetest.Pass
)

// cluster has nodes that all answer probes, and agree that any deadline has come.
type cluster struct {
	*nodetest.Cluster
	answers sync.Map // a node's name to the func() *api.Health that takes its place; nil is no answer
	nodes   sync.Map // a node's name to its last *node, unless it is out of reach
}

func withCluster(t *testing.T, nodes int, change func(*policy.Settings), test func(x *cluster)) {
	nodetest.WithCluster(t, nodes, change, func(x *nodetest.Cluster) { test(&cluster{Cluster: x}) })
}

func (x *cluster) start(name round.NodeName) *node { return x.prepare(name, blobstest.New()).join() }

type node struct {
	*Controller
	*nodetest.Node
	x *cluster
}

// prepare returns a node that has not joined yet.
func (x *cluster) prepare(name round.NodeName, disk *blobstest.Disk) *node {
	n := &node{Node: x.Prepare(name, disk), x: x}
	signer, log := kits.Node(name), n.Logged.Logger()
	gate := orders.NewGate(orders.GateConfig{View: n.View})
	w := witness.New(witness.Config{View: n.View, Blobs: n.Blobs, Orders: gate, Peers: n, Signer: signer, Log: log})
	n.Controller = New(Config{View: n.View, Blobs: n.Blobs, Peers: n, Signer: signer, Witness: w, Log: log})
	x.nodes.Store(name, n)
	return n
}

func (n *node) join() *node {
	n.Join(func(s *rules.State) {
		n.Recall(s)
		n.Witness.Recall(s)
	})
	return n
}

// Testimony reaches a node only at its own address.
func (n *node) Testimony(_ context.Context, of round.Node, q *api.Inquiry) (*api.Testimony, error) {
	if other, ok := n.x.nodes.Load(of.Name); ok && other.(*node).View.Self.PeerURL == of.PeerURL {
		return other.(*node).Witness.Testify(n.self, q)
	}
	return nil, errBroken
}

func (x *cluster) Health(_ context.Context, of round.Node) (*api.Health, error) {
	answer, isSet := x.answers.Load(of.Name)
	if !isSet {
		state, _ := x.Ledger.State()
		overdue, err := state.SignOverdue(kits.Node(of.Name), state.Newest)
		return &api.Health{Round: state.Newest, RoundAge: time.Hour, Overdue: overdue}, err
	}
	if health := answer.(func() *api.Health)(); health != nil {
		return health, nil
	}
	return nil, errBroken
}

func (n *node) Health(ctx context.Context, of round.Node) (*api.Health, error) {
	return n.x.Health(ctx, of)
}

// Opinion has each node that answers find the others as they are.
func (n *node) Opinion(ctx context.Context, of round.Node, about []round.NodeName) (*api.Opinion, error) {
	if _, err := n.Health(ctx, of); err != nil {
		return nil, err
	}
	return n.Controller.Opinion(ctx, about), nil
}

func (x *cluster) answerFor(name round.NodeName, health *api.Health) {
	x.answers.Store(name, func() *api.Health { return health })
}

// hang starts a write or a read that does not end for some time.
func (n *node) hang(hanging blobstest.Operation, d time.Duration) {
	n.Disk.Intercept(func(op blobstest.Operation, _ string) error {
		if op == hanging {
			clock.Sleep(n.x.Context(), d)
		}
		return nil
	})
	if hanging == blobstest.Put {
		go n.Blobs.Notes().Put("note", []byte{1})
	} else {
		go n.Blobs.Notes().Get("note", nil)
	}
	synctest.Wait()
}
