package simulation

import (
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// findWitnesses follows the status's advice, but only where the fault model lets rounds wait for an operator.
// With fewer than three nodes that work it revokes the dead, and with only one it ends a handicap.
// So few nodes cannot tell that one was lost, so a round that such a revocation concerns may wait for any other.
// So may one in which a node was drained, if faults have since taken its last word from all but one of the others.
// Anywhere else the cluster must get on by itself.
func (c client) findWitnesses(at *machine, why string) {
	_, advice, isShort := strings.Cut(why, "has too few witnesses")
	mustFinish := c.w.hasLostAWitnessInThisRound()
	sound := c.w.soundMachines()
	if !isShort || sound >= round.MostWitnesses && !mustFinish {
		return
	}
	named := strings.FieldsFunc(advice, func(r rune) bool { return strings.ContainsRune(" ,.", r) })
	for _, m := range c.w.machines {
		switch {
		case !slices.Contains(named, m.name):
		case m.isDisabled() && (sound < round.VouchersNeeded || mustFinish):
			c.w.note("handicapped node brought back", c.name, m.name)
			m.isBroughtBack = true
		case m.lost:
			revocation := round.RevocationOfNode(m.record.Name)
			c.w.note("dead node revoked", c.name, m.name)
			_ = c.order(at, "revoke "+m.name, policy.Instruction{Revoke: &revocation}, rules.Handover{}) // or next time
		}
	}
}

// findThirdDisk does the same if five nodes or more are listed, and only two can store anything.
func (c client) findThirdDisk(at *machine, why string) {
	if !strings.Contains(why, "has no third disk") || c.w.soundMachines() >= round.Replicas {
		return
	}
	for _, m := range c.w.machines {
		if revocation := round.RevocationOfNode(m.record.Name); m.lost && !c.w.oracle.state.Revoked.Has(revocation) {
			c.w.note("dead node revoked", c.name, m.name)
			_ = c.order(at, "revoke "+m.name, policy.Instruction{Revoke: &revocation}, rules.Handover{}) // or next time
		}
	}
}

// hasLostAWitnessInThisRound reports whether a node was revoked since the last close that published, and since
// the last abandonment. A drain counts only if it is forgotten.
func (w *world) hasLostAWitnessInThisRound() (has bool) {
	s := w.oracle.state
	var before uint64
	if latest := s.Rounds[s.Latest]; latest != nil {
		before = latest.Orders
	}
	for _, signed := range s.Orders[before:] {
		o := signed.Peek()
		has = has && o.Abandon == nil || o.Revoke != nil && o.Revoke.Role == string(identity.Node) ||
			o.Remove != "" && w.isForgotten(w.machine(o.Remove))
	}
	return has
}

// isForgotten reports whether fewer than two working nodes were there when one was drained, and have kept their notes.
// A single one may be the liar, so the rest cannot take its word that the drained node had nothing against the round.
func (w *world) isForgotten(drained *machine) bool {
	remember := 0
	for _, m := range w.machines {
		if !m.lost && !m.isDisabled() && !m.addedAt.After(drained.removedAt) && m.forgotAt.Before(drained.leavingAt) {
			remember++
		}
	}
	return remember < round.VouchersNeeded
}

// isDisabled reports whether a handicap keeps the node from working. One with a slow disk still works.
func (m *machine) isDisabled() bool { return m.handicap != "" && m.handicap != "slow disk" }

// soundMachines counts those that work, and have all their notes.
func (w *world) soundMachines() (n int) {
	for _, m := range w.machines {
		if !m.lost && !m.isDisabled() && !m.isInDoubt() {
			n++
		}
	}
	return n
}

func (m *machine) noteDamage(file string) { m.mayDoubt = m.mayDoubt || !strings.Contains(file, "/") }

// isInDoubt does not go by the node's word alone, or a node that took a power cut for damage would be excused.
func (m *machine) isInDoubt() bool {
	if !m.mayDoubt || m.process == nil || m.process.node == nil {
		return false
	}
	inDoubt, _ := m.process.node.Blobs.Notes().Damage.Report()
	return len(inDoubt) > 0
}
