package round

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// Amendment names the settings to change. The others keep their values. A round
// keeps the key, quorum and deadline that it opened with.
type Amendment struct {
	Key          *Key           `json:"key,omitempty"`
	Quorum       *int           `json:"quorum,omitempty"`
	Deadline     *time.Duration `json:"deadline_ns,omitempty"`
	Cadence      *time.Duration `json:"cadence_ns,omitempty"`
	Manual       *bool          `json:"manual,omitempty"`
	RetainRounds *int           `json:"retain_rounds,omitempty"`
	ReplaceAfter *time.Duration `json:"replace_after_ns,omitempty"`
}

// applyTo changes settings, and describes each that it set.
func (a *Amendment) applyTo(set *Settings) []string {
	changes := slices.Concat(
		amend("quorum", &set.Quorum, a.Quorum), amend("deadline", &set.Deadline, a.Deadline),
		amend("cadence", &set.Cadence, a.Cadence), amend("manual", &set.Manual, a.Manual),
		amend("retain_rounds", &set.RetainRounds, a.RetainRounds), amend("replace_after", &set.ReplaceAfter, a.ReplaceAfter),
	)
	if a.Key != nil {
		set.Key, changes = *a.Key, append(changes, "key "+a.Key.ID.String())
	}
	return changes
}

func amend[T any](name string, setting, to *T) []string {
	if to == nil {
		return nil
	}
	*setting = *to
	return []string{fmt.Sprint(name, " ", *to)}
}

func (p *Policy) decideAmendment(o *Order) (effect, error) {
	set := p.Settings
	if o.Amend.applyTo(&set); reflect.DeepEqual(set, p.Settings) {
		return nil, nil
	}
	// A revoked bank may hold any key that has been in use.
	if !set.Key.Equal(p.Settings.Key) && (set.Key.ID == p.Settings.Key.ID || slices.Contains(p.FormerKeys, set.Key.ID)) {
		return nil, refusal.New(refusal.BadRequest, "key %s has been in use before; have a new one made", set.Key.ID)
	}
	if set.Quorum < p.Terms.Quorum {
		return nil, refusal.New(refusal.Terms, "the banks agreed to a quorum of at least %d, not %d; lowering that takes two operators and each bank's consent: "+
			"see 'sealedsum terms --help'", p.Terms.Quorum, set.Quorum)
	}
	if err := set.check(p.active, p.caps); err != nil {
		return nil, refusal.New(refusal.BadRequest, "%v", err)
	}
	return func(p *Policy) { p.setSettings(set, o.from()) }, nil
}

func (p *Policy) setSettings(set Settings, from Number) {
	if set.Key.ID != p.Settings.Key.ID {
		p.FormerKeys = append(p.FormerKeys, p.Settings.Key.ID)
	}
	p.Settings = set
	p.eras = append(p.eras, era{from, set.Key, p.roundTerms()})
}

// Equal reports whether two keys have the same name and the same parameters.
func (k Key) Equal(other Key) bool { return reflect.DeepEqual(k, other) }

// check refuses settings under which a round could never reach its quorum with so
// many active banks, or could overflow the modulus with caps that add up to so much.
func (s Settings) check(active int, caps uint64) error {
	switch {
	case s.Quorum < 1 || s.Quorum > active:
		return fmt.Errorf("the quorum must be between 1 and the %d active banks, not %d", active, s.Quorum)
	case s.Deadline <= 0 || s.Cadence < 0 || s.ReplaceAfter <= 0:
		return errors.New("the deadline and the time to replace a node must be positive, and the cadence not negative")
	case s.RetainRounds < 1:
		return errors.New("at least one published round must be retained")
	}
	if _, err := residue.New(s.Key.Residue); err != nil {
		return err
	}
	return s.checkCaps(0, caps)
}

// checkCaps refuses to add more to caps that fit the key, if the sum would not.
func (s Settings) checkCaps(caps, more uint64) error {
	if limit := s.Key.Residue.MaxWeight; more > limit-caps {
		return fmt.Errorf("the banks' caps add up to more than %d, which could overflow this key's modulus; "+
			"lower the caps or rotate to a key planned for more", limit)
	}
	return nil
}
