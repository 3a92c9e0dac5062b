package peers

import (
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

const piece, never = 2 << 20, 10 * time.Minute

// paced is the Pace of one node of nine.
type paced struct {
	*Pace
	t        *testing.T
	suspects []round.NodeName
}

func withPace(t *testing.T, test func(p *paced)) {
	synctest.Test(t, func(t *testing.T) {
		p := &paced{t: t}
		p.Pace = NewPace("self", func() int { return 8 }, func(name round.NodeName) { p.suspects = append(p.suspects, name) })
		test(p)
	})
}

func (p *paced) begin(name round.NodeName, bytes int) *Transfer {
	_, t := p.Begin(p.t.Context(), name, bytes, time.Second)
	return t
}

// measure has a piece go to each of some peers.
func (p *paced) measure(takes time.Duration, names ...round.NodeName) {
	for _, name := range names {
		t := p.begin(name, piece)
		time.Sleep(takes)
		t.End(nil)
	}
}

// expectLate wants the last of some transfers, which never end, to be late after so long.
func (p *paced) expectLate(what string, want time.Duration, transfers ...*Transfer) {
	p.t.Helper()
	began := time.Now()
	for left := time.Duration(1); left > 0 && time.Since(began) < never; time.Sleep(left) {
		for _, t := range transfers {
			t.pace.edit(t.Peer, func(m *measured) { m.usedAt = time.Now() })
			left = t.TimeLeft()
		}
	}
	Settle(transfers)
	if got := time.Since(began); got < want || got > want+lookAgain {
		p.t.Errorf("%s: it is late after %v, want %v", what, got, want)
	}
}

func TestLateFollowsTheRateAndTheDistanceOfAPeer(t *testing.T) {
	withPace(t, func(p *paced) {
		p.expectLate("before any measurement", time.Second, p.begin("a", piece))
		if len(p.suspects) > 0 {
			t.Errorf("%v is suspected, with nothing to compare it with", p.suspects)
		}
		p.measure(2*time.Second, "b", "c", "d")
		p.measure(500*time.Millisecond, "near")
		p.measure(20*time.Second, "slow")
		p.expectLate("a peer like the others", 6*time.Second, p.begin("b", piece))
		p.expectLate("half as many bytes", 3*time.Second, p.begin("b", piece/2))
		p.expectLate("a peer that was never used", 6*time.Second, p.begin("e", piece))
		p.expectLate("a quicker peer", 1500*time.Millisecond, p.begin("near", piece))
		p.expectLate("a peer that was always slow", 6*time.Second, p.begin("slow", piece))
		p.edit("near", func(m *measured) { m.roundTrip = 150 * time.Millisecond })
		p.expectLate("a distant peer", 3*time.Second, p.begin("near", piece))
		time.Sleep(rateMemory)
		p.expectLate("once the measurements are old", time.Second, p.begin("b", piece))
	})
}

func TestNeedlessWorkMakesTransfersLateLaterUntilItIsPaidFor(t *testing.T) {
	withPace(t, func(p *paced) {
		p.measure(time.Second, "a", "b")
		p.Waste(100 * piece)
		p.expectLate("far over the budget", 9*time.Second, p.begin("a", piece))
		time.Sleep(10 * budgetMemory)
		p.expectLate("some minutes later", 3*time.Second, p.begin("a", piece))

		for range 1000 {
			p.begin("a", piece).End(nil)
		}
		if p.Waste(25 * piece); p.IsOverspent() {
			t.Error("a waste of 2.5% is too much")
		}
		if p.Waste(15 * piece); !p.IsOverspent() {
			t.Error("a waste of 4% is allowed")
		}
	})
}

// lateAmong counts the transfers that are late now.
func lateAmong(transfers []*Transfer) (late int) {
	for _, t := range transfers {
		if t.TimeLeft() == 0 {
			late++
		}
	}
	return late
}

func TestOnlyAFewOfABurstAreLateUntilOneIsOvertaken(t *testing.T) {
	withPace(t, func(p *paced) {
		p.measure(40*time.Millisecond, "a", "b")
		var burst []*Transfer
		for range 50 {
			burst = append(burst, p.begin("a", piece))
		}
		time.Sleep(time.Second)
		if late := lateAmong(burst); late != 1 {
			t.Errorf("%d are late before any has proved it", late)
		}
		beside := p.begin("b", piece)
		time.Sleep(40 * time.Millisecond)
		beside.End(nil)
		Settle([]*Transfer{burst[0], beside})
		if late := lateAmong(burst); late != len(burst) {
			t.Errorf("only %d are late once the peer was overtaken", late)
		}
	})
}

func TestAnEmptyBudgetDoesNotHoldBackLeavingASlowPeerAmongQuickOnes(t *testing.T) {
	withPace(t, func(p *paced) {
		p.measure(40*time.Millisecond, "a", "b", "c")
		p.Waste(1000 * piece)
		p.expectLate("one slow peer", time.Second, p.begin("b", piece))
		p.expectLate("a second", time.Second, p.begin("a", piece))
		if !slices.Equal(p.suspects, []round.NodeName{"b", "a"}) {
			t.Errorf("%v are suspected", p.suspects)
		}
	})
}

func TestNothingIsLateWhileMostPeersAre(t *testing.T) {
	withPace(t, func(p *paced) {
		p.measure(40*time.Millisecond, "a", "b", "c", "d")
		p.expectLate("with three of four", never, p.begin("a", piece), p.begin("b", piece), p.begin("c", piece))
		time.Sleep(lateMemory)
		p.expectLate("once the others have ended", time.Second, p.begin("c", piece))
	})
}

type pausedNode struct{}

func (pausedNode) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestASilentPeerIsLateWhateverTheBudgetAndTheOthers(t *testing.T) {
	withPace(t, func(p *paced) {
		defer time.Sleep(time.Minute) // for the last ping to end
		p.measure(5*time.Second, "a", "b", "c", "d")
		p.Waste(1000 * piece)
		others := []*Transfer{p.begin("b", piece), p.begin("c", piece), p.begin("d", piece)}
		time.Sleep(20 * time.Second)
		dialer := transport.Dialer{Wrap: func(http.RoundTripper) http.RoundTripper { return pausedNode{} }}
		ctx, transfer := p.Begin(p.t.Context(), "a", piece, time.Second)
		go dialer.Dial("https://a:1", &tls.Config{}).Do(ctx, transport.Request{Method: http.MethodGet, Path: "/"}, nil)
		p.expectLate("a paused peer", time.Second, append(others, transfer)...)
		if !p.MostAreLate() {
			t.Error("the others should be late")
		}
	})
}

func TestASecondFetchIsChargedForUnlessItWinsClearly(t *testing.T) {
	for second, isCharged := range map[time.Duration]bool{0: false, 2 * time.Second: true, time.Minute: true} {
		withPace(t, func(p *paced) {
			takes := map[round.NodeName]time.Duration{"a": 4 * time.Second, "b": second}
			hedge := Hedge{LateAfter: time.Second, Pace: p.Pace, Bytes: 4 * piece, AtOnce: 2}
			_, err := First(p.t.Context(), hedge, named("a b"), func(ctx context.Context, n round.Node) (int, error) {
				select {
				case <-time.After(takes[n.Name]):
				case <-ctx.Done():
				}
				return 0, nil
			})
			if err != nil || p.IsOverspent() != isCharged {
				t.Errorf("with a second of %v, the budget is overspent: %v, %v", second, p.IsOverspent(), err)
			}
		})
	}
}

func TestQuickFetchesDoNotMakeCopiesLate(t *testing.T) {
	withPace(t, func(p *paced) {
		p.measure(2*time.Second, "a", "b")
		for _, name := range []round.NodeName{"c", "d", "e"} {
			_, _ = First(p.t.Context(), Hedge{LateAfter: time.Second, Pace: p.Pace, Bytes: piece, AtOnce: 1},
				[]round.Node{{Name: name}}, func(context.Context, round.Node) (int, error) { return 0, nil })
		}
		p.expectLate("a copy", 6*time.Second, p.begin("a", piece))
		if best := p.AtBest(piece); best != 2*time.Second {
			t.Errorf("a trial is expected to take %s", best)
		}
	})
}
