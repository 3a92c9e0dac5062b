package orders

import (
	"crypto/x509"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// A node that believes a shown revocation shuts a peer out, and may set its own ledger aside.
func TestWhichShownRevocationsANodeBelieves(t *testing.T) {
	kits, now := roundtest.New(), time.Now()
	first, _ := policy.Genesis{}.Policy(kits.Node("a")) // It has no roster, which these orders do not need.
	sign := func(by string, newest round.Number, after time.Duration, what policy.Instruction) *policy.SignedOrder {
		tip := policy.Tip{Position: first.Position(), Moment: round.Moment{Newest: newest}}
		return must.Get(tip.Sign(kits.Operator(by), now.Add(after), what))
	}
	revokeB := policy.Instruction{Revoke: new(round.RevocationOfNode("b"))}
	revokeEve := sign("olga", 1, 0, policy.Instruction{Revoke: &round.Revocation{Role: "operator", Name: "eve"}})
	resume, plain := sign("olga", 99, 0, kits.Resume(&first, 100)), sign("olga", 5, -time.Minute, revokeB)
	own := must.Get(kits.Node("b").ServerTLS().GetCertificate(nil))
	b := must.Get(x509.ParseCertificate(own.Certificate[0]))
	for name, tc := range map[string]struct {
		own, shown           *policy.SignedOrder
		isRevoked, wasMissed bool
	}{
		"one that it missed":             {revokeEve, plain, true, true},
		"one that was signed later":      {revokeEve, sign("olga", 5, time.Minute, revokeB), true, false},
		"one that it has":                {plain, plain, true, false},
		"a revoked operator's":           {revokeEve, sign("eve", 5, -time.Minute, revokeB), false, false},
		"one that a restore gave up":     {resume, plain, false, false},
		"one since, with a forged round": {resume, sign("olga", 5, time.Minute, revokeB), true, false},
		"one since, with a slow clock":   {resume, sign("olga", 100, -time.Minute, revokeB), true, true},
	} {
		view := ledger.New(nil, first, "a", slog.New(slog.DiscardHandler))
		view.Recall(must.Get(first.With(tc.own)))
		r := NewRevocations(view, "a")
		r.Learn(must.Get(json.Marshal([]*policy.SignedOrder{nil, tc.shown})))
		if r.WereKept(b, now) != (tc.own == plain) || r.WereKept(b, now.Add(-time.Hour)) {
			t.Errorf("%s: kept %v", name, r.WereKept(b, now))
		}
		next := NewRevocations(ledger.New(nil, first, "c", slog.New(slog.DiscardHandler)), "c")
		if next.Learn(r.Encode()); next.HasNode("b") != tc.isRevoked {
			t.Errorf("%s: passed on %v", name, next.HasNode("b"))
		}
		isShown := r.HasNode("b")
		isRevoked, wasMissed := r.Check(b) != nil, r.WereMissed(b, now)
		if isShown != tc.isRevoked || isRevoked != tc.isRevoked || wasMissed != tc.wasMissed {
			t.Errorf("%s: shown %v, revoked %v, missed %v", name, isShown, isRevoked, wasMissed)
		}
	}
}

// A liar can also show an order that an operator has signed, and that it has never filed.
func TestAShownRevocationKeepsABankOutOnlyWhileItsPlaceIsEmpty(t *testing.T) {
	kits := roundtest.New()
	first, _ := policy.Genesis{}.Policy(kits.Node("a")) // It has no roster, which these orders do not need.
	revoke := func(r round.Revocation) *policy.SignedOrder {
		tip := policy.Tip{Position: first.Position()}
		return must.Get(tip.Sign(kits.Operator("olga"), time.Now(), policy.Instruction{Revoke: &r}))
	}
	bank := identity.Identity{Role: identity.Bank, Name: "bank-1", Serial: "abc"}
	for _, revocation := range []round.Revocation{{Role: "bank", Name: bank.Name}, {Serial: bank.Serial}} {
		view := ledger.New(nil, first, "a", slog.New(slog.DiscardHandler))
		r := NewRevocations(view, "a")
		r.Learn(must.Get(json.Marshal([]*policy.SignedOrder{revoke(revocation)})))
		if r.CheckCaughtUp(bank) == nil {
			t.Errorf("%s: promise 10: a node that lacks the order serves the bank", revocation)
		}
		if err := r.CheckCaughtUp(identity.Identity{Role: identity.Bank, Name: "bank-2", Serial: "def"}); err != nil {
			t.Errorf("%s: another bank: %v", revocation, err)
		}
		view.Recall(must.Get(first.With(revoke(round.Revocation{Serial: "123"}))))
		if err := r.CheckCaughtUp(bank); err != nil {
			t.Errorf("%s: once another order has its place: %v", revocation, err)
		}
	}
}

// The node's disk is empty. Only after the greetings does it read of a restore, and of an operator's revocation.
func TestAShownRevocationThatProvesVoidNeitherBarsABankNorHidesAnother(t *testing.T) {
	kits, now := roundtest.New(), time.Now()
	first, _ := policy.Genesis{}.Policy(kits.Node("a")) // It has no roster, which these orders do not need.
	sign := func(by string, after round.Position, newest round.Number, what policy.Instruction) *policy.SignedOrder {
		tip := policy.Tip{Position: after, Moment: round.Moment{Newest: newest}}
		return must.Get(tip.Sign(kits.Operator(by), now.Add(time.Duration(newest)*time.Second), what))
	}
	bank := identity.Identity{Role: identity.Bank, Name: "bank-1", Serial: "abc"}
	revoke := policy.Instruction{Revoke: &round.Revocation{Role: "bank", Name: bank.Name}}
	far := round.Position{Count: 500}
	revokeEve := policy.Instruction{Revoke: &round.Revocation{Role: "operator", Name: "eve"}}
	resume := sign("olga", first.Position(), 99, kits.Resume(&first, 100))
	for name, tc := range map[string]struct{ own, void *policy.SignedOrder }{
		"a revoked operator's":       {sign("olga", first.Position(), 1, revokeEve), sign("eve", far, 5, revoke)},
		"one that a restore gave up": {resume, sign("olga", far, 5, revoke)},
	} {
		kept := must.Get(first.With(tc.own))
		for _, hidden := range []*policy.SignedOrder{nil, sign("olga", kept.Position(), 100, revoke)} {
			view := ledger.New(nil, first, "a", slog.New(slog.DiscardHandler))
			r := NewRevocations(view, "a")
			r.Learn(must.Get(json.Marshal([]*policy.SignedOrder{tc.void, hidden})))
			view.Recall(kept)
			if err := r.CheckCaughtUp(bank); (err != nil) != (hidden != nil) {
				t.Errorf("%s, beside a true one: %v: %v", name, hidden != nil, err)
			}
		}
	}
}

// Bug 198. A node with an empty disk cannot tell a trial's disk from a true one until it has read the ledger.
func TestATrialsRevocationsDoNotSpreadThroughAnEmptyDisk(t *testing.T) {
	kits := roundtest.New()
	first, _ := policy.Genesis{}.Policy(kits.Node("a")) // It has no roster, which this order does not need.
	nodeOf := func(founding uint64) *Revocations {
		view := ledger.New(nil, first, "a", slog.New(slog.DiscardHandler))
		view.OwnFounding.Store(founding)
		return NewRevocations(view, "a")
	}
	revokeB := policy.Instruction{Revoke: new(round.RevocationOfNode("b"))}
	order := must.Get(policy.Tip{Position: first.Position()}.Sign(kits.Operator("olga"), time.Now(), revokeB))
	for founding, isTrue := range map[uint64]bool{7: true, 9: false} {
		source, empty, sound := nodeOf(founding), nodeOf(0), nodeOf(7)
		source.view.Recall(must.Get(first.With(order)))
		if empty.Learn(source.Encode()); !empty.HasNode("b") {
			t.Error("a node that knows no founding disregards a revocation")
		}
		sound.Learn(empty.Encode())
		empty.view.OwnFounding.Store(7)
		if sound.HasNode("b") != isTrue || empty.HasNode("b") != isTrue {
			t.Errorf("an order of founding %d counts at a sound node: %t, and at one that was empty: %t",
				founding, sound.HasNode("b"), empty.HasNode("b"))
		}
	}
}
