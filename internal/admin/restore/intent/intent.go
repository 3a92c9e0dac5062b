// Package intent works out the state that the operators last meant a model to have, as far as a backup can carry it.
//
// It is pure. journal/restore-to-a-state.md says why a restore cannot just give the lost orders again.
package intent

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// State is how a restored model must differ from its backup.
type State struct {
	// Model is empty for the first.
	Model string
	// Base is the round from which banks must train, or 0 if no revert is lost. It may be the backup's own base, since
	// banks would otherwise go on from a lost round, which the revert may have discarded.
	Base round.Number
	// LacksBase is set if a revert is lost, and the backup has no round. No order can then keep banks from going on
	// from a round that the revert has discarded.
	LacksBase bool
	// FormerBases are what a kit that has seen fewer of the reverts takes for the base.
	FormerBases []round.Number
	// Pins has the backup's rounds that were pinned or freed since, and whether each is to be pinned.
	Pins map[round.Number]bool
	// Members has the last weights of each bank that got any, and Settings the last value of each setting that got one.
	Members  map[round.Bank]policy.CapChange
	Settings policy.Amendment
	// Route is the way to those members and settings, and to the terms, the shape and the list of models. The nodes
	// check each step against the quorum and the key, so this is the way that the operators took, which is known to
	// pass. No step of it names a round.
	Route []Order
	// LeftOut has each lost order that the state does not carry out, and why.
	LeftOut []string
}

// Meant takes a model's ledger in a backup, its lost orders in their sequence, and all who are revoked.
func Meant(model string, backup *policy.Snapshot, lost []Order, out round.Revocations) State {
	s := State{Model: model, Pins: map[round.Number]bool{}, Members: map[round.Bank]policy.CapChange{}}
	var reverts policy.Reverts
	for _, o := range lost {
		switch {
		case o.Revert != 0:
			if s.Base != 0 {
				s.FormerBases = append(s.FormerBases, s.Base)
			}
			reverts = append(reverts, policy.Revert{To: o.Revert, From: o.At.Newest + 1})
			s.Base = lastAncestorIn(backup, reverts)
			s.LacksBase = s.Base == 0
		case o.Pin != nil:
			s.Pins[o.Pin.Round] = true
		case o.Unpin != 0:
			s.Pins[o.Unpin] = false
		case o.Cap != nil && out.Has(round.Revocation{Role: string(identity.Bank), Name: string(o.Cap.Bank)}):
			s.leaveOut(o, "that bank is revoked")
		case o.Amend != nil && o.Amend.Key != nil: // The authority's letters bring the newest key back.
		default:
			s.follow(o)
		}
	}
	for _, o := range lost {
		if o.Revert != 0 && s.LacksBase {
			s.leaveOut(o, "the backup has no round of that model")
		} else if o.Revert > backup.Head.Latest {
			s.leaveOut(o, fmt.Sprintf("that round is lost, so banks train from round %d", s.Base))
		} else if o.Revert != 0 && o.Revert != s.Base {
			s.leaveOut(o, "a later revert has taken its place")
		}
	}
	s.settlePins(backup)
	return s
}

// lastAncestorIn returns the last of a backup's rounds from which the model descended after some lost reverts.
func lastAncestorIn(backup *policy.Snapshot, lost policy.Reverts) round.Number {
	n := ^round.Number(0)
	for _, r := range slices.Backward(lost) {
		if r.From > n { // A later revert has gone back to before this one.
			continue
		}
		if n = r.To; n <= backup.Head.Latest {
			return n
		}
	}
	return backup.Reverts.BaseOf(backup.Head.Latest, n)
}

