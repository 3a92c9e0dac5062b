package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// site is five quick nodes. Its speeds are in updates by the deadline: of the shared link, and of each bank's own.
type site struct {
	shared, own float64
	// Banks from this number on, unless it is 0, do not use the shared link.
	firstApart int
	round      Round
	nodes      map[round.NodeName]*Controller

	sending, receipts atomic.Int64
}

func newSite(shared, own float64) *site {
	s := &site{shared: shared, own: own, round: modelRound, nodes: map[round.NodeName]*Controller{}}
	s.round.LacksQuorum = true
	for i := range 5 {
		a := newNode()
		a.Self = round.NodeName(fmt.Sprint(i))
		a.AskInflow = func(_ context.Context, of round.Node) (*api.Inflow, error) { return s.nodes[of.Name].Inflow(), nil }
		s.nodes[a.Self], s.round.Doors = a, append(s.round.Doors, round.Node{Name: a.Self})
	}
	return s
}

func (s *site) node(i int) *Controller { return s.nodes[s.round.Doors[i%len(s.nodes)].Name] }

// upload sends its first byte some time after it is let in.
func (s *site) upload(ctx context.Context, i int, startsAfter time.Duration) {
	const tick = 100 * time.Millisecond
	v := visit(bankName(i), s.round, "")
	v.Token, v.GivesWay = awaitTicket(ctx, s.node(i), v).Token, true
	clock.Sleep(ctx, startsAfter)
	for piece, gaveWay := 0, 0; piece < modelPieces; piece++ {
		node := s.node(i + piece)
		note, end := node.Arrive(v.Bank, s.round)
		s.sending.Add(1)
		for left := s.round.UploadBytes / modelPieces; left > 0 && clock.Sleep(ctx, tick); {
			speed := min(s.own, s.shared/float64(s.sending.Load()))
			if s.firstApart > 0 && i >= s.firstApart {
				speed = s.own
			}
			bytes := min(left, int(speed*float64(s.round.UploadBytes)*tick.Seconds()/s.round.Deadline.Seconds()))
			note(bytes)
			left -= bytes
		}
		s.sending.Add(-1)
		end()
		if piece < modelPieces-1 && gaveWay < api.MostGivingsWay && node.MustGiveWay(v.Bank) {
			gaveWay++
			awaitTicket(ctx, s.node(i), v)
		}
	}
	if ctx.Err() == nil {
		s.receipts.Add(1)
	}
}

// Bug 422.
func TestFewUploadsShareAFullLinkAndSlowBanksGoSideBySide(t *testing.T) {
	for what, tc := range map[string]struct {
		shared, own float64
		banks       int
		startsAfter time.Duration
		want        int64
	}{
		"three times the link's capacity":  {24, 1000, 72, 0, 17},
		"ten times":                        {24, 1000, 240, 0, 17},
		"too many are in before any sends": {24, 1000, 72, 1500 * time.Millisecond, 10},
		"each bank's own link is slow":     {1000, 2.5, 72, 0, 72},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(tc.shared, tc.own)
			defer time.Sleep(time.Minute) // for the doors' timers
			ctx, cancel := context.WithTimeout(t.Context(), s.round.Deadline)
			defer cancel()
			var all sync.WaitGroup
			for i := range tc.banks {
				all.Go(func() { s.upload(ctx, i, tc.startsAfter) })
				time.Sleep(1009 * time.Microsecond) // so that no two act at the same moment
			}
			all.Wait()
			if got := s.receipts.Load(); got < tc.want {
				t.Errorf("%s: %d banks finished by the deadline, want at least %d", what, got, tc.want)
			}
		})
	}
}

func TestStragglersThatShareALinkKeepNoOtherBankOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(2, 1000)
		s.firstApart = 6
		defer time.Sleep(time.Minute) // for the doors' timers
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i := range s.firstApart {
			go s.upload(ctx, i, 0)
			time.Sleep(3001 * time.Millisecond)
		}
		began := time.Now()
		var quick sync.WaitGroup
		for i := range 10 {
			quick.Go(func() { s.upload(ctx, s.firstApart+i, 0) })
		}
		if quick.Wait(); time.Since(began) > 5*time.Second {
			t.Errorf("banks that need a second took %v", time.Since(began))
		}
	})
}
