package relay

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/sketch"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func TestWhichRefusalsOfHoldersReachTheBank(t *testing.T) {
	const rejected, bad, forbidden = refusal.RejectedUpdate, refusal.BadUpdate, refusal.Forbidden
	for what, c := range map[string]struct {
		script script
		code   refusal.Code
		ending string
	}{
		"all pass it":                    {all(), "", ""},
		"one finds its share bad":        {refuse(isCheck, rejected, 4), rejected, "no, says holder-4"},
		"three find their shares bad":    {refuse(isCheck, rejected, 4, 5, 6), rejected, "no"},
		"one has had too many attempts":  {refuse(isCheck, forbidden, 4), forbidden, "no, says holder-4"},
		"the corrupt ones reject it":     {refuse(isJudge, rejected, 0, 1), "", ""},
		"an honest one rejects it too":   {refuse(isJudge, rejected, 0, 1, 2, 3), rejected, "no"},
		"three refuse what six pass":     {refuse(isCheck, bad, 0, 1, 2), "", ""},
		"four refuse its signature":      {refuse(isCheck, bad, 0, 1, 2, 3), bad, "no"},
		"four have given all verdicts":   {refuse(isJudge, forbidden, 0, 1, 2, 3), forbidden, "no"},
		"too few can sketch their share": {refuse(isPart, refusal.Unavailable, 0, 1, 2, 3, 4), refusal.Unavailable, "try again"},
		"only the corrupt ones refuse it, and two more fail": {
			all(refuse(isCheck, bad, 0, 1), refuse(isCheck, refusal.Unavailable, 2, 3)),
			refusal.Unavailable, "waiting for holder-0 (no), holder-1 (no), holder-2 (no), holder-3 (no)",
		},
	} {
		withFederation(t, func(x *federation) {
			x.follow(c.script)
			for range 2 {
				x.expect("when "+what, x.screen(x.claim(nil)), c.code, c.ending)
			}
			if got := x.Rejections(x.state()); len(got) > 1 || (len(got) == 1) != (c.code == rejected) {
				t.Errorf("when %s, the status names the rejections %v", what, got)
			}
			x.abandon()
			if got := x.Rejections(x.state()); len(got) > 0 {
				t.Errorf("the status still has %v of a round that is gone", got)
			}
		})
	}
}

func TestNoHolderGetsAShareWhileTooFewAreThereToPassIt(t *testing.T) {
	withFederation(t, func(x *federation) {
		x.sendAway(5, 6, 7, 8)
		x.expect("too few holders", x.screen(x.claim(nil)), refusal.Unavailable,
			"waiting for holder-5, holder-6, holder-7, holder-8")
		x.expectAsked("too few holders", isCheck)
		x.arrive(5)
		x.expect("just enough", x.screen(x.claim(nil)), "", "")
		if _, call := x.asked(isJudge); len(call.Judge.Spares) != 3 {
			t.Errorf("promise 13: the others keep %d shares for three holders that are away", len(call.Judge.Spares))
		}
	})
}

func TestOnlyTheSharesOfThisVeryUploadAreScreened(t *testing.T) {
	withFederation(t, func(x *federation) {
		for what, change := range map[string]func(*holders.Envelope){
			"another round's":  func(e *holders.Envelope) { e.Header.Round++ },
			"another model's":  func(e *holders.Envelope) { e.Header.Model = "cards" },
			"another bank's":   func(e *holders.Envelope) { e.Header.Bank = "other" },
			"another weight's": func(e *holders.Envelope) { e.Header.Weight++ },
		} {
			x.expect(what+" shares", x.screen(x.claim(change)), refusal.BadUpdate, "encrypt the update again")
		}
		x.expect("no shares", x.screen(record.Claim{}), refusal.BadUpdate, "check the client's version")
		largest := func(e *holders.Envelope) { e.Sealed[0] = make([]byte, round.MaxSealedBytes) }
		x.expect("the largest share", x.screen(x.claim(largest)), "", "")
	})
}

