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
	var silent []string
	for _, name := range s.Witness.AwaitedNodes(nodes) {
		silent = append(silent, string(name))
	}
	if silent == nil {
		return ""
	}
	return fmt.Sprintf("Round %d has too few witnesses: %s finds %s silent or failing. Bring those back, "+
		"or revoke the ones that are gone for good, with 'sealedsum revoke --node'.",
		r.Number, s.View.Self.Name, strings.Join(silent[:min(len(silent), maxNamed)], ", "))
}
