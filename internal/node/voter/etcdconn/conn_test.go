package etcdconn

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestAttemptsFollowTheLedgersPace(t *testing.T) {
	t.Parallel()
	conn, err := Dial([]string{"http://127.0.0.1:1"}, "", "", "")
	must.Do(err)
	defer conn.Close()
	must.Do(conn.Do(t.Context(), func(context.Context, *clientv3.Client) error {
		time.Sleep(shortestAttempt)
		return nil
	}))
	sent := time.Now()
	must.Do(conn.Do(t.Context(), func(ctx context.Context, _ *clientv3.Client) error {
		if deadline, _ := ctx.Deadline(); deadline.Sub(sent) < 2*shortestAttempt {
			t.Errorf("after a call that took %v, the next was given %v", shortestAttempt, deadline.Sub(sent))
		}
		if late := ctx.Value(latenessKey{}).(*lateness); late.after < 2*shortestAttempt {
			t.Errorf("after a call that took %v, the next is late after %v", shortestAttempt, late.after)
		}
		return nil
	}))
}

// compactedMember answers every watch as a ledger does that has been overridden since.
type compactedMember struct{ pb.UnimplementedWatchServer }

func (compactedMember) Watch(stream pb.Watch_WatchServer) error {
	header := &pb.ResponseHeader{RaftTerm: 9}
	_, err := stream.Recv()
	err = errors.Join(err, stream.Send(&pb.WatchResponse{Header: header, Created: true}),
		stream.Send(&pb.WatchResponse{Header: header, Canceled: true, CompactRevision: 1 << 32}))
	<-stream.Context().Done()
	return err
}

// A node that believed this answer would watch the true ledger from a revision that it never reaches.
func TestAWatchTakesNothingFromALedgerThatIsNotAdmitted(t *testing.T) {
	t.Parallel()
	listener, server := must.Get(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	pb.RegisterWatchServer(server, compactedMember{})
	go server.Serve(listener)
	defer server.Stop()
	for _, admitted := range []uint64{8, 9} {
		conn := New(nil)
		defer conn.Close()
		conn.Admit = func(term uint64) bool { return term == admitted }
		must.Do(conn.SetEndpoints([]string{"http://" + listener.Addr().String()}))
		client, _ := conn.Client()
		answer, isOpen := <-client.Watch(t.Context(), "key")
		hasEnded := !isOpen || answer.Err() != nil // etcd's client offers its error for only 250 ms.
		if isTaken := answer.CompactRevision != 0; isTaken != (admitted == 9) || !hasEnded {
			t.Errorf("it follows term %d, and takes the answer from term 9: %v (%v)", admitted, isTaken, answer.Err())
		}
	}
}

func TestACallIsMadeAgainAtAnElection(t *testing.T) {
	t.Parallel()
	conn := must.Get(Dial([]string{"http://127.0.0.1:1"}, "", "", ""))
	defer conn.Close()
	var ends []error
	must.Do(conn.Do(t.Context(), func(ctx context.Context, _ *clientv3.Client) error {
		if len(ends) > 0 {
			return nil
		}
		conn.Resend()
		<-ctx.Done()
		ends = append(ends, ctx.Err())
		return ctx.Err()
	}))
	if !errors.Is(ends[0], context.Canceled) {
		t.Errorf("the call to the old leader ended with: %v", ends[0])
	}
}

// Calls fail like that at every start, until the ledger has a leader.
func TestAMemberIsNotLeftForFailuresThatAreOver(t *testing.T) {
	t.Parallel()
	conn := must.Get(Dial([]string{"http://127.0.0.1:1"}, "", "", ""))
	defer conn.Close()
	tries := 0
	must.Do(conn.Do(t.Context(), func(context.Context, *clientv3.Client) error {
		if tries++; tries <= failuresToLeave {
			return rpctypes.ErrNoLeader
		}
		return nil
	}))
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if failedAt := conn.failedAt; !conn.isFailing(failedAt) || conn.isFailing(failedAt.Add(switchEvery/2)) {
		t.Error("the failures do not count at once, or still count at the next chance to leave")
	}
}
