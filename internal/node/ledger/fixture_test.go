package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

var kits = roundtest.New()

func order(what policy.Instruction) ledger.Rule {
	return rulestest.Order(kits, "ops", what, rules.Handover{})
}

func genesis() policy.Genesis {
	g := policy.Genesis{
		Settings: policy.Settings{AlwaysCut: true, Quorum: 1, Deadline: time.Minute, Key: round.Key{Residue: residue.Literal{
			Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 2, MaxWeight: 1000,
		}}},
		Nodes: []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}},
	}
	for i := range 250 {
		g.Members = append(g.Members, policy.Member{Bank: round.Bank(fmt.Sprint("bank-", i)), Cap: 1})
	}
	return g
}

var errLost = errors.New("lost")

// flaky is a KV with some calls replaced.
type flaky struct {
	ledger.KV
	revision func(context.Context, string) (int64, error)
	txn      func(context.Context, []ledger.Guard, []ledger.Op) (bool, error)
	watch    func(context.Context, string, int64, func([]ledger.Entry) error) error
}

func newFlaky(kv ledger.KV) *flaky { return &flaky{kv, kv.Revision, kv.Txn, kv.Watch} }

func (f *flaky) Revision(ctx context.Context, key string) (int64, error) { return f.revision(ctx, key) }

func (f *flaky) Txn(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
	return f.txn(ctx, guards, ops)
}

func (f *flaky) Watch(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
	return f.watch(ctx, prefix, after, apply)
}

// replaceFirstWatch replaces the first watch of the stream that has group 0's receipts.
func (f *flaky) replaceFirstWatch(first func(context.Context, string, int64, func([]ledger.Entry) error) error) {
	var used atomic.Bool
	f.watch = func(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
		if strings.Contains(prefix, "/group/0/") && !used.Swap(true) {
			return first(ctx, prefix, after, apply)
		}
		return f.KV.Watch(ctx, prefix, after, apply)
	}
}

// node is a running Ledger.
type node struct {
	*ledger.Ledger
	t     *testing.T
	ended chan error
}

func start(t *testing.T, kv ledger.KV) node { return startFrom(t, kv, genesis()) }

func startFrom(t *testing.T, kv ledger.KV, g policy.Genesis) node {
	n := node{ledger.New(kv, kits.Policy(g), "", slog.New(slog.DiscardHandler)), t, make(chan error, 1)}
	go func() { n.ended <- n.Run(t.Context()) }()
	synctest.Wait()
	return n
}

func (n node) sync() *rules.State {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	state, err := n.Sync(ctx)
	if err != nil {
		n.t.Fatal(err)
	}
	return state
}

func (n node) commit(rules ...ledger.Rule) {
	n.t.Helper()
	for _, rule := range rules {
		n.sync()
		if change, err := n.Update(n.t.Context(), rule); err != nil || change == nil {
			n.t.Fatal(change, err)
		}
	}
}

// withOpenRound runs a test, on a fake clock, against a ledger whose round 1 is open.
func withOpenRound(t *testing.T, test func(t *testing.T, store *ledgertest.Memory, healthy node)) {
	withOpenRoundOf(t, genesis(), test)
}

func withOpenRoundOf(t *testing.T, g policy.Genesis, test func(*testing.T, *ledgertest.Memory, node)) {
	synctest.Test(t, func(t *testing.T) {
		store := ledgertest.NewMemory()
		healthy := startFrom(t, store, g)
		if err := healthy.Create(t.Context(), g); err != nil {
			t.Fatal(err)
		}
		healthy.commit(next)
		test(t, store, healthy)
	})
}

func next(s *rules.State) (*rules.Change, error) {
	return s.Next(rules.Clock{SinceOpening: time.Hour, Overdue: rulestest.Overdue(kits, s)})
}

func abandon(s *rules.State) (*rules.Change, error) {
	return order(policy.Instruction{Abandon: &policy.Abandonment{Round: s.Newest, Reason: "a test"}})(s)
}

// receipt is the rule for a receipt in round 1, without its acks.
func receipt(bank round.Bank) ledger.Rule {
	return func(s *rules.State) (*rules.Change, error) {
		if _, err := s.OpenTo(1, bank); err != nil {
			return nil, err
		}
		return &rules.Change{Receipt: &record.Receipt{Round: 1, Entry: record.Entry{Bank: bank, Weight: 1}}}, nil
	}
}

func report(s *rules.State) (*rules.Change, error) {
	return s.Report(rules.Report{
		Round: 1, Node: "a", Results: map[int]round.Result{0: {Sum: round.Hash{byte(s.Revision)}}},
	}), nil
}

func banksOf(s *rules.State) string {
	var banks []string
	for _, r := range s.ReceiptsInView(1) {
		banks = append(banks, string(r.Bank))
	}
	return strings.Join(banks, " ")
}

// withoutParams makes rounds comparable: parameters hold functions, which never are.
func withoutParams(t *testing.T, rounds map[round.Number]*round.Round) map[round.Number]*round.Round {
	bare := map[round.Number]*round.Round{}
	for n, r := range rounds {
		if r.Params.Ciphertexts() != r.Key.Residue.Ciphertexts {
			t.Errorf("round %d has another key's parameters", n)
		}
		bare[n] = new(*r)
		bare[n].Params = nil
	}
	return bare
}
