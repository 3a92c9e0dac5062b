package bench

import (
	"context"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// stalledBytes is how much of a piece an added connection sends before it goes silent.
const stalledBytes = 4096

// addStalled keeps count connections stalled in the middle of a piece for as
// long as banks are sending, and returns how many there were on average. They
// use the identities of the banks, since the nodes would turn away any other.
func (s *stage) addStalled(turns []*turn, count int) (mean float64) {
	if count == 0 || len(turns) == 0 {
		return 0
	}
	ctx, cancel := context.WithCancel(s.lasting)
	var stallers sync.WaitGroup
	defer stallers.Wait()
	defer cancel()
	for range count {
		stallers.Go(func() {
			// One that the node closes or refuses is replaced.
			for ok := true; ok; ok = clock.Sleep(ctx, retryPause) {
				s.stallOnce(ctx, turns[mathrand.IntN(len(turns))])
			}
		})
	}
	var samples float64
	for s.uploading.Load() > 0 && clock.Sleep(ctx, retryPause) {
		samples++
		mean += (float64(s.stalled.Load()) - mean) / samples
	}
	return mean
}

func (s *stage) stallOnce(ctx context.Context, t *turn) {
	var receipted bool
	t.note(func(r *BankRecord) { receipted = len(r.Receipts) > 0 })
	if receipted || t.first == nil {
		return
	}
	cluster := remote.New(t.kit, func(next http.RoundTripper) http.RoundTripper { return staller{ctx, s, next} })
	defer cluster.CloseIdle()
	info, err := cluster.Begin(ctx, s.number, api.Begin{Key: t.first.key, Weight: t.weight})
	if err != nil {
		clock.Sleep(ctx, time.Second)
		return
	}
	cluster.CloseIdle()
	p := t.piece(t.first, mathrand.IntN(len(info.Placement)), len(info.Placement))
	var hash round.Hash
	rand.Read(hash[:])
	cluster.Conn(info.Placement[p.Shard][mathrand.IntN(round.Replicas)]).PutPiece(ctx, s.number, hash, info.Ticket, p.Bytes(), p.body[0])
}

// A staller lets only the start of a piece through, and no pings.
type staller struct {
	ctx   context.Context
	stage *stage
	next  http.RoundTripper
}

func (s staller) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Path == api.PingPath {
		return nil, errCut
	}
	if req.Method != http.MethodPut {
		return s.next.RoundTrip(req)
	}
	// A pipe, since closing it is how net/http frees a body that is being read.
	reader, writer := io.Pipe()
	defer writer.CloseWithError(errCut)
	defer context.AfterFunc(s.ctx, func() { writer.CloseWithError(errCut) })()
	go io.CopyN(writer, req.Body, min(stalledBytes, req.ContentLength-1))
	req = req.WithContext(s.ctx)
	req.Body, req.GetBody = reader, nil
	s.stage.stalled.Add(1)
	defer s.stage.stalled.Add(-1)
	return s.next.RoundTrip(req)
}
