package rules

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Any node can write a round's record, so none takes from it when the round may close. The deadline and the banks
// follow from the signed orders, and a close that lacks a bank needs two nodes' signatures that it is due.

const purposeOverdue = "overdue"

// OverdueMessage names round n with all that led up to it, so that a signature is of no use in another history.
// The orders tell federations, models, restores and overrides apart, and the founding tells a trial with the same kits.
func (s *State) OverdueMessage(n round.Number) []byte {
	var previous round.Hash
	if r := s.Rounds[n]; r != nil {
		previous = r.PreviousManifest
	}
	var founding uint64
	if s.OwnFounding != nil && s.ResumedAt == 0 { // After a restore from an old backup, only some nodes may know it.
		founding = s.OwnFounding.Load()
	}
	orders := s.PositionBefore(n).Hash
	message := binary.BigEndian.AppendUint64(slices.Concat(orders[:], previous[:]), founding)
	return binary.BigEndian.AppendUint64(message, uint64(n))
}

// SignOverdue is for a node whose own clock has reached the deadline of round n.
func (s *State) SignOverdue(signer round.Signer, n round.Number) (identity.Signature, error) {
	return signer.Sign(purposeOverdue, s.OverdueMessage(n))
}

// IsOverdue reports whether two nodes have signed that of round n. A later revocation does not undo a close.
func (s *State) IsOverdue(n round.Number, signatures []identity.Signature) bool {
	return s.AreByTwoNodes(n, purposeOverdue, s.OverdueMessage(n), signatures)
}

// AreByTwoNodes reports whether the first two signatures are those of different nodes, neither
// of which was revoked before round n.
func (s *State) AreByTwoNodes(n round.Number, purpose string, message []byte, signatures []identity.Signature) bool {
	signers := map[string]bool{}
	for _, signature := range signatures[:min(len(signatures), round.VouchersNeeded)] {
		by, err := s.Verifier.Verify(identity.Node, purpose, message, signature)
		if err == nil && s.Revoked.CheckAt(by.Identity, func(at round.Moment) bool { return n > at.Newest }) == nil {
			signers[by.Name] = true
		}
	}
	return len(signers) == round.VouchersNeeded
}

// IsOpenUnbidden reports whether a round is open that only an operator may open, and none has.
// Its deadline does not begin to run.
func (s *State) IsOpenUnbidden() bool {
	r := s.Current()
	return r != nil && r.Phase == round.Open && s.LacksOrderToOpen(r.Number)
}

// CadenceOfNewest returns how long after the round before it the newest was due to open, or 0 if an operator decides.
// The first round, and the first after a restore, follow none.
func (s *State) CadenceOfNewest() time.Duration {
	if s.Settings.Manual || s.IsOrderedOpen(s.Newest) || s.Newest <= max(s.ResumedAt, 1) {
		return 0
	}
	return min(s.Settings.Cadence, s.CadenceOf(s.Newest))
}

// setSchedule fills in what the orders say of a round whose groups are known.
func (s *State) setSchedule(r *round.Round) {
	r.Deadline, r.Banks, r.GroupBanks, r.Barred = s.DeadlineOf(r.Number), 0, make([]int, len(r.Groups)), nil
	for _, m := range s.Members {
		if m.In(r.Number).Cap == 0 {
			continue
		}
		r.Banks++
		r.GroupBanks[m.Index%len(r.Groups)]++
		if m.Revoked {
			r.Barred = append(r.Barred, m.Bank)
		}
	}
	slices.Sort(r.Barred)
}

// checkNotEarly refuses a close that had to wait for a bank. It takes a group whose list the view lacks for complete.
func (s *State) checkNotEarly(r *round.Round) error {
	for group, expected := range r.GroupBanks {
		entries, known := s.GroupEntries(round.GroupID{Round: r.Number, Group: group})
		accountedFor := map[round.Bank]bool{}
		for _, e := range entries {
			accountedFor[e.Bank] = true
		}
		for _, bank := range r.Barred {
			if s.GroupOf(r, bank).Group == group {
				accountedFor[bank] = true
			}
		}
		if known && len(accountedFor) < expected && !s.HasWholeJob(r) && !s.IsOverdue(r.Number, r.Overdue) {
			return fmt.Errorf("the ledger closed round %d, which lacks a bank, with no proof that its deadline has passed",
				r.Number)
		}
	}
	return nil
}

// CorrectSchedule puts right the record of the round under way, in a state that nobody else has seen yet.
// So a round that was closed too early stays open.
func (s *State) CorrectSchedule() {
	filed := s.Current()
	if filed == nil {
		return
	}
	r := *filed
	s.setSchedule(&r)
	if len(r.Groups) == 1 && s.Follows(0) {
		r.Heaviest = min(r.Heaviest, s.groupWeights(round.GroupID{Round: r.Number}).Heaviest)
	}
	var forgery error
	if r.Deadline != filed.Deadline || r.Banks-len(r.Barred) != filed.Banks-len(filed.Barred) {
		forgery = fmt.Errorf("the ledger's record of round %d has another deadline or other banks than the orders", r.Number)
	}
	if s.IsOpenUnbidden() {
		forgery = fmt.Errorf("the ledger has opened round %d with no operator's order; "+
			"its deadline runs from 'sealedsum round open'", r.Number)
	}
	if r.IsClosing && !s.IsOverdue(r.Number, r.Overdue) {
		r.IsClosing = false
		forgery = fmt.Errorf("the ledger is closing round %d with no proof that its deadline has passed", r.Number)
	}
	if r.Phase == round.Closed {
		if early := s.checkNotEarly(&r); early != nil {
			r.Phase, forgery = round.Open, early
		}
	}
	r.Forgery = cmp.Or(forgery, r.Forgery)
	isSame := r.Heaviest == filed.Heaviest && slices.Equal(r.GroupBanks, filed.GroupBanks) &&
		slices.Equal(r.Barred, filed.Barred)
	if forgery != nil || !isSame {
		s.Rounds = clone(s.Rounds)
		s.Rounds[r.Number] = &r
	}
}
