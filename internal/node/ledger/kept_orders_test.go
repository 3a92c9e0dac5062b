package ledger_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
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
	return startSince(t, kv, operator, what, nil)
}

func startSince(
	t *testing.T, kv ledger.KV, operator string, what policy.Instruction, since *policy.SinceRestore,
) node {
	first := kits.Policy(genesis())
	tip := policy.Tip{Position: first.Position(), Moment: round.Moment{Newest: 1}}
	lost := must.Get(tip.Sign(kits.Operator(operator), time.Now(), what))
	n := node{ledger.New(kv, first, "", slog.New(slog.DiscardHandler)), t, make(chan error, 1)}
	n.Recall(must.Get(first.With(lost)))
	n.SinceRestore.Store(since)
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

// Bug 135. A node that lies has filed the order to resume in the place of the kept one.
func TestAnOrderThatWasGivenAfterARestoreDoesNotGiveWayToIt(t *testing.T) {
	for restore, givesWay := range map[round.Number]bool{100: false, 50: true} {
		withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
			since := &policy.SinceRestore{FirstRound: restore, After: healthy.sync().Position()}
			healthy.commit(skipTo100, order(policy.Instruction{Resume: true}))
			kept, _ := startSince(t, store, "ops", suspend("bank-0"), since).State()
			if isLost := kept.Members["bank-0"].Cap != 0; isLost != givesWay {
				t.Errorf("promise 10: an order from after restore %d gives way to restore 100: %v", restore, isLost)
			}
		})
	}
}

// switchboard is a KV whose store can be changed.
type switchboard struct {
	atomic.Pointer[ledgertest.Memory]
}

func (s *switchboard) Revision(ctx context.Context, key string) (int64, error) {
	return s.Load().Revision(ctx, key)
}

func (s *switchboard) List(ctx context.Context, prefix string) ([]ledger.Entry, error) {
	return s.Load().List(ctx, prefix)
}

func (s *switchboard) Txn(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
	return s.Load().Txn(ctx, guards, ops)
}

func (s *switchboard) Watch(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
	return s.Load().Watch(ctx, prefix, after, apply)
}

// A node without a vote is paused or cut off during an override, so that nobody restarts it.
func TestANodeThatSleptThroughAnOverrideKeepsNothingOfTheLostLedger(t *testing.T) {
	join := func(s *rules.State) (*rules.Change, error) {
		return s.Join(round.Node{Name: "d", AckKey: []byte{1}}), nil
	}
	for name, lost := range map[string][]ledger.Rule{
		"an order": {order(suspend("bank-0"))}, "its incarnation": {join}, "nothing that it keeps": nil,
	} {
		for _, wakesEarly := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, early %v", name, wakesEarly), func(t *testing.T) {
				withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
					sleepThroughOverride(t, store, healthy, lost, wakesEarly)
				})
			})
		}
	}
}

