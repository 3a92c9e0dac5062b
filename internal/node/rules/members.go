package rules

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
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

// Needs reports whether the round under way could publish now, and never after the revocation of a bank or a key holder.
func (s *State) Needs(member round.Revocation) bool {
	r := s.Current()
	switch {
	case r == nil || s.Revoked.Has(member):
		return false
	case member.Role == string(identity.Bank):
		return s.needsBank(r, round.Bank(member.Name))
	case member.Role != string(identity.Holder) || r.Key.Holders == nil || r.KeySums != nil:
		return false
	}
	// These are the holders of the round's own key, which may have been replaced since it opened.
	left := slices.DeleteFunc(slices.Clone(r.Key.Holders.Seats), func(seat round.Seat) bool {
		return s.Revoked.Has(round.Revocation{Role: member.Role, Name: seat.Name})
	})
	return len(left) == r.Key.Holders.Threshold &&
		slices.ContainsFunc(left, func(seat round.Seat) bool { return seat.Name == member.Name })
}

// needsBank takes a bank of a group that this view does not follow to have sent no update.
func (s *State) needsBank(r *round.Round, bank round.Bank) bool {
	if r.Phase != round.Open || s.Members[bank].CapIn(r.Number) == 0 {
		return false
	}
	receipts, others := s.ReceiptCount(r), s.Reachable(r)-1
	own, _ := s.ReceiptOf(r.Number, bank)
	lacksQuorum := receipts < r.Quorum && others == r.Quorum-1
	return own == nil && (lacksQuorum || receipts == others && s.AwaitsWeight(r) || s.needsWeightOf(r, bank))
}

// needsWeightOf reports whether the heaviest update can come within its portion only with a bank's. The best that
// each missing bank can do for that is to weigh as much as the heaviest, or else its cap.
func (s *State) needsWeightOf(r *round.Round, bank round.Bank) bool {
	terms, without := round.Terms{LargestPortion: r.LargestPortion}, s.knownWeights(r)
	for name, m := range s.Members {
		if receipt, isKnown := s.ReceiptOf(r.Number, name); isKnown && receipt == nil && name != bank {
			without.Total += min(m.CapIn(r.Number), without.Heaviest)
		}
	}
	with := without
	with.Total += min(s.Members[bank].CapIn(r.Number), with.Heaviest)
	return !terms.MetBy(without) && terms.MetBy(with)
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
