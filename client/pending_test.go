package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// leavePending has bank i's update counted on the first two replicas, and the bank go away for good.
func (w *world) leavePending(i int) {
	w.Helper()
	w.keepOnTwo()
	if err := w.submitWithin(3*time.Second, i); err == nil {
		w.Fatal("promise 11: a bank has a receipt from two disks")
	}
	if entry, _ := w.state().ReceiptOf(1, round.Bank(bankName(i))); !w.state().IsPending(entry) {
		w.Fatalf("the entry of bank %d is %+v", i, entry)
	}
}

func (w *world) awaitStrike() {
	w.Helper()
	w.within(time.Minute, "the strike", func(s *rules.State) bool { return len(s.Rounds[1].Struck) > 0 })
}

func TestAnUpdateThatIsLostBeforeItsReceiptCostsNoOtherBankItsOwn(t *testing.T) {
	for _, holders := range []int{0, 4} {
		t.Run(fmt.Sprint(holders, " key holders"), func(t *testing.T) {
			inMemory(t, specOf(5, 4, holders), func(w *world) {
				w.submit(1, 0, 1, 2)
				w.leavePending(3)
				w.destroy(w.replicas()[:2]...)
				for i := range 4 {
					must.Do(os.RemoveAll(w.stateOf(i, "outbox")))
				}
				w.expect(1, 0, 1, 2)
				w.play(2, 0, 1, 2, 3)
			})
		})
	}
}

func TestABankThatWasStruckOutIsNamedAndCanEnterAgain(t *testing.T) {
	for _, holders := range []int{0, 4} {
		t.Run(fmt.Sprint(holders, " key holders"), func(t *testing.T) {
			inMemory(t, specOf(5, 3, holders), func(w *world) {
				w.submit(1, 0, 1)
				w.leavePending(2)
				w.destroy(w.replicas()[:2]...)
				w.awaitStrike()
				time.Sleep(time.Minute)
				status := must.Get(w.operator.Status(w.Context()))
				warnings := strings.Join(status.Warnings, " ")
				if status.OpenRound != 1 || !strings.Contains(warnings, bankName(2)) {
					w.Errorf("promise 8: without its quorum, the open round is %d, and the status warns %q", status.OpenRound, warnings)
				}
				w.submit(1, 2)
				w.expect(1, 0, 1, 2)
			})
		})
	}
}

func TestAWaitingSubmitThatIsStruckOutEntersAgainByItself(t *testing.T) {
	inMemory(t, specOf(5, 3, 0), func(w *world) {
		w.keepOnTwo()
		var waiting sync.WaitGroup
		waiting.Go(func() { w.submit(1, 1) })
		time.Sleep(2 * time.Second)
		must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
			return s.Strike(s.ReceiptsInView(1)[0]), nil
		}))
		w.intercept(nil)
		waiting.Wait()
		w.submit(1, 0, 2)
		w.expect(1, 0, 1, 2)
	})
}

func TestAnEntryThatIsPendingAtTheDeadlineIsInItsRoundAndALaterOneIsNot(t *testing.T) {
	inMemory(t, specOf(5, 5, 0), func(w *world) {
		w.submit(1, 0, 1, 2)
		w.leavePending(3)
		w.within(time.Minute, "the deadline", func(s *rules.State) bool { return s.Rounds[1].IsClosing })
		var late sync.WaitGroup
		late.Go(func() {
			if err := w.submitWithin(wait, 4); !errors.Is(err, client.ErrRoundClosed) {
				w.Errorf("promise 7: after the deadline, Submit says: %v", err)
			}
		})
		time.Sleep(20 * time.Second)
		w.intercept(nil)
		late.Wait()
		w.expect(1, 0, 1, 2, 3)
	})
}

