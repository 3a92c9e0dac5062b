package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// describeHolders adds what this node knows of the key holders, and whom they rejected through any node.
func (s *Service) describeHolders(state *rules.State, status *api.Status, isSurveyed bool) {
	status.Holders = s.Relay.Describe(state)
	var missing, rejected []string
	for i, holder := range status.Holders {
		if !isSurveyed && holder.Problem != "" {
			status.Holders[i].Problem = "it cannot take part" // A bank's status names no other bank.
		}
		if holder.Away || holder.Problem != "" {
			missing = append(missing, fmt.Sprintf("%s (%s)", holder.Name, cmp.Or(status.Holders[i].Problem, "away")))
		}
	}
	for _, node := range status.Nodes {
		if node.Health != nil {
			status.Rejected = append(status.Rejected, node.Health.Rejected...)
		}
	}
	slices.SortFunc(status.Rejected, func(a, b api.Rejection) int {
		return cmp.Or(cmp.Compare(a.Round, b.Round), cmp.Compare(a.Bank, b.Bank), cmp.Compare(a.Reason, b.Reason))
	})
	status.Rejected = slices.Compact(status.Rejected)
	for _, r := range status.Rejected {
		rejected = append(rejected, fmt.Sprintf("%s (round %d)", r.Bank, r.Round))
	}
	if rejected != nil {
		status.Warnings = append(status.Warnings, "Rejected by the key holders: "+someOf(rejected)+".")
	}
	switch r := state.Current(); {
	case r == nil || r.Key.Holders == nil || status.Blocked:
	case len(status.Holders)-len(missing) < r.Key.Holders.Threshold && r.KeySums == nil:
		status.Why = fmt.Sprintf("Round %d needs %d key holders, and is waiting for %s.",
			r.Number, r.Key.Holders.Threshold, strings.Join(missing, ", "))
	case missing != nil:
		status.Warnings = append(status.Warnings,
			"Key holders that the round is doing without: "+strings.Join(missing, ", ")+".")
	}
}