// One that wakes early sees the new first round before it sees the leap.
func sleepThroughOverride(t *testing.T, store *ledgertest.Memory, healthy node, lost []ledger.Rule, wakesEarly bool) {
	survivor, line, sleeper := store.Leap(0), &switchboard{}, node{t: t, ended: make(chan error, 1)}
	line.Store(store)
	sleeper.Ledger = ledger.New(line, kits.Policy(genesis()), "d", slog.New(slog.DiscardHandler))
	go func() { sleeper.ended <- sleeper.Run(t.Context()) }()
	healthy.commit(lost...)
	joined, _ := sleeper.sync().Node("d")

	survivor = survivor.Leap(10) // for writes that the lost history has too
	start(t, survivor).commit(skipTo100)
	overridden := survivor.Leap(1 << 32)
	if wakesEarly {
		line.Store(overridden)
		time.Sleep(time.Minute)
	}
	after := start(t, overridden)
	after.commit(order(policy.Instruction{Resume: true}), next)
	line.Store(overridden)
	time.Sleep(time.Minute)
	if len(sleeper.ended) > 0 {
		if lost == nil {
			t.Fatalf("a needless restart: %v", <-sleeper.ended)
		}
		return // Its next start is that of any node with an old disk.
	}
	s := sleeper.sync()
	if s.Position() != after.sync().Position() {
		t.Errorf("promise 10: the node goes on with the lost orders, and says of the open round: %v", s.Readable(100))
	}
	if listed, _ := s.Node("d"); listed.Incarnation != joined.Incarnation {
		t.Error("promise 10: the node goes on, though none of its acks and reports can count")
	}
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

// The deletion has no tick, so the watch fails. The next write comes before the node lists the ledger again.
func TestAnOrderThatIsDeletedBetweenTwoWatchesIsPutBack(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		go healthy.KeepOrdersWhole(t.Context())
		healthy.commit(order(suspend("bank-0")))
		time.Sleep(time.Minute)
		must.Get(store.Txn(t.Context(), nil, []ledger.Op{{Key: "sealedsum/v1/state/order/"}}))
		synctest.Wait()
		must.Get(store.Txn(t.Context(), nil, []ledger.Op{{Key: "sealedsum/v1/state/tick", Value: []byte("ordinary")}}))
		healthy.commit(func(s *rules.State) (*rules.Change, error) { return s.MarkDown("a", 0, true), nil })
		time.Sleep(time.Minute)
		if start(t, store).sync().Members["bank-0"].Cap != 0 {
			t.Fatal("promise 12: a node with an empty disk lacks the order")
		}
		if healthy.sync().Tampering == "" {
			t.Error("the node that had the order raises no alert")
		}
	})
}

// The head stays as it is, as it may for hours. The liar does the same again once the alert is up.
func TestAnOrderIsPutBackHoweverItIsTakenOut(t *testing.T) {
	const key, tickKey = "sealedsum/v1/state/order/00000000000000000001", "sealedsum/v1/state/tick"
	for name, spoil := range map[string]func(policy.SignedOrder) []byte{
		"deleted":     func(policy.SignedOrder) []byte { return nil },
		"overwritten": func(policy.SignedOrder) []byte { return []byte("{") },
		"unsigned":    func(o policy.SignedOrder) []byte { return must.Get(json.Marshal(policy.SignedOrder{Text: o.Text})) },
	} {
		for _, ticks := range [][]ledger.Op{nil, {{Key: tickKey, Value: []byte("ordinary")}}} {
			t.Run(fmt.Sprintf("%s, %d ticks", name, len(ticks)), func(t *testing.T) {
				withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
					go healthy.KeepOrdersWhole(t.Context())
					healthy.commit(order(suspend("bank-0")), order(suspend("bank-1")))
					time.Sleep(time.Minute)
					for range 2 {
						spoilt := ledger.Op{Key: key, Value: spoil(*healthy.sync().Orders[0])}
						must.Get(store.Txn(t.Context(), nil, append([]ledger.Op{spoilt}, ticks...)))
						time.Sleep(5 * time.Second)
						if s := start(t, store).sync(); len(s.Orders) != 2 {
							t.Fatalf("promise 12: a node with an empty disk has %d orders of 2", len(s.Orders))
						}
					}
					if healthy.sync().Tampering == "" {
						t.Error("the node that had the order raises no alert")
					}
				})
			})
		}
	}
}

// startNamed starts a node that is no mere reader, from a policy that it has kept.
func startNamed(t *testing.T, kv ledger.KV, kept policy.Policy) node {
	n := node{ledger.New(kv, kits.Policy(genesis()), "a", slog.New(slog.DiscardHandler)), t, make(chan error, 1)}
	n.Recall(kept)
	go func() { n.ended <- n.Run(t.Context()) }()
	synctest.Wait()
	return n
}

