package status

import (
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Tampering says what this node has found in the ledger that no honest node would
// have written, or returns "".
func (s *Service) Tampering(state *rules.State) string {
	what := state.Tampering
	if r := state.Current(); r != nil && r.Forgery != nil {
		what = r.Forgery.Error()
	}
	if err := s.Witness.Objection(); err != nil {
		what = err.Error()
	}
	if what == "" {
		return ""
	}
	return fmt.Sprintf("A node may be lying: %s.", what)
}

// complaints has a sentence for each retained round that banks have refused. A bank
// is not told who else complained.
func complaints(state *rules.State, withNames bool) (sentences []string) {
	for _, name := range state.BroughtBack() {
		sentences = append(sentences, fmt.Sprintf("A bank has shown that %s was drained or revoked before the restore, "+
			"so no round takes its signature: run 'sealedsum revoke --node %s', and add a node with another name.", name, name))
	}
	for _, r := range slices.Backward(state.SortedRounds()) {
		banks := map[record.Fault][]string{}
		for _, c := range state.ComplaintsAbout(r.Number) {
			banks[c.Fault] = append(banks[c.Fault], string(c.Bank))
		}
		for _, fault := range []record.Fault{record.Undecryptable, record.Forged} {
			who := count(len(banks[fault]), "bank")
			if withNames {
				who = someOf(banks[fault])
			}
			if len(banks[fault]) > 0 {
				sentences = append(sentences, fmt.Sprintf("Round %d was refused as %s by %s.", r.Number, fault, who))
			}
		}
	}
	return sentences
}

// unrevokedAuthorities has a sentence for each retired authority whose certificates can still sign.
func (s *Service) unrevokedAuthorities(state *rules.State) (sentences []string) {
	for _, serial := range s.RetiredAuthorities {
		if !state.Revoked.Has(round.Revocation{Serial: serial}) {
			sentences = append(sentences,
				fmt.Sprintf("A retired authority's certificates can still sign: run 'sealedsum revoke --serial %s'.", serial))
		}
	}
	return sentences
}
