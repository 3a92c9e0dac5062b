package witness

import (
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// roll lists the other nodes that count, with the answers of some of them to one question.
func (w *Service) roll(asked []round.Node, answers []*api.Testimony) decide.Roll {
	state, in, roll := w.View.FirstState(), &w.inquiries, decide.Roll{}
	names := w.Orders.KitNames()
	awaitsResume := w.restoredAt() > state.ResumedAt
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range slices.AppendSeq(names, maps.Keys(in.known)) {
		if name != w.self && !state.Revoked.Has(round.RevocationOfNode(name)) {
			isSilent := !in.answering[name]
			roll[name] = decide.Peer{IsGone: isSilent && (awaitsResume || in.known[name].predatesResume(state))}
		}
	}
	for i, answer := range answers {
		if _, counts := roll[asked[i].Name]; counts && answer != nil {
			roll[asked[i].Name] = decide.Peer{HasAnswered: true, IsInDoubt: answer.IsInDoubt}
		}
	}
	return roll
}

func (w *Service) restoredAt() (first round.Number) {
	if w.RestoredAt != nil {
		first, _ = w.RestoredAt() // A node that cannot tell yet waits for more witnesses.
	}
	return first
}

// Witnesses is how many nodes must confirm a receipt or an order, or name a key. The caller takes the largest
// number that one of those gives, so a liar cannot lower it.
func (w *Service) Witnesses() int { return w.roll(nil, nil).Witnesses() }
