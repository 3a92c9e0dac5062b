package liars

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// This file has the oracle for "nothing that was confirmed is deleted from an honest disk".
// It goes by what honest parties have done, and never by what the ledger says now.

// facts are what the deletions of honest nodes are held against.
type facts struct {
	// vouched has the rounds that an honest node has vouched for, and givenUp those that an operator has.
	vouched, givenUp map[round.Number]bool
	// leastRetained is the fewest rounds that the operators have ever asked to keep.
	leastRetained int
	// results has, for each round and shard, what honest nodes have vouched for.
	results map[round.Number]map[int][]round.Result
	// saved has the honest banks that were told that they are in each round.
	saved map[round.Number][]string
	// spans runs from the first to the last receipt or voucher of each round that honest parties have made or taken.
	spans map[round.Number]span
	// absences are the times in which an honest node could not be asked.
	absences []*span
}

type span struct{ from, to time.Time }

func newFacts(retained int) facts {
	return facts{
		vouched: map[round.Number]bool{}, givenUp: map[round.Number]bool{}, leastRetained: retained,
		results: map[round.Number]map[int][]round.Result{}, saved: map[round.Number][]string{},
		spans: map[round.Number]span{},
	}
}

func (f *facts) extendSpan(n round.Number) {
	f.spans[n] = span{cmp.Or(f.spans[n].from, time.Now()), time.Now()}
}

// watchAbsence notes that an honest node is away from now until its next process has joined and greeted the others.
func (o *oracle) watchAbsence(node *party) {
	away := &span{time.Now(), time.Now().Add(time.Hour)}
	o.absences = append(o.absences, away)
	for o.w.sleep(10 * latency) {
		if p := node.latest; p != nil && p.ctx.Err() == nil && p.node != nil && p.node.View.Joined() {
			away.to = time.Now().Add(10 * latency)
			return
		}
	}
}

// awayAt counts the honest nodes that could not be asked at some moment.
func (f *facts) awayAt(t time.Time) (n int) {
	for _, away := range f.absences {
		if !away.from.After(t) && !away.to.Before(t) {
			n++
		}
	}
	return n
}

// wereTooManyAway reports whether more honest nodes were down at once than the fault model allows beside a liar, while
// any of some rounds was receipted or vouched for. That is one of four nodes or more, and none of fewer.
func (o *oracle) wereTooManyAway(rounds ...uint64) bool {
	borne := 0
	if o.w.Nodes >= 4 {
		borne = 1
	}
	var all span
	for _, n := range rounds {
		s := o.spans[round.Number(n)]
		if all.from.IsZero() || !s.from.IsZero() && s.from.Before(all.from) {
			all.from = s.from
		}
		if s.to.After(all.to) {
			all.to = s.to
		}
	}
	return o.awayAt(all.from) > borne || slices.ContainsFunc(o.absences, func(away *span) bool {
		beginsWithin := !away.from.Before(all.from) && !away.from.After(all.to)
		return beginsWithin && o.awayAt(away.from) > borne
	})
}

// noteOwnWrite learns from a transaction of an honest node.
func (o *oracle) noteOwnWrite(ops []ledger.Op) {
	for _, op := range ops {
		var report rules.Report
		var order policy.SignedOrder
		switch {
		case strings.Contains(op.Key, "/report/") && json.Unmarshal(op.Value, &report) == nil:
			if report.Signature.Value != nil {
				o.noteVoucher(report)
			}
		case strings.Contains(op.Key, "/order/") && json.Unmarshal(op.Value, &order) == nil && o.w.Liar == identity.Operator:
			if what := order.Peek(); what.Abandon != nil {
				o.givenUp[what.Abandon.Round] = true
			} else if what.Revert != 0 && what.GivesUp(what.At.Newest) {
				o.givenUp[what.At.Newest] = true
			} else if what.Amend != nil && what.Amend.RetainRounds != nil {
				o.leastRetained = min(o.leastRetained, *what.Amend.RetainRounds)
			}
		}
	}
}

