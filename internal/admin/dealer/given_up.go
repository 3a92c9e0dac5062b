package dealer

// Banks are told that the rounds which a restore gives up are lost, and act on that. An operator's kit knows only of
// its own restores, and the authority of all.

import (
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// permittedFile, in the authority's folder, lists the restores and recoveries that it has permitted.
const permittedFile = "permitted"

type permitted struct {
	Operator   string                  `json:"operator"`
	FirstRound round.Number            `json:"first_round"`
	Latest     map[string]round.Number `json:"latest"`
	Vacancies  []string                `json:"vacancies"`
}

// givesUp returns a round that a later restore would go on from, and that this one has lost, or 0.
// A plan that was made while no node answered names no latest round, so any before its first may be lost.
func (p permitted) givesUp(later permitted) (n round.Number) {
	for model, its := range later.Latest {
		if latest, isKnown := p.Latest[model]; (isKnown || len(p.Latest) == 0) && latest < its && its < p.FirstRound {
			n = max(n, its)
		}
	}
	return n
}

// mayHaveResumed is false if one of its founders still has the same empty disk, or if the later plan only adds the
// latest rounds to the same recovery.
func (p permitted) mayHaveResumed(later permitted) bool {
	if len(p.Latest) == 0 && p.FirstRound == later.FirstRound {
		return false
	}
	return !slices.ContainsFunc(p.Vacancies, func(v string) bool { return slices.Contains(later.Vacancies, v) })
}

// notePermitted refuses to go on from a round that another operator's restore has given up. The same operator's kit
// has checked that itself, and knows whether the rounds were resumed.
func (d *Dealer) notePermitted(operator string, w *policy.Warrant) error {
	var all, standing []permitted
	if err := d.readNote(permittedFile, &all); err != nil {
		return err
	}
	now := permitted{Operator: operator, FirstRound: w.FirstRound, Latest: w.Plan.Latest}
	for _, f := range w.Plan.Founders {
		now.Vacancies = append(now.Vacancies, f.Vacancy)
	}
	for _, earlier := range all {
		switch n := earlier.givesUp(now); {
		case !earlier.mayHaveResumed(now):
		case n == 0:
			standing = append(standing, earlier)
		case earlier.Operator != operator && !w.Plan.DespiteLostRounds:
			return fmt.Errorf("a restore or recovery by %s %s round %d, which is this plan's latest, and banks have "+
				"been told of each lost round: have the operator plan with a backup from after that, or the one that "+
				"it went on from. If it never resumed, or no other is left, plan with --despite-lost-rounds",
				earlier.Operator, map[bool]string{true: "gave up", false: "may have given up"}[len(earlier.Latest) > 0], n)
		}
	}
	return d.writeNote(permittedFile, append(standing, now))
}
