package witness

import (
	"context"
	"sync"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/nodetest"
	"github.com/sealedsum/sealedsum/internal/node/orders"
	"github.com/sealedsum/sealedsum/internal/shared/api"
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

// cluster lets its nodes ask each other what they have witnessed.
type cluster struct {
	*nodetest.Cluster
	nodes sync.Map // a node's name to its last *node, unless it is out of reach
}

func withCluster(t *testing.T, nodes int, change func(*policy.Settings), test func(x *cluster)) {
	nodetest.WithCluster(t, nodes, change, func(x *nodetest.Cluster) { test(&cluster{Cluster: x}) })
}

func (x *cluster) start(name round.NodeName) *node { return x.prepare(name, blobstest.New()).join() }

type node struct {
	*Service
	*nodetest.Node
	x *cluster
}

// prepare returns a node that has not joined yet.
func (x *cluster) prepare(name round.NodeName, disk *blobstest.Disk) *node {
	n := &node{Node: x.Prepare(name, disk), x: x}
	n.Service = New(Config{
		View: n.View, Blobs: n.Blobs, Peers: n, Signer: kits.Node(name), Log: n.Logged.Logger(),
		Orders: orders.NewGate(orders.GateConfig{View: n.View}),
	})
	x.nodes.Store(name, n)
	return n
}

func (n *node) join() *node {
	n.Join(n.Recall)
	return n
}

// Testimony reaches a node only at its own address.
func (n *node) Testimony(_ context.Context, of round.Node, q *api.Inquiry) (*api.Testimony, error) {
	if other, ok := n.x.nodes.Load(of.Name); ok && other.(*node).View.Self.PeerURL == of.PeerURL {
		return other.(*node).Testify(n.self, q)
	}
	return nil, errBroken
}
