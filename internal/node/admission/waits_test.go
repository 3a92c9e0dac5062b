package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// rush returns how long an idle node takes to let 500 banks in, none of which sends anything.
func rush(t *testing.T) time.Duration {
	a, began := newNode(), time.Now()
	var all sync.WaitGroup
	for i := range 500 {
		all.Go(func() { awaitTicket(t.Context(), a, visit(bankName(i), large, "")) })
	}
	all.Wait()
	took := time.Since(began)
	time.Sleep(doorPoll)
	return took
}

func TestAnIdleDoorHoldsNobodyForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if took := rush(t); took > 3*time.Second {
			t.Errorf("an idle node held a rush up for %s", took)
		}
	})
}

func TestAnIdleDoorSpreadsARushOutAndLetsAllIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if took := rush(t); took < time.Second || took > 10*time.Second {
			t.Errorf("a rush took %s", took)
		}
	})
}

// longestWait has 40 banks come, ten a second. Each sends one piece for each of some other nodes, whose copies
// take the given times.
func longestWait(t *testing.T, copies ...time.Duration) (longest time.Duration) {
	a := newNode()
	var all sync.WaitGroup
	waits := make([]time.Duration, 40)
	for i := range waits {
		all.Go(func() {
			began := time.Now()
			ticket := awaitTicket(t.Context(), a, visit(bankName(i), large, ""))
			waits[i] = time.Since(began)
			for j, copyTakes := range copies {
				all.Go(func() {
					request := piece(bankName(i), ticket.Token, byte(j))
					request.Bytes = 300e3
					lease := must.Get(a.Acquire(t.Context(), request))
					must.Do(lease.Work(t.Context(), round.NodeName(rune('a'+j))))
					time.Sleep(copyTakes)
					lease.Done(nil)
					lease.Release()
				})
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	all.Wait()
	for _, wait := range waits {
		longest = max(longest, wait)
	}
	return longest
}

const quickCopy = 10 * time.Millisecond

func TestALightLoadWaitsForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if waited := longestWait(t, quickCopy, quickCopy, quickCopy, quickCopy); waited > 0 {
			t.Errorf("a bank waited for %s", waited)
		}
	})
}

func TestOneSlowNodeHoldsNobodyUpAtAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if waited := longestWait(t, quickCopy, quickCopy, quickCopy, time.Second); waited > 0 {
			t.Errorf("one slow node held a bank up for %s", waited)
		}
	})
}

func TestASilentSiteHoldsNobodyUpButMostNodesBeingSlowDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if waited := longestWait(t, quickCopy, quickCopy, 3*time.Second, 3*time.Second); waited > 0 {
			t.Errorf("one site of three held a bank up for %s", waited)
		}
		if waited := longestWait(t, quickCopy, time.Second, time.Second, time.Second); waited < time.Second {
			t.Errorf("with three links of four full, no bank waited for more than %s", waited)
		}
		time.Sleep(doorPoll)
	})
}

func TestTheDoorOpensAgainOnceTheWorkHasEndedHoweverItEnded(t *testing.T) {
	for _, outcome := range []error{nil, errBusy()} {
		synctest.Test(t, func(t *testing.T) {
			a := newNode()
			lease := must.Get(a.Acquire(t.Context(), piece("alder", "", 0)))
			must.Do(lease.Work(t.Context(), "peer"))
			time.Sleep(time.Second)
			endsAt := time.Now().Add(time.Minute)
			time.AfterFunc(time.Minute, func() { lease.Done(outcome) })
			awaitTicket(t.Context(), a, visit("birch", large, ""))
			if late := time.Since(endsAt); late < 0 || late > doorPoll {
				t.Errorf("the door opened %s after work that ended with %v", late, outcome)
			}
		})
	}
}

func TestANodeOfAnotherGroupDoesNotPassAWaitingTicketOffAsAdmitted(t *testing.T) {
	a, v := newNode(), visit("alder", large, "")
	v.Token = must.Get(a.issue("alder", large.Number, 1, false)).Token
	v.Round = func() Round { return Round{Number: large.Number, IsOpen: true, MayUpload: true} }
	if ticket := must.Get(a.Admit(t.Context(), v)); ticket.Token != "" {
		t.Error("the bank got a ticket, and will send pieces that its own nodes refuse")
	}
}
