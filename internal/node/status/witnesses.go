package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func wereSurveyed(nodes []api.NodeStatus) bool {
	return slices.ContainsFunc(nodes, func(n api.NodeStatus) bool { return n.Health != nil })
}

// tooFewWitnesses says which silent nodes a round waits for, or returns "".
func (s *Service) tooFewWitnesses(r *round.Round, nodes []api.NodeStatus) string {
	if !wereSurveyed(nodes) {
		return ""
	}
	waiting, awaited := s.View.Self.Name, s.Witness.AwaitedNodes(nodes)
	if len(awaited) == 0 {
		waiting, awaited = awaitedBySigner(r, nodes)
	}
	if len(awaited) == 0 {
		return ""
	}
	var all, silent []string
	var advice string
	for _, name := range awaited {
		all = append(all, string(name))
		i := slices.IndexFunc(nodes, func(n api.NodeStatus) bool { return n.Name == name && n.Health != nil })
		if i < 0 || nodes[i].Health.Problem == "" {
			silent = append(silent, string(name))
		} else if advice == "" { // Its disk may have the last copies, so it must not be revoked.
			advice = fmt.Sprintf(" Mend those that answer: %s says %q.", name, nodes[i].Health.Problem)
		}
	}
	if silent != nil {
		advice += " Bring back those that do not answer you, or revoke the ones that are gone for good, " +
			"with 'sealedsum revoke --node'."
	}
	return fmt.Sprintf("Round %d has too few witnesses: %s finds %s silent or failing.%s",
		r.Number, waiting, strings.Join(all[:min(len(all), maxNamed)], ", "), advice)
}

// awaitedBySigner returns the first node that says that it waits for others. It may lie, so only listed names count.
func awaitedBySigner(r *round.Round, nodes []api.NodeStatus) (signer round.NodeName, awaited []round.NodeName) {
	for _, n := range nodes {
		if r.Phase != round.Closed || n.Health == nil || n.Health.Round != r.Number {
			continue
		}
		for _, other := range nodes {
			if slices.Contains(n.Health.Awaits, other.Name) {
				awaited = append(awaited, other.Name)
			}
		}
		if awaited != nil {
			return n.Name, awaited
		}
	}
	return "", nil
}
