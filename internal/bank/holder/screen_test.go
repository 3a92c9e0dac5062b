package holder

import (
	"os"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/sketch"
)

func (p *panel) hand(seat int, e *holders.Envelope) holders.Answer {
	check := &holders.Check{Charter: &e.Charter, Share: holders.Share{Header: e.Header, Sealed: e.Sealed[seat]}}
	return p.holders[seat].Answer(holders.Call{Scope: e.Header.Scope, Check: check})
}

// unmaskSecondRound has the first holder give out its sum for round 2, and forget round 1.
func (p *panel) unmaskSecondRound(t *testing.T) {
	request := holders.Unmask{Pledges: map[int][]byte{}}
	var scope holders.Scope
	for bank := range testQuorum {
		e := p.encrypt(bank, 2)
		for seat := range p.holders {
			p.hand(seat, e)
		}
		scope = e.Header.Scope
		request.Banks = append(request.Banks, holders.Listed{Bank: e.Header.Bank, Nonce: e.Header.Nonce()})
	}
	for seat, h := range p.holders {
		request.Pledges[seat] = h.Answer(holders.Call{Scope: scope, Unmask: &holders.Unmask{Banks: request.Banks}}).Pledge
	}
	if a := p.holders[0].Answer(holders.Call{Scope: scope, Unmask: &request}); a.Sum == nil {
		t.Fatalf("round 2 was not unmasked: %v", a.Refusal)
	}
	p.holders[0].forgetBefore(scope) // It has begun that in the background.
}

// Each verdict on a sketch that a node has made up tells it one bit of the true sketch.
func TestNodesCannotResetTheLimitOnVerdicts(t *testing.T) {
	for name, reset := range map[string]func(*testing.T, *panel){
		"a restart":                   func(_ *testing.T, p *panel) { p.restart(0) },
		"a later round":               func(t *testing.T, p *panel) { p.unmaskSecondRound(t) },
		"a later round and a restart": func(t *testing.T, p *panel) { p.unmaskSecondRound(t); p.restart(0) },
		"so many later rounds that it makes room": func(_ *testing.T, p *panel) {
			for n := round.Number(2); n <= maxFullRounds+2; n++ {
				for bank := range testQuorum {
					p.hand(0, p.encrypt(bank, n))
				}
			}
			p.restart(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPanel(t)
			e, parts := p.envelopes[0], map[int][]byte{}
			upload := holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()}
			for seat := range p.holders {
				parts[seat] = p.ask(seat, holders.Call{Part: &upload}).Part
			}
			verdicts := func(first uint64) (count int) {
				for i := range uint64(2 * maxAttempts) {
					judge := &holders.Judge{Upload: upload, Sketch: make([]uint64, sketch.Length), Parts: parts}
					judge.Sketch[0] = first + i
					a := p.ask(0, holders.Call{Judge: judge})
					if a.Refusal == nil || a.Refusal.Code == refusal.RejectedUpdate {
						count++
					}
				}
				return count
			}
			if fresh, repeated := verdicts(0), verdicts(0); fresh != maxAttempts || repeated != maxAttempts {
				t.Fatalf("%d verdicts, and %d when the same calls were repeated", fresh, repeated)
			}
			reset(t, p)
			p.hand(0, e)
			if more := verdicts(1000); more > 0 {
				t.Errorf("the nodes got %d more verdicts", more)
			}
		})
	}
}

func TestWithoutANormLimitNothingIsSketched(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	e := p.envelopes[0]
	upload := holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()}
	if a := p.hand(0, e); a.Refusal != nil || a.Challenge != (sketch.Challenge{}) {
		t.Errorf("promise 13: with no screen, a challenge of %x, and the refusal %v", a.Challenge, a.Refusal)
	}
	if a := p.ask(0, holders.Call{Part: &upload}); a.Refusal == nil || a.Part != nil {
		t.Error("a holder sketched its share")
	}
	if a := p.ask(0, holders.Call{Judge: &holders.Judge{Upload: upload}}); a.Refusal != nil {
		t.Errorf("a holder did not pass good shares: %v", a.Refusal)
	}
	// A node cannot turn the screen on, because the bank signed the charter's hash.
	screened := *e
	screened.Charter.Plan = newPanel(t).envelopes[0].Charter.Plan
	must.Do(os.RemoveAll(p.holders[1].disk.roundPath(e.Header.Scope, "")))
	p.restart(1)
	if a := p.hand(1, &screened); a.Refusal == nil {
		t.Error("a holder took a share under a plan with a norm limit")
	}
}

func TestAHolderRefusesToScreenASmallModel(t *testing.T) {
	p := newPanel(t)
	charter := p.envelopes[0].Charter
	charter.Plan.Parameters = 16
	if _, err := p.holders[0].sit(holders.Scope{Charter: charter.Hash(), Round: 1}, &charter); err == nil {
		t.Error("a holder would sketch a model of 16 parameters")
	}
}

func TestTooFewPartsAreNoReasonToRejectABank(t *testing.T) {
	p := newPanel(t)
	e := p.envelopes[0]
	judge := &holders.Judge{
		Upload: holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()}, Sketch: make([]uint64, sketch.Length),
	}
	if a := p.ask(0, holders.Call{Judge: judge}); a.Refusal == nil || a.Refusal.Code == refusal.RejectedUpdate {
		t.Errorf("promise 13, that only a bank that cheats is named: with no parts, the verdict is %v", a.Refusal)
	}
}
