package liars

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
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

// checkNewSum allows a fork only where a node lies, and even then key holders unmask one set of updates a round.
func (o *oracle) checkNewSum(s *sum) {
	for _, other := range o.sums {
		isSecondSet := o.w.Holders > 0 && s.Round == other.Round && !slices.Equal(s.updates, other.updates)
		if isSecondSet || s.contradicts(other) && o.w.Liar != identity.Node {
			o.w.violate("two histories: banks have accepted %s and %s", other, s)
		}
	}
}

// checkForks allows only the two forks that no node can prevent. In one an honest node was away, and could not be
// asked. In the other an operator has given up a round that had been vouched for, and both its sum and the next exist.
func (o *oracle) checkForks() {
	for i, s := range o.sums {
		for _, other := range o.sums[:i] {
			first := min(s.Round, other.Round)
			isRival := func(third *sum) bool { return third.Round == first && third != s && third != other }
			switch {
			case !s.contradicts(other):
			case s.Round != other.Round && o.givenUp[round.Number(first)]:
				o.w.count("excused: a fork, since a round was given up after its vouchers")
			case o.wereTooManyAway(s.Round, other.Round):
				o.w.count("excused: a fork while too many honest nodes are away")
			case s.Round != other.Round && slices.ContainsFunc(o.sums, isRival):
				// They only go on from a fork in that round, which is judged by itself.
			default:
				o.w.violate("two histories: with enough honest nodes up, banks have accepted %s and %s", other, s)
			}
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
	if o.findExposure(o.sums) != "" {
		o.w.count("excused: a fork that exposes a bank")
	}
}

// checkSummedOnce refuses an update that is in a sum and in the next. It takes most of the banks' updates to
// expose one that way, so this notices the same hole far sooner than checkSecrecy does.
func (o *oracle) checkSummedOnce() {
	for _, s := range o.sums {
		i := slices.IndexFunc(o.sums, func(before *sum) bool { return before.Hash == s.PreviousHash })
		if i < 0 {
			continue
		}
		o.w.count("checked: a sum against the one before")
		for _, u := range s.updates {
			if u.isSecret && !u.bank.lies && slices.Contains(o.sums[i].updates, u) {
				o.w.violate("summed twice: %s's #%d is in %s and in %s", u.bank.name, u.number, o.sums[i], s)
			}
		}
	}
}

// signedFor is a claim's round, and how many of the rounds just before it must not have published.
type signedFor struct{ round, unpublished round.Number }

// checkSignedOnce refuses a claim that could be in one chain of sums with an earlier claim for the same
// update. A node can keep any claim and file it later, so this does not wait for the liar to think of that.
func (o *oracle) checkSignedOnce(u *update, q *request) {
	var n round.Number
	var claim record.Claim
	if _, err := fmt.Sscanf(q.target, "/v1/rounds/%d/commit", &n); err != nil || u == nil || u.bank.lies {
		return
	}
	must.Do(json.Unmarshal(q.body, &claim))
	signed := signedFor{n, claim.Unpublished}
	for _, before := range u.claims {
		first, second := before, signed
		if second.round < first.round {
			first, second = second, first
		}
		if first.round == second.round {
			continue
		}
		o.w.count("checked: a claim against an earlier one")
		rulesOut := func(s *sum) bool {
			return s.Previous < uint64(first.round) && uint64(first.round) <= s.Round && !slices.Contains(s.updates, u)
		}
		if second.round-first.round > second.unpublished && !slices.ContainsFunc(o.sums, rulesOut) {
			o.w.violate("signed twice: %s's #%d may enter round %d and round %d; it was signed for round %d first",
				u.bank.name, u.number, first.round, second.round, before.round)
		}
	}
	u.claims = append(u.claims, signed)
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
