package voter

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// Disks from before a cluster grew know nothing of its new nodes, and so do not wait for them. But those nodes have
// no leader then, and keep calling the voters. So each call gives the caller's address, and a few voters that start
// the ledger again first leave time for such calls, and hold their logs against those of the callers.

// callerHeader has the address of the caller's peer port. Raft's calls have it too.
const callerHeader = "X-PeerURLs"

// callersTime covers one pass of followMembership in which some node is silent.
const callersTime = timing.ProbeTimeout + 2*timing.Retry

func (v *Voter) noteCaller(req *http.Request) {
	caller := Peer{Name: nameOf(req.TLS.PeerCertificates[0]), PeerURL: req.Header.Get(callerHeader)}
	if caller.Name != v.cfg.Self.Name && transport.IsAddress(caller.PeerURL) {
		v.known.introduce(caller)
	}
}

// unheardCallers returns the nodes that the last SurveyAll did not know of, once they have had time to call.
func (d *driver) unheardCallers(ctx context.Context) []Peer {
	if log := d.copy.Summary(); !log.IsSmall() || log.Last.Index <= recovery.Genesis.Index {
		return nil
	}
	clock.Sleep(ctx, time.Until(d.began.Add(callersTime)))
	return slices.DeleteFunc(d.known.others(nil), func(p Peer) bool { return slices.Contains(d.surveyed, p.Name) })
}
