package httpapi_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestBankThatLoopsOnAcksIsNamedAndEverybodyGetsIn(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Federation.Model = model.Flat(500_000)
	ctx, c := clustertest.Context(t), clustertest.Up(t, spec)
	flooder, operator := newBank(c, 0, 1, nil), clustertest.Operator(t, c)
	info := must.Get(flooder.Begin(ctx, 1, api.Begin{Key: flooder.key.ID(), Weight: 1}))
	node, hash := info.PieceReplicas[0][0], flooder.claim(ctx, t, info).Pieces[0].Hash

	flooding, stop := context.WithCancel(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	defer stop()
	for range 32 {
		loops.Go(func() {
			for flooding.Err() == nil {
				_, _ = flooder.Conn(node).AckAgain(flooding, 1, 0, hash, info.Ticket)
			}
		})
	}
	var warnings []string
	for ; warnings == nil; time.Sleep(100 * time.Millisecond) {
		warnings = must.Get(operator.Status(ctx)).Warnings
	}
	clustertest.Submit(t, c, 1, 1, 2, 3)
	if !strings.HasSuffix(warnings[0], ": bank-0001.") || must.Get(newBank(c, 1, 1, nil).Status(ctx)).Warnings != nil {
		t.Errorf("the status must name the flooder alone, and only to operators, but says %q", warnings)
	}
	log := must.Get(os.ReadFile(must.Get(c.Node(string(node))).LogPath()))
	if !strings.Contains(string(log), `"bank":"bank-0001","too_many"`) {
		t.Error("the log does not name the flooder")
	}
}

// halting is a request's body that pauses after its first byte.
type halting struct {
	io.ReadCloser
	reads int
}

func (h *halting) Read(p []byte) (int, error) {
	h.reads++
	if h.reads == 1 {
		return h.ReadCloser.Read(p[:1])
	} else if h.reads == 2 {
		time.Sleep(time.Second)
	}
	return h.ReadCloser.Read(p)
}

func TestSlowProbesEarnATicketThatEveryNodeAccepts(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Federation.Model, spec.Federation.Deadline = model.Flat(500_000), 10*time.Second
	ctx, c := clustertest.Context(t), clustertest.Up(t, spec)
	slow := newBank(c, 0, 1, func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/probe") {
				r.Body = &halting{ReadCloser: r.Body}
			}
			return next.RoundTrip(r)
		})
	})
	begin := api.Begin{Key: slow.key.ID(), Weight: 1}
	info := must.Get(slow.Begin(ctx, 1, begin))
	padding := make([]byte, admission.Round{UpdateBytes: info.UpdateBytes, Deadline: spec.Federation.Deadline}.ProbeBytes())
	first := must.Get(slow.Conn("node-1").Probe(ctx, 1, padding))
	second := must.Get(slow.Conn("node-1").Probe(ctx, 1, padding))
	if !first.Again || first.Ticket != "" || second.Ticket == "" {
		t.Fatalf("two slow probes got %+v and %+v", first, second)
	}
	begin.Ticket = second.Ticket
	for _, node := range []round.NodeName{"node-2", "node-3"} {
		if own := must.Get(slow.Conn(node).Begin(ctx, 1, begin)); own.Ticket != second.Ticket {
			t.Errorf("%s did not accept the ticket", node)
		}
		if borrowed := must.Get(newBank(c, 1, 1, nil).Conn(node).Begin(ctx, 1, begin)); borrowed.Ticket == second.Ticket {
			t.Errorf("%s accepted the ticket from another bank", node)
		}
	}
}