// The bank's own client refuses such an update first. If another did not, the holders would pass it,
// and then unmask no set that has it.
func TestAnUpdateFromAStaleBaseReachesNoHolder(t *testing.T) {
	withFederation(t, func(x *federation) {
		r := *x.state().Current()
		r.Previous, r.PreviousManifest = 7, round.Hash{7}
		screen := func(masked round.Number, previous round.Hash) error {
			claim := x.claim(func(e *holders.Envelope) { e.Header.Masked, e.Header.Previous = masked, previous })
			return x.Screen(x.Context(), &r, "bank", claim)
		}
		x.expect("a belief that round 7 did not publish", screen(7, r.PreviousManifest), refusal.Stale,
			"round 7 had not published, and it has; fetch the latest round, and train from that")
		for _, other := range []round.Hash{{}, {6}} {
			x.expect("another result", screen(0, other), refusal.Stale, "than that of round 7; fetch that")
		}
		x.expectAsked("a stale base", isCheck)
		x.expect("the latest base", screen(0, r.PreviousManifest), "", "")
	})
}

// Holders would pass each of these, and then unmask no set that has it and an honest bank's.
func TestABankCannotStopARoundByNamingAResultThatNoRestoreLost(t *testing.T) {
	withFederation(t, func(x *federation) {
		for _, lost := range []holders.Result{{Manifest: round.Hash{1}}, {Round: 1}, {Round: 7, Manifest: round.Hash{1}}} {
			claim := x.claim(func(e *holders.Envelope) { e.Header.Lost, e.Header.FromBase = lost, true })
			x.expect(fmt.Sprint("round ", lost.Round), x.screen(claim), refusal.Stale, "train from that")
		}
		x.expectAsked("a result that is not lost", isCheck)
	})
}

func TestSlowHoldersGetALittleLongerToSaveTheirSharesAndNoneToJudge(t *testing.T) {
	withFederation(t, func(x *federation) {
		for _, c := range []struct {
			what   string
			script script
			takes  time.Duration
			spares int
		}{
			{"a little slow", x.delay(isCheck, minGrace/2, 0), minGrace / 2, 0},
			{"very slow", x.delay(isCheck, time.Hour, 0), minGrace, 1},
			{"all but one slow", x.delay(isCheck, time.Second, 1, 2, 3, 4, 5, 6, 7, 8), time.Second, 0},
			{"slow to judge", x.delay(isJudge, time.Hour, 0), 0, 0},
		} {
			x.follow(c.script)
			claim, began := x.claim(nil), time.Now()
			x.expect(c.what, x.screen(claim), "", "")
			if _, call := x.asked(isJudge); time.Since(began) != c.takes || len(call.Judge.Spares) != c.spares {
				t.Errorf("%s: it took %v, and %d holders must catch up", c.what, time.Since(began), len(call.Judge.Spares))
			}
		}
	})
}

func TestTheLeastBusyHoldersSketchAndAfterAFailureAllDo(t *testing.T) {
	withFederation(t, func(x *federation) {
		busy := func(seat int, _ holders.Call, a *holders.Answer) {
			time.Sleep(time.Millisecond) // so that every holder has its call before enough have answered
			a.Queue = float64(seats - seat)
		}
		x.follow(busy)
		x.expect("idle holders", x.screen(x.claim(nil)), "", "")
		x.expectAsked("the parts", isPart, 4, 5, 6, 7, 8)

		x.follow(all(busy, refuse(isPart, refusal.Unavailable, 8)))
		x.expect("one that fails", x.screen(x.claim(nil)), "", "")
		x.expectAsked("the parts, twice", isPart, 0, 1, 2, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8, 8)
		if judges, _ := x.asked(isJudge); len(judges) != seats {
			t.Errorf("a bank has few verdicts, and %v were asked for one", judges)
		}
	})
}

func TestCorruptHoldersCannotChooseTheChallenge(t *testing.T) {
	o := outcome{answers: map[int]holders.Answer{}}
	for seat := range threshold {
		o.answers[seat] = holders.Answer{Challenge: sketch.Challenge{byte(min(seat, 2))}}
	}
	for range 50 { // the answers come in any order
		if got := commonChallenge(o); got[0] != 2 {
			t.Fatalf("promise 13, that a cheat does not know its challenge: the sketch is for %v", got)
		}
	}
}

