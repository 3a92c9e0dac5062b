package etcdconn

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// ownMember answers a read with a count of 1 if it came over the network, and otherwise of 0.
type ownMember struct {
	pb.UnimplementedKVServer
	conn     *Conn
	client   *clientv3.Client
	server   *grpc.Server
	shortcut *Shortcut

	term                   atomic.Uint64
	lacksLeader, isDamaged atomic.Bool
	hanging, release       chan struct{}
}

func (m *ownMember) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	if string(r.Key) == "hang" {
		m.hanging <- struct{}{}
		<-m.release
	}
	answer := &pb.RangeResponse{Header: &pb.ResponseHeader{RaftTerm: m.term.Load()}}
	if _, isRemote := peer.FromContext(ctx); isRemote {
		answer.Count = 1
	}
	return answer, nil
}

// requireLeader stands for etcd's own interceptors.
func (m *ownMember) requireLeader(ctx context.Context, r any, _ *grpc.UnaryServerInfo, h grpc.UnaryHandler) (any, error) {
	if m.lacksLeader.Load() && metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey) != nil {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return h(ctx, r)
}

// startOwnMember returns one that is reached by the shortcut.
func startOwnMember(t *testing.T) *ownMember {
	m := &ownMember{conn: New(nil), hanging: make(chan struct{}), release: make(chan struct{})}
	m.conn.Admit = func(term uint64) bool { return term == 0 }
	m.shortcut = m.conn.OpenShortcut(func() error {
		if m.isDamaged.Load() {
			return errors.New("damaged")
		}
		return nil
	})
	m.server = grpc.NewServer(grpc.ChainUnaryInterceptor(m.requireLeader), grpc.UnaryInterceptor(m.shortcut.Intercept))
	pb.RegisterKVServer(m.server, m)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go m.server.Serve(listener)
	t.Cleanup(func() { m.server.Stop(); m.conn.Close() })
	must.Do(m.conn.SetEndpoints([]string{"http://" + listener.Addr().String()}))
	m.client, _ = m.conn.Client()
	first := must.Get(m.client.Get(t.Context(), "key"))
	// gRPC lets a call through a moment before it calls the connection ready.
	m.client.ActiveConnection().WaitForStateChange(t.Context(), connectivity.Connecting)
	second := must.Get(m.client.Get(t.Context(), "key"))
	if first.Count != 1 || second.Count != 0 {
		t.Fatalf("of the first two reads, %d and %d used the network", first.Count, second.Count)
	}
	return m
}

func TestTheShortcutRefusesWhatTheNetworkWould(t *testing.T) {
	t.Parallel()
	for what, spoil := range map[string]func(*ownMember){
		"has no leader":                 func(m *ownMember) { m.lacksLeader.Store(true) },
		"is damaged":                    func(m *ownMember) { m.isDamaged.Store(true) },
		"is in a term that is not ours": func(m *ownMember) { m.term.Store(9) },
		"has closed the connection": func(m *ownMember) {
			m.server.Stop()
			m.client.ActiveConnection().WaitForStateChange(t.Context(), connectivity.Ready)
		},
	} {
		m := startOwnMember(t)
		spoil(m)
		if _, err := m.client.Get(clientv3.WithRequireLeader(t.Context()), "key"); err == nil || !transient(err) {
			t.Errorf("a member that %s answers %v", what, err)
		}
	}
}

func TestAnotherProcessGetsNoShortcut(t *testing.T) {
	t.Parallel()
	m, other := startOwnMember(t), startOwnMember(t)
	must.Do(m.conn.SetEndpoints(other.client.Endpoints()))
	client, _ := m.conn.Client()
	for range 2 {
		if must.Get(client.Get(t.Context(), "key")).Count != 1 {
			t.Error("a read for another member did not use the network")
		}
	}
}

func TestAHandlerThatHangsHoldsUpOnlyTheMembersStop(t *testing.T) {
	t.Parallel()
	m := startOwnMember(t)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-m.hanging; cancel() }()
	if _, err := m.client.Get(ctx, "hang"); !errors.Is(err, context.Canceled) {
		t.Errorf("the call ended with %v", err)
	}
	var isReleased atomic.Bool
	go func() { <-m.shortcut.open.Done(); isReleased.Store(true); close(m.release) }()
	if m.shortcut.Close(); !isReleased.Load() {
		t.Error("the member could have closed its database under a handler")
	}
	if must.Get(m.client.Get(t.Context(), "key")).Count != 1 {
		t.Error("a closed shortcut was taken")
	}
}
