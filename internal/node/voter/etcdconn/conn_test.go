package etcdconn

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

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
		return nil
	}))
}
