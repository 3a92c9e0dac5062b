package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// baseWarnings is about the models of differences. It goes by the best of each one's keepers, since the others copy that.
func baseWarnings(nodes []api.NodeStatus) (sentences []string) {
	keepers := map[string][]api.BaseHealth{}
	for _, node := range nodes {
		for _, h := range cmp.Or(node.Health, new(api.Health)).Bases {
			model := cmp.Or(h.Model, policy.FirstModel)
			keepers[model] = append(keepers[model], h)
		}
	}
	for _, model := range slices.Sorted(maps.Keys(keepers)) {
		switch {
		case !slices.ContainsFunc(keepers[model], func(h api.BaseHealth) bool { return !h.IsLost }):
			sentences = append(sentences, fmt.Sprintf("The nodes have no usable snapshot of model %s, so only the banks "+
				"have its weights. They give one when they next fetch a round: keep their state folders until then.", model))
		case !slices.ContainsFunc(keepers[model], func(h api.BaseHealth) bool { return !h.IsOverdue }):
			sentences = append(sentences, fmt.Sprintf("The snapshot of model %s is overdue. If the next round does not "+
				"renew it, check that the banks fetch, and that the nodes' disks have room.", model))
		}
		if lost := lostAtAll(keepers[model]); lost != nil {
			sentences = append(sentences, fmt.Sprintf("No node that answers has a snapshot of model %s that leads to round "+
				"%s. Banks may be unable to fetch those rounds, and the model cannot be reverted to them. Start any node "+
				"that is stopped, or keep a backup that has them.", model, someOf(lost)))
		}
		bySpared := func(a, b api.BaseHealth) int { return cmp.Compare(a.SparedRounds, b.SparedRounds) }
		if spared := slices.MinFunc(keepers[model], bySpared).SparedRounds; spared > 0 {
			sentences = append(sentences, fmt.Sprintf("Model %s keeps %d more of its rounds than its retention, since the "+
				"snapshot of its base needs them. They expire once a bank's fetch has renewed that at all its keepers.",
				model, spared))
		}
		newest := slices.MaxFunc(keepers[model], func(a, b api.BaseHealth) int { return cmp.Compare(a.Round, b.Round) })
		var banks []string
		for _, bank := range newest.SomeDiffering {
			banks = append(banks, string(bank))
		}
		if banks != nil {
			sentences = append(sentences, fmt.Sprintf("In round %d of model %s, the base of %s was not that of most banks. "+
				"A bank repairs that by itself; if it happens again, check its memory.", newest.Round, model, someOf(banks)))
		}
	}
	return sentences
}

// lostAtAll names the rounds that no keeper can rebuild. It names none while no keeper has the model itself.
func lostAtAll(keepers []api.BaseHealth) (rounds []string) {
	if !slices.ContainsFunc(keepers, func(h api.BaseHealth) bool { return !h.IsLost }) {
		return nil
	}
	for _, n := range keepers[0].LostRounds {
		if !slices.ContainsFunc(keepers, func(h api.BaseHealth) bool { return !slices.Contains(h.LostRounds, n) }) {
			rounds = append(rounds, fmt.Sprint(n))
		}
	}
	return rounds
}