// follow adds a step to the route, and its effect to the state.
func (s *State) follow(o Order) {
	if o.Amend != nil && o.Amend.ExpireNow {
		s.leaveOut(OrderOf(s.Model, policy.Instruction{Amend: &policy.Amendment{ExpireNow: true}}),
			"it would delete rounds that the restore has brought back")
		if reflect.ValueOf(*o.Again().Amend).IsZero() {
			return
		}
	}
	s.Route = append(s.Route, o)
	switch {
	case o.Cap != nil:
		change := *o.Cap
		change.Least = cmp.Or(change.Least, s.Members[change.Bank].Least)
		s.Members[change.Bank] = change
	case o.Amend != nil:
		all, set := reflect.ValueOf(&s.Settings).Elem(), reflect.ValueOf(*o.Again().Amend)
		for i := range set.NumField() {
			if !set.Field(i).IsZero() {
				all.Field(i).Set(set.Field(i))
			}
		}
	case o.IsAgreed:
		quorum := OrderOf(s.Model, policy.Instruction{Amend: &policy.Amendment{Quorum: &o.Terms.Quorum}})
		quorum.IsImplied = true
		s.follow(quorum)
	}
}

func (s *State) settlePins(backup *policy.Snapshot) {
	base := cmp.Or(s.Base, backup.Reverts.BaseAfter(backup.Head.Latest))
	for _, n := range slices.Sorted(maps.Keys(s.Pins)) {
		wasPinned := slices.ContainsFunc(backup.Pins, func(pin policy.Pin) bool { return pin.Round == n })
		switch {
		case backup.Round(n) == nil && s.Pins[n]:
			s.leaveOut(s.PinOrder(n), "the backup lacks that round")
		case backup.Round(n) == nil:
		case !s.Pins[n] && wasPinned && n == base && n != backup.Head.Latest:
			s.leaveOut(s.PinOrder(n), "banks train from that round, so free it once another has published")
		default:
			continue
		}
		delete(s.Pins, n)
	}
}

// PinOrder describes the order that pins or frees round n. A pin has yet to get its snapshot.
func (s *State) PinOrder(n round.Number) Order {
	if s.Pins[n] {
		return OrderOf(s.Model, policy.Instruction{Pin: &policy.Pin{Round: n}})
	}
	return OrderOf(s.Model, policy.Instruction{Unpin: n})
}

// RevertOrder describes the order that gives the model its base.
func (s *State) RevertOrder() Order { return OrderOf(s.Model, policy.Instruction{Revert: s.Base}) }

func (s *State) leaveOut(o Order, why string) {
	if what := fmt.Sprintf("%s (%s)", o, why); !slices.Contains(s.LeftOut, what) {
		s.LeftOut = append(s.LeftOut, what)
	}
}

// Unmet returns an order for each part of the state that a restored ledger lacks. It leaves out what has been set
// since the restore, for the operators may have changed their minds.
func (s *State) Unmet(ledger *policy.Snapshot, since []*policy.Order) (unmet []Order) {
	if s.Base != 0 && !slices.ContainsFunc(since, func(o *policy.Order) bool { return o.Revert != 0 }) {
		unmet = append(unmet, s.RevertOrder())
	}
	for _, n := range slices.Sorted(maps.Keys(s.Pins)) {
		isPinned := slices.ContainsFunc(ledger.Pins, func(pin policy.Pin) bool { return pin.Round == n })
		isSet := slices.ContainsFunc(since, func(o *policy.Order) bool { return o.Unpin == n || o.Pin != nil && o.Pin.Round == n })
		if isPinned != s.Pins[n] && !isSet {
			unmet = append(unmet, s.PinOrder(n))
		}
	}
	var wanted []Order
	for _, bank := range slices.Sorted(maps.Keys(s.Members)) {
		change := s.Members[bank]
		holds := func(m policy.Member) bool {
			return m.Bank == bank && (m.Revoked || m.Cap == change.Cap && (change.Least == 0 || max(m.Least, 1) == change.Least))
		}
		if !slices.ContainsFunc(ledger.Members, holds) {
			wanted = append(wanted, OrderOf(s.Model, policy.Instruction{Cap: &change}))
		}
	}
	for i, all := 0, reflect.ValueOf(s.Settings); i < all.NumField(); i++ {
		var one policy.Amendment
		reflect.ValueOf(&one).Elem().Field(i).Set(all.Field(i))
		if !one.HoldsIn(ledger.Settings) {
			wanted = append(wanted, OrderOf(s.Model, policy.Instruction{Amend: &one}))
		}
	}
	isSet := func(o Order) bool { return slices.ContainsFunc(since, o.WouldUndo) }
	return append(unmet, slices.DeleteFunc(wanted, isSet)...)
}
