package admission

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// model is one node, whose disk or link takes one piece at a time, and banks that send it updates of ten pieces.
type model struct {
	*Controller
	bottleneck narrowLink
	// uplink is the time of a piece on a bank's own link.
	uplink time.Duration

	receipts, underWay, mostUnderWay atomic.Int64
}

func newModel(perPiece, uplink time.Duration) *model {
	return &model{Controller: newNode(), bottleneck: narrowLink{perPiece: perPiece}, uplink: uplink}
}

const modelPieces = 10

var modelRound = Round{Number: 1, Deadline: 30 * time.Second, UpdateBytes: 3e6, UploadBytes: 3e6}

func (m *model) upload(ctx context.Context, bank round.Bank) {
	ticket := awaitTicket(ctx, m.Controller, visit(bank, modelRound, ""))
	if ctx.Err() != nil {
		return
	}
	m.mostUnderWay.Store(max(m.mostUnderWay.Load(), m.underWay.Add(1)))
	defer m.underWay.Add(-1)
	uplink, next := &narrowLink{perPiece: m.uplink}, new(atomic.Int64)
	var window sync.WaitGroup
	for range 4 {
		window.Go(func() {
			for i := next.Add(1); i <= modelPieces && ctx.Err() == nil; {
				request := piece(bank, ticket.Token, byte(i))
				request.Round, request.Bytes = modelRound, modelRound.UploadBytes/modelPieces
				lease, err := m.Acquire(ctx, request)
				if err != nil {
					continue
				}
				if uplink.carry(ctx) == nil && lease.Work(ctx, "peer") == nil {
					err, i = m.bottleneck.carry(ctx), next.Add(1)
				}
				lease.Done(err)
				lease.Release()
			}
		})
	}
	if window.Wait(); ctx.Err() == nil {
		m.receipts.Add(1)
	}
}

// play has some banks come at once, and returns when they have finished or the deadline has passed.
func (m *model) play(ctx context.Context, banks int) {
	ctx, cancel := context.WithTimeout(ctx, modelRound.Deadline)
	defer cancel()
	var all sync.WaitGroup
	for i := range banks {
		all.Go(func() { m.upload(ctx, bankName(i)) })
	}
	all.Wait()
}

func TestOverloadKeepsTheGoodputWhateverTheHardware(t *testing.T) {
	for _, perPiece := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond} {
		capacity := int(modelRound.Deadline / perPiece / modelPieces)
		for _, times := range []int{2, 10} {
			synctest.Test(t, func(t *testing.T) {
				m := newModel(perPiece, time.Millisecond)
				m.play(t.Context(), times*capacity)
				if got := int(m.receipts.Load()); got*100 < capacity*85 || m.mostUnderWay.Load() > 40 {
					t.Errorf("at %d times the capacity of %d, %d banks finished, and up to %d were under way",
						times, capacity, got, m.mostUnderWay.Load())
				}
			})
		}
	}
}

func TestSlowBanksUploadSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(time.Millisecond, 600*time.Millisecond)
		began := time.Now()
		m.play(t.Context(), 100)
		if took := time.Since(began); m.receipts.Load() != 100 || took > 2*modelPieces*m.uplink {
			t.Errorf("%d of 100 banks, which each need 6 s, finished in %s", m.receipts.Load(), took)
		}
	})
}

func TestASlowBankWithManyPiecesInFlightHoldsFewBuffersWhenMemoryIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		buffers := a.pools[BankPiece].size / pieceBytes
		var granted atomic.Int64
		for bank := range buffers / 2 {
			for i := range byte(12) {
				go func() {
					if _, err := a.Acquire(t.Context(), piece(bankName(bank), "", i)); err == nil {
						granted.Or(1 << bank)
					}
				}()
				synctest.Wait()
			}
		}
		if got := bits.OnesCount64(uint64(granted.Load())); got != buffers/2 {
			t.Errorf("with %d buffers, only %d of %d banks can send", buffers, got, buffers/2)
		}
	})
}

