package witness

import (
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// SawPublished returns the last round that this node knows to have published, whatever the ledger says now.
// Call it before the ledger is read, since another round may publish meanwhile.
func (w *Service) SawPublished() round.Number {
	if seen := w.vouching.seen.Load(); seen != nil {
		return seen.Published
	}
	return 0
}

// knownRestore is the first round of this model's last restore or override, by more than the head's word.
func (w *Service) knownRestore(state *rules.State) round.Number {
	if w.RestoredAt == nil {
		return state.RestoredAt
	}
	return w.View.FirstState().RestoreOf(state.Model, w.restoredAt())
}

// CheckHead is the state's, with the restore that this node knows of.
func (w *Service) CheckHead(state *rules.State, published round.Number) error {
	return state.CheckHead(published, w.knownRestore(state))
}

// ProvenTip is the state's, with what this node knows.
func (w *Service) ProvenTip(state *rules.State) policy.Tip {
	return state.ProvenTip(w.SawPublished(), w.knownRestore(state))
}