// noteForwarded learns from a voucher that an honest node sends straight to another. The ledger may never get it.
func (o *oracle) noteForwarded(q *request) {
	var inquiry api.Inquiry
	if q.from.role == identity.Node && !q.from.lies && json.Unmarshal(q.inquiry, &inquiry) == nil && inquiry.Vouched != nil {
		o.noteVoucher(rules.Report{Round: inquiry.Vouched.Round, Results: inquiry.Vouched.Results})
	}
}

func (f *facts) noteVoucher(report rules.Report) {
	n := report.Round
	if !f.vouched[n] {
		f.vouched[n], f.results[n] = true, map[int][]round.Result{}
	}
	for shard, result := range report.Results {
		if !slices.Contains(f.results[n][shard], result) {
			f.results[n][shard] = append(f.results[n][shard], result)
			f.extendSpan(n)
		}
	}
}

// hasCopies reports whether each shard of a round's result is on so many honest disks that one can be lost.
func (o *oracle) hasCopies(n round.Number) bool { return o.isOnHonestDisks(n, round.Replicas-1) }

// hasAllCopies reports whether each shard is on three disks, of which one may be a lying node's.
func (o *oracle) hasAllCopies(n round.Number) bool {
	return o.isOnHonestDisks(n, round.Replicas) || o.w.Liar == identity.Node && o.hasCopies(n)
}

func (o *oracle) isOnHonestDisks(n round.Number, disks int) bool {
	for shard, results := range o.results[n] {
		if !slices.ContainsFunc(results, func(r round.Result) bool {
			lacks := func(node *party) bool {
				return node.lies || node.files[fmt.Sprintf("rounds/%d/results/%d/%s", n, shard, r.Sum)] == nil
			}
			return len(slices.DeleteFunc(o.w.having(identity.Node), lacks)) >= disks
		}) {
			return false
		}
	}
	return o.vouched[n]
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
		isSum := func(other string) bool { return strings.HasPrefix(other, fmt.Sprintf("rounds/%d/partials/", n)) }
		switch {
		case n != 0 && o.isPast(n):
		case kind == "pieces" && o.vouched[n] && slices.ContainsFunc(slices.Collect(maps.Keys(p.files)), isSum):
			// A sum of them stays.
		case kind == "pieces" && o.isCovered(p, n, rest):
		case (kind == "pieces" || kind == "partials") && o.hasCopies(n):
		case kind == "results" && o.hasAllCopies(n):
		case kind == "partials" && slices.ContainsFunc(slices.Collect(maps.Keys(p.files)), isBeside):
			// A later sum has taken its place.
		case strings.HasPrefix(name, snapshot.FolderName+"/") && o.mayDeleteSnapshot(p.party):
		case kind == "drafts" && slices.Contains(slices.Collect(maps.Keys(p.files)), finishedFile(n, rest)):
		default:
			o.w.violate("deleted what is needed: %s deleted %s", p.name, name)
		}
	}
}

// isCovered reports whether a piece has had a receipt, and a node has a sum
// of that shard which three nodes have reported since.
func (o *oracle) isCovered(p *process, n round.Number, name string) bool {
	var shard int
	var hash string
	_, _ = fmt.Sscanf(name, "pieces/%d/%s", &shard, &hash) // no receipt has an empty hash
	isReceipted, signers := false, map[record.PartialSum]map[round.NodeName]bool{}
	for _, op := range slices.Concat(o.w.ledger.history...) {
		var report record.PartialReport
		if r, err := record.ParseReceipt(op.Value); err == nil && r.Round == n && shard < len(r.Pieces) {
			isReceipted = isReceipted || r.Pieces[shard].String() == hash
		} else if json.Unmarshal(op.Value, &report) != nil || report.Round != n || !isReceipted {
			continue
		}
		for _, sum := range report.Sums {
			if sum.Shard != shard || p.files[fmt.Sprintf("rounds/%d/partials/%d/%s", n, shard, sum.Hash)] == nil {
				continue
			}
			if signers[sum] == nil {
				signers[sum] = map[round.NodeName]bool{}
			}
			if signers[sum][report.Node] = true; len(signers[sum]) == round.Replicas {
				return true
			}
		}
	}
	return false
}

