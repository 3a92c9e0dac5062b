package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// oneNodeAltersItsSnapshot is a cluster in which one node, the first to be asked, changes its answer to GET /v1/ledger.
// Every other answer, of that node and of the others, is true.
func oneNodeAltersItsSnapshot(alter func(*policy.Snapshot)) fault {
	var first sync.Once
	var liar string
	return func(r *http.Request, node http.RoundTripper) (*http.Response, error) {
		response, err := node.RoundTrip(r)
		if err != nil || r.URL.Path != "/v1/ledger" || response.StatusCode != http.StatusOK {
			return response, err
		}
		if first.Do(func() { liar = r.URL.Host }); r.URL.Host != liar {
			return response, nil
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil {
			return nil, err // The backup cancels this call once two other nodes agree.
		}
		snapshot := new(policy.Snapshot)
		must.Do(json.Unmarshal(text, snapshot))
		alter(snapshot)
		body := must.Get(json.Marshal(snapshot))
		response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		response.Header.Set("Content-Length", strconv.Itoa(len(body)))
		return response, nil
	}
}

// A backup runs from a timer, on one folder. Whatever one node says, the folder must stay at least as good as it was.
func TestOneNodeCannotSpoilTheBackupThatIsAlreadyThere(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	ctx, k := clustertest.Context(t), must.Get(kit.Open(c.OperatorKit()))
	direct := clustertest.Operator(t, c)
	before := must.Get(operate.Snapshot(ctx, direct))
	for n := uint64(1); n <= 2; n++ {
		clustertest.Submit(t, c, n, 0, 1, 2, 3)
		must.Get(direct.Await(ctx, round.Number(n), clustertest.Patience))
	}
	must.Get(operate.Order(ctx, direct, policy.Instruction{Revoke: &round.Revocation{Role: "bank", Name: "bank-0004"}}))
	founding := must.Get(must.Get(kit.Open(c.Nodes()[0].Dir)).Genesis())

	for name, alter := range map[string]func(*policy.Snapshot){
		"control":                       func(*policy.Snapshot) {},
		"nothing has ever published":    func(s *policy.Snapshot) { *s = *before },
		"no round is retained":          func(s *policy.Snapshot) { s.Rounds = nil },
		"the revocation was not given":  func(s *policy.Snapshot) { s.Orders = before.Orders },
		"another hash of the manifest":  func(s *policy.Snapshot) { s.Head.LatestManifest[0] ^= 1 },
		"another hash of the orders":    func(s *policy.Snapshot) { s.Orders.Hash[0] ^= 1 },
		"every round number is used up": func(s *policy.Snapshot) { s.Head.Newest = 1 << 48 },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			must.Get(From(direct).Backup(ctx, dir))
			f := oneNodeAltersItsSnapshot(alter)
			operator := remote.New(k, func(node http.RoundTripper) http.RoundTripper { return faultyLink{f, node} })
			_, said := From(operator).Backup(ctx, dir) // it may fail, and then leaves the earlier backup

			b := must.Get(Open(dir, k))
			err := b.CheckBackup()
			if err == nil {
				_, err = rules.Restore(b.Ledger, founding, k.Credentials, b.Orders, 100)
			}
			if err != nil {
				t.Fatalf("backup returned %v, and the folder can no longer be restored: %v", said, err)
			}
			if b.Last != 2 || len(b.Ledger.Rounds) != 2 || len(b.Orders) != 1 {
				t.Fatalf("backup returned %v, and a restore now gives the rounds up to %d, the ciphertext of %d and %d orders, "+
					"in place of 2, 2 and 1", said, b.Last, len(b.Ledger.Rounds), len(b.Orders))
			}
		})
	}

	// The liar is the first node that is asked for a shard of the latest round, which a restored cluster goes on from.
	t.Run("the latest round has expired", func(t *testing.T) {
		var liar atomic.Value
		lie := func(r *http.Request, node http.RoundTripper) (*http.Response, error) {
			if strings.HasPrefix(r.URL.Path, "/v1/rounds/2/shards/") {
				liar.CompareAndSwap(nil, r.URL.Host)
			}
			if liar.Load() == r.URL.Host && strings.HasPrefix(r.URL.Path, "/v1/rounds/2") {
				return refuse(refusal.Expired)
			}
			return node.RoundTrip(r)
		}
		operator := remote.New(k, func(node http.RoundTripper) http.RoundTripper { return faultyLink{lie, node} })
		index, err := From(operator).Backup(ctx, t.TempDir())
		if liar.Load() == nil {
			t.Fatalf("backup returned %v, and asked for no shard", err)
		}
		if err == nil && len(index.WithSums) != 2 {
			t.Errorf("backup succeeded, with the ciphertext of the rounds %v and the warnings %q",
				index.WithSums, index.Warnings)
		}
	})

	t.Run("the latest round expires while it is copied", func(t *testing.T) {
		expire := func(r *http.Request, node http.RoundTripper) (*http.Response, error) {
			if strings.HasPrefix(r.URL.Path, "/v1/rounds/") && !strings.HasSuffix(r.URL.Path, "/manifest") {
				return refuse(refusal.Expired)
			}
			return node.RoundTrip(r)
		}
		dir := t.TempDir()
		must.Get(From(direct).Backup(ctx, dir)) // for its manifests, which do not expire
		must.Do(errors.Join(os.RemoveAll(filepath.Join(dir, "rounds")), os.Remove(folder(dir).indexPath())))
		operator := remote.New(k, func(node http.RoundTripper) http.RoundTripper { return faultyLink{expire, node} })
		if index := must.Get(From(operator).Backup(ctx, dir)); len(index.WithSums) != 0 || len(index.Warnings) != 1 {
			t.Errorf("it has the ciphertext of the rounds %v, and the warnings %q", index.WithSums, index.Warnings)
		}
	})

	for name, alter := range map[string]func(*policy.Snapshot){
		"an export is told of fewer rounds":  func(s *policy.Snapshot) { s.Head.Latest = 1 },
		"an export is told of no ciphertext": func(s *policy.Snapshot) { s.Rounds = nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := oneNodeAltersItsSnapshot(alter)
			operator := remote.New(k, func(node http.RoundTripper) http.RoundTripper { return faultyLink{f, node} })
			index := must.Get(From(operator).Export(ctx, t.TempDir(), 0, 0))
			if index.Last != 2 || len(index.WithSums) != 2 {
				t.Errorf("it has the rounds up to %d, and the ciphertext of %v", index.Last, index.WithSums)
			}
		})
	}
}
