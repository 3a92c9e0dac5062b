package daemon_test

import (
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func specWithAnExistingEtcd(t *testing.T) (devcluster.Spec, *embed.Etcd) {
	dir, subject := t.TempDir(), identity.Subject{Role: identity.Node, Name: "etcd", Hosts: []string{"127.0.0.1"}}
	must.Do(must.Get(identity.NewAuthority("someone else")).Issue(dir, subject))
	cert, key := filepath.Join(dir, identity.CertFile), filepath.Join(dir, identity.KeyFile)
	config := embed.NewConfig()
	config.Dir, config.LogOutputs, config.UnsafeNoFsync = t.TempDir(), []string{"/dev/null"}, true
	config.ListenClientUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ClientTLSInfo.CertFile, config.ClientTLSInfo.KeyFile = cert, key
	etcd := must.Get(embed.StartEtcd(config))
	t.Cleanup(func() { closeEtcd(etcd) })
	<-etcd.Server.ReadyNotify()
	spec := clustertest.Small()
	spec.External = kit.ExternalLedger{
		Endpoints: []string{"https://" + etcd.Clients[0].Addr().String()},
		CertFile:  cert, KeyFile: key, CAFile: filepath.Join(dir, identity.NodeCAFile),
	}
	return spec, etcd
}

// closeEtcd may be called twice, unlike Close.
func closeEtcd(etcd *embed.Etcd) {
	select {
	case <-etcd.Server.StopNotify():
	default:
		etcd.Close()
	}
}

// A stock etcd keeps all its history, and takes no write once that fills its quota.
func TestAnExistingEtcdIsCompactedAndSaidToBeFull(t *testing.T) {
	if testing.Short() {
		t.Skip("long: the first compaction takes up to a minute")
	}
	t.Parallel()
	spec, etcd := specWithAnExistingEtcd(t)
	c := clustertest.Up(t, spec)
	operator := clustertest.Operator(t, c)

	written := etcd.Server.KV().Rev()
	for ctx := clustertest.Context(t); etcd.Server.KV().FirstRev() < written; time.Sleep(100 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("etcd still has its history from revision %d on", etcd.Server.KV().FirstRev())
		}
	}
	ctx := clustertest.Context(t)
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	must.Get(operator.Await(ctx, 1, clustertest.Patience))

	must.Get(etcd.Server.Alarm(ctx, &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(etcd.Server.MemberID()),
		Alarm: etcdserverpb.AlarmType_NOSPACE,
	}))
	impatient := clustertest.Operator(t, c)
	impatient.Patience = time.Second
	for !strings.Contains(must.Get(operator.Status(ctx)).Why, "at its quota") {
		if operate.Abandon(ctx, impatient, 2, "a test") == nil {
			t.Fatal("a full ledger took a write")
		}
	}
}
