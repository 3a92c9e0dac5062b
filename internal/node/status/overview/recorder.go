package overview

import (
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	// ingestSteps makes ten minutes of history.
	ingestSteps = 300
	maxTallies  = 400
)

// recorder remembers what one node has seen lately. It holds one round at a
// time, and only enrolled banks reach it, so its size is bounded by the roster.
type recorder struct {
	mu      sync.Mutex
	round   round.Number
	uploads map[round.Bank]*upload
	tallies []api.Tally
	ingest  [ingestSteps]bucket
}

type upload struct {
	began, heard     time.Time
	pieces, inFlight int
}

// bucket has the bytes of one api.IngestStep. Steps count from the epoch, so
// that different nodes' line up.
type bucket struct{ step, bytes int64 }

func stepOf(t time.Time) int64 { return t.UnixNano() / int64(api.IngestStep) }

// switchRound forgets older rounds, and reports whether n is the newest.
func (r *recorder) switchRound(n round.Number) bool {
	if n > r.round {
		r.round, r.uploads, r.tallies = n, map[round.Bank]*upload{}, nil
	}
	return n == r.round && n != 0
}

// start notes that a bank has begun a request of its upload.
func (r *recorder) start(now time.Time, n round.Number, bank round.Bank) *upload {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.switchRound(n) {
		return &upload{}
	}
	if r.uploads[bank] == nil {
		r.uploads[bank] = &upload{began: now}
	}
	r.uploads[bank].inFlight++
	return r.uploads[bank]
}

// end notes that the request is over, and the size of the piece that it stored, if any.
func (r *recorder) end(now time.Time, u *upload, pieceBytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	u.inFlight--
	u.heard = now
	if pieceBytes == 0 {
		return
	}
	u.pieces++
	step := stepOf(now)
	b := &r.ingest[step%ingestSteps]
	if b.step != step {
		*b = bucket{step: step}
	}
	b.bytes += pieceBytes
}

// tally extends the history of receipts. A long round keeps fewer points a minute.
func (r *recorder) tally(n round.Number, t api.Tally) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.switchRound(n) {
		return
	}
	if last := len(r.tallies) - 1; last < 0 || t.AtS-r.tallies[last].AtS >= t.AtS/maxTallies {
		r.tallies = append(r.tallies, t)
	}
	if len(r.tallies) > maxTallies {
		for i := range maxTallies/2 + 1 {
			r.tallies[i] = r.tallies[2*i]
		}
		r.tallies = r.tallies[:maxTallies/2+1]
	}
}

func (r *recorder) progress(n round.Number) []api.Tally {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n != r.round {
		return nil
	}
	return slices.Clone(r.tallies)
}

// activity leaves out the banks that have a receipt, and the step under way.
func (r *recorder) activity(now time.Time, s *rules.State) *api.Activity {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := &api.Activity{Round: r.round, Uploads: map[round.Bank]api.Upload{}}
	for step := stepOf(now) - ingestSteps + 1; step < stepOf(now); step++ {
		if b := r.ingest[step%ingestSteps]; b.step == step {
			a.Ingest = append(a.Ingest, b.bytes)
		} else if a.Ingest != nil {
			a.Ingest = append(a.Ingest, 0)
		}
	}
	current := s.Current()
	if current != nil && len(current.Groups) > 1 {
		a.Round = current.Number // other nodes may have taken all of its banks' requests
		for _, receipt := range s.ReceiptsInView(current.Number) {
			a.In = append(a.In, receipt.Bank)
		}
	}
	if current == nil || current.Number != r.round {
		return a
	}
	for bank, u := range r.uploads {
		if !s.IsReceiptInView(r.round, bank) {
			seen := api.Upload{Pieces: u.pieces, AgeS: int(now.Sub(u.began).Seconds())}
			if u.inFlight == 0 {
				seen.SilentS = int(now.Sub(u.heard).Seconds())
			}
			a.Uploads[bank] = seen
		}
	}
	return a
}
