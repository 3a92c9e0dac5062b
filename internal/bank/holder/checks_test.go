package holder

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

func expectAnswer(t *testing.T, what string, a holders.Answer, refusedWith string) {
	t.Helper()
	if (a.Refusal == nil) != (refusedWith == "") || a.Refusal != nil && !strings.Contains(a.Refusal.Message, refusedWith) {
		t.Errorf("promise 13, that no bank can read another's update: %s got %v, want %q", what, a.Refusal, refusedWith)
	}
}

func checkOf(e *holders.Envelope, seat int) holders.Call {
	return holders.Call{
		Scope: e.Header.Scope,
		Check: &holders.Check{Charter: &e.Charter, Share: holders.Share{Header: e.Header, Sealed: e.Sealed[seat]}},
	}
}

func TestAHolderTakesOnlySharesThatTheirBankSigned(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	signedBy := func(by *identity.Credentials) holders.Call {
		e := *p.envelopes[0]
		id := e.Header.ID()
		e.Header.Signature = must.Get(by.Sign(holders.PurposeHeader, id[:]))
		return checkOf(&e, 0)
	}
	expiredFor := func(age time.Duration) *identity.Credentials {
		return p.kits.Issue(identity.Subject{Role: identity.Bank, Name: "bank-0", NotAfter: time.Now().Add(-age)})
	}
	otherRound := checkOf(p.envelopes[0], 0)
	otherRound.Round++
	for what, call := range map[string]holders.Call{
		"another bank's signature": signedBy(p.kits.Bank("bank-1")), "a node's": signedBy(p.kits.Node("bank-0")),
		"another federation's":       signedBy(roundtest.New().Bank("bank-0")),
		"a long expired certificate": signedBy(expiredFor(expiryGrace + time.Hour)),
		"a share of another round":   otherRound,
	} {
		expectAnswer(t, what, p.holders[0].Answer(call), "did not sign these shares")
	}
	expectAnswer(t, "a certificate that has just expired", p.holders[0].Answer(signedBy(expiredFor(time.Minute))), "")

	// Only a bank's signature starts a round, and only under the charter that the bank named.
	next := p.encrypt(0, 2)
	expectAnswer(t, "a round with no share",
		p.holders[0].Answer(holders.Call{Scope: next.Header.Scope, Keep: &holders.Keep{Charter: &next.Charter}}),
		"has no share of round 2")
	next.Charter.Key[0]++
	expectAnswer(t, "another charter", p.holders[0].Answer(checkOf(next, 0)), "not the one that the call names")
	stranger := t.TempDir()
	_, _, err := Init(stranger, "holder-0")
	must.Do(err)
	config := p.holders[0].Config
	config.Dir = stranger
	expectAnswer(t, "a holder with other keys",
		must.Get(Open(config)).Answer(checkOf(p.envelopes[0], 0)), "none of this holder's keys")
	config.Terms.Quorum = 0
	if _, err := Open(config); err == nil {
		t.Error("promise 13: a holder started with no quorum")
	}
}

func TestAHolderPledgesOnlyForASetThatMeetsEveryonesTerms(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	upload := sharing.Upload{Round: 1, Bank: p.kits.Bank("bank-9"), Weight: 1, Terms: round.Terms{Quorum: testBanks + 1}}
	_, strict, err := sharing.NewEncryptor(p.key, p.key.Round(1), upload)
	must.Do(err)
	expectAnswer(t, "a strict bank's share", p.holders[0].Answer(checkOf(strict, 0)), "")
	all, withStrict := p.without(-1), holders.Listed{Bank: "bank-9", Nonce: strict.Header.Nonce()}
	pledge := func(banks ...holders.Listed) holders.Answer {
		return p.ask(0, holders.Call{Unmask: &holders.Unmask{Banks: banks}})
	}
	expectAnswer(t, "too few banks", pledge(all[:2]...), "this holder's terms")
	expectAnswer(t, "too few for one of them", pledge(all[0], all[1], all[2], withStrict), "the terms of bank-9")
	expectAnswer(t, "a bank twice", pledge(all[0], all[1], all[1]), "listed twice")
	expectAnswer(t, "an invented bank",
		pledge(all[0], all[1], holders.Listed{Bank: "bank-7"}), "has no share of the upload")
	expectAnswer(t, "a sound set", pledge(append(all, withStrict)...), "")
	expectAnswer(t, "a second set", pledge(all...), "pledged")
	p.restart(0)
	expectAnswer(t, "a second set after a restart", pledge(all...), "pledged")
}

