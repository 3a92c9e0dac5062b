package httpapi_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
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

// unhurried is for a test that makes one long call. A bank gives such a call up, and makes it again, if a ping takes
// over a second, as it may on a busy machine. So this answers the pings itself, except those that ask after the call:
// only the node knows of that, and a late answer to one ends nothing.
func unhurried(f roundTripper) roundTripper {
	return func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == transport.PingPath && r.Header.Get("Sealedsum-Ask-After") == "" {
			return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
		}
		return f(r)
	}
}

func TestSlowPieceLeavesItsMemoryAndStillArrivesWhole(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Federation.Model = model.Flat(5_000_000)
	spec.Configure = func(c *kit.NodeConfig) { c.BufferMB = 1 }
	ctx, c, hurry := clustertest.Context(t), clustertest.Up(t, spec), make(chan struct{})
	slow := newBank(c, 0, 1, func(next http.RoundTripper) http.RoundTripper {
		return unhurried(func(r *http.Request) (*http.Response, error) {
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
	awaitSpill(ctx, t, c, node, sent)
	if len(sent) > 0 {
		t.Fatalf("the piece ended, with %v, before it had left its memory", <-sent)
	}
	close(hurry)
	must.Do(<-sent)
}

// awaitSpill waits until a node has a scratch file and holds no memory, or the request has ended.
// That state lasts for as long as the request trickles, so a slow test cannot miss it.
func awaitSpill(ctx context.Context, t *testing.T, c *devcluster.Cluster, name round.NodeName, sent chan error) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lists the open files of another process")
	}
	node := must.Get(c.Node(string(name)))
	hasScratchFile := func() bool {
		return slices.ContainsFunc(must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.Pid()))), func(fd string) bool {
			target, _ := os.Readlink(fd) // it may have been closed
			return strings.Contains(target, "slow-piece-")
		})
	}
	holdsNoMemory := func() bool {
		response := must.Get(http.Get(node.AdminURL() + "/metrics"))
		defer response.Body.Close()
		return bytes.Contains(must.Get(io.ReadAll(response.Body)), []byte("\nsealedsum_buffer_bytes 0\n"))
	}
	for len(sent) == 0 && !(hasScratchFile() && holdsNoMemory()) {
		must.Do(context.Cause(ctx))
		time.Sleep(20 * time.Millisecond)
	}
}