// The standby has a sum of all the entries of one shard, and so of the lost one too.
func TestAStrikeVoidsTheSumsWithItsEntryAndNoSavedPiece(t *testing.T) {
	spec := specOf(5, 6, 0)
	spec.Federation.Model, spec.Federation.Deadline = model.Flat(1_500_000), time.Minute
	inMemory(t, spec, func(w *world) {
		w.pushBytes = -1
		for i := range 5 {
			w.stop(nodeName(i))
			w.start(nodeName(i))
		}
		time.Sleep(10 * time.Second)
		w.submit(1, 0, 1)
		two := w.replicas()[:2]
		w.intercept(func(e *exchange) {
			if isPull := strings.Contains(e.URL.Path, "/shards/0/files/") && !slices.Contains(two, e.from.Name); !isPull {
				e.deliver()
			}
		})
		_ = w.submitWithin(3*time.Second, 2)
		w.within(time.Minute, "a sum of the second shard on three disks", func(s *rules.State) bool {
			id := round.GroupShard{GroupID: round.GroupID{Round: 1}, Shard: 1}
			return slices.ContainsFunc(s.AgreedSums(id, 3), func(sum record.PartialSum) bool { return s.IsLasting(id, sum) })
		})
		time.Sleep(2 * time.Second)
		w.destroy(two...)
		for i := range 3 {
			must.Do(os.RemoveAll(w.stateOf(i, "outbox")))
		}
		w.awaitStrike()
		w.submit(1, 4)
		w.expect(1, 0, 1, 4)
	})
}

// A node's kit can write anything to the ledger. This liar takes away the mark, and strikes out the entry.
func TestARoundDoesNotPublishWithoutASavedEntryThatALiarHasStruckOut(t *testing.T) {
	for _, disksLost := range []int{0, 2} {
		t.Run(fmt.Sprint(disksLost, " disks lost"), func(t *testing.T) {
			inMemory(t, specOf(5, 4, 0), func(w *world) {
				w.submit(1, 3)
				nodes := w.byRole()
				w.destroy(nodes[:disksLost]...)
				w.liarOfFive(nodes[2])
				must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
					r := *s.Rounds[1]
					r.Struck = []round.Strike{{Bank: round.Bank(bankName(3))}}
					return &rules.Change{Head: new(s.Head), Rounds: []*round.Round{&r}, Retire: []round.Number{1}}, nil
				}))
				for i := range 3 {
					_ = w.submitWithin(20*time.Second, i) // The nodes may have stopped the rounds.
				}
				time.Sleep(wait)
				if w.state().Latest != 0 {
					w.Error("promise 2: the round has published without an update that has its receipt")
				}
			})
		})
	}
}

func TestNoNodeSignsAReceiptForAPendingEntry(t *testing.T) {
	inMemory(t, specOf(5, 3, 0), func(w *world) {
		w.leavePending(1)
		for i := range 5 {
			if _, err := w.node(nodeName(i)).Ingest.Confirm(w.Context(), 1, round.Bank(bankName(1))); err == nil {
				w.Errorf("%s confirms an entry that may yet be struck out", nodeName(i))
			}
		}
	})
}

func TestAForgedClosingKeepsNoBankOut(t *testing.T) {
	spec := specOf(5, 4, 0)
	spec.Federation.Deadline = time.Hour
	inMemory(t, spec, func(w *world) {
		w.submit(1, 0, 1, 2)
		must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
			r := *s.Rounds[1]
			r.IsClosing = true
			return &rules.Change{Head: new(s.Head), Rounds: []*round.Round{&r}}, nil
		}))
		time.Sleep(time.Second)
		w.submit(1, 3)
		w.expect(1, 0, 1, 2, 3)
	})
}

func TestManyLostEntriesHoldUpTheNextBankNoLongerThanOne(t *testing.T) {
	const lost = 20
	spec := specOf(5, lost+1, 0)
	spec.Federation.Deadline = time.Hour
	inMemory(t, spec, func(w *world) {
		w.keepOnTwo()
		var all sync.WaitGroup
		for i := range lost {
			all.Go(func() {
				ctx, cancel := context.WithTimeout(w.Context(), 3*time.Second)
				defer cancel()
				bank := w.bank(i + 1)
				_, _ = bank.Submit(ctx, 1, 1, constant(bank, 1)) // It gives up.
			})
		}
		all.Wait()
		if pending := len(w.state().Pending(w.state().Current())); pending != lost {
			w.Fatalf("%d entries are pending", pending)
		}
		w.destroy(w.replicas()[:2]...)
		if err := w.submitWithin(25*time.Second, 0); err != nil || len(w.state().Rounds[1].Struck) != lost {
			w.Errorf("after %d strikes, Submit says: %v", len(w.state().Rounds[1].Struck), err)
		}
	})
}