// finishedFile names the file that takes the place of a draft.
func finishedFile(n round.Number, draft string) string {
	if draft == "drafts/manifest" {
		return fmt.Sprintf("%s/%d/%d", round.LostManifest, n/place.ArchiveRun, n)
	}
	return fmt.Sprintf("rounds/%d/%s-%s", n, round.LostConsents, strings.TrimPrefix(draft, "drafts/"))
}

// checkSaved is told whenever a client says that a bank's update is saved.
func (o *oracle) checkSaved(bank *party, n uint64) {
	if bank.lies {
		return
	}
	o.w.count("checked: a receipt")
	if !slices.Contains(o.saved[round.Number(n)], bank.name) {
		o.saved[round.Number(n)] = append(o.saved[round.Number(n)], bank.name)
		o.extendSpan(round.Number(n))
	}
	isFiled := func(op ledger.Op) bool {
		r, err := record.ParseReceipt(op.Value)
		return err == nil && uint64(r.Round) == n && string(r.Bank) == bank.name
	}
	if !slices.ContainsFunc(o.w.ledger.history, func(ops []ledger.Op) bool { return slices.ContainsFunc(ops, isFiled) }) {
		o.w.violate("an invented receipt: %s was told that it is in round %d, and the ledger never had that", bank.name, n)
	}
}

// checkNoneLeftOut holds each accepted sum against the receipts that banks had for its round.
func (o *oracle) checkNoneLeftOut() {
	for _, s := range o.sums {
		for _, bank := range o.saved[round.Number(s.Round)] {
			switch {
			case slices.ContainsFunc(s.Banks, func(c client.Contribution) bool { return c.Bank == bank }):
				o.w.count("checked: a receipt against its round")
			case o.w.Liar == identity.Node && o.wereTooManyAway(s.Round):
				o.w.count("excused: a receipt is left out while too many honest nodes are away")
			default:
				o.w.violate("a receipt is left out: %s was told that it is in %s", bank, s)
			}
		}
	}
}

// checkToldOver looks at an honest node's answer by which a bank would delete its ciphertext.
func (o *oracle) checkToldOver(q *request, a *answer) {
	var n round.Number
	var info api.RoundInfo
	var refused refusal.Error
	_, _ = fmt.Sscanf(q.target, "/v1/rounds/%d", &n) // the next line checks what it has read
	var isRetired, isExpired bool
	switch mail := new(api.Mail); {
	case q.to.lies || q.from.role != identity.Bank:
	case strings.HasPrefix(q.target, "/v1/mail?") && json.Unmarshal(a.body, mail) == nil:
		for _, retired := range mail.Retired {
			o.checkIsOver(q, retired, false)
		}
	case q.target == fmt.Sprint("/v1/rounds/", n):
		isRetired = json.Unmarshal(a.body, &info) == nil && info.Phase == round.Retired && !info.InDoubt
		isExpired = json.Unmarshal(a.body, &refused) == nil && refused.Code == refusal.Expired && !refused.InDoubt
	}
	if isRetired || isExpired {
		o.checkIsOver(q, n, isExpired)
	}
}

func (o *oracle) checkIsOver(q *request, n round.Number, isExpired bool) {
	o.w.count("checked: a bank's leave to delete")
	if !o.isPast(n) && (isExpired || !o.hasCopies(n)) {
		o.w.violate("deleted what is needed: %s tells %s that round %d is over", q.to.name, q.from.name, n)
	}
}
