package campaign

import (
	"context"
	"maps"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/liar"
)

const (
	// The liar forges the ledger in one round out of forgeOneIn.
	forgeOneIn = 2
	// forgeryLasts is how long honest nodes get to publish a forged round before the operator gives it up.
	forgeryLasts = 4 * time.Second
)

// A forgery is a lie in the ledger. prepare returns a rule that writes it, or nothing if its moment has not come.
type forgery struct {
	name    string
	prepare func(*turn, context.Context, *liar.Forger) forgingRule
}

type forgingRule func(*rules.State, *round.Round) *rules.Change

var forgeries = []forgery{
	{"unsent-update", (*turn).addUpdate},
	{"below-quorum", (*turn).closeBelowQuorum},
	{"wrong-sum", (*turn).reportWrongSum},
}

// forge has the liar write the next forgery in turn. That may stop the round, so the operator then abandons it.
func (t *turn) forge(ctx context.Context) {
	f, err := liar.NewForger(t.liarsCluster)
	if err != nil {
		t.abort(err)
		return
	}
	defer f.Close()
	kind := forgeries[int(t.forged.Load())%len(forgeries)]
	limited, cancel := context.WithTimeout(t.Over, callLimit)
	defer cancel()
	e := history.Event{
		Op: history.Lie, Outcome: history.Unknown, Nodes: []string{liarName},
		Round: t.Number, What: history.InLedger, Note: kind.name,
	}
	if !t.awaitOpening() {
		return
	}
	rule := kind.prepare(t, limited, f)
	for rule != nil && e.Outcome != history.OK && clock.Sleep(limited, time.Millisecond) {
		written, _ := f.Ledger.Update(limited, func(s *rules.State) (change *rules.Change, _ error) {
			if s != nil && s.Rounds[t.Number] != nil {
				change = rule(s, s.Rounds[t.Number])
			}
			if change != nil && e.Start == 0 {
				e.Start = t.Now()
			}
			return change, nil
		}) // after a failure the forgery may or may not be there
		if written != nil {
			e.Outcome = history.OK
			t.forged.Add(1)
		}
	}
	if e.Start == 0 {
		return
	}
	t.Add(e)
	t.logf("the liar forged the ledger: %s, %s", kind.name, e.Outcome)
	if clock.Sleep(t.Over, forgeryLasts) {
		t.orderAbandon(ctx)
	}
}

// addUpdate stores an update that no bank sent, and gives it a receipt under a bank's name.
func (t *turn) addUpdate(ctx context.Context, f *liar.Forger) forgingRule {
	state, err := f.Ledger.Sync(ctx)
	if err != nil || state.Rounds[t.Number] == nil {
		return nil
	}
	storing, cancel := context.WithTimeout(ctx, t.deadline/3)
	defer cancel()
	// Replicas that it missed can fetch the pieces from the others.
	receipt, _ := f.Upload(storing, state, state.Rounds[t.Number], t.banks[t.random.IntN(len(t.banks))].Name)
	return func(s *rules.State, r *round.Round) *rules.Change {
		if r.Phase != round.Open {
			return nil
		}
		return &rules.Change{Head: new(s.Head), Receipt: receipt}
	}
}

// closeBelowQuorum closes the round as soon as it has two updates, and in half of the cases lowers its quorum too.
func (t *turn) closeBelowQuorum(context.Context, *liar.Forger) forgingRule {
	lowersQuorum := t.random.IntN(2) == 0
	return func(s *rules.State, r *round.Round) *rules.Change {
		receipts := len(s.ReceiptsInView(r.Number))
		if r.Phase != round.Open || receipts < 2 || receipts >= r.Quorum {
			return nil
		}
		closed := *r
		closed.Phase, closed.ClosedAt, closed.Orders = round.Closed, time.Now(), uint64(len(s.Orders))
		if lowersQuorum {
			closed.Quorum = receipts
		}
		return &rules.Change{Head: new(s.Head), Rounds: []*round.Round{&closed}}
	}
}

// reportWrongSum takes the first report of the round's results, and signs it as the liar's with other aggregates.
func (t *turn) reportWrongSum(_ context.Context, f *liar.Forger) forgingRule {
	return func(s *rules.State, r *round.Round) *rules.Change {
		if stage := s.Stage(r); stage != rules.AwaitingResults && stage != rules.AwaitingPublication {
			return nil
		}
		self, _ := s.Node(round.NodeName(liarName))
		report := rules.Report{
			Round: r.Number, Node: self.Name, Incarnation: self.Incarnation, Results: map[int]round.Result{},
		}
		for name, seen := range s.Reports[r.Number] {
			if name != self.Name {
				maps.Copy(report.Results, seen.Results)
			}
		}
		for shard, result := range report.Results {
			result.Aggregate[0] ^= 1
			report.Results[shard] = result
		}
		voucher, err := record.Vouch(f.Kit.Credentials, s.ManifestOf(r).Statement(), report.Results)
		if err != nil || len(report.Results) == 0 {
			return nil
		}
		report.Signature = voucher.Signature
		return s.Report(report)
	}
}
