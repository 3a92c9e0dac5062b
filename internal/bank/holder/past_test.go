package holder

import (
	"slices"
	"syscall"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// unmaskFirstRound returns every holder's sum of it.
func (p *panel) unmaskFirstRound() (sums []round.KeySum) {
	unmask := p.pledgesFor()
	for seat := range p.holders {
		sums = append(sums, *p.ask(seat, unmask).Sum)
	}
	return sums
}

// settleFirstRound shows the first holder that no late sum of it can be needed.
func (p *panel) settleFirstRound() { p.ask(0, holders.Call{Lodge: p.unmaskFirstRound()}) }

func (p *panel) keepsFirstRound(seat int) bool {
	return slices.Contains(must.Get(p.holders[seat].disk.rounds()), p.envelopes[0].Header.Scope)
}

// moveOn leaves a holder as if it had unmasked so many rounds since the first, with many abandoned in between.
func (p *panel) moveOn(seat, rounds int) {
	h, last := p.holders[seat], holders.Scope{}
	for range rounds {
		last.Round += 100
		must.Get(h.disk.recordOnce(h.disk.pledgePath(last), []byte("a set")))
	}
	h.forgetBefore(last)
}

func TestSharesStayForTheLongestRetentionThatANodeNames(t *testing.T) {
	t.Parallel()
	p := newPanelWithLimit(t, 0)
	sums := p.unmaskFirstRound()[:6]
	for seat, c := range []struct{ named, kept int }{{20, 20}, {1 << 30, keptPledges}} {
		p.ask(seat, holders.Call{Lodge: sums, RetainRounds: c.named})
		p.ask(seat, holders.Call{Lodge: sums, RetainRounds: 13})
		p.restart(seat)
		for _, since := range []int{c.kept - 1, c.kept} {
			if p.moveOn(seat, since); p.keepsFirstRound(seat) != (since < c.kept) {
				t.Errorf("after %d of %d rounds, the shares are kept: %v", since, c.named, p.keepsFirstRound(seat))
			}
		}
	}
}

func TestSharesOutliveTheNextRoundOnlyIfALateSumMayNeedThem(t *testing.T) {
	t.Parallel()
	p := newPanelWithLimit(t, 0)
	sums := p.unmaskFirstRound()
	forged := slices.Clone(sums)
	forged[6].Sealed = []byte("other")
	for seat, lodged := range [][]round.KeySum{sums, sums[:6], forged, append(sums[:6:6], sums[0]), nil} {
		p.ask(seat, holders.Call{Lodge: lodged})
		p.holders[seat].forgetBefore(holders.Scope{Round: 2})
		p.restart(seat)
		p.moveOn(seat, keptPastRounds-1)
		if p.keepsFirstRound(seat) != (seat > 0) {
			t.Errorf("holder %d keeps the shares: %v", seat, p.keepsFirstRound(seat))
		}
		p.moveOn(seat, keptPastRounds)
		if p.keepsFirstRound(seat) {
			t.Errorf("holder %d keeps the shares of a round that has expired", seat)
		}
	}
}

// fullDisk has no room until a file has been deleted.
type fullDisk struct {
	localFiles
	hasRoom bool
}

func (d *fullDisk) Replace(path string, data []byte) error {
	if !d.hasRoom {
		return syscall.ENOSPC
	}
	return d.localFiles.Replace(path, data)
}

func (d *fullDisk) RemoveAll(path string) error {
	d.hasRoom = true
	return d.localFiles.RemoveAll(path)
}

func TestAPastRoundMakesWayOnAFullDisk(t *testing.T) {
	t.Parallel()
	p := newPanelWithLimit(t, 0)
	p.unmaskFirstRound()
	h, next := p.holders[0], checkOf(p.encrypt(0, 3), 0)
	h.forgetBefore(holders.Scope{Round: 2})
	h.disk.Files = &fullDisk{}
	if first, second := h.Answer(next), h.Answer(next); first.Refusal == nil || second.Refusal != nil {
		t.Errorf("a share is refused with %v, and then with %v", first.Refusal, second.Refusal)
	}
}
