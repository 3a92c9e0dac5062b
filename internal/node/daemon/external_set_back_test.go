package daemon_test

import (
	"net/url"
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// setEtcdBack has an existing etcd lose the receipts of some banks, and all that followed from them.
// It returns the status once the nodes have found that out.
func setEtcdBack(t *testing.T, banks ...int) *api.Status {
	spec, etcd := specWithAnExistingEtcd(t)
	c := clustertest.Up(t, spec)
	ctx, operator, config := clustertest.Context(t), clustertest.Operator(t, c), etcd.Config()
	until := func(what string, isTrue func() bool) {
		for !isTrue() {
			if !clock.Sleep(ctx, timing.QuickRetry) {
				t.Fatal("never happened:", what)
			}
		}
	}
	config.ListenClientUrls = []url.URL{{Scheme: "https", Host: etcd.Clients[0].Addr().String()}}
	startOn := func(dir string) {
		config.Dir = dir
		until("etcd has its port again", func() bool {
			var err error
			etcd, err = embed.StartEtcd(&config)
			return err == nil
		})
		t.Cleanup(func() { closeEtcd(etcd) })
	}
	until("round 1 opens", func() bool { return must.Get(operator.Status(ctx)).OpenRound == 1 })
	old := t.TempDir()
	etcd.Close()
	must.Do(os.CopyFS(old, os.DirFS(config.Dir)))
	startOn(config.Dir)
	clustertest.Submit(t, c, 1, banks...)
	if len(banks) == len(spec.Caps) {
		must.Get(operator.Await(ctx, 1, clustertest.Patience))
	}
	must.Do(c.Kill())
	etcd.Close()
	startOn(old)
	must.Do(c.Launch())
	var s *api.Status
	until("the rounds stop", func() bool {
		s = must.Get(operator.Status(ctx))
		return s.Blocked && (strings.Contains(s.Why, "lost writes") || strings.Contains(s.Why, "is behind"))
	})
	return s
}

func TestRoundsStopIfAnExistingEtcdHasLostAPublishedRound(t *testing.T) {
	t.Parallel()
	if s := setEtcdBack(t, 0, 1, 2, 3); !strings.Contains(s.Why, "round 1") {
		t.Errorf("the status does not name the round: %s", s.Why)
	}
}

func TestAReceiptOutlivesAnExistingEtcdThatGoesBack(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "bug 523", "LOST: the rounds have stopped, with 0 receipts") {
		return
	}
	if s := setEtcdBack(t, 0); s.Receipts != 1 {
		t.Fatalf("LOST: the rounds have stopped, with %d receipts", s.Receipts)
	}
}