func TestBanksThatNeverUploadCannotHoldThePlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer time.Sleep(time.Minute) // for the last calls to end
		defer stop()
		for i := range 100 {
			// A hundred take a ticket and stall. Fifty others ask again and again, from the front of the line, and hang up.
			go awaitTicket(ctx, a, visit(bankName(i), large, ""))
			early, _ := a.issue(bankName(1000+i), 1, 1, false)
			for range 4 * (i % 2) {
				go func() {
					for clock.Sleep(ctx, 10*time.Millisecond) {
						v := visit(bankName(1000+i), large, early.Token)
						v.Work = func() error { time.Sleep(100 * time.Millisecond); return errors.New("hung up") }
						_, _ = a.Admit(ctx, v)
					}
				}()
			}
		}
		synctest.Wait()
		time.Sleep(time.Millisecond)
		began := time.Now()
		if awaitTicket(ctx, a, visit("honest", large, "")); time.Since(began) > 8*time.Second {
			t.Errorf("behind 100 banks that send nothing, an honest one waited %s", time.Since(began))
		}
	})
}

func TestAnIdleNodeLetsABankInAtOnceAndABusyOneDoesNoWorkForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began, reads := newNode(), time.Now(), 0
		v := visit("alder", large, "")
		v.Work = func() error { reads++; return nil }
		if ticket, err := a.Admit(t.Context(), v); !ticket.Admitted || time.Since(began) > 0 || reads != 1 {
			t.Fatalf("an idle node gave %+v after %s and %d reads: %v", ticket, time.Since(began), reads, err)
		}
		defer keepShut(a)()
		v.Bank = "birch"
		_, err := a.Admit(t.Context(), v)
		if refused := refusal.From(err); refused.Code != refusal.Overloaded || refused.Ticket == "" || reads != 1 {
			t.Errorf("a busy node said %+v, after %d reads in all", refused, reads)
		}
	})
}

func TestFailedWorkEarnsNoTicketAndKeepsNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began := newNode(), time.Now()
		for i := range 20 {
			v := visit(bankName(i), large, "")
			v.Work = func() error { return errors.New("no ledger") }
			if _, err := a.Admit(t.Context(), v); err == nil || a.ticket(v.Bank, 1, "").Admitted {
				t.Fatalf("%s was let in without its read", v.Bank)
			}
		}
		if time.Since(began) > 0 {
			t.Errorf("they waited %s for each other", time.Since(began))
		}
	})
}

func TestTheLongestWaitGoesFirstWhereverItBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		elsewhere, a := newNode(), newNode()
		defer keepShut(elsewhere)()
		var tokens []string
		for i := range 6 {
			_, err := elsewhere.Admit(t.Context(), visit(bankName(i), large, ""))
			tokens = append(tokens, refusal.From(err).Ticket)
		}
		open, passed := keepShut(a), make(chan int, len(tokens))
		for _, i := range []int{0, 5, 3, 1, 4, 2} {
			go func() {
				awaitTicket(t.Context(), a, visit(bankName(i), large, tokens[i]))
				passed <- i
			}()
			synctest.Wait()
		}
		open()
		// Those that pass together may wake in any order, so only a later moment counts.
		order := make([]time.Time, len(tokens))
		for range tokens {
			order[<-passed] = time.Now()
		}
		if !slices.IsSortedFunc(order, time.Time.Compare) || order[0].Equal(order[5]) {
			t.Errorf("let in %v", order)
		}
	})
}

func TestAWaitingBankHearsItsPositionAndAboutHowLongItWillWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(25*time.Millisecond, time.Millisecond)
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() { m.play(t.Context(), 100) })
		time.Sleep(10 * time.Second)
		ahead, began := m.Queue().Waiting, time.Now()
		var pulses []api.Pulse
		v := visit("last", modelRound, "")
		v.Pulse = func(p api.Pulse) error { pulses = append(pulses, p); return nil }
		awaitTicket(t.Context(), m.Controller, v)
		first, waited := pulses[0], time.Since(began)
		if first.Position < ahead-2 || first.Position > ahead+1 || first.Wait < waited/2 || first.Wait > 2*waited {
			t.Errorf("behind %d banks, it heard %+v, and then waited %s", ahead, first, waited)
		}
	})
}

