package relay

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// abandon gives up the newest round, and opens the next.
func (x *federation) abandon() {
	x.commit(rulestest.Order(kits, "ops",
		policy.Instruction{Abandon: &policy.Abandonment{Round: x.state().Newest, Reason: "a test"}}, rules.Handover{}))
	x.step()
}

// close gives the only bank its receipt, and closes the round.
func (x *federation) close() {
	x.commit(func(s *rules.State) (*rules.Change, error) {
		return &rules.Change{Receipt: &record.Receipt{Round: s.Newest, Entry: record.Entry{Bank: "bank", Weight: 1}}}, nil
	})
	x.step()
}

// unmask makes one attempt, as Run does.
func (x *federation) unmask() error {
	s := x.state()
	return x.panelOf(s.Current()).collectKeySums(x.Context(), s, s.Current())
}

func (x *federation) expectSums(what string, want ...int) {
	x.Helper()
	var got []int
	for _, sum := range x.state().Current().KeySums {
		got = append(got, sum.Seat)
	}
	if !slices.Equal(got, want) {
		x.Errorf("promise 13, %s: the ledger has the sums of the seats %v, want %v", what, got, want)
	}
}

func TestEachRoundIsUnmaskedInThisNodesTurnAndAgainAfterAFailure(t *testing.T) {
	withFederation(t, func(x *federation) {
		go x.Relay.Run(x.Context())
		for _, script := range []script{nil, refuse(isUnmask, refusal.Unavailable, 0, 1, 2, 3)} {
			x.follow(script)
			pass(time.Minute)
			x.close()
			pass(unmaskTurns.Length - time.Millisecond)
			x.expectAsked("before its turn", isUnmask)
			pass(time.Millisecond)
			if script != nil {
				x.expectSums("too few holders")
				x.follow(nil)
				pass(timing.Retry)
			}
			x.expectSums("in its turn", 0, 1, 2, 3, 4, 5, 6, 7, 8)
			x.abandon()
		}
		if got := x.log.Count("have not unmasked the round"); got != 1 {
			t.Errorf("one failure was logged %d times", got)
		}
	})
}

func TestNoHolderIsAskedToPledgeForAForgedRound(t *testing.T) {
	withFederation(t, func(x *federation) {
		x.close()
		s, forged := x.state(), *x.state().Current()
		forged.Quorum++
		if x.panelOf(&forged).collectKeySums(x.Context(), s, &forged) == nil {
			t.Error("promise 13: a round with other terms was unmasked")
		}
		x.expectAsked("a pledge cannot be taken back", isUnmask)
	})
}

func TestOnlySoundSumsOfHoldersThatPledgedAreRecorded(t *testing.T) {
	expectLieLeftOut(t, func(_ *federation, _ holders.Call, a *holders.Answer) { a.Sum.Signature[0]++ })
	expectLieLeftOut(t, func(x *federation, call holders.Call, a *holders.Answer) {
		a.Sum = x.answer(3, call).Sum // which it has overheard
	})
}

// expectLieLeftOut has one holder hang, one give no sum, and a third lie about its sum.
func expectLieLeftOut(t *testing.T, lie func(*federation, holders.Call, *holders.Answer)) {
	withFederation(t, func(x *federation) {
		x.close()
		x.follow(all(x.delay(isUnmask, time.Hour, 0), func(seat int, call holders.Call, a *holders.Answer) {
			if seat == 1 {
				a.Sum = nil
			} else if seat == 2 && isSum(call) {
				lie(x, call, a)
			}
		}))
		began := time.Now()
		x.expect("one that hangs and two that lie", x.unmask(), "", "")
		x.expectSums("one that hangs and two that lie", 3, 4, 5, 6, 7, 8)
		if time.Since(began) != minGrace || x.problems() != "" {
			t.Errorf("it took %v, and the status says %q of a round that needs no more", time.Since(began), x.problems())
		}
	})
}

func TestTheStatusNamesTheHoldersThatARoundIsWaitingFor(t *testing.T) {
	withFederation(t, func(x *federation) {
		x.close()
		x.sendAway(8)
		for _, step := range []func(holders.Call) bool{isUnmask, isSum} {
			x.follow(refuse(step, refusal.Terms, 0, 1, 2))
			x.expect("too few", x.unmask(), refusal.Unavailable, "holder-1 (no), holder-2 (no), holder-8")
			if got := x.problems(); got != "holder-0: no; holder-1: no; holder-2: no; " {
				t.Errorf("the status says %q", got)
			}
			x.expectAsked("holders that lack no share", isSpares)
		}
		x.follow(refuse(isUnmask, refusal.Terms, 0, 1, 2))
		x.unmask()
		x.expectAsked("sums without enough pledges", isSum)

		x.follow(refuse(isUnmask, refusal.NotHeld, 0, 1))
		x.expect("just enough", x.unmask(), "", "")
		if asked, _ := x.asked(isSpares); asked == nil {
			t.Error("holders that are behind were not caught up, though their sums could make up for a false one")
		}
		if got := x.problems(); got != "" {
			t.Errorf("with just enough holders, the status says %q", got)
		}
	})
}

