package rules

import (
	"fmt"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// banksIn counts the banks that may take part in round n.
func (s *State) banksIn(n round.Number) int {
	banks := 0
	for _, m := range s.Members {
		if m.CapIn(n) > 0 {
			banks++
		}
	}
	return banks
}

// Reachable is the most receipts that round r can still come to. It is worked
// out afresh, because a receipt may commit just before its bank's revocation.
func (s *State) Reachable(r *round.Round) int {
	banks := r.Banks
	for _, bank := range r.Barred {
		// A bank of a group that this view does not follow may have its receipt.
		receipt, known := s.ReceiptOf(r.Number, bank)
		if known && receipt == nil {
			banks--
		}
	}
	return banks
}

// OnlyIfEmpty makes a revocation's change fail if the open round has an entry. An operator's command asks
// for that when it has found that the round needs the member, and has no receipt to lose.
func (s *State) OnlyIfEmpty(c *Change, r round.Revocation) error {
	open := s.Current()
	if c == nil || s.Revoked.Has(r) || open == nil {
		return nil
	}
	if s.ReceiptCount(open) > 0 {
		return refusal.New(refusal.BadRequest, "round %d has a receipt by now, which the revocation would "+
			"strand, so it was refused. Run this again once that round has published, or add --abandon-open-rounds", open.Number)
	}
	c.IfEmpty = open
	return nil
}

// Shortfall says what an operator must do if the open round cannot meet its terms
// or the next cannot open, and otherwise returns "".
func (s *State) Shortfall() string {
	var advice []string
	if r := s.Current(); r != nil && r.Phase == round.Open && s.Reachable(r) < r.Quorum {
		advice = append(advice,
			fmt.Sprintf("Round %d cannot reach its quorum of %d with the %d banks left to it: abandon it.",
				r.Number, r.Quorum, s.Reachable(r)))
	}
	if r := s.Current(); r != nil && r.Phase == round.Open && s.ReceiptCount(r) >= s.Reachable(r) && s.isLopsided(r) {
		advice = append(advice, fmt.Sprintf("Round %d cannot publish, because one bank has more than "+
			"%d%% of its weight and no other can join: "+
			"abandon it, and lower the heaviest bank's cap.",
			r.Number, r.LargestPortion))
	}
	if s.awaitsResumption() {
		command := "'sealedsum key confirm'"
		if s.Model == "" {
			command = policy.CommandToConfirm(s.RestoredAt, s.Restore)
		}
		advice = append(advice,
			"The cluster was restored from a backup, or overridden. "+
				"Give again every order that 'sealedsum log' lacks, and then run 'sealedsum round resume' "+
				"with the file from the authority's "+command+".")
	}
	if s.isLedgerCrowded() {
		advice = append(advice, "No further round opens, because the receipts of the rounds that have not retired "+
			"would fill the ledger: bring back or replace the nodes that are down, or retain fewer rounds, "+
			"with --expire-now.")
	}
	if banks := s.banksIn(s.Newest + 1); banks < s.Settings.Quorum {
		advice = append(advice,
			fmt.Sprintf("Round %d will not open with %d active banks for a quorum of %d: enrol more or lower the quorum.",
				s.Newest+1, banks, s.Settings.Quorum))
	}
	return strings.Join(advice, " ")
}

// A ledger at its quota takes no write, not even one that would empty it. What grows in it is the receipts
// of the rounds that have not retired, so no round opens while those of all the models may take too much.
const (
	// receiptsBudget is half of the quota that etcd has by default, and a quarter of the embedded ledger's.
	receiptsBudget = 1 << 30
	// receiptBytes is a receipt with its key and an ordinary certificate, without its pieces' hashes.
	receiptBytes = 2 << 10
)

// isLedgerCrowded counts from the second such round, so that one round of any size can follow another.
func (s *State) isLedgerCrowded() bool {
	bytes := 0
	for _, r := range s.Rounds {
		if r.Phase == round.Published && r.Number != s.Latest {
			bytes += r.BanksIn * (receiptBytes + r.Shards()*len(round.Hash{}))
		}
	}
	if s.Model != "" { // It does not know how many others there are.
		return bytes > receiptsBudget/2/policy.MaxAddedModels
	}
	return bytes > receiptsBudget/2
}