func TestAHolderPassesNoUploadThatTooManyHoldersLack(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	judge := func(bank int, away ...int) holders.Answer {
		e := p.envelopes[bank]
		call := &holders.Judge{Upload: holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()}, Spares: map[int][]byte{}}
		for _, seat := range away {
			call.Spares[seat] = e.Sealed[(seat+len(e.Sealed))%len(e.Sealed)]
		}
		return p.ask(0, holders.Call{Judge: call})
	}
	for _, seat := range []int{-1, 0, 7} {
		expectAnswer(t, "a spare for no other holder", judge(0, seat), "is not another holder's")
	}
	expectAnswer(t, "two holders away", judge(0, 1, 2), "")
	expectAnswer(t, "a third holder away", judge(1, 3), "3 key holders are away")
	p.restart(0)
	expectAnswer(t, "a third holder away, after a restart", judge(1, 3), "3 key holders are away")
	p.ask(0, holders.Call{Spares: &holders.Spares{Seat: 1, Delivered: []round.Hash{p.envelopes[0].Header.ID()}}})
	expectAnswer(t, "a third holder away, once one has caught up", judge(1, 3), "")
}

func TestAHolderDeletesTheSharesOfEarlierRoundsOnly(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	p.settleFirstRound()
	h, second, third := p.holders[0], p.encrypt(0, 2), p.encrypt(0, 3)
	h.Answer(checkOf(second, 0))
	h.Answer(checkOf(third, 0))
	count := func() int { return len(must.Get(filepath.Glob(filepath.Join(h.Dir, "shares", "*")))) }
	h.forgetBefore(holders.Scope{Model: "cards", Round: 9})
	if count() != 3 {
		t.Error("promise 1, that a receipted update is saved: unmasking another model's round deleted shares")
	}
	h.forgetBefore(second.Header.Scope)
	if count() != 2 {
		t.Errorf("promises 1 and 13: %d rounds have shares, and should be the unmasked one and the next", count())
	}
	expectAnswer(t, "a share of a round that has ended",
		h.Answer(checkOf(p.envelopes[0], 0)), "has unmasked a later round")
}

func TestAHolderUsesNoFileThatHasRotted(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	folder := must.Get(filepath.Glob(filepath.Join(p.holders[0].Dir, "shares", "*")))[0]
	for _, path := range must.Get(filepath.Glob(filepath.Join(folder, "*"))) {
		sound := must.Get(os.ReadFile(path))
		for _, rotten := range [][]byte{
			sound[1:], bytes.Replace(sound, []byte(":1,"), []byte(":2,"), 1),
			bytes.Replace(sound, []byte(":8,"), []byte(":9,"), 1),
		} {
			must.Do(os.WriteFile(path, rotten, 0o600))
			p.restart(0)
			a := p.ask(0, holders.Call{Unmask: &holders.Unmask{Banks: p.without(-1)}})
			if !bytes.Equal(rotten, sound) {
				expectAnswer(t, "a pledge with "+filepath.Base(path)+" rotten", a, "has no share")
			}
		}
		must.Do(os.WriteFile(path, sound, 0o600))
	}
}

func TestAHolderTakesOnlySoManySoundSharesFromABank(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	h, spoilt := p.holders[0], p.encrypt(0, 1)
	spoilt.Sealed[0][9]++
	expectAnswer(t, "a bad share", h.Answer(checkOf(spoilt, 0)), "is rejected")
	missed := &holders.Keep{Charter: &spoilt.Charter, Shares: []holders.Share{checkOf(spoilt, 0).Check.Share}}
	expectAnswer(t, "a bad share that it missed", p.ask(0, holders.Call{Keep: missed}), "is rejected")
	upload := holders.Upload{Bank: "bank-0", ID: spoilt.Header.ID()}
	expectAnswer(t, "a sketch of that share", p.ask(0, holders.Call{Part: &upload}), "no share of that upload")
	expectAnswer(t, "a verdict on that share",
		p.ask(0, holders.Call{Judge: &holders.Judge{Upload: upload}}), "no share of that upload")
	for range maxUploads - 1 {
		expectAnswer(t, "another upload", h.Answer(checkOf(p.encrypt(0, 1), 0)), "")
	}
	expectAnswer(t, "one upload too many", h.Answer(checkOf(p.encrypt(0, 1), 0)), "uploads checked")
	expectAnswer(t, "an earlier upload again", h.Answer(checkOf(p.envelopes[0], 0)), "")
	expectAnswer(t, "a model with no name",
		h.Answer(holders.Call{Scope: holders.Scope{Model: "../x"}}), "no model can be called")
	expectAnswer(t, "a call for nothing", p.ask(0, holders.Call{}), "asks for nothing")
	for _, seat := range []int{-1, round.MaxHolders} {
		expectAnswer(t, "the spares of no holder", p.ask(0, holders.Call{Spares: &holders.Spares{Seat: seat}}), "")
	}
	if rejected := h.Counts.Rejected.Load(); rejected != 2 {
		t.Errorf("%d rejections are counted, and there were 2", rejected)
	}
}

