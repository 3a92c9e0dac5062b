package round

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// The roles whose names the ledger knows.
const (
	bankRole = "bank"
	nodeRole = "node"
)

// Revocation bars, for good, either one certificate, by Serial, or every
// certificate of one holder, by Role and Name.
type Revocation struct {
	Role   string `json:"role,omitempty"`
	Name   string `json:"name,omitempty"`
	Serial string `json:"serial,omitempty"`
}

func (r Revocation) String() string {
	if r.Serial != "" {
		return "certificate " + r.Serial
	}
	return r.Role + " " + r.Name
}

// CheckRevoked refuses a certificate that is revoked, or whose holder is.
func (s *State) CheckRevoked(role, name, serial string) error {
	for _, r := range []Revocation{{Role: role, Name: name}, {Serial: serial}} {
		if s.Revoked[r] {
			return refusal.New(refusal.Forbidden, "%s has been revoked for good; ask the operator for a new kit", r)
		}
	}
	return nil
}

// SetCap gives a bank a cap from the next round on. It enrols a bank that is
// new, and a cap of 0 suspends one.
func (s *State) SetCap(o Order, bank Bank, limit uint64) (*Change, error) {
	before, enrolled := s.Members[bank]
	switch {
	case !enrolled && limit == 0:
		return nil, refusal.New(refusal.BadRequest, "%q is not enrolled; check its spelling", bank)
	case before.Cap == limit:
		return nil, nil
	case s.Revoked[Revocation{Role: bankRole, Name: string(bank)}]:
		return nil, refusal.New(refusal.BadRequest, "%s has been revoked for good; enrol it under a new name", bank)
	}
	after := Member{Bank: bank, Cap: limit, From: s.Newest + 1, FormerCap: before.CapIn(s.Newest)}
	roster := append(slices.DeleteFunc(s.Roster(), func(m Member) bool { return m.Bank == bank }), after)
	// Enrolling must stay possible while revocations have left too few banks.
	check, what := s.Settings.checkCaps, fmt.Sprintf("set the cap of %s to %d", bank, limit)
	if limit == 0 {
		check, what = s.Settings.Check, fmt.Sprintf("suspend %s", bank)
	} else if !enrolled {
		what = fmt.Sprintf("enrol %s with a cap of %d", bank, limit)
	}
	if err := check(roster); err != nil {
		return nil, refusal.New(refusal.BadRequest, "cannot %s: %v", what, err)
	}
	c := s.act(o, "%s from round %d", what, after.From)
	c.Members = []Member{after}
	return c, nil
}

// Revoke bars a certificate or a holder at once. It is never refused for the
// harm that it does to a quorum, which Shortfall reports instead. A receipt
// that a revoked bank has already stands.
func (s *State) Revoke(o Order, r Revocation) (*Change, error) {
	if s.Revoked[r] {
		return nil, nil
	}
	c := s.act(o, "revoke %s", r)
	c.Revoked = []Revocation{r}
	switch r.Role {
	case bankRole:
		m, enrolled := s.Members[Bank(r.Name)]
		if !enrolled {
			return nil, refusal.New(refusal.BadRequest, "%q is not enrolled; check its spelling", r.Name)
		}
		c.Members = []Member{{Bank: m.Bank}}
		if open := s.Current(); open != nil && m.CapIn(open.Number) > 0 {
			c.editRound(open).Barred = append(slices.Clone(open.Barred), m.Bank)
		}
	case nodeRole:
		i, known := s.findNode(NodeName(r.Name))
		if !known {
			return nil, refusal.New(refusal.BadRequest, "there is no node %q; check its spelling", r.Name)
		}
		// Its acks and reports are void, and its shards and its vote move.
		node := &c.Head.Nodes[i]
		node.Incarnation, node.AckKey, node.Down, node.Draining = node.Incarnation+1, nil, true, true
		node.DrainOrder = c.Action.Sequence
	}
	return c, nil
}

