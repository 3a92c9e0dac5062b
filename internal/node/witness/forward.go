package witness

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A report takes a round trip and a half to pass through the ledger. So a node also sends its voucher straight to
// the one that will publish. The voucher is signed, and the head guards the incarnation.

// forwarded has the last report that each node has sent here, this one included.
type forwarded struct {
	mu      sync.Mutex
	reports map[round.NodeName]*rules.Report
	arrived clock.Signal
}

// Forwarded returns the reports that may still be on their way through the ledger.
func (w *Service) Forwarded() []*rules.Report {
	w.forwarded.mu.Lock()
	defer w.forwarded.mu.Unlock()
	return slices.Collect(maps.Values(w.forwarded.reports))
}

// ReportForwarded is raised when Forwarded has more.
func (w *Service) ReportForwarded() clock.Signal { return w.forwarded.arrived }

func (w *Service) takeForwarded(from round.NodeName, v *api.Vouched) {
	w.forwarded.mu.Lock()
	defer w.forwarded.mu.Unlock()
	w.forwarded.reports[from] = &rules.Report{
		Round: v.Round, Node: from, Incarnation: v.Incarnation, Results: v.Results, Signature: v.Signature,
		Revision: v.Replaces,
	}
	w.forwarded.arrived.Raise()
}

// forward does not wait.
func (w *Service) forward(ctx context.Context, state *rules.State, r *rules.Report) {
	publisher, isKnown := w.publisher(state)
	if r.Signature.Value == nil || !isKnown {
		return
	}
	v := &api.Vouched{
		Round: r.Round, Incarnation: r.Incarnation, Results: r.Results, Signature: r.Signature, Replaces: r.Revision,
	}
	if publisher.Name == w.self {
		w.takeForwarded(w.self, v)
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
		defer cancel()
		_, _ = w.Peers.Testimony(ctx, publisher, &api.Inquiry{Word: w.ownWord(), Vouched: v}) // The ledger gets it too.
	}()
}

// publisher returns the node that has the first turn at the cluster's steps.
// It names none in a large cluster, where few signers have a connection to that node.
func (w *Service) publisher(state *rules.State) (round.Node, bool) {
	if len(state.Nodes) > mostAskedByAll {
		return round.Node{}, false
	}
	if w.Leader != nil {
		if leader, isKnown := state.Node(w.Leader()); isKnown {
			return leader, true
		}
	}
	for _, node := range state.Nodes {
		if !node.IsShunned() {
			return node, true
		}
	}
	return round.Node{}, false
}
