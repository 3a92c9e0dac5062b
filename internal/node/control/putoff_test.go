package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// withAccounts has five nodes that tell each other their accounts, and gives the test a bank that has no receipt.
func withAccounts(t *testing.T, what string, test func(x *timed, bank round.Bank)) {
	withTimed(t, what, 5, nil, func(x *timed) {
		x.tellsAccounts.Store(true)
		for bank := range x.State().Members {
			if !x.State().IsReceiptInView(1, bank) {
				test(x, bank)
				return
			}
		}
		x.Fatal("every bank is in")
	})
}

func (x *timed) passUntil(age time.Duration) { pass(age - time.Since(x.opened)) }

// queue makes a bank wait at the first so many nodes.
func (x *timed) queue(bank round.Bank, nodes int) (end func()) {
	var ends []func()
	for _, name := range x.all[:nodes] {
		ends = append(ends, x.nodes[name].KeepWaiting(1, bank))
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func (x *timed) expectCloseAt(age time.Duration) {
	x.Helper()
	x.passUntil(age - second/2)
	if x.State().Rounds[1].Phase != round.Open {
		x.Fatalf("the round has closed before %v", age)
	}
	x.passUntil(age + 3*second)
	if x.State().Rounds[1].Phase == round.Open {
		x.Fatalf("the round has not closed after %v", age)
	}
}

func TestTimeThatTheClusterTakesDoesNotCountAgainstABank(t *testing.T) {
	withAccounts(t, "a queue that never moves", func(x *timed, bank round.Bank) {
		x.passUntil(10 * second)
		x.queue(bank, 2)
		x.passUntil(deadline + 10*second)
		for name, n := range x.nodes {
			if left := n.PutOffFor(x.State()); (left - (deadline - 10*second)).Abs() > second {
				x.Errorf("%s shows %v more", name, left)
			}
		}
		x.expectCloseAt(2 * deadline)
	})
	withAccounts(t, "a bank that waited, and has gone", func(x *timed, bank round.Bank) {
		x.passUntil(10 * second)
		leave := x.queue(bank, 2)
		x.passUntil(deadline + 5*second)
		leave()
		x.expectCloseAt(deadline + 5*second + goneAfter)
	})
	withAccounts(t, "a bank that moves to another queue", func(x *timed, bank round.Bank) {
		x.passUntil(10 * second)
		leave := x.queue(bank, 2)
		x.passUntil(deadline + 5*second)
		leave()
		x.nodes[x.all[2]].KeepWaiting(1, bank)
		x.expectCloseAt(2 * deadline)
	})
	withAccounts(t, "a bank that got no handshake", func(x *timed, bank round.Bank) {
		for x.passUntil(deadline - 20*second); time.Since(x.opened) < deadline-10*second; pass(second) {
			for _, n := range x.nodes {
				n.NoteCrowd()
			}
		}
		x.nodes[x.all[0]].Hear(1, bank)
		x.expectCloseAt(deadline + owedFactor*(10*second+readEvery))
	})
	withAccounts(t, "a short outage before the deadline", func(x *timed, _ round.Bank) {
		x.away(cutOff, deadline-12*second, deadline-second, x.all...)
		x.expectCloseAt(deadline - second + goneAfter)
	})
	withAccounts(t, "a restart, after which no node knows of the earlier pieces", func(x *timed, bank round.Bank) {
		x.away(killed, 60*second, 68*second, x.all...)
		x.passUntil(70 * second)
		x.nodes[x.all[0]].HearRun(1, []record.Acked{{Header: record.Header{Bank: bank}}})
		if x.passUntil(deadline + 20*second); x.State().Rounds[1].Phase != round.Open {
			x.Error("the round has closed on the bank")
		}
	})
	withAccounts(t, "a replica that fails", func(x *timed, bank round.Bank) {
		x.passUntil(deadline - 20*second)
		replicas := x.State().Rounds[1].ResultReplicas[0]
		x.nodes[replicas[1]].Hear(1, bank)
		x.markDown(replicas[0], true)
		x.expectCloseAt(deadline + owedFactor*failover)
	})
}

func TestAFaultThatWasOverBeforeABankAskedPutsNothingOff(t *testing.T) {
	withAccounts(t, "a bank that stalls", func(x *timed, bank round.Bank) {
		x.passUntil(10 * second)
		x.markDown(x.State().Rounds[1].ResultReplicas[0][0], true)
		x.passUntil(15 * second)
		for _, n := range x.nodes {
			n.Hear(1, bank)
		}
		x.expectCloseAt(deadline)
	})
}

// The bank needs twice the deadline for its pieces, and its link is never idle.
func TestABusyClusterDoesNotWaitForABankThatItHasNotHeldUp(t *testing.T) {
	withAccounts(t, "a crowd at the door, and slow acks", func(x *timed, bank round.Bank) {
		pieces := x.State().Rounds[1].Shards() / 2
		for shard := range pieces {
			for _, n := range x.nodes {
				n.HearRun(1, []record.Acked{{Header: record.Header{Bank: bank, Shard: shard}}})
				n.NoteArrival(1, bank, deadline/time.Duration(pieces))
			}
			ack := x.queue(bank, len(x.all))
			for time.Since(x.opened) < (deadline-2*backOff)*time.Duration(shard+1)/time.Duration(pieces) {
				for _, n := range x.nodes {
					n.NoteCrowd()
				}
				pass(second)
			}
			ack()
		}
		x.expectCloseAt(deadline)
	})
}

func TestASoundClusterPutsNothingOff(t *testing.T) {
	withAccounts(t, "a bank's own slow link", func(x *timed, bank round.Bank) {
		x.passUntil(10 * second)
		for _, n := range x.nodes {
			n.HearRun(1, []record.Acked{{Header: record.Header{Bank: bank}}})
		}
		x.expectCloseAt(deadline)
	})
	withAccounts(t, "one node's word", func(x *timed, bank round.Bank) {
		x.passUntil(10 * second)
		x.queue(bank, 1)
		x.expectCloseAt(deadline)
	})
}

func TestOneNodesWordPutsNothingOffAfterAnotherHasSeenADelay(t *testing.T) {
	if knownbug.Stands(t, "bug 511", "the round has not closed") {
		return
	}
	withAccounts(t, "a queue that only one node tells of", func(x *timed, bank round.Bank) {
		x.passUntil(10 * second)
		x.nodes[x.all[1]].noteFault(second, 0)
		x.queue(bank, 1)
		x.expectCloseAt(deadline)
	})
}

func TestAFaultBuysNoTimeForABankThatWouldBeLateAnyway(t *testing.T) {
	const shards, fault = 16, 15 * second
	for what, tc := range map[string]struct {
		secondHalf byte
		want       time.Duration
	}{
		"ten pieces have come": {0x03, 0},
		"fourteen":             {0x3f, owedFactor * (fault + (deadline-fault)/14)},
		"all":                  {0xff, owedFactor * (fault + (deadline-fault)/16)},
	} {
		var accounts []*api.Account
		for _, seen := range [][]byte{{0xff}, {0x0f, tc.secondHalf}} {
			accounts = append(accounts, &api.Account{
				SawDelay: true, Uploads: []api.UploadAccount{{Bank: "a", Faults: fault, IsAtWork: true, Shards: seen}},
			})
		}
		if got := timeOwed(accounts, shards, deadline, deadline); got != tc.want {
			t.Errorf("%s: the close is put off by %v, want %v", what, got, tc.want)
		}
	}
}

func TestABankThatFirstAsksAfterTheDeadlineIsOwedNothing(t *testing.T) {
	var d debts
	d.hear(1, "late", deadline+second, func(b *debt) { b.waits, b.waitingSince = 1, deadline+second })
	if a := d.account(1, deadline, deadline+time.Minute, func(round.Bank) bool { return true }); a.Owed != 0 {
		t.Errorf("it is owed %v", a.Owed)
	}
}

func TestManyProbesOfANodeWithManyBanksShareOneAccount(t *testing.T) {
	const banks, probes = 10_000, 100
	var d debts
	for i := range banks {
		d.hear(1, round.Bank(fmt.Sprint(i)), 0, func(b *debt) { b.waits = 1 })
	}
	looks := 0
	for i := range time.Duration(probes) {
		now := deadline + i*2*second/probes
		a := d.account(1, deadline, now, func(round.Bank) bool { looks++; return true })
		if a.Owed < owedFactor*(now-shortestDelay) {
			t.Fatalf("after %v they are owed only %v", now, a.Owed)
		}
	}
	if looks > 2*banks {
		t.Errorf("it has looked at each bank %d times in two seconds", looks/banks)
	}
}

func TestWhileACloseIsPutOffTheLaterNodesAskLessOften(t *testing.T) {
	withAccounts(t, "a queue that never moves", func(x *timed, bank round.Bank) {
		x.passUntil(10 * second)
		x.queue(bank, 2)
		x.passUntil(deadline + second)
		asked := map[round.NodeName]map[time.Time]bool{x.all[0]: {}, x.all[4]: {}}
		for range 20 {
			pass(second)
			for name, times := range asked {
				times[x.nodes[name].putOff.Load().askedAt] = true
			}
		}
		if first, last := len(asked[x.all[0]]), len(asked[x.all[4]]); first < 18 || last > 7 {
			x.Errorf("in 20 s the first node has asked %d times, and the last %d times", first, last)
		}
	})
}
