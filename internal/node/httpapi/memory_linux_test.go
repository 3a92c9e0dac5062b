package httpapi_test

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Asking for acks again reads the piece and copies it, as honest banks do all at once after a restart.
func TestAckAgainKeepsToTheMemoryLimit(t *testing.T) {
	const banks = 20
	// With this setting a node has no ballast. That would allow 100 MB of garbage, which is no request's memory.
	t.Setenv("GOGC", "15")
	spec := clustertest.Small()
	spec.Caps, spec.Federation.Model = slices.Repeat([]uint64{10}, banks), model.Flat(700_000)
	spec.Configure = func(c *kit.NodeConfig) { c.BufferMB = 24 }
	c := clustertest.Up(t, spec)
	ctx := clustertest.Context(t)
	var all []*bank
	var info *api.RoundInfo
	for i := range banks {
		b := newBank(c, i, 1, nil)
		for info = nil; info == nil; {
			info, _ = b.Begin(ctx, 1, api.Begin{Key: b.upload.Key, Weight: 1})
		}
		all = append(all, b)
	}
	node := info.PieceReplicas[0][0]
	peak := func() uint64 { return must.Get(must.Get(procfs.NewProc(c.Pid(string(node)))).NewStatus()).VmHWM >> 20 }
	storm := func(again bool) {
		var wg sync.WaitGroup
		start := make(chan struct{})
		for _, b := range all {
			h, data := b.piece(info, 0)
			hash := round.HashOf(append(h.Bytes(), data...))
			for range 16 {
				wg.Go(func() {
					<-start
					if again {
						b.Conn(node).AckAgain(ctx, 1, 0, hash, "")
						return
					}
					// A call is given up if the machine stalls. The first storm would then be smaller than the second.
					for answered := false; !answered; answered = answered || !clock.Sleep(ctx, timing.Retry) {
						_, err := b.Conn(node).PutPiece(ctx, 1, hash, "", h.Bytes(), data)
						_, refused := errors.AsType[*refusal.Error](err)
						answered = err == nil || refused
					}
				})
			}
		}
		close(start)
		wg.Wait()
	}
	_, data := all[0].piece(info, 0)
	idle := peak()
	storm(false)
	put := peak()
	storm(true)
	again := peak()
	t.Logf("piece %d bytes, buffer_mb 24; peak MiB: idle %d, 320 PUTs %d, 320 ack requests %d",
		len(data), idle, put, again)
	if again > put+100 {
		t.Error("ack requests are outside the memory limit")
	}
}