func TestASketchComesOnlyFromAReplicaThatAckedAndIsWellFormed(t *testing.T) {
	sketchOf := func(value uint64) []uint64 { return slices.Repeat([]uint64{value}, sketch.Length) }
	withFederation(t, func(x *federation) {
		replicas := x.state().Rounds[1].Groups[0][0]
		for what, bad := range map[string][]uint64{"short": {1}, "out of range": sketchOf(prime), "missing": nil} {
			for _, liar := range replicas.Active() {
				x.sketchBy = func(node round.NodeName) ([]uint64, error) {
					if node == liar {
						return bad, nil
					}
					return sketchOf(prime - 1), nil
				}
				x.follow(nil)
				x.expect("a sketch that is "+what, x.screen(x.claim(nil)), "", "")
				if _, call := x.asked(isJudge); !slices.Equal(call.Judge.Sketch, sketchOf(prime-1)) {
					t.Errorf("a replica whose sketch is %s could have an honest bank rejected", what)
				}
			}
		}

		var asked []round.NodeName
		x.sketchBy = func(node round.NodeName) ([]uint64, error) {
			asked = append(asked, node)
			return nil, errors.New("it is lost")
		}
		claim := x.claim(nil)
		for _, node := range x.state().Nodes {
			if !replicas.Has(node.Name) {
				claim.Pieces[0].Acks[1].Node = node.Name
			}
		}
		x.follow(nil)
		err := x.screen(claim)
		x.expect("a lost piece", err, refusal.MissingAcks, "it is lost); ask for their acks again")
		if !slices.Equal(asked, replicas[:1]) || !slices.Equal(refusal.From(err).Shards, []int{0}) {
			t.Errorf("%v were asked, and the bank is to send the shards %v", asked, refusal.From(err).Shards)
		}
		x.expectAsked("a verdict on half a sketch", isJudge)
		claim.Pieces[0].Acks = nil
		x.expect("a piece whose replicas have all moved", x.screen(claim), refusal.MissingAcks, "")
	})
}

func TestTheChallengeSpreadsTheSketchingOverBothReplicas(t *testing.T) {
	withFederation(t, func(x *federation) {
		asked := map[round.NodeName]bool{}
		x.sketchBy = func(node round.NodeName) ([]uint64, error) {
			asked[node] = true
			return make([]uint64, sketch.Length), nil
		}
		for challenge := range byte(2) {
			x.follow(func(_ int, _ holders.Call, a *holders.Answer) { a.Challenge[0] = challenge })
			must.Do(x.screen(x.claim(nil)))
		}
		if len(asked) != 2 {
			t.Errorf("only %v sketch", asked)
		}
	})
}

func TestANodeWaitsLongForABusyHolderAndNotForOneThatIsAway(t *testing.T) {
	withFederation(t, func(x *federation) {
		p := x.panelOf(x.state().Current())
		expect := func(what string, seat int, wait time.Duration) {
			t.Helper()
			began := time.Now()
			_, err := p.ask(x.Context(), seat, holders.Call{Check: &holders.Check{}})
			if err == nil || time.Since(began) != wait {
				t.Errorf("a holder that is %s is given up after %v: %v", what, time.Since(began), err)
			}
		}
		x.follow(x.delay(isCheck, time.Hour, 0))
		expect("busy", 0, timing.Stall)
		x.leave[1]()
		pass(0)
		expect("away", 1, awayAfter)
		x.arrive(1)
		x.expectAsked("a call that was given up", isCheck, 0)
	})
}

func TestGivingUpOneCallLeavesTheOthers(t *testing.T) {
	m := New(Config{Mailboxes: new(Mailboxes)}).mailbox("holder")
	for id := range uint64(callsPerPoll + 2) {
		m.queue = append(m.queue, &holders.Call{ID: id})
	}
	m.withdraw(m.queue[1])
	if first, second := m.take(), m.take(); len(first) != callsPerPoll || first[1].ID != 2 || len(second) != 1 {
		t.Errorf("two polls get %v and %v", first, second)
	}
}