// Roster returns the members, sorted by name.
func (s *State) Roster() []Member {
	roster := make([]Member, 0, len(s.Members))
	for _, bank := range slices.Sorted(maps.Keys(s.Members)) {
		roster = append(roster, s.Members[bank])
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
		if s.Receipts[r.Number].Of(bank) == nil {
			banks--
		}
	}
	return banks
}

// Shortfall says what to do if revocations have put a quorum out of reach, and
// otherwise returns "".
func (s *State) Shortfall() string {
	var advice []string
	if r := s.Current(); r != nil && r.Phase == Open && s.reachable(r) < r.Quorum {
		advice = append(advice, fmt.Sprintf("Round %d cannot reach its quorum of %d with the %d banks left to it: abandon it.",
			r.Number, r.Quorum, s.reachable(r)))
	}
	if banks := s.banksIn(s.Newest + 1); banks < s.Settings.Quorum {
		advice = append(advice, fmt.Sprintf("Round %d will not open with %d active banks for a quorum of %d: enrol more or lower the quorum.",
			s.Newest+1, banks, s.Settings.Quorum))
	}
	return strings.Join(advice, " ")
}

// MinQuorum is the least quorum that hides anything: of two banks, each can
// work out the other's update from the average.
const MinQuorum = 3

// Amendment names the settings to change. The others keep their values.
type Amendment struct {
	Key          *Key           `json:"key,omitempty"`
	Quorum       *int           `json:"quorum,omitempty"`
	Deadline     *time.Duration `json:"deadline_ns,omitempty"`
	Cadence      *time.Duration `json:"cadence_ns,omitempty"`
	Manual       *bool          `json:"manual,omitempty"`
	RetainRounds *int           `json:"retain_rounds,omitempty"`
	ReplaceAfter *time.Duration `json:"replace_after_ns,omitempty"`
}

// Amend changes settings, the key among them. A round keeps the key, quorum
// and deadline that it opened with.
func (s *State) Amend(o Order, a Amendment) (*Change, error) {
	set := s.Settings
	changes := slices.Concat(
		amend("quorum", &set.Quorum, a.Quorum), amend("deadline", &set.Deadline, a.Deadline),
		amend("cadence", &set.Cadence, a.Cadence), amend("manual", &set.Manual, a.Manual),
		amend("retain_rounds", &set.RetainRounds, a.RetainRounds), amend("replace_after", &set.ReplaceAfter, a.ReplaceAfter),
	)
	rotating := a.Key != nil && !reflect.DeepEqual(*a.Key, set.Key)
	if rotating {
		// A revoked bank may hold any key that has been in use.
		if a.Key.ID == set.Key.ID || slices.Contains(s.FormerKeys, a.Key.ID) {
			return nil, refusal.New(refusal.BadRequest, "key %s has been in use before; have a new one made", a.Key.ID)
		}
		set.Key, changes = *a.Key, append(changes, "key "+a.Key.ID.String())
	}
	if len(changes) == 0 {
		return nil, nil
	}
	if set.Quorum < min(MinQuorum, s.Settings.Quorum) {
		return nil, refusal.New(refusal.BadRequest, "a quorum of %d lets a bank work out another's update; keep it at %d or more", set.Quorum, MinQuorum)
	}
	if err := set.Check(s.Roster()); err != nil {
		return nil, refusal.New(refusal.BadRequest, "%v", err)
	}
	c := s.act(o, "set %s from round %d", strings.Join(changes, ", "), s.Newest+1)
	c.Head.Settings = set
	if rotating {
		c.FormerKeys = []KeyID{s.Settings.Key.ID}
	}
	return c, nil
}

// amend sets one setting, and describes the change if it is one.
func amend[T comparable](name string, setting, to *T) []string {
	if to == nil || *to == *setting {
		return nil
	}
	*setting = *to
	return []string{fmt.Sprint(name, " ", *to)}
}
