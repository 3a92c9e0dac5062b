package fault

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/voter/etcdconn"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Two voters of three may go back only if the third has every write, and at any one moment it may be a write behind.
// So the first is killed, and the second once the ledger has committed an entry without the first. The third has
// then acknowledged that entry, and so all before it, and nothing after it can have been committed without the third.

// members has a connection to each node's member of the ledger, made ahead so that a strike need not wait for one.
type members struct {
	mu     sync.Mutex
	conns  map[string]*etcdconn.Conn
	leader string
	// hadThree says that there were fewer than four voters when the snapshots were taken.
	hadThree bool
}

// areThree reports whether fewer than four nodes vote, or none can say. Four voters bear two old disks with no help.
func (m *members) areThree(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	conn := m.conns[m.leader]
	if conn == nil {
		return true
	}
	voters := 0
	_ = conn.Do(ctx, func(ctx context.Context, c *clientv3.Client) error {
		list, err := c.MemberList(ctx)
		if err == nil {
			voters = len(slices.DeleteFunc(list.Members, func(member *pb.Member) bool { return member.IsLearner }))
		}
		return err
	})
	return voters < 4
}

// rollsBackMostVoters reports whether a fault may take the disks of two voters of three, which four nodes
// have too while one of them is on its way back.
func (r *Rig) rollsBackMostVoters(f workload.Fault) bool {
	nodes := r.cluster.Nodes()
	return f.Action == workload.Rollback && f.Count == 2 && len(nodes) < recovery.ManyVoters &&
		len(nodes[0].Ledger.External.Endpoints) == 0
}

func (m *members) connect(r *Rig) error {
	m.conns = map[string]*etcdconn.Conn{}
	ctx, cancel := context.WithTimeout(context.Background(), timing.ProbeTimeout)
	defer cancel()
	return r.each(nil, func(n *node) error {
		conn, err := etcdconn.Dial([]string{n.Ledger.ClientURL}, filepath.Join(n.Dir, identity.CertFile),
			filepath.Join(n.Dir, identity.KeyFile), filepath.Join(n.Dir, identity.NodeCAFile))
		if err != nil {
			return err
		}
		client, _ := conn.Client()
		status, err := pb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, new(pb.StatusRequest))
		m.mu.Lock()
		defer m.mu.Unlock()
		m.conns[n.Name] = conn
		if err == nil && status.Leader == status.Header.MemberId { // A node without a vote does not answer.
			m.leader = n.Name
		}
		return nil
	})
}

func (m *members) close() (err error) {
	for _, conn := range m.conns {
		err = errors.Join(err, conn.Close())
	}
	m.conns = nil
	return err
}

// commit returns once any member has committed an entry that changes nothing.
func (m *members) commit(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, lastChance)
	defer cancel()
	write := func(ctx context.Context, conn *etcdconn.Conn) (struct{}, error) {
		return struct{}{}, conn.Do(ctx, func(ctx context.Context, c *clientv3.Client) error {
			_, err := c.Delete(ctx, "sealedsum/barrier")
			return err
		})
	}
	for answer := range peers.All(ctx, slices.Collect(maps.Values(m.conns)), write) {
		if err = answer.Err; err == nil {
			return nil
		}
	}
	return fmt.Errorf("the ledger commits nothing without one voter: %w", err)
}

// rollBackTwo kills the leader last, so that no election lets the round go on in between.
func (r *Rig) rollBackTwo(ctx context.Context, f workload.Fault, nodes []string) (heal func() error, err error) {
	first := nodes[0]
	if first == r.members.leader {
		first = nodes[1]
	}
	release, err := r.undoable([]string{first}, func(n *node) (func() error, error) {
		return n.kill(func() error { return nil })
	})
	if err == nil {
		err = r.members.commit(ctx)
	}
	if err != nil {
		return release, err
	}
	heal, err = r.applyAll(f, nodes)
	return heal, errors.Join(err, release()) // The rollback now keeps it down.
}
