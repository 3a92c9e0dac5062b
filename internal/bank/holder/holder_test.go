package holder

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

const testBanks, testQuorum = 4, 3

// panel is five of seven holders, of whom two may be corrupt, with one upload from each bank.
type panel struct {
	holders   []*Holder
	envelopes []*holders.Envelope
	kits      *roundtest.Federation
	key       *ckks.Key
	// encrypt makes a bank's envelope for any round.
	encrypt func(bank int, n round.Number) *holders.Envelope
}

func newPanel(t *testing.T) *panel { return newPanelWithLimit(t, 5) }

func newPanelWithLimit(t *testing.T, normLimit float64) *panel {
	p, kits, terms := &panel{}, roundtest.New(), round.Terms{Quorum: testQuorum}
	var cards []holders.Card
	for i := range 7 {
		dir := t.TempDir()
		card, _, err := Init(dir, fmt.Sprint("holder-", i))
		must.Do(err)
		cards = append(cards, card)
		p.holders = append(p.holders, must.Get(Open(Config{
			Dir: dir, Credentials: kits.Operator("any"), Terms: terms, Log: slog.New(slog.DiscardHandler),
		})))
	}
	request := plan.Request{
		Profile: plan.Compact, Parameters: 4000, Bound: 8, TotalWeight: 10, LargestCap: 1, NormLimit: normLimit,
	}
	key := must.Get(
		must.Get(ckks.GenerateKey(must.Get(plan.New(request)))).WithHolders(must.Get(sharing.NewPanel(cards, 5))))
	p.kits, p.key = kits, key
	p.encrypt = func(bank int, n round.Number) *holders.Envelope {
		upload := sharing.Upload{Round: n, Bank: kits.Bank(round.Bank(fmt.Sprint("bank-", bank))), Weight: 1, Terms: terms}
		_, envelope, err := sharing.NewEncryptor(key, key.Round(uint64(n)), upload)
		must.Do(err)
		return envelope
	}
	for i := range testBanks {
		p.envelopes = append(p.envelopes, p.encrypt(i, 1))
	}
	for seat := range p.holders {
		for _, e := range p.envelopes {
			a := p.ask(seat, holders.Call{
				Check: &holders.Check{Charter: &e.Charter, Share: holders.Share{Header: e.Header, Sealed: e.Sealed[seat]}},
			})
			if a.Refusal != nil {
				t.Fatal(a.Refusal)
			}
		}
	}
	return p
}

func (p *panel) ask(seat int, call holders.Call) holders.Answer {
	call.Scope = p.envelopes[0].Header.Scope
	return p.holders[seat].Answer(call)
}

func (p *panel) restart(seat int) { p.holders[seat] = must.Get(Open(p.holders[seat].Config)) }

func (p *panel) pledgePath(seat int) string {
	return filepath.Join(p.holders[seat].Dir, "pledges", "1")
}

// without lists every bank but one, if there is such a bank.
func (p *panel) without(bank int) (banks []holders.Listed) {
	for i, e := range p.envelopes {
		if i != bank {
			banks = append(banks, holders.Listed{Bank: e.Header.Bank, Nonce: e.Header.Nonce()})
		}
	}
	return banks
}

// setsUnmasked plays lying nodes that ask for two sets in a random order, show any pledges that they
// have for either, and crash holders. Some holders come back with an old disk, and so pledge again.
func (p *panel) setsUnmasked(random *rand.Rand, forgetful int) int {
	for seat := range p.holders {
		os.Remove(p.pledgePath(seat))
		p.restart(seat)
	}
	sets := [2][]holders.Listed{p.without(-1), p.without(random.IntN(testBanks))}
	pledges, unmasked := [2]map[int][]byte{{}, {}}, map[int]bool{}
	for range 80 {
		seat, set := random.IntN(len(p.holders)), random.IntN(2)
		if random.IntN(3) == 0 {
			if seat < forgetful {
				os.Remove(p.pledgePath(seat))
			}
			p.restart(seat)
		}
		a := p.ask(seat, holders.Call{Unmask: &holders.Unmask{Banks: sets[set], Pledges: pledges[(set+random.IntN(8)/7)%2]}})
		if a.Pledge != nil {
			pledges[set][seat] = a.Pledge
		}
		if a.Sum != nil {
			unmasked[set] = true
		}
	}
	return len(unmasked)
}

func TestRandomCallsAndCrashesUnmaskOneSetAtMost(t *testing.T) {
	p := newPanel(t)
	var counts []int
	for seed := range uint64(20) {
		counts = append(counts, p.setsUnmasked(rand.New(rand.NewPCG(seed, 0)), 2))
	}
	if slices.Max(counts) != 1 {
		t.Errorf("sets unmasked, by seed: %v", counts)
	}
	// The same nodes do find two sets once too many holders forget their pledges.
	for seed := uint64(0); p.setsUnmasked(rand.New(rand.NewPCG(seed, 0)), 5) < 2; seed++ {
		if seed == 20 {
			t.Fatal("the attack never works, so this test shows nothing")
		}
	}
}

func TestAHolderDoesNotPledgeUnlessItCanRecordThat(t *testing.T) {
	p, request := newPanel(t), new(holders.Unmask)
	request.Banks = p.without(-1)
	must.Do(os.RemoveAll(filepath.Dir(p.pledgePath(0))))
	if a := p.ask(0, holders.Call{Unmask: request}); a.Pledge != nil {
		t.Error("a holder pledged although its disk failed")
	}
	p.ask(1, holders.Call{Unmask: request})
	must.Do(os.WriteFile(p.pledgePath(1), nil, 0o600))
	p.restart(1)
	if a := p.ask(1, holders.Call{Unmask: request}); a.Pledge != nil {
		t.Error("a holder pledged although the record of its pledge had rotted")
	}
}

// Otherwise it would refuse every upload once as many others were away as the round can spare.
func TestASpareShareThatWasNotSavedIsNotOwed(t *testing.T) {
	p := newPanel(t)
	h, e := p.holders[0], p.envelopes[0]
	r := must.Get(h.round(e.Header.Scope, nil))
	must.Do(os.Remove(h.disk.roundPath(r.Scope, e.Header.ID().String()+".json")))
	err := r.keepSpares(r.find(e.Header.Bank, e.Header.Nonce()), map[int][]byte{1: e.Sealed[1]}, nil)
	if err == nil || len(r.behind()) > 0 {
		t.Errorf("the error is %v, and the seats %v are behind", err, r.behind())
	}
}

func TestARottenShareIsNotUsedAndNotBlamedOnItsBank(t *testing.T) {
	p := newPanel(t)
	e := p.envelopes[0]
	path := p.holders[0].disk.roundPath(e.Header.Scope, e.Header.ID().String()+".json")
	text := must.Get(os.ReadFile(path))
	text[len(text)/2] ^= 1
	must.Do(os.WriteFile(path, text, 0o600))
	p.restart(0)
	request := holders.Call{Unmask: &holders.Unmask{Banks: p.without(-1)}}
	a := p.ask(0, request)
	if a.Refusal == nil || a.Refusal.Code != refusal.NotHeld || p.holders[0].Counts.Rejected.Load() != 0 {
		t.Errorf("with a rotten share: %v", a.Refusal)
	}
	p.ask(0, holders.Call{
		Keep: &holders.Keep{Charter: &e.Charter, Shares: []holders.Share{{Header: e.Header, Sealed: e.Sealed[0]}}},
	})
	if a := p.ask(0, request); a.Pledge == nil {
		t.Errorf("with the share given back: %v", a.Refusal)
	}
}
