package round

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Member is a bank's place on the roster.
type Member struct {
	Bank Bank `json:"bank"`
	// Index counts the banks that were enrolled before this one. It never changes.
	Index int `json:"index,omitempty"`
	// Cap is the highest weight that the bank may declare. A cap of 0 keeps it out.
	Cap uint64 `json:"cap"`
	// Least is the lowest weight that it may declare. Zero means 1.
	Least uint64 `json:"min_weight,omitempty"`
	// Revoked keeps the bank out at once and for good.
	Revoked bool `json:"revoked,omitempty"`
	// From is the first round that this record applies to, and former is the record before it.
	From   Number `json:"from,omitempty"`
	former *Member
}

// In returns the record that applies to round n, whether or not the bank has been revoked since.
func (m Member) In(n Number) Member {
	for n < m.From {
		if m.former == nil {
			return Member{Bank: m.Bank, Index: m.Index}
		}
		m = *m.former
	}
	return m
}

// CapIn returns the highest weight with which the bank may still get a receipt in round n.
func (m Member) CapIn(n Number) uint64 {
	if m.Revoked {
		return 0
	}
	return m.In(n).Cap
}

// LeastIn returns the lowest weight that the bank may declare in round n.
func (m Member) LeastIn(n Number) uint64 { return max(m.In(n).Least, 1) }

// CapChange gives a bank a cap from the next round on. It enrols a bank that is
// new, and a cap of 0 suspends one.
type CapChange struct {
	Bank Bank   `json:"bank"`
	Cap  uint64 `json:"cap"`
	// Least is a new least weight. Zero keeps the one that the bank has.
	Least uint64 `json:"min_weight,omitempty"`
}

func (p *Policy) decideCap(o *Order) (effect, error) {
	bank, limit := o.Cap.Bank, o.Cap.Cap
	if err := identity.CheckName(string(bank)); err != nil {
		return nil, refusal.New(refusal.BadRequest, "%v", err)
	}
	m, enrolled := p.Members[bank]
	least := cmp.Or(o.Cap.Least, m.Least)
	var err error
	switch {
	case !enrolled && limit == 0:
		return nil, notEnrolled(bank)
	case m.Cap == limit && max(m.Least, 1) == max(least, 1):
		return nil, nil
	case m.Revoked:
		return nil, refusal.New(refusal.BadRequest, "%s has been revoked for good; enrol it under a new name", bank)
	case limit == 0:
		err = p.Settings.check(p.active - 1)
	default:
		// Enrolling must stay possible while revocations have left too few banks.
		err = p.checkWeights(p.Settings, Member{Bank: bank, Least: least, Cap: limit})
	}
	if err != nil {
		return nil, refusal.New(refusal.BadRequest, "cannot %s: %v", o, err)
	}
	m.Bank, m.Least, m.Cap, m.From = bank, least, limit, o.from()
	return func(p *Policy) { p.setMember(m) }, nil
}

func notEnrolled(bank Bank) error {
	return refusal.New(refusal.BadRequest, "%q is not enrolled; check its spelling", bank)
}

// setMember enrols a bank, or gives it a new record.
func (p *Policy) setMember(m Member) {
	m.Index = len(p.Members)
	if before, enrolled := p.Members[m.Bank]; enrolled {
		m.Index, m.former = before.Index, &before
		p.active -= int(min(before.Cap, 1))
	}
	p.active += int(min(m.Cap, 1))
	p.Members[m.Bank] = m
}

// decideRevocation never refuses for the harm that it does to a quorum, which
// Shortfall reports instead.
func (p *Policy) decideRevocation(o *Order, by identity.Identity, r Revocation) (effect, error) {
	m, enrolled := p.Members[Bank(r.Name)]
	switch {
	case !r.isWellFormed():
		return nil, refusal.New(refusal.BadRequest, "give either a serial number in hexadecimal, or a role and a name")
	case Revocations{r: o.At}.check(by, always) != nil:
		return nil, refusal.New(refusal.BadRequest, "you would lock yourself out; revoke %s with another operator's kit", r)
	case r.Role == string(identity.Bank) && !enrolled:
		return nil, notEnrolled(Bank(r.Name))
	case p.Revoked.covers(r, o.At) && o.Remove != "":
		return func(*Policy) {}, nil // a revoked node has yet to be taken off the list
	case p.Revoked.covers(r, o.At):
		return nil, nil
	}
	return func(p *Policy) {
		if p.Revoked[r] = o.At; r.Role == string(identity.Bank) {
			p.setMember(Member{Bank: m.Bank, Revoked: true, From: o.from()})
		}
	}, nil
}

// Canonical returns r with its serial number written as certificates' are here.
// Other tools print one in upper case, with colons or leading zeros.
func (r Revocation) Canonical() Revocation {
	if serial, ok := new(big.Int).SetString(strings.ReplaceAll(r.Serial, ":", ""), 16); ok {
		r.Serial = serial.Text(16)
	}
	return r
}

func (r Revocation) isWellFormed() bool {
	const maxSerialBits = 160 // RFC 5280
	if r.Serial == "" {
		return identity.CheckRole(identity.Role(r.Role)) == nil && identity.CheckName(r.Name) == nil
	}
	serial, ok := new(big.Int).SetString(r.Serial, 16)
	return ok && serial.Sign() > 0 && serial.BitLen() <= maxSerialBits && r == Revocation{Serial: serial.Text(16)}
}

// Roster returns the members, sorted by name.
func (p *Policy) Roster() []Member {
	roster := make([]Member, 0, len(p.Members))
	for _, bank := range slices.Sorted(maps.Keys(p.Members)) {
		roster = append(roster, p.Members[bank])
	}
	return roster
}

// banksIn counts the banks that may take part in round n.
func (s *State) banksIn(n Number) int {
	banks := 0
	for _, m := range s.Members {
		if m.CapIn(n) > 0 {
			banks++
		}
	}
	return banks
}

// reachable is the most receipts that round r can still come to. It is worked
// out afresh, because a receipt may commit just before its bank's revocation.
func (s *State) reachable(r *Round) int {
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

// Shortfall says what an operator must do if the open round cannot meet its terms
// or the next cannot open, and otherwise returns "".
func (s *State) Shortfall() string {
	var advice []string
	if r := s.Current(); r != nil && r.Phase == Open && s.reachable(r) < r.Quorum {
		advice = append(advice, fmt.Sprintf("Round %d cannot reach its quorum of %d with the %d banks left to it: abandon it.",
			r.Number, r.Quorum, s.reachable(r)))
	}
	if r := s.Current(); r != nil && r.Phase == Open && s.ReceiptCount(r) >= s.reachable(r) && s.isLopsided(r) {
		advice = append(advice, fmt.Sprintf("Round %d cannot publish, because one bank has more than "+
			"%d%% of its weight and no other can join: "+
			"abandon it, and lower the heaviest bank's cap.",
			r.Number, r.LargestShare))
	}
	if s.awaitsResumption() {
		advice = append(advice, "The cluster was restored from a backup. Give again every order that came after the backup, and then run 'sealedsum round resume'.")
	}
	if banks := s.banksIn(s.Newest + 1); banks < s.Settings.Quorum {
		advice = append(advice, fmt.Sprintf("Round %d will not open with %d active banks for a quorum of %d: enrol more or lower the quorum.",
			s.Newest+1, banks, s.Settings.Quorum))
	}
	return strings.Join(advice, " ")
}