func TestAHolderUnmasksOnlyOneOfTwoRoundsThatABankTakesForOne(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	// The banks believe that no round has published since the start.
	pledgeIn := func(seat int, n round.Number) holders.Answer {
		call := holders.Call{Unmask: &holders.Unmask{}}
		for _, first := range p.envelopes {
			upload := sharing.Upload{
				Round: n, Bank: p.kits.Bank(first.Header.Bank), Weight: 1, Terms: first.Header.Terms, Masked: 1,
			}
			_, e, err := sharing.NewEncryptor(p.key, p.key.Round(uint64(n)), upload)
			must.Do(err)
			p.holders[seat].Answer(checkOf(e, seat))
			call.Scope = e.Header.Scope
			call.Unmask.Banks = append(call.Unmask.Banks, holders.Listed{Bank: e.Header.Bank, Nonce: e.Header.Nonce()})
		}
		return p.holders[seat].Answer(call)
	}
	first := holders.Call{Unmask: &holders.Unmask{Banks: p.without(-1)}}
	expectAnswer(t, "round 1", p.ask(0, first), "")
	expectAnswer(t, "round 2 after round 1", pledgeIn(0, 2), "this holder pledged to unmask it")
	expectAnswer(t, "round 2", pledgeIn(1, 2), "")
	expectAnswer(t, "round 1 after round 2", p.ask(1, first), "pledged")
	expectAnswer(t, "a far round", pledgeIn(2, maxRounds+2), "no round has published since")
}

// A holder cannot unseal another's share, so only the checksum keeps it from passing on rot, for which the
// bank would be blamed.
func TestAHolderPassesOnNoSpareShareThatHasRotted(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	e := p.envelopes[0]
	judge := &holders.Judge{
		Upload: holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()}, Spares: map[int][]byte{1: []byte("spare")},
	}
	expectAnswer(t, "a spare share", p.ask(0, holders.Call{Judge: judge}), "")
	encode := base64.StdEncoding.EncodeToString
	for _, path := range must.Get(filepath.Glob(filepath.Join(p.holders[0].Dir, "shares", "*", "*.json"))) {
		rotten := strings.Replace(string(must.Get(os.ReadFile(path))), encode([]byte("spare")), encode([]byte("spore")), 1)
		must.Do(os.WriteFile(path, []byte(rotten), 0o600))
	}
	if missed := p.ask(0, holders.Call{Spares: &holders.Spares{Seat: 1}}).Missed; len(missed.Shares) > 0 {
		t.Error("promise 13, that only a bank that cheats is named: a rotten share was passed on")
	}
}

func TestAHolderGivesOutItsSumOnlyForAThresholdOfPledges(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	log, request := p.restartOn(0, localFiles{}), holders.Unmask{Banks: p.without(-1), Pledges: map[int][]byte{}}
	for seat := range p.holders {
		request.Pledges[seat] = p.ask(seat, holders.Call{Unmask: &holders.Unmask{Banks: request.Banks}}).Pledge
		a := p.ask(0, holders.Call{Unmask: &request})
		if (a.Sum != nil) != (len(request.Pledges) >= p.key.Holders().Threshold) {
			t.Errorf("promise 13, that only one set is unmasked: with %d pledges the sum is %v", seat+1, a.Sum != nil)
		}
	}
	p.ask(0, holders.Call{Unmask: &holders.Unmask{Banks: p.without(0)}})
	counts := &p.holders[0].Counts
	if counts.Unmasked.Load() != 1 || counts.RefusedSets.Load() != 1 || log.Count("unmasked a round") != 1 {
		t.Errorf("after one sum and one refused set, it counts %d and %d, and logged:\n%s",
			counts.Unmasked.Load(), counts.RefusedSets.Load(), log)
	}
}

func TestAHolderThatWasAwayGetsEveryShareThatItMissed(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	const away, missed = 0, holders.SharesPerCall + 1
	for bank := range missed {
		e := p.encrypt(testBanks+bank, 1)
		p.hand(1, e)
		judge := &holders.Judge{
			Upload: holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()}, Spares: map[int][]byte{away: e.Sealed[away]},
		}
		expectAnswer(t, "a spare share", p.ask(1, holders.Call{Judge: judge}), "")
	}
	ask := &holders.Spares{Seat: away}
	for _, want := range []int{holders.SharesPerCall, 1, 0} {
		keep := p.ask(1, holders.Call{Spares: ask}).Missed
		if len(keep.Shares) != want {
			t.Fatalf("promise 10, that a fault costs only time: a call brings %d shares, want %d", len(keep.Shares), want)
		}
		expectAnswer(t, "the missed shares", p.ask(away, holders.Call{Keep: keep}), "")
		for _, share := range keep.Shares {
			ask.Delivered = append(ask.Delivered, share.Header.ID())
		}
	}
	if got := p.holders[away].Counts.CaughtUp.Load(); got != missed {
		t.Errorf("promise 10, that a fault costs only time: it has caught up on %d of %d", got, missed)
	}
}
