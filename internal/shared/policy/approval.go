package policy

// An order that cannot be undone may take two operators. The first files a proposal, which has only the order's subject
// and changes nothing. The second gives the order itself, with that signed proposal inside. So whoever is shown the
// order alone can check both signatures, and whoever has the chain also sees that the proposal still stood.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	purposePermit   = "permit"
	revertSubject   = "revert to the result of round"
	maxSubjectBytes = 512
	// maxProposals is how many one operator may have standing. A further one takes the place of its oldest.
	maxProposals = 256
	// ProposalLife is how long a proposal can be approved.
	ProposalLife = 7 * 24 * time.Hour
)

// Subject says what two operators must agree on, if the instruction is of a kind that may take two. Otherwise it is "".
// It leaves out what may differ between two runs of one command, such as a reason.
func (i Instruction) Subject() string {
	switch a := i.Amend; {
	case i.Revoke != nil:
		return fmt.Sprintf("revoke %s", i.Revoke)
	case i.Drain != "" || i.Remove != "":
		return drainSubject(i.Drain + i.Remove)
	case i.Abandon != nil && !i.Abandon.IfEmpty:
		return fmt.Sprintf("abandon round %d", i.Abandon.Round)
	case i.Revert != 0:
		return fmt.Sprintf("%s %d", revertSubject, i.Revert)
	case i.Unpin != 0:
		return fmt.Sprintf("let round %d expire", i.Unpin)
	case i.RemoveModel != "":
		return fmt.Sprintf("remove model %s", i.RemoveModel)
	case i.Resume && i.Confirmation != nil:
		return fmt.Sprintf("resume with round %d, and give up the unpublished rounds before it", i.Confirmation.FirstRound)
	case i.Reshape != nil:
		return fmt.Sprintf("give the model %s (digest %s)", i.Reshape, digestOf(i.Reshape))
	case i.BarKeys != nil:
		return fmt.Sprintf("bar %d keys for good (digest %s)", len(i.BarKeys), digestOf(i.BarKeys))
	case a != nil && a.Key != nil:
		return fmt.Sprintf("move to key %s (digest %s)", a.Key.ID, digestOf([]any{a.Key, a.RetainRounds, a.ExpireNow}))
	case a != nil && a.RetainRounds != nil && a.ExpireNow:
		return fmt.Sprintf("retain %d rounds, and delete the older ones now", *a.RetainRounds)
	case a != nil && a.RetainRounds != nil:
		return fmt.Sprintf("retain %d rounds", *a.RetainRounds)
	case a != nil && a.ExpireNow:
		return "delete now the rounds that are past the present retention"
	}
	return ""
}

func drainSubject(name round.NodeName) string { return fmt.Sprintf("drain and remove node %s", name) }

func digestOf(value any) string {
	text, _ := json.Marshal(value) // plain fields, which always encode
	return round.HashOf(text).String()
}

// alwaysTakesTwo is true of an instruction that is final whatever the policy is. The others with a subject may be harmless.
func (i Instruction) alwaysTakesTwo() bool {
	mayBeHarmless := i.BarKeys != nil || i.Amend != nil && i.Amend.Key == nil && !i.Amend.ExpireNow
	return !mayBeHarmless && i.Subject() != ""
}

// takesTwo reports whether an instruction needs an approval, as far as that follows from what has been revoked.
func (i Instruction) takesTwo(revoked round.Revocations) bool {
	if i.Revoke != nil && *i.Revoke == round.ActingAlone { // A lone operator would lock the federation with it.
		return true
	}
	return revoked.Has(round.ActingAlone) && i.alwaysTakesTwo()
}

func (p *Policy) takesTwo(i Instruction) bool {
	switch {
	case i.takesTwo(p.Revoked):
		return true
	case !p.Revoked.Has(round.ActingAlone):
		return false
	case i.Amend != nil && i.Amend.RetainRounds != nil:
		return *i.Amend.RetainRounds < p.Settings.RetainRounds
	}
	// No round could return to the present key, or to a former one, in any case.
	return slices.ContainsFunc(i.BarKeys, func(key round.KeyID) bool {
		return key != p.BaseKeyIn(^round.Number(0)) && !slices.Contains(p.FormerKeys, key)
	})
}

// needsApproval is the refusal of an order that is sound but for that.
func needsApproval(format string, args ...any) error {
	refused := refusal.New(refusal.Forbidden, format, args...)
	refused.NeedsApproval = true
	return refused
}

func (o *Order) lacksApproval() error {
	return needsApproval("to %s cannot be undone, so it takes two operators", o.Subject())
}

// hasApproval reports whether the order carries the word of another operator, or of the authority.
func (o *Order) hasApproval(v round.Verifier, revoked round.Revocations) bool {
	if o.Permit != nil {
		return v.VerifyPastAuthority(purposePermit, permitMessage(o.from(), o.Subject()), o.Permit) == nil
	}
	if o.Approval == nil {
		return false
	}
	theirs, by, err := o.Approval.Read(v, revoked)
	return err == nil && by.Name != o.Operator && theirs.proposes() == o.Subject()
}

// proposes returns the subject to which an order is its operator's consent.
func (o *Order) proposes() string {
	if o.Drain != "" { // It stands until the node is removed, so that either of the two can finish the drain.
		return o.Subject()
	}
	return o.Propose
}

