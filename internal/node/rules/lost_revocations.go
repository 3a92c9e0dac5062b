package rules

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A restore can bring back a node's name that was drained or revoked after the backup. A bank that knows of that order
// must go on refusing the node's signatures, since it may have been stolen. So the bank shows the order, and from then
// on rounds publish without that node's voucher. The order is not in the chain, and has no other effect.

// maxLostRevocations bounds the head, and the signatures that a forged one can make a node check.
const maxLostRevocations = 32

// revokedBy returns the listed node that an order from before the last restore has revoked, or "".
func (s *State) revokedBy(lost round.LostOrder) round.NodeName {
	for _, n := range policy.RevocationsIn(s.Verifier, s.Revoked, []*policy.SignedOrder{(*policy.SignedOrder)(&lost)}) {
		name := round.NodeName(n.Revoked.Name)
		if _, isListed := s.Node(name); isListed && *n.Revoked == round.RevocationOfNode(name) &&
			!s.Revoked.Has(*n.Revoked) && n.At.Newest < s.RestoredAt {
			return name
		}
	}
	return ""
}

func (s *State) lostRevocations() []round.LostOrder {
	return s.LostRevocations[:min(len(s.LostRevocations), maxLostRevocations)]
}

// BroughtBack names the nodes that banks know to be revoked, although the ledger does not.
func (s *State) BroughtBack() (names []round.NodeName) {
	for _, lost := range s.lostRevocations() {
		if name := s.revokedBy(lost); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// NoteLostRevocation is the rule for an order that a bank shows. It also drops those that no longer count.
func (s *State) NoteLostRevocation(shown round.LostOrder) *Change {
	name, known := s.revokedBy(shown), s.BroughtBack()
	if name == "" || slices.Contains(known, name) || len(known) == maxLostRevocations {
		return nil
	}
	isVoid := func(lost round.LostOrder) bool { return s.revokedBy(lost) == "" }
	c := s.edit()
	c.Head.LostRevocations = append(slices.DeleteFunc(slices.Clone(s.lostRevocations()), isVoid), shown)
	return c
}
