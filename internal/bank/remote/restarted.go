package remote

import (
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A witness may confirm a receipt, lose its disk, and ask another what it has missed before that one has the receipt.
// The other has then heard the new process. So a confirmation counts beside another's only if that names the same
// process, or if it was asked for after the other had come.

// witnessed is what one process of a node has said. Its times count the confirmations that had come before.
type witnessed struct {
	starts                   api.Starts
	firstAnswered, lastAsked int64
	// These are as in its last receipt.
	witnesses int
	partner   round.NodeName
}

// agree takes a node's confirmation, and drops those that may have been forgotten since. It returns their nodes.
func (x *confirmation) agree(from round.NodeName, receipt *api.Receipt, askedAt int64) (dropped []round.NodeName) {
	x.agreed[from], x.signatures[from] = receipt.Witnesses, receipt.Signature
	said, isKnown := x.said[from]
	if !isKnown || said.starts.Own() != receipt.Starts.Own() {
		said = witnessed{starts: receipt.Starts, firstAnswered: x.confirmations.Load()}
	}
	said.lastAsked, said.witnesses, said.partner = askedAt, receipt.Witnesses, receipt.Partner
	x.said[from] = said
	x.confirmations.Add(1)
	names := x.agreed.names()
	for _, name := range names {
		for _, other := range names {
			its, theirs := x.said[name], x.said[other]
			if its.lastAsked <= theirs.firstAnswered && theirs.starts.Lacks(its.starts) {
				delete(x.agreed, name)
				dropped = append(dropped, name)
				break
			}
		}
	}
	for name := range x.agreed {
		x.agreed.heed(name, x.said[name].witnesses, x.said[name].partner)
	}
	return dropped
}