func TestTheCloseEmptiesTheLineAndAddsNoPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, closesAt := newNode(), time.Now().Add(3*time.Second)
		defer keepShut(a)()
		var line sync.WaitGroup
		for i := range 200 {
			v := visit(bankName(i), large, "")
			open := v.Round()
			v.Round = func() Round {
				r := open
				r.IsOpen, r.MayUpload = time.Now().Before(closesAt), time.Now().Before(closesAt)
				return r
			}
			line.Go(func() { awaitTicket(t.Context(), a, v) })
		}
		line.Wait()
		if _, places := a.door.count(); time.Since(closesAt) > quickPulse || places > firstPlaces {
			t.Errorf("the last bank left %s after the close, and there are %d places", time.Since(closesAt), places)
		}
	})
}

func TestANodeThatIsUnfitSendsItsLineAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, unfit := newNode(), errors.New("cut off")
		defer keepShut(a)()
		v := visit("alder", large, "")
		v.Pulse = func(api.Pulse) error { return unfit }
		if _, err := a.Admit(t.Context(), v); err != unfit || a.Queue() != nil {
			t.Errorf("%v, with %v still in the line", err, a.Queue())
		}
	})
}

func TestTheStatusNamesWhatIsShort(t *testing.T) {
	for want, cause := range map[api.Resource]func(*Controller){
		api.Link:      func(*Controller) {},
		api.Disk:      func(a *Controller) { a.NoteCopy("birch", large, pieceBytes) },
		api.Processor: func(a *Controller) { a.Supplies.ProcessorIsShort = func() bool { return true } },
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newNode()
			a.NoteCopy("birch", large, pieceBytes)(true)
			cause(a)
			defer keepShut(a)()
			if a.Queue() != nil {
				t.Error("a node at which nobody waits shows a queue")
			}
			go awaitTicket(t.Context(), a, visit("alder", large, ""))
			synctest.Wait()
			if got := fmt.Sprint(a.Queue()); got != fmt.Sprint(&api.Queue{Waiting: 1, Places: 1, Short: want}) {
				t.Errorf("short of %s, it shows %s", want, got)
			}
		})
	}
}

func TestDistanceIsNotTakenForLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newNode()
		a.Supplies.RoundTrip = func() time.Duration { return 150 * time.Millisecond }
		defer keepShut(a)()
		began := time.Now()
		if awaitTicket(t.Context(), a, visit("alder", large, "")); time.Since(began) > 0 {
			t.Errorf("a copy of a second to a far node held a bank up for %s", time.Since(began))
		}
	})
}

func TestABusyDoorKeepsPaceWithTheOthersAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const doors, uploads = 6, 100
		a, r := newNode(), modelRound
		r.IsOpen, r.Doors = true, make([]round.Node, doors)
		defer keepShut(a)()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var letIn atomic.Int64
		begin := func(bank round.Bank) {
			for range 3 {
				a.NoteCopy(bank, r, pieceBytes)(true)
			}
		}
		for i := range uploads {
			go func() {
				if awaitTicket(ctx, a, visit(bankName(i), r, "")).Admitted {
					letIn.Add(1)
					begin(bankName(i))
				}
			}()
		}
		for i := range uploads { // These have come through the five other doors.
			time.Sleep(time.Second / 4)
			begin(bankName(uploads + i))
		}
		time.Sleep(time.Minute)
		if got, each := letIn.Load(), int64(uploads/(doors-1)); got < each*85/100 || got > each {
			t.Errorf("the other doors have let in %d banks each, and this one %d", each, got)
		}
	})
}
