package rules

import (
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// Preview says in words what an operator's order would do, or "" if nothing, or why it would be refused.
// It takes no signed order, since a node that lies could file that.
func (s *State) Preview(what policy.Instruction, by identity.Identity, now time.Time, h Handover) (string, error) {
	o, err := s.Tip().Draft(by, now, what)
	if err != nil {
		return "", err
	}
	if effect, err := s.Decide(o, by); effect == nil {
		return "", err
	}
	if change, err := s.changeFor(o, now, h); change == nil || err != nil {
		return "", err
	}
	return o.String(), s.CheckApprovalAt(o, now, s.RestoredAt)
}
