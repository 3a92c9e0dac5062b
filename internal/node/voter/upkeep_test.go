//go:build unix

package voter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdconn"
)

// do calls the node's member from the test's own process, past the proxies.
func (n *node) do(f func(context.Context, *clientv3.Client) error) error {
	conn, err := etcdconn.Dial([]string{"https://" + n.addrs().Client}, n.cfg.CertFile, n.cfg.KeyFile, n.cfg.CAFile)
	must(n.c.t, err)
	defer conn.Close()
	ctx, cancel := context.WithTimeout(n.c.t.Context(), patience)
	defer cancel()
	return conn.Do(ctx, f)
}

func TestDatabaseShrinks(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	c := startCluster(t, 1)
	n := c.nodes[0]
	fileBytes := func() int64 {
		info, err := os.Stat(n.dbPath())
		must(t, err)
		return info.Size()
	}
	c.write(n)
	value := strings.Repeat("v", etcdconn.MaxRequestBytes/2)
	for i := range wastedBytes/len(value) + 4 {
		must(t, n.do(func(ctx context.Context, client *clientv3.Client) error {
			_, err := client.Put(ctx, fmt.Sprint("bulk/", i), value)
			return err
		}))
	}
	c.await("the file has grown", func() bool { return fileBytes() > wastedBytes })

	// Compacting by hand saves the minute for which history is kept.
	must(t, n.do(func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.Delete(ctx, "bulk/", clientv3.WithPrefix())
		return err
	}))
	must(t, n.do(func(ctx context.Context, client *clientv3.Client) error {
		resp, err := client.Put(ctx, "last", "")
		if err == nil {
			_, err = client.Compact(ctx, resp.Header.Revision)
		}
		return err
	}))
	c.await("the file has shrunk", func() bool { return fileBytes() < wastedBytes/4 })
	c.verify(n)
	kill(n)
	start(n)
	c.verify(n)
}

// The alarm is raised as etcd raises it, since the quota is too large to fill.
func TestWritesResumeAfterQuotaAlarm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	n := c.without(c.leader())[0]
	c.write(n)
	put := func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.Put(ctx, "probe", "")
		return err
	}
	c.await("the alarm stops a write", func() bool { // the leader may clear it first
		return errors.Is(n.do(func(ctx context.Context, client *clientv3.Client) error {
			status, err := client.Status(ctx, client.Endpoints()[0])
			if err != nil {
				return err
			}
			alarm := &pb.AlarmRequest{
				Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: status.Header.MemberId,
			}
			if _, err := pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(ctx, alarm); err != nil {
				return err
			}
			return put(ctx, client)
		}), rpctypes.ErrNoSpace)
	})
	c.await("writes resume", func() bool { return n.do(put) == nil })
	c.verify(c.nodes...)
}

func TestWorthShrinking(t *testing.T) {
	const mb = 1 << 20
	for _, tc := range []struct {
		name       string
		size, used int64
		want       bool
	}{
		{"little is free", 100 * mb, mb, false},
		{"most is free", 200 * mb, 20 * mb, true},
		{"much to copy", 1000 * mb, 500 * mb, false},
		{"much to copy, but at the quota", quotaBytes, quotaBytes / 2, true},
		{"it would stay over the quota", quotaBytes, resumeBytes, false},
	} {
		if got := worthShrinking(tc.size, tc.used); got != tc.want {
			t.Errorf("%s: %v", tc.name, got)
		}
	}
}

func TestCompactionPoint(t *testing.T) {
	passes := func(n int, step int64) (revisions []int64) {
		for i := range int64(n) {
			revisions = append(revisions, 100+i*step)
		}
		return revisions
	}
	for _, tc := range []struct {
		revisions []int64
		want      int64
	}{{passes(2, 50_000), 0}, {passes(12, 10), 0}, {passes(13, 10), 100}, {passes(13, 10_000), 95_100}} {
		if got := compactionPoint(tc.revisions); got != tc.want {
			t.Errorf("%v: %d, want %d", tc.revisions, got, tc.want)
		}
	}
}

func TestOneStalledScrubDoesNotPutOffTheNext(t *testing.T) {
	const quick, long = 5 * time.Millisecond, 300 * time.Millisecond
	for _, c := range []struct{ before, last, want time.Duration }{
		{0, long, scrubEvery}, {quick, long, scrubEvery}, {long, quick, scrubEvery},
		{long, long, 100 * long}, {time.Hour, time.Hour, time.Minute},
	} {
		if got := restAfterScrubs(c.before, c.last); got != c.want {
			t.Errorf("after scrubs of %v and %v, it rests for %v, not %v", c.before, c.last, got, c.want)
		}
	}
}