func TestOrdersThatAnOverrideHasLostRaiseNoAlert(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		survivor, line := store.Leap(10), &switchboard{}
		line.Store(store)
		healthy.commit(order(suspend("bank-0")))
		sleeper := startNamed(t, line, healthy.sync().Policy)
		go sleeper.KeepOrdersWhole(t.Context())
		start(t, survivor).commit(skipTo100)
		overridden := survivor.Leap(1 << 32)
		line.Store(overridden)
		time.Sleep(time.Minute)
		after := start(t, overridden)
		after.commit(order(policy.Instruction{Resume: true}))
		if s := sleeper.sync(); s.Tampering != "" || len(s.Orders) != 2 || s.Position() != after.sync().Position() {
			t.Errorf("the node has %d orders: %s", len(s.Orders), s.Tampering)
		}
	})
}

// Only an override makes the revisions leap, but a liar could wait for one, and forge the rest at any later time.
func TestALiarCannotUseAnOldOverrideToStopANode(t *testing.T) {
	forge := func(s *rules.State) (*rules.Change, error) {
		c := must.Get(s.SkipTo(200))
		c.Orders, c.FirstOrder = []*policy.SignedOrder{{Text: "{}"}}, 9
		return c, nil
	}
	for name, givesUpRounds := range map[string]bool{"with a first round": true, "with no loss": false} {
		t.Run(name, func(t *testing.T) {
			withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
				first := order(suspend("bank-0"))
				if givesUpRounds {
					healthy.commit(skipTo100)
					first = order(policy.Instruction{Resume: true})
				}
				overridden := store.Leap(1 << 32)
				honest := startNamed(t, overridden, policy.Policy{})
				honest.commit(first)
				honest.sync()
				start(t, overridden).commit(forge)
				time.Sleep(time.Minute)
				if len(honest.ended) > 0 {
					t.Errorf("the node exits: %v", <-honest.ended)
				}
			})
		})
	}
}

// After a restore, the node starts with an order that the backup lacks. The operator is quicker than it is.
func TestANodeThatIsTooLateToPutItsOrdersBackGivesThemUp(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		lostCluster := start(t, store.Leap(0))
		lostCluster.commit(order(suspend("bank-0")))
		kept := lostCluster.sync().Policy
		healthy.commit(skipTo100)
		late := startNamed(t, store, kept)
		healthy.commit(order(suspend("bank-1")))
		go late.KeepOrdersWhole(t.Context())
		time.Sleep(time.Minute)
		if len(late.ended) > 0 {
			t.Fatalf("the node exits before an operator has signed for the restore: %v", <-late.ended)
		}
		healthy.commit(order(policy.Instruction{Resume: true}), next)
		time.Sleep(time.Minute)
		if len(late.ended) > 0 {
			late = startNamed(t, store, kept)
			time.Sleep(time.Minute)
		}
		if s := late.sync(); s.Position() != healthy.sync().Position() || len(late.ended) > 0 {
			t.Errorf("promise 10: the node goes on with the lost orders, and says of the open round: %v", s.Readable(100))
		}
	})
}

// As above, and the operator's next order goes to that node.
func TestANodeThatIsTooLateToPutItsOrdersBackAddsNoneToThem(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		lostCluster := start(t, store.Leap(0))
		lostCluster.commit(order(suspend("bank-0")))
		kept := lostCluster.sync().Policy
		healthy.commit(skipTo100)
		late := startNamed(t, store, kept)
		healthy.commit(order(suspend("bank-1")))
		late.sync()
		if sign := healthy.sync().Tampering; sign != "" {
			t.Fatalf("before that order: %s", sign)
		}
		if _, err := late.Update(t.Context(), order(suspend("bank-2"))); !refusal.Is(err, refusal.Unavailable) {
			t.Errorf("the operator is not sent to another node: %v", err)
		}
		if sign := healthy.sync().Tampering; sign != "" {
			t.Fatalf("an honest node is taken for a liar: %s", sign)
		}
		// A liar could have forged all of this.
		late.commit(order(policy.Instruction{Revoke: new(round.RevocationOfNode("d"))}))
	})
}

