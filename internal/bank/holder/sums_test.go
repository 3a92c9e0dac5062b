package holder

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAHolderKeepsItsFirstSumOfEachRecentRound(t *testing.T) {
	t.Parallel()
	h := &Holder{disk: disk{localFiles{}, t.TempDir()}}
	old, recent, otherModel := holders.Scope{Round: 1}, holders.Scope{Round: 2}, holders.Scope{Model: "other", Round: 1}
	for _, scope := range []holders.Scope{old, recent, otherModel} {
		h.firstSum(scope, &round.KeySum{Sealed: []byte("first")})
	}
	if again := h.firstSum(recent, &round.KeySum{Sealed: []byte("second")}); string(again.Sealed) != "first" {
		t.Errorf("it gives out its %s sealing", again.Sealed)
	}
	must.Do(h.disk.dropOldSums(holders.Scope{Round: recent.Round + keptSums}))
	if h.disk.readSum(old) != nil || h.disk.readSum(recent) == nil || h.disk.readSum(otherModel) == nil {
		t.Error("it does not keep just the last rounds of each model")
	}
}

// pledgesFor has every holder pledge for all the banks of round 1.
func (p *panel) pledgesFor() holders.Call {
	call := &holders.Unmask{Banks: p.without(-1)}
	pledges := map[int][]byte{}
	for seat := range p.holders {
		pledges[seat] = p.ask(seat, holders.Call{Unmask: call}).Pledge
	}
	return holders.Call{Unmask: &holders.Unmask{Banks: call.Banks, Pledges: pledges}}
}

func TestAskingAgainGivesOnlyTheSumThatWasGivenOut(t *testing.T) {
	p, again := newPanelWithLimit(t, 0), holders.Call{SumAgain: true}
	unmask := p.pledgesFor()
	if p.ask(0, again).Sum != nil {
		t.Fatal("a holder gives a sum though it has seen no threshold of pledges")
	}
	first := p.ask(0, unmask).Sum
	p.restart(0)
	other := &holders.Unmask{Banks: p.without(0), Pledges: unmask.Unmask.Pledges}
	if p.ask(0, holders.Call{Unmask: other}).Sum != nil {
		t.Error("it gives a sum for a second set")
	}
	if kept := p.ask(0, holders.Call{SumAgain: true, Unmask: other}).Sum; string(kept.Sealed) != string(first.Sealed) {
		t.Error("it gives another sum than its first")
	}
	for _, change := range []func(*holders.Scope){
		func(s *holders.Scope) { s.Round++ },
		func(s *holders.Scope) { s.Charter[0]++ },
		func(s *holders.Scope) { s.Model = "other" },
		func(s *holders.Scope) { s.Model = "/../../unmasked" },
	} {
		again.Scope = p.envelopes[0].Header.Scope
		if change(&again.Scope); p.holders[0].Answer(again).Sum != nil {
			t.Errorf("it gives a sum for %+v", again.Scope)
		}
	}
}

func TestAHolderThatCannotKeepItsSumStillGivesItOut(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	unmask := p.pledgesFor()
	for _, operation := range []string{"mkdir", "write", "read"} {
		p.restartOn(0, failing(operation, "sums"))
		if a := p.ask(0, unmask); a.Sum == nil {
			t.Errorf("with a disk that cannot %s, it gives no sum: %v", operation, a.Refusal)
		}
	}
}

// A holder that dies between the two writes would otherwise give out a sum, and
// could not remind one that comes back with an old disk of its pledge (bug 20).
func TestASumIsKeptOnlyAfterThePledgesThatReleasedIt(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	unmask, d := p.pledgesFor(), p.holders[0].disk
	p.restartOn(0, watchedFiles{before: func(operation, path string) error {
		if operation == "write" && strings.Contains(path, "sums") && d.readUnmasked("").Round != 1 {
			t.Error("the sum can be asked for before the pledges are on the disk")
		}
		return nil
	}})
	if p.ask(0, unmask).Sum == nil || p.ask(0, holders.Call{SumAgain: true}).Sum == nil {
		t.Error("it gives out or keeps no sum")
	}
}

// A node sends its call twice, and the second overtakes the first while that writes the pledges.
func TestASecondCallGetsNoSumBeforeThePledgesAreKept(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	unmask, d := p.pledgesFor(), p.holders[0].disk
	var isWriting atomic.Bool
	answered := make(chan struct{})
	p.restartOn(0, watchedFiles{before: func(operation, path string) error {
		if operation == "write" && strings.Contains(filepath.Base(path), "unmasked") && !isWriting.Swap(true) {
			go func() {
				defer close(answered)
				if p.ask(0, unmask).Sum != nil && d.readUnmasked("").Round != 1 {
					t.Error("the sum is given out before the pledges are on the disk")
				}
			}()
			select {
			case <-answered:
			case <-time.After(300 * time.Millisecond): // A slow machine can only make the test pass.
			}
		}
		return nil
	}})
	if p.ask(0, unmask).Sum == nil || !isWriting.Load() {
		t.Fatal("it gives out no sum, or keeps no pledges")
	}
	<-answered
}

func TestAHolderKeepsOneSetOfSumsFromEachNodeOnlyForARoundThatItUnmasked(t *testing.T) {
	t.Parallel()
	h := &Holder{disk: disk{localFiles{}, t.TempDir()}}
	first, added := holders.Scope{Round: 1}, holders.Scope{Model: "other", Round: 1}
	lodge := func(scope holders.Scope, from string, sums ...round.KeySum) holders.Answer {
		return h.Answer(holders.Call{Scope: scope, From: from, Lodge: sums})
	}
	count := func(scope holders.Scope) (sets int) {
		for set := -1; set <= holders.LodgedSets; set++ {
			if h.Answer(holders.Call{Scope: scope, Lodged: set}).Sums != nil {
				sets++
			}
		}
		return sets
	}
	truth, lie := round.KeySum{Sealed: []byte("true")}, round.KeySum{Sealed: []byte("false")}
	expectAnswer(t, "a round that it has not unmasked", lodge(first, "liar", lie), "has kept no sum")
	h.firstSum(first, &truth)
	h.firstSum(added, &truth)
	for _, sums := range [][]round.KeySum{
		make([]round.KeySum, round.MaxHolders+1),
		{{Sealed: make([]byte, round.MaxSealedBytes+1)}},
		{{Signature: make([]byte, 65)}},
	} {
		expectAnswer(t, "too much", lodge(first, "liar", sums...), "no round has such")
	}
	expectAnswer(t, "a first set", lodge(first, "liar", lie), "")
	expectAnswer(t, "a second set", lodge(first, "liar", lie, lie), "other sums")
	for _, from := range []string{"honest", "honest", "another"} {
		expectAnswer(t, "the true set", lodge(first, from, truth), "")
		expectAnswer(t, "that of another model", lodge(added, from, truth), "")
	}
	if count(first) != 2 || count(added) != 1 {
		t.Errorf("it has %d sets of the first model and %d of the other, want 2 and 1", count(first), count(added))
	}
	must.Do(h.disk.dropOldSums(holders.Scope{Round: 2 + keptSums}))
	if left := must.Get(h.disk.List(h.disk.path("sums"))); len(left) != 4 || count(added) != 1 {
		t.Errorf("only the other model's files should be left, and it has %v", left)
	}
}
