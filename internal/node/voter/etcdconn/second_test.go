package etcdconn

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// lateMember answers nothing until a read has come twice. It then answers only one of the two, with its number.
type lateMember struct {
	pb.UnimplementedKVServer
	answers  int64
	reads    atomic.Int64
	haveCome chan struct{}
}

func (m *lateMember) Range(ctx context.Context, _ *pb.RangeRequest) (*pb.RangeResponse, error) {
	number := m.reads.Add(1)
	if number == 2 {
		close(m.haveCome)
	}
	if <-m.haveCome; number < 3 && number != m.answers {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &pb.RangeResponse{Header: new(pb.ResponseHeader), Count: number}, nil
}

func TestALateCallGoesOnBesideASecond(t *testing.T) {
	t.Parallel()
	for _, answers := range []int64{1, 2} {
		member := &lateMember{answers: answers, haveCome: make(chan struct{})}
		listener, server := must.Get(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
		pb.RegisterKVServer(server, member)
		go server.Serve(listener)
		defer server.Stop()
		conn := must.Get(Dial([]string{"http://" + listener.Addr().String()}, "", "", ""))
		defer conn.Close()
		must.Do(conn.Do(t.Context(), func(attempt context.Context, c *clientv3.Client) error {
			// Without the attempt's deadline, a busy machine cannot change the outcome.
			ctx := context.WithValue(t.Context(), latenessKey{}, attempt.Value(latenessKey{}))
			read, err := c.Get(ctx, "key")
			if err == nil && read.Count != answers {
				t.Errorf("the member answered read %d, and the caller got the answer to read %d", answers, read.Count)
			}
			return err
		}))
	}
}