func TestARevocationAtANodeWithOldOrdersRaisesNoFalseAlarm(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		lostCluster := start(t, store.Leap(0))
		lostCluster.commit(order(suspend("bank-0")))
		healthy.commit(skipTo100)
		late := startNamed(t, store, lostCluster.sync().Policy)
		healthy.commit(order(suspend("bank-1")))
		late.LastRestore = func() round.Number { return 100 }
		late.sync()
		revoke := order(policy.Instruction{Revoke: new(round.RevocationOfNode("d"))})
		if _, err := late.Update(t.Context(), revoke); !refusal.Is(err, refusal.Unavailable) {
			t.Errorf("the operator is not sent to another node: %v", err)
		}
		healthy.commit(revoke)
		if sign := healthy.sync().Tampering; sign != "" {
			t.Fatalf("an honest node is taken for a liar: %s", sign)
		}
	})
}

// The node has no vote, and runs on through the override that loses its revocation.
func TestARevocationThatIsPutBackVoidsTheNodesAcks(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		healthy.commit(func(s *rules.State) (*rules.Change, error) {
			return s.Join(round.Node{Name: "d", AckKey: []byte{1}}), nil
		}, skipTo100)
		joined, _ := healthy.sync().Node("d")
		keeper := startWithOrder(t, store, "ops", policy.Instruction{Revoke: new(round.RevocationOfNode("d"))})
		if d, _ := keeper.sync().Node("d"); d.AckKey != nil || d.Incarnation == joined.Incarnation || !d.Down {
			t.Errorf("the revoked node still gets pieces, and counts as one of their two copies: %+v", d)
		}
	})
}

// slowLists is a KV that reads a list only after some time.
type slowLists struct{ ledger.KV }

func (s slowLists) List(ctx context.Context, prefix string) ([]ledger.Entry, error) {
	time.Sleep(time.Second)
	return s.KV.List(ctx, prefix)
}

// The node's alert is up from before. Its view is still at one order when the ledger has the next, which resumes.
func TestANodeWhoseOrdersTheRestoredLedgerContinuesRunsOn(t *testing.T) {
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		healthy.commit(order(suspend("bank-0")), skipTo100)
		slow := startNamed(t, slowLists{store}, healthy.sync().Policy)
		time.Sleep(time.Minute)
		healthy.commit(func(s *rules.State) (*rules.Change, error) {
			return &rules.Change{Head: &s.Head, Orders: []*policy.SignedOrder{{Text: "{}"}}, FirstOrder: 9}, nil
		})
		time.Sleep(time.Minute)
		healthy.commit(order(suspend("bank-1")))
		synctest.Wait()
		healthy.commit(order(policy.Instruction{Resume: true}))
		time.Sleep(time.Minute)
		if len(slow.ended) > 0 {
			t.Fatalf("a needless restart: %v", <-slow.ended)
		}
		if s := slow.sync(); s.Position() != healthy.sync().Position() || s.Tampering == "" {
			t.Errorf("the node has %d orders of 3, and the alert %q", len(s.Orders), s.Tampering)
		}
	})
}

// With an existing etcd, nothing else keeps a trial's disk out.
func TestOrdersFromAnotherFoundingAreNotPutBack(t *testing.T) {
	for founding, isPutBack := range map[uint64]bool{7: true, 9: false} {
		withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
			healthy.commit(func(s *rules.State) (*rules.Change, error) { return s.NoteFounding(7), nil })
			first := kits.Policy(genesis())
			tip := policy.Tip{Position: first.Position(), Moment: round.Moment{Newest: 1}}
			l := ledger.New(store, first, "", slog.New(slog.DiscardHandler))
			l.Recall(must.Get(first.With(must.Get(tip.Sign(kits.Operator("ops"), time.Now(), suspend("bank-0"))))))
			l.Founding = founding
			go l.Run(t.Context())
			go l.KeepOrdersWhole(t.Context())
			time.Sleep(time.Minute)
			if l.IsOfAnotherFounding() == isPutBack {
				t.Errorf("a disk from founding %d is taken for another's: %t", founding, !isPutBack)
			}
			if got := len(healthy.sync().Orders) == 1; got != isPutBack {
				t.Errorf("the order of a disk from founding %d is in the ledger of founding 7: %t", founding, got)
			}
		})
	}
}

