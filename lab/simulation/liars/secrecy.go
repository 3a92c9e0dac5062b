package liars

import (
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// sum is a result that some bank could read, as one linear equation in the banks' updates.
type sum struct {
	*client.Manifest
	updates []*update
	weights map[int]uint64 // by the update's number
}

func (s *sum) String() string {
	var terms []string
	for _, u := range s.updates {
		if u.isSecret && slices.Contains(u.givenUp, s.Round) {
			terms = append(terms, fmt.Sprintf("%s's #%d (said to be abandoned)", u.bank.name, u.number))
		} else if u.isSecret {
			terms = append(terms, fmt.Sprintf("%s's #%d", u.bank.name, u.number))
		}
	}
	if known := len(s.Banks) - len(terms); known > 0 {
		terms = append(terms, fmt.Sprintf("%d that all know", known))
	}
	return fmt.Sprintf("round %d (after %d) = %s", s.Round, s.Previous, strings.Join(terms, " + "))
}

// contradicts reports whether two results cannot lie on one chain of manifests.
func (s *sum) contradicts(other *sum) bool {
	switch {
	case s.Round == other.Round:
		return s.Hash != other.Hash
	case s.Round < other.Round:
		return other.contradicts(s)
	}
	return s.Previous < other.Round || s.Previous == other.Round && s.PreviousHash != other.Hash
}

// checkNewSum allows a fork only where a node lies, and even then key holders open one set of updates a round.
func (o *oracle) checkNewSum(s *sum) {
	for _, other := range o.sums {
		isSecondSet := o.w.Holders > 0 && s.Round == other.Round && !slices.Equal(s.updates, other.updates)
		if isSecondSet || s.contradicts(other) && o.w.Liar != identity.Node {
			o.w.violate("two histories: banks have accepted %s and %s", other, s)
		}
	}
}

// checkSecrecy lets each bank combine every result that any bank has accepted, on one chain.
// Across a fork a bank can be exposed, which SECURITY.md admits under "Two histories": no bank
// with its state accepts both sides, and checkAccepted holds it to that.
func (o *oracle) checkSecrecy() {
	for _, s := range o.sums {
		chain := []*sum{s}
		for _, other := range o.sums {
			if other != s && !slices.ContainsFunc(chain, other.contradicts) {
				chain = append(chain, other)
			}
		}
		if exposure := o.findExposure(chain); exposure != "" {
			o.w.violate("exposed: %s", exposure)
		}
		if len(chain) == len(o.sums) {
			return
		}
	}
	if len(o.sums) > 0 {
		o.w.count("excused: a fork")
		if o.findExposure(o.sums) != "" {
			o.w.count("excused: a fork that exposes a bank")
		}
	}
}

func (o *oracle) findExposure(sums []*sum) string {
	banks := o.w.having(identity.Bank)
	for _, reader := range banks {
		for _, victim := range banks {
			// A lying bank and another that reads are two parties, and a quorum of three cannot hide from two.
			if victim == reader || o.w.Liar == identity.Bank && !reader.lies {
				continue
			}
			o.w.count("checked: one bank's secrecy from another")
			if !isolates(sums, reader, victim) {
				continue
			}
			for i := len(sums) - 1; i >= 0; i-- { // leave only the sums that it takes
				if fewer := slices.Delete(slices.Clone(sums), i, i+1); isolates(fewer, reader, victim) {
					sums = fewer
				}
			}
			return fmt.Sprintf("%s can isolate what %s sent, from %v", reader.name, victim.name, sums)
		}
	}
	return ""
}

// isolates reports whether some combination of the sums has a secret update of the victim's
// in it, and nothing of anybody else's that the reader does not know. That is so exactly when
// the victim's updates add to the rank of the equations in the others'.
func isolates(sums []*sum, reader, victim *party) bool {
	isUnknown := func(u *update) bool { return u.isSecret && u.bank != reader }
	return rank(sums, isUnknown) > rank(sums, func(u *update) bool { return isUnknown(u) && u.bank != victim })
}

// rank is that of the sums as equations in some of the updates, by Gaussian elimination in exact arithmetic.
func rank(sums []*sum, counts func(*update) bool) (rank int) {
	var unknowns []*update
	for _, s := range sums {
		for _, u := range s.updates {
			if counts(u) && !slices.Contains(unknowns, u) {
				unknowns = append(unknowns, u)
			}
		}
	}
	rows := make([][]*big.Rat, len(sums))
	for i, s := range sums {
		for _, u := range unknowns {
			rows[i] = append(rows[i], new(big.Rat).SetUint64(s.weights[u.number]))
		}
	}
	for column := range unknowns {
		i := slices.IndexFunc(rows, func(row []*big.Rat) bool { return row[column].Sign() != 0 })
		if i < 0 {
			continue
		}
		pivot := rows[i]
		rows, rank = slices.Delete(rows, i, i+1), rank+1
		for _, row := range rows {
			if factor := new(big.Rat).Quo(row[column], pivot[column]); factor.Sign() != 0 {
				for j := range row {
					row[j].Sub(row[j], new(big.Rat).Mul(factor, pivot[j]))
				}
			}
		}
	}
	return rank
}
