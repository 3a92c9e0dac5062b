package ledger_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func suspend(bank round.Bank) policy.Instruction {
	return policy.Instruction{Cap: &policy.CapChange{Bank: bank}}
}

// startWithLostOrder starts a node that has kept a first order which the ledger does not have.
func startWithLostOrder(t *testing.T, kv ledger.KV) node {
	return startWithOrder(t, kv, "ops", suspend("bank-0"))
}

func startWithOrder(t *testing.T, kv ledger.KV, operator string, what policy.Instruction) node {
	first := kits.Policy(genesis())
	tip := policy.Tip{Position: first.Position(), Moment: round.Moment{Newest: 1}}
	lost := must.Get(tip.Sign(kits.Operator(operator), time.Now(), what))
	n := node{ledger.New(kv, first, "", slog.New(slog.DiscardHandler)), t, make(chan error, 1)}
	n.Recall(must.Get(first.With(lost)))
	go func() { n.ended <- n.Run(t.Context()) }()
	go n.KeepOrdersWhole(t.Context())
	time.Sleep(time.Minute)
	synctest.Wait()
	return n
}

func skipTo100(s *rules.State) (*rules.Change, error) { return s.SkipTo(100) }

func TestOrdersThatTheLedgerHasLostArePutBack(t *testing.T) {
	garbage := func(s *rules.State) (*rules.Change, error) {
		return &rules.Change{Head: &s.Head, Orders: []*policy.SignedOrder{{Text: "{}"}}, FirstOrder: 1}, nil
	}
	for name, before := range map[string][]ledger.Rule{
		"deleted":                         nil,
		"overwritten":                     {garbage},
		"lost in an override":             {skipTo100},
		"overwritten in a forged restore": {skipTo100, garbage},
	} {
		t.Run(name, func(t *testing.T) {
			withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
				healthy.commit(before...)
				for _, n := range []node{startWithLostOrder(t, store), healthy, start(t, store)} {
					if n.sync().Members["bank-0"].Cap != 0 {
						t.Error("a node goes on without an order that another has kept")
					}
				}
			})
		})
	}
}

func TestKeptOrdersGiveWayOnlyToARestoreThatAnOperatorHasSigned(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		healthy.commit(skipTo100, order(suspend("bank-1")))
		old := startWithLostOrder(t, store)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := old.Sync(ctx)
		if kept, _ := old.State(); err == nil || kept.Members["bank-0"].Cap != 0 {
			t.Errorf("the head alone, which any node can write, took a kept order back: %v", err)
		}
		healthy.commit(order(policy.Instruction{Resume: true}))
		time.Sleep(time.Minute)
		for _, n := range []node{old, start(t, store)} {
			if s := n.sync(); s.Position() != healthy.sync().Position() || s.Tampering != "" {
				t.Errorf("promise 10: after an old disk came back, a node has %d orders: %s", len(s.Orders), s.Tampering)
			}
		}
	})
}

// A node forges a restore, and files the revoked operator's confirmation in the place of its revocation.
func TestARevokedOperatorCannotSignItsRevocationAway(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, forger node) {
		forger.commit(skipTo100, order(policy.Instruction{Resume: true}))
		revocation := round.Revocation{Role: "operator", Name: "ops"}
		restarted := startWithOrder(t, store, "olga", policy.Instruction{Revoke: &revocation})
		if s, _ := restarted.State(); !s.Revoked.Has(revocation) {
			t.Error("a node that restarts has taken the revocation back")
		}
	})
}
