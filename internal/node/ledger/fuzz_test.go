package ledger_test

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// recordsOfAClosedRound returns a ledger with two groups and a record of every kind.
func recordsOfAClosedRound(ctx context.Context) []ledger.Entry {
	g, store := genesis(), ledgertest.NewMemory()
	g.Nodes, g.Settings.GroupBanks = append(g.Nodes, round.Node{Name: "d"}, round.Node{Name: "e"}, round.Node{Name: "f"}), 1
	l := ledger.New(store, kits.Policy(g), "", slog.New(slog.DiscardHandler))
	must.Do(l.Create(ctx, g))
	go l.Run(ctx)
	id := round.GroupID{Round: 1}
	for _, rule := range []ledger.Rule{
		next, receipt("bank-0"),
		func(s *rules.State) (*rules.Change, error) { return s.Checkpoint(id), nil },
		next, report,
		func(s *rules.State) (*rules.Change, error) { return s.Summarize(id, true), nil },
		func(s *rules.State) (*rules.Change, error) {
			return s.Summarize(round.GroupID{Round: 1, Group: 1}, true), nil
		},
		func(s *rules.State) (*rules.Change, error) {
			return s.ReportPartials(id, "a", []record.PartialSum{{Receipts: 1}}, kits.Node("a"), time.Time{})
		},
		func(s *rules.State) (*rules.Change, error) {
			complaint, err := record.Complain(kits.Bank("bank-0"), s.Genesis, 1, record.Forged)
			return &rules.Change{Complaint: &complaint}, err
		},
	} {
		must.Get(l.Sync(ctx))
		must.Get(l.Update(ctx, rule))
	}
	return must.Get(store.List(ctx, ""))
}

// FuzzRecords adds any record to a ledger, or puts it in place of another. The view leaves
// it out or takes it, and neither the view nor a rule that is then asked may panic.
func FuzzRecords(f *testing.F) {
	entries := recordsOfAClosedRound(f.Context())
	for _, e := range entries {
		f.Add(e.Key, e.Value)
		f.Add(strings.Replace(e.Key, "00001", "00002", 1), e.Value)
		for _, swap := range [][2]string{
			{`"closed"`, `"published"`}, {`"closed"`, `"open"`}, {`"groups":[`, `"groups":[[],`}, {`"groups"`, `"x"`},
			{`"result_replicas"`, `"x"`}, {`"nodes"`, `"x"`}, {`"newest":1`, `"newest":2,"nodes":[]`}, {`{"0"`, `{"-1"`},
			{`"name":"b"`, `"name":"a"`},
		} {
			if bytes.Contains(e.Value, []byte(swap[0])) {
				f.Add(e.Key, bytes.Replace(e.Value, []byte(swap[0]), []byte(swap[1]), 1))
			}
		}
	}
	f.Add("sealedsum/v1/state/head", []byte(`{"newest":2,"nodes":[null]}`))
	first := kits.Policy(genesis())
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		s := must.Get(ledger.Apply(&rules.State{Policy: first}, entries))
		s = must.Get(ledger.Apply(s, []ledger.Entry{{Key: key, Value: value, Revision: 100, Version: 2}}))
		if step, _ := next(s); step != nil && s.Unreadable != nil {
			t.Errorf("a step is taken although %v", s.Unreadable)
		}
		s.Shortfall()
		s.GroupsFor("a")
		for _, r := range s.Rounds {
			s.Stage(r)
			s.Basis(r)
			s.ComplaintsAbout(r.Number)
			_, _ = s.CheckedStatement(r)
			_, _ = s.Commit(r.Number, "bank-1", record.Claim{Weight: 1, Pieces: make([]record.PieceClaim, r.Shards())})
			r.BytesAt("a")
			for _, id := range r.GroupShardsOf("a") {
				s.FinalSums(id)
				s.IsCheckpointAgreed(id.GroupID)
				s.Summarize(id.GroupID, true)
				s.Checkpoint(id.GroupID)
			}
		}
	})
}
