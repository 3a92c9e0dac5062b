package status

import (
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// describeBase says from which round banks train, and how many will not. It never says which.
func describeBase(state *rules.State, status *api.Status) {
	status.SetBase(state.Reverts)
	status.Declined = state.Declines(status.BaseRound)
	if state.Reverts.Between(state.Latest, state.Newest+1).To != 0 {
		status.Warnings = append(status.Warnings,
			fmt.Sprintf("The operators have reverted the model: banks train from round %d.", status.BaseRound))
	} else if state.Latest < state.RestoredAt { // Banks may go on from a round that the restore has lost.
		status.BaseRound = 0
	}
	if status.Declined > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("Banks that have declined to train from round %d: %d. "+
			"If it is bad, operators can go back with 'sealedsum round revert'.", state.Base(), status.Declined))
	}
}

// proposals has a sentence for each of the first few orders that wait for a second operator.
func proposals(state *rules.State, now time.Time) (sentences []string) {
	const mostShown = 8
	for _, p := range state.StandingAt(now, state.RestoredAt) {
		if len(sentences) < mostShown && p.Order.Peek().Propose != "" {
			sentences = append(sentences, fmt.Sprintf("%s has proposed to %s. That takes effect if another operator "+
				"gives the same command.", p.Operator.Name, p.Subject))
		}
	}
	return sentences
}