func TestATroubleBelongsToOneRound(t *testing.T) {
	withFederation(t, func(x *federation) {
		first := x.panelOf(x.state().Current())
		first.noteTrouble(0, trouble{why: "a bad share", isForGood: true})
		first.noteTrouble(0, trouble{})
		if got := x.problems(); got != "holder-0: a bad share; " {
			t.Errorf("in its round, the status says %q", got)
		}
		x.abandon()
		if got := x.problems(); got != "" {
			t.Errorf("in the next round, the status says %q", got)
		}
		x.panelOf(x.state().Current()).noteTrouble(1, trouble{why: "new"})
		first.noteTrouble(2, trouble{why: "late"})
		if got := x.problems(); got != "holder-1: new; " {
			t.Errorf("after late news of the round before, the status says %q", got)
		}
	})
}

// keepSpares has the holders in seats 1 and 2 keep some banks' shares for the one in seat 0,
// and give out two at a time. That one refuses the share of "cheat".
func keepSpares(banks ...round.Bank) script {
	var owed [seats][]holders.Share
	for _, bank := range banks {
		share := holders.Share{Header: holders.SignedHeader{Header: holders.Header{Bank: bank}}}
		owed[1], owed[2] = append(owed[1], share), append(owed[2], share)
	}
	return func(seat int, call holders.Call, a *holders.Answer) {
		switch {
		case isCheck(call) && seat == 1:
			a.Behind = []int{0}
		case isSpares(call) && len(owed[seat]) > 0:
			owed[seat] = slices.DeleteFunc(owed[seat], func(s holders.Share) bool {
				return slices.Contains(call.Spares.Delivered, s.Header.ID())
			})
			a.Missed = &holders.Keep{Shares: slices.Clone(owed[seat][:min(2, len(owed[seat]))])}
		case isKeep(call) && strings.Contains(fmt.Sprint(call.Keep.Shares), "cheat"):
			a.Refusal = refusal.New(refusal.RejectedUpdate, "no")
		}
	}
}

func TestAHolderThatIsBehindGetsEachShareOnce(t *testing.T) {
	withFederation(t, func(x *federation) {
		must.Do(x.screen(x.claim(nil)))
		x.expectAsked("when nobody is behind", isSpares)

		x.follow(keepSpares("first", "second", "third"))
		must.Do(x.screen(x.claim(nil)))
		x.expectAsked("three shares, two at a time", isKeep, 0, 0)

		x.follow(all(keepSpares("first"), refuse(isSpares, refusal.Unavailable, 1)))
		must.Do(x.screen(x.claim(nil)))
		x.expectAsked("a share that only the second holder can give", isKeep, 0)

		x.follow(all(keepSpares("first", "second", "third"), refuse(isKeep, refusal.Unavailable, 0)))
		must.Do(x.screen(x.claim(nil)))
		x.expectAsked("a share that was not taken must not count as delivered", isSpares, 1)

		x.close()
		x.follow(all(keepSpares("first"),
			refuse(isUnmask, refusal.NotHeld, 0), refuse(isUnmask, refusal.Unavailable, 3, 4, 5)))
		x.unmask()
		x.expectAsked("a holder that the close needs", isKeep, 0)
	})
}

func TestOnlyTheBankThatGaveABadShareIsNamedAndItsHolderIsLeftAlone(t *testing.T) {
	withFederation(t, func(x *federation) {
		x.follow(keepSpares("honest", "cheat"))
		must.Do(x.screen(x.claim(nil)))
		pass(time.Second)
		if got := x.Rejections(x.state()); len(got) != 1 || got[0].Bank != "cheat" {
			t.Errorf("promise 13, that a cheat is named: %v", got)
		}
		x.follow(keepSpares("honest", "cheat"))
		must.Do(x.screen(x.claim(nil)))
		x.expectAsked("a holder that cannot help in this round", isKeep)
	})
}

func TestAHolderWhoseDiskHangsKeepsNoOtherFromCatchingUp(t *testing.T) {
	withFederation(t, func(x *federation) {
		x.follow(all(keepSpares("first"), x.delay(isSpares, time.Hour, 1)))
		must.Do(x.screen(x.claim(nil)))
		pass(timing.QueueWait + time.Second)
		x.expectAsked("a share that the second holder has too", isKeep, 0)
	})
}

func TestAHolderThatIsTooSlowToPledgeIsShownThePledges(t *testing.T) {
	withFederation(t, func(x *federation) {
		x.close()
		x.follow(x.delay(isUnmask, time.Second, 0))
		x.expect("one that is slow", x.unmask(), "", "")
		x.expectAsked("so that it can delete earlier rounds", isSum, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	})
}

// No holder that is away, and none that does not pass the upload, counts as a keeper.
func TestEveryShareGoesToMoreHoldersThanMayFailToPassIt(t *testing.T) {
	withFederation(t, func(x *federation) {
		x.sendAway(3)
		x.follow(x.delay(isJudge, time.Second, 0, 1, 2, 4, 5, 6, 7, 8))
		must.Do(x.screen(x.claim(nil)))
		var keepers [seats]int
		x.asked(func(call holders.Call) bool {
			if isJudge(call) {
				for _, kept := range []map[int][]byte{call.Judge.Spares, call.Judge.Copies} {
					for seat := range kept {
						keepers[seat]++
					}
				}
			}
			return false
		})
		if slices.Min(keepers[:]) <= seats-threshold {
			t.Errorf("the seats' shares went to so many others: %v", keepers)
		}
	})
}
