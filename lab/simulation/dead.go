package simulation

import (
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// findWitnesses follows the status's advice, but only where the fault model lets rounds wait for an operator.
// With fewer than three nodes that work it revokes the dead, and with only one it ends a handicap.
// Once it has revoked a node, the round may wait for any other, so it then follows all of the advice.
// Anywhere else the cluster must get on by itself.
func (c client) findWitnesses(at *machine, why string) {
	_, advice, isShort := strings.Cut(why, "has too few witnesses")
	mustFinish := c.w.revokedIn != 0 && c.w.oracle.state.Latest <= c.w.revokedIn
	if !isShort || c.w.soundMachines() >= round.MostWitnesses && !mustFinish {
		return
	}
	named := strings.FieldsFunc(advice, func(r rune) bool { return strings.ContainsRune(" ,.", r) })
	for _, m := range c.w.machines {
		switch {
		case !slices.Contains(named, m.name):
		case m.handicap != "" && (mustFinish || c.w.soundMachines() < round.VouchersNeeded):
			c.w.note("handicapped node brought back", c.name, m.name)
			m.isBroughtBack = true
		case m.lost:
			revocation := round.RevocationOfNode(m.record.Name)
			c.w.revokedIn = c.w.oracle.state.Newest
			c.w.note("dead node revoked", c.name, m.name)
			_ = c.order(at, "revoke "+m.name, policy.Instruction{Revoke: &revocation}, rules.Handover{}) // or next time
		}
	}
}

// soundMachines counts those that have no handicap, and have all their notes.
func (w *world) soundMachines() (n int) {
	for _, m := range w.machines {
		if !m.lost && m.handicap == "" && !m.isInDoubt() {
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
