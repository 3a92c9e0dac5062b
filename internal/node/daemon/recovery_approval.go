package daemon

// A recovery cannot be undone, and there is no ledger in which to file a proposal. So each node keeps the first
// operator's word in its memory, until a second gives the same. Nothing is signed, so nothing can be used again.

import (
	"crypto/x509"
	"reflect"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// recoveryProposalLife is short, since the word is about one outage.
const recoveryProposalLife = 24 * time.Hour

type recoveryProposal struct {
	word api.Recovery
	by   *x509.Certificate
	at   time.Time
	// log is where the node's ledger had stopped. If it has moved since, this is another outage.
	log *api.LogEnd
}

// recoveryProposals has each operator's last word, by name.
type recoveryProposals map[string]recoveryProposal

// approver notes an operator's word, and names another who has given the same and is still admitted.
func (all *recoveryProposals) approver(
	operator string, p recoveryProposal, admit func(*x509.Certificate) error,
) (string, error) {
	for name, theirs := range *all {
		stands := p.at.Sub(theirs.at) <= recoveryProposalLife && reflect.DeepEqual(theirs.log, p.log)
		if name != operator && stands && theirs.word.IsSame(p.word) && admit(theirs.by) == nil {
			return name, nil
		}
	}
	if *all == nil {
		*all = recoveryProposals{}
	}
	(*all)[operator] = p
	refused := refusal.New(refusal.Forbidden, "to %s cannot be undone, so it takes two operators", p.word.Subject())
	refused.NeedsApproval = true
	return "", refused
}
