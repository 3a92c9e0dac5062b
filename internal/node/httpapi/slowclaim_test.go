package httpapi_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// awaitPing is an empty part of a call's body. It holds the rest back until the node itself has answered a ping.
// A bank gives a slow call up if the node does not, and the pings of unhurried would hide that.
type awaitPing struct {
	next http.RoundTripper
	call *http.Request
}

func (p awaitPing) Read([]byte) (int, error) {
	url := "https://" + p.call.URL.Host + api.PingPath
	response, err := p.next.RoundTrip(must.Get(http.NewRequestWithContext(p.call.Context(), http.MethodGet, url, nil)))
	if err != nil {
		return 0, fmt.Errorf("the node answered no ping during the call: %v", err)
	}
	response.Body.Close()
	return 0, io.EOF
}

// commitSlowly sends a claim as large as one with ten holders' shares, which takes
// longer than timing.Stall to trickle in. It calls meanwhile just before.
func commitSlowly(t *testing.T, meanwhile func(*devcluster.Cluster)) error {
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	slow := newBank(c, 0, 1, func(next http.RoundTripper) http.RoundTripper {
		return unhurried(func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/commit") {
				body := append(must.Get(io.ReadAll(r.Body)), bytes.Repeat([]byte(" "), 700_000)...)
				half := len(body) / 2
				parts := io.MultiReader(bytes.NewReader(body[:half]), awaitPing{next, r}, bytes.NewReader(body[half:]))
				r.Body, r.ContentLength = trickling{io.NopCloser(parts), nil}, int64(len(body))
			}
			return next.RoundTrip(r)
		})
	})
	info := must.Get(slow.Begin(ctx, 1, api.Begin{Key: slow.key.ID(), Weight: 1}))
	claim := slow.claim(ctx, t, info)
	meanwhile(c)
	_, err := slow.Conn(info.PieceReplicas[0][0]).Commit(ctx, 1, claim)
	return err
}

func TestSlowClaimGetsItsReceipt(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	if err := commitSlowly(t, func(*devcluster.Cluster) {}); err != nil {
		t.Error(err)
	}
}

func TestSlowClaimHearsThatItsRoundHasClosed(t *testing.T) {
	t.Parallel()
	err := commitSlowly(t, func(c *devcluster.Cluster) {
		must.Do(operate.Abandon(clustertest.Context(t), clustertest.Operator(t, c), 1, "a test"))
	})
	if !refusal.Is(err, refusal.RoundClosed) {
		t.Errorf("got %v", err)
	}
}
