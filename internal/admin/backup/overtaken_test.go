package backup

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Bug 161. A sound cluster must not be called another one because its rounds are quicker than the copy.
func TestABackupThatTheRoundsOvertakeBeginsAgain(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	ctx, k, dir := clustertest.Context(t), must.Get(kit.Open(c.OperatorKit())), t.TempDir()
	direct := clustertest.Operator(t, c)
	must.Get(operate.Order(ctx, direct, policy.Instruction{
		Amend: &policy.Amendment{RetainRounds: new(1), ExpireNow: true},
	}))
	play := func(n round.Number) { // and wait until it is the only round that any node retains
		clustertest.Submit(t, c, uint64(n), 0, 1, 2, 3)
		must.Get(direct.Await(ctx, n, clustertest.Patience))
		for name := range direct.Nodes() {
			for n > 1 && clock.Sleep(ctx, timing.QuickRetry) {
				if _, err := direct.Conn(name).Round(ctx, n-1); refusal.Is(err, refusal.Expired) {
					break
				}
			}
		}
	}
	through := func(f fault) Source {
		return From(remote.New(k, func(node http.RoundTripper) http.RoundTripper { return faultyLink{f, node} }))
	}
	play(1)
	must.Get(From(direct).Backup(ctx, dir))
	play(2)

	_, err := through(func(r *http.Request, node http.RoundTripper) (*http.Response, error) {
		if strings.HasPrefix(r.URL.Path, "/v1/rounds/") && !strings.HasSuffix(r.URL.Path, "/manifest") {
			return refuse(refusal.Expired)
		}
		return node.RoundTrip(r)
	}).Backup(ctx, dir)
	if kept := must.Get(folder(dir).index()); !refusal.Is(err, refusal.Unavailable) || kept.Last != 1 {
		t.Errorf("overtaken every time, it leaves the rounds up to %d, and says %v", kept.Last, err)
	}

	var once sync.Once
	index, err := through(func(r *http.Request, node http.RoundTripper) (*http.Response, error) {
		if strings.HasPrefix(r.URL.Path, "/v1/rounds/2/shards/") {
			once.Do(func() { play(3) })
		}
		return node.RoundTrip(r)
	}).Backup(ctx, dir)
	if err != nil || !slices.Equal(index.WithSums, []round.Number{3}) {
		t.Fatalf("overtaken once, it gives %+v: %v", index, err)
	}
	must.Do(must.Get(Open(dir, k)).CheckBackup())
}