// A ledger that was restored from a backup of commit 51b61273 names no founding, so any disk may be the lost cluster's.
func TestATrialsOrdersAreNotPutBackIntoALedgerWithNoFounding(t *testing.T) {
	if knownbug.Stands(t, "the rest of bug 198", "the trial's order is in force") {
		return
	}
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		first := kits.Policy(genesis())
		tip := policy.Tip{Position: first.Position(), Moment: round.Moment{Newest: 1}}
		trial := ledger.New(store, first, "", slog.New(slog.DiscardHandler))
		trial.Recall(must.Get(first.With(must.Get(tip.Sign(kits.Operator("ops"), time.Now(), suspend("bank-0"))))))
		trial.Founding = 9
		go trial.Run(t.Context())
		go trial.KeepOrdersWhole(t.Context())
		time.Sleep(time.Minute)
		if len(healthy.sync().Orders) > 0 {
			t.Error("the trial's order is in force")
		}
	})
}

// No order names its founding. So only 'init' keeps a trial's orders out, and a copy of a kit gets past that.
func TestATrialsOrderDoesNotPassInAClusterFoundedWithCopiesOfItsKits(t *testing.T) {
	if knownbug.Stands(t, "bug 277", "the trial's order is in force") {
		return
	}
	var order *policy.SignedOrder
	withOpenRound(t, func(_ *testing.T, _ *ledgertest.Memory, trial node) {
		trial.commit(func(s *rules.State) (*rules.Change, error) { return s.NoteFounding(9), nil })
		order = must.Get(trial.sync().Tip().Sign(kits.Operator("ops"), time.Now(), suspend("bank-0")))
	})
	withOpenRound(t, func(t *testing.T, _ *ledgertest.Memory, n node) {
		n.commit(func(s *rules.State) (*rules.Change, error) { return s.NoteFounding(7), nil })
		n.commit(func(s *rules.State) (*rules.Change, error) {
			return &rules.Change{Head: new(s.Head), Orders: []*policy.SignedOrder{order}, FirstOrder: 1}, nil
		})
		if len(n.sync().Orders) > 0 {
			t.Error("the trial's order is in force")
		}
	})
}

// A revoked operator's recovery has misled this node, and it has kept an order that was given there.
func TestAMisledNodeGivesUpARevokedOperatorsOrders(t *testing.T) {
	if knownbug.Stands(t, "bug 581", "the node keeps the revoked operator's order") {
		return
	}
	withOpenRound(t, func(t *testing.T, store *ledgertest.Memory, healthy node) {
		first := kits.Policy(genesis())
		tip := policy.Tip{Position: first.Position(), Moment: round.Moment{Newest: 99}}
		misled := ledger.New(store, first, "", slog.New(slog.DiscardHandler))
		misled.Recall(must.Get(first.With(must.Get(tip.Sign(kits.Operator("mallory"), time.Now(), suspend("bank-0"))))))
		revocation := policy.Instruction{Revoke: &round.Revocation{Role: "operator", Name: "mallory"}}
		healthy.commit(rulestest.Order(kits, "ops", revocation, rules.Handover{}))
		go misled.Run(t.Context())
		if must.Get(misled.Sync(t.Context())).Position() != healthy.sync().Position() {
			t.Error("the node keeps the revoked operator's order")
		}
	})
}