// permitMessage is what the authority signs to stand in for the second operator, in a restore with some first round.
func permitMessage(first round.Number, subject string) []byte {
	return fmt.Appendf(nil, "%d %s", first, subject)
}

// CheckApproval refuses an order that takes two operators, unless it carries a proposal that still stands.
func (p *Policy) CheckApproval(o *Order) error {
	if !p.takesTwo(o.Instruction) {
		return nil
	}
	stands := func(s Standing) bool { return s.Order.Text == o.Approval.Text && !s.HasLapsed(o.Time) }
	if !o.hasApproval(p.Verifier, p.Revoked) || o.Permit == nil && !slices.ContainsFunc(p.Standing, stands) {
		return o.lacksApproval()
	}
	return nil
}

// CheckApprovalAt is CheckApproval for a new order, whose own time is only its operator's word, in a ledger that was
// last restored or recovered with round restoredAt. It is stricter, since a chain may have orders from before its rules.
func (p *Policy) CheckApprovalAt(o *Order, now time.Time, restoredAt round.Number) error {
	timely, current := *o, *p
	if now.After(o.Time) {
		timely.Time = now
	}
	timely.Permit = nil // It is only for the orders with which a restored ledger begins, and a warrant covers those.
	current.Standing = p.StandingSince(restoredAt)
	return cmp.Or(current.CheckApproval(&timely), p.checkTermsAreSeconded(o, restoredAt))
}

// filing says when a proposal was made.
type filing struct {
	sequence uint64
	from     round.Number
	isRevert bool
}

func (o *Order) filing() filing {
	return filing{o.Sequence(), o.from(), strings.HasPrefix(o.Propose, revertSubject)}
}

// isVoid reports whether a proposal is from before a restore or a recovery, which may have lost its withdrawal or its use.
// That of a revert also ends with any other revert, or it would discard rounds that owe nothing to those it was about.
func (p *Policy) isVoid(f filing, restoredAt round.Number) bool {
	return f.from < restoredAt || f.sequence <= p.resumedAfter || f.isRevert && f.sequence <= p.revertedAfter
}

// isRenewedBy reports whether a proposal may have become void before the order that repeats it.
func (p *Policy) isRenewedBy(f filing, o *Order) bool { return p.isVoid(f, o.from()) }

// Standing is a proposal that another operator may approve.
type Standing struct {
	Operator identity.Identity `json:"operator"`
	Subject  string            `json:"subject"`
	Time     time.Time         `json:"time"`
	Order    *SignedOrder      `json:"order"`

	filed filing
}

// HasLapsed reports whether it is too old.
func (s Standing) HasLapsed(now time.Time) bool { return now.Sub(s.Time) > ProposalLife }

// StandingSince returns the proposals that are not void, after a restore or a recovery with some first round.
func (p *Policy) StandingSince(restoredAt round.Number) []Standing {
	return slices.DeleteFunc(slices.Clone(p.Standing), func(s Standing) bool { return p.isVoid(s.filed, restoredAt) })
}

// StandingAt returns those of them that can still be approved.
func (p *Policy) StandingAt(now time.Time, restoredAt round.Number) []Standing {
	return slices.DeleteFunc(p.StandingSince(restoredAt), func(s Standing) bool {
		return s.HasLapsed(now) || p.Revoked.Bars(s.Operator)
	})
}

func (p *Policy) decideProposal(o *Order, by identity.Identity) (effect, error) {
	if len(o.Propose) > maxSubjectBytes || strings.ContainsFunc(o.Propose, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return nil, refusal.New(refusal.BadRequest, "a proposal is one line of at most %d bytes", maxSubjectBytes)
	}
	// To repeat one renews it, but a retry must not lengthen the chain.
	isRecent := func(s Standing) bool {
		return s.Operator == by && s.Subject == o.Propose && o.Time.Sub(s.Time).Abs() < time.Hour &&
			!p.isRenewedBy(s.filed, o)
	}
	if slices.ContainsFunc(p.Standing, isRecent) {
		return nil, nil
	}
	return func(*Policy) {}, nil // noteProposals files it.
}

func (p *Policy) withdraw(operator string) effect {
	isTheirs := func(s Standing) bool { return s.Operator.Name == operator }
	if !slices.ContainsFunc(p.Standing, isTheirs) {
		return nil
	}
	return func(p *Policy) { p.Standing = slices.DeleteFunc(slices.Clone(p.Standing), isTheirs) }
}

// noteProposals files the proposal that an order makes, or uses up those that it carries out or calls off.
func (p *Policy) noteProposals(o *Order, by identity.Identity, signed *SignedOrder) {
	subject := o.proposes()
	if subject == "" || o.Drain != "" && o.Approval == nil {
		if len(p.Standing) > 0 {
			subject = o.Subject()
			if o.Keep != "" {
				subject = drainSubject(o.Keep)
			}
			p.Standing = slices.DeleteFunc(slices.Clone(p.Standing), func(s Standing) bool { return s.Subject == subject })
		}
		return
	}
	var kept []Standing
	own := 1
	for _, s := range slices.Backward(p.Standing) {
		if s.Operator.Name == by.Name {
			if own++; s.Subject == subject || own > maxProposals {
				continue
			}
		}
		kept = append(kept, s)
	}
	slices.Reverse(kept)
	p.Standing = append(kept, Standing{by, subject, o.Time, signed, o.filing()})
}
