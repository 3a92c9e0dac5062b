package backup

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// fault answers an operator's request in a node's place. It may pass the request on.
type fault func(r *http.Request, node http.RoundTripper) (*http.Response, error)

type faultyLink struct {
	fault fault
	node  http.RoundTripper
}

func (l faultyLink) RoundTrip(r *http.Request) (*http.Response, error) { return l.fault(r, l.node) }

func refuse(code refusal.Code) (*http.Response, error) {
	body := `{"code":"` + string(code) + `","message":"so the node says"}`
	return &http.Response{
		StatusCode: code.Kind().Status, Header: http.Header{"Content-Type": {"application/json"}},
		ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(body)),
	}, nil
}

func asksForSignatures(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/consents") }

// withoutSignatures is a cluster in which no node shows any signature. The first few nodes that are asked for them
// do not answer that, and the rest say that they have none.
func withoutSignatures(silent int) fault {
	var hosts []string
	return func(r *http.Request, node http.RoundTripper) (*http.Response, error) {
		if !asksForSignatures(r) {
			return node.RoundTrip(r)
		}
		if len(hosts) < silent && !slices.Contains(hosts, r.URL.Host) {
			hosts = append(hosts, r.URL.Host)
		}
		if slices.Contains(hosts, r.URL.Host) {
			return nil, errors.New("no answer")
		}
		return refuse(refusal.NotHeld)
	}
}

// afterwards is a cluster whose nodes, once asked for signatures, have none and say code of the round.
func afterwards(code refusal.Code) fault {
	var isAsked atomic.Bool
	return func(r *http.Request, node http.RoundTripper) (*http.Response, error) {
		if asksForSignatures(r) {
			isAsked.Store(true)
			return refuse(refusal.NotHeld)
		}
		if isAsked.Load() {
			return refuse(code)
		}
		return node.RoundTrip(r)
	}
}

func TestBackupIsNeverSilentlyWithoutSignatures(t *testing.T) {
	if testing.Short() {
		t.Skip("long: waits out several outages")
	}
	c := clustertest.Up(t, clustertest.Small())
	ctx, k := clustertest.Context(t), must.Get(kit.Open(c.OperatorKit()))
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	direct := clustertest.Operator(t, c)
	must.Get(direct.Await(ctx, 1, clustertest.Patience))
	for name := range direct.Nodes() {
		must.Get(direct.Conn(name).Round(ctx, 1)) // brings the node's view up to date
	}
	backUp := func(t *testing.T, patience time.Duration, f fault) (string, *Export, error) {
		t.Parallel()
		operator := remote.New(k, func(node http.RoundTripper) http.RoundTripper { return faultyLink{f, node} })
		operator.Patience = patience
		dir := t.TempDir()
		index, err := From(operator).Backup(ctx, dir)
		return dir, index, err
	}

	t.Run("it outlasts an outage", func(t *testing.T) {
		var failures atomic.Int32
		dir, _, err := backUp(t, time.Minute, func(r *http.Request, node http.RoundTripper) (*http.Response, error) {
			if asksForSignatures(r) && failures.Add(1) <= int32(3*(timing.QueueWait/timing.Retry+3)) {
				return nil, errors.New("no answer")
			}
			return node.RoundTrip(r)
		})
		if err != nil {
			t.Fatal(err)
		}
		if found, err := must.Get(Open(dir, k)).Audit(0, 0); err != nil || found.Sums != 1 || found.Unproven != nil {
			t.Errorf("%+v, %v", found, err)
		}
	})
	for name, f := range map[string]fault{
		"no node answers":                         withoutSignatures(3),
		"only one node answers, and it may lie":   withoutSignatures(2),
		"the nodes have not seen the publication": afterwards(refusal.RoundNotOpen),
	} {
		t.Run("it fails if "+name, func(t *testing.T) {
			dir, _, err := backUp(t, time.Second, f)
			_, missing := os.Stat(folder(dir).indexPath())
			if !refusal.Is(err, refusal.Unavailable) || missing == nil {
				t.Errorf("got %v, and of the index %v", err, missing)
			}
		})
	}
	for name, silent := range map[string]int{"every node": 0, "all but a dead node": 1} {
		t.Run("it warns if they are gone from "+name, func(t *testing.T) {
			dir, _, err := backUp(t, time.Second, withoutSignatures(silent))
			if err != nil {
				t.Fatal(err)
			}
			must.Do(must.Get(Open(dir, k)).CheckBackup())
			index := string(must.Get(os.ReadFile(folder(dir).indexPath())))
			if !strings.Contains(index, "round 1 lacks the signatures of 4 of its 4 banks") {
				t.Error("the index has no warning")
			}
		})
	}
	t.Run("it keeps only the manifest of a round that expires meanwhile", func(t *testing.T) {
		_, index, err := backUp(t, time.Second, afterwards(refusal.Expired))
		if err != nil || len(index.WithSums) != 0 {
			t.Errorf("%+v, %v", index, err)
		}
	})
}
