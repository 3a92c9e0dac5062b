package voter

import "github.com/sealedsum/sealedsum/internal/node/voter/recovery"

// Report is what the node would tell a peer of its log, with the nodes that it knows of. It is for an operator.
func (v *Voter) Report() recovery.Report {
	r := v.idleReport()
	if s := v.running(); s != nil && (s.syncs.hung() || s.describe(&r, true) != nil) {
		r.Log = nil
	}
	r.Candidates, r.Nodes = v.candidates(r.Log), v.knownNodes()
	return r
}
