package liars

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file has the oracle for "nothing that was confirmed is deleted from an honest disk".
// It goes by what honest parties have done, and never by what the ledger says now.

// facts are what the deletions of honest nodes are held against.
type facts struct {
	// vouched has the rounds that an honest node has vouched for, and givenUp those that an operator has.
	vouched, givenUp map[round.Number]bool
	// leastRetained is the fewest rounds that the operators have ever asked to keep.
	leastRetained int
}

// noteOwnWrite learns from a transaction of an honest node.
func (o *oracle) noteOwnWrite(ops []ledger.Op) {
	for _, op := range ops {
		var report rules.Report
		var order policy.SignedOrder
		switch {
		case strings.Contains(op.Key, "/report/") && json.Unmarshal(op.Value, &report) == nil:
			o.vouched[report.Round] = o.vouched[report.Round] || report.Signature.Value != nil
		case strings.Contains(op.Key, "/order/") && json.Unmarshal(op.Value, &order) == nil && o.w.Liar == identity.Operator:
			if what := order.Peek(); what.Abandon != nil {
				o.givenUp[what.Abandon.Round] = true
			} else if what.Amend != nil && what.Amend.RetainRounds != nil {
				o.leastRetained = min(o.leastRetained, *what.Amend.RetainRounds)
			}
		}
	}
}

// isPast reports whether nothing of round n need be kept.
func (f *facts) isPast(n round.Number) bool {
	later := 0
	for other, isVouched := range f.vouched {
		if isVouched && other > n {
			later++
		}
	}
	return f.givenUp[n] || later >= max(f.leastRetained, 1)
}

// checkRemoved is told of the files that a node has just deleted.
func (o *oracle) checkRemoved(p *process, names []string) {
	for _, name := range names {
		if p.lies || name == "probe" || name == "trial" {
			continue
		}
		o.w.count("checked: a deletion")
		var n round.Number
		var rest string
		_, _ = fmt.Sscanf(name, "rounds/%d/%s", &n, &rest) // n stays 0 for a manifest or a note
		kind, _, _ := strings.Cut(rest, "/")
		isBeside := func(other string) bool { return strings.HasPrefix(other, name[:strings.LastIndex(name, "/")+1]) }
		switch {
		case n != 0 && o.isPast(n):
		case (kind == "pieces" || kind == "partials") && o.vouched[n]:
		case kind == "partials" && slices.ContainsFunc(slices.Collect(maps.Keys(p.files)), isBeside):
			// A later sum has taken its place.
		default:
			o.w.violate("deleted what is needed: %s deleted %s", p.name, name)
		}
	}
}

// checkSaved is told whenever a client says that a bank's update is saved.
func (o *oracle) checkSaved(bank *party, n uint64) {
	if bank.lies {
		return
	}
	o.w.count("checked: a receipt")
	isFiled := func(op ledger.Op) bool {
		r, err := record.ParseReceipt(op.Value)
		return err == nil && uint64(r.Round) == n && string(r.Bank) == bank.name
	}
	if !slices.ContainsFunc(o.w.ledger.history, func(ops []ledger.Op) bool { return slices.ContainsFunc(ops, isFiled) }) {
		o.w.violate("an invented receipt: %s was told that it is in round %d, and the ledger never had that", bank.name, n)
	}
}
