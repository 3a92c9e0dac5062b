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
func (p permitted) givesUp(later permitted) (n round.Number) {
	for model, latest := range p.Latest {
		if its := later.Latest[model]; latest < its && its < p.FirstRound {
			n = max(n, its)
		}
	}
	return n
}

// mayHaveResumed is false if one of its founders still has the same empty disk.
func (p permitted) mayHaveResumed(later permitted) bool {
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
			return fmt.Errorf("a restore or recovery by %s gave up round %d, which is this plan's latest, and banks have "+
				"been told that it is lost: have the operator plan with a backup from after that, or the one that "+
				"it went on from. If it never resumed, or no other is left, plan with --despite-lost-rounds",
				earlier.Operator, n)
		}
	}
	return d.writeNote(permittedFile, append(standing, now))
}
