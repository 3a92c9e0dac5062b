package httpapi_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// trickling is a request's body that goes at 20 KB/s until hurry is closed.
type trickling struct {
	io.ReadCloser
	hurry <-chan struct{}
}

func (t trickling) Read(p []byte) (int, error) {
	select {
	case <-t.hurry:
	case <-time.After(200 * time.Millisecond):
		p = p[:min(len(p), 4096)]
	}
	return t.ReadCloser.Read(p)
}

func TestSlowPieceLeavesItsMemoryAndStillArrivesWhole(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Federation.Model = model.Flat(5_000_000)
	spec.Configure = func(c *kit.NodeConfig) { c.BufferMB = 1 }
	ctx, c, hurry := clustertest.Context(t), clustertest.Up(t, spec), make(chan struct{})
	slow := newBank(c, 0, 1, func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPut {
				r.Body = trickling{r.Body, hurry}
			}
			return next.RoundTrip(r)
		})
	})
	info := must.Get(slow.Begin(ctx, 1, api.Begin{Key: slow.key.ID(), Weight: 1}))
	header, data := slow.piece(info, 0)
	node, sent := info.PieceReplicas[0][0], make(chan error, 1)
	go func() {
		_, err := slow.Conn(node).PutPiece(ctx, 1, round.HashOf(header.Bytes(), data), info.Ticket, header.Bytes(), data)
		sent <- err
	}()
	awaitSpill(ctx, clustertest.Operator(t, c), node, sent)
	if len(sent) > 0 {
		t.Fatalf("the piece ended, with %v, before it had left its memory", <-sent)
	}
	close(hurry)
	must.Do(<-sent)
}

// awaitSpill waits until a node has held some memory and let it go, or the request has ended.
func awaitSpill(ctx context.Context, operator *remote.Cluster, node round.NodeName, sent chan error) {
	for _, wantHeld := range []bool{true, false} {
		for isHeld := !wantHeld; isHeld != wantHeld && len(sent) == 0; time.Sleep(20 * time.Millisecond) {
			for _, n := range must.Get(operator.Status(ctx)).Nodes {
				if n.Name == node && n.Health != nil {
					isHeld = n.Health.BufferBytes > 0
				}
			}
		}
	}
}
