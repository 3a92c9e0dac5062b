package witness

import (
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	acquaintancesFile = "acquaintances"
	maxURLBytes       = 512
)

// acquaintance is a node that this one has heard from. A forger can take it off the ledger's list, but not off this.
type acquaintance struct {
	// URL is the node's own word.
	URL string `json:"url"`
	// Orders is how many there were when it was last heard.
	Orders int `json:"orders"`
	// By is the certificate that it last spoke under.
	By identity.Identity `json:"by,omitzero"`
	// IsLost is as in decide.Peer.
	IsLost bool `json:"lost,omitempty"`
	// IsUnmet is set if only the kit names it, and it was lost before it had spoken.
	IsUnmet bool `json:"unmet,omitempty"`
	// IsLeftBehind is set if a restore seems to have left it behind. It is then greeted, but no round waits for it.
	IsLeftBehind bool `json:"left_behind,omitempty"`
}

func (w *Service) recallAcquaintances() {
	known, _ := w.notes.acquaintances.Read()
	in := &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.Copy(in.known, known)
	in.saved = known
	for name, met := range known {
		if met.IsLeftBehind {
			in.missed[name] = true
			in.hasMissed.Raise()
		}
	}
}

// saveAcquaintances is called only by the loop in report.go.
func (w *Service) saveAcquaintances() error {
	in := &w.inquiries
	in.mu.Lock()
	known, isSaved := maps.Clone(in.known), maps.Equal(in.known, in.saved)
	in.mu.Unlock()
	if isSaved {
		return nil
	}
	if err := w.notes.acquaintances.Write(known); err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.saved = known
	return nil
}

// inheritAcquaintances keeps a forger from hiding, in a model that has just been added, nodes that the first has met.
func (w *Service) inheritAcquaintances() {
	first, in := &w.handovers.first.inquiries, &w.inquiries
	if first == in {
		return
	}
	first.mu.Lock()
	inherited := maps.Clone(first.known)
	first.mu.Unlock()
	in.mu.Lock()
	defer in.mu.Unlock()
	for name, met := range inherited {
		if own, isKnown := in.known[name]; !isKnown || own.Orders < met.Orders || own.IsUnmet {
			in.known[name] = met
		}
	}
}

func (w *Service) isRevoked(name round.NodeName) bool {
	return w.View.FirstState().Revoked.Has(round.RevocationOfNode(name))
}

// isBarred reports whether the certificate that a node last spoke under is revoked.
// Until it speaks under another, it is like a node that has never run.
func (w *Service) isBarred(name round.NodeName) bool {
	revoked, in := w.View.FirstState().Revoked, &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	return revoked.Bars(in.known[name].By)
}

// toAsk returns the other nodes, each at the ledger's address and at the one that it gave itself.
// Only an operator's order makes this node forget one.
func (w *Service) toAsk() []round.Node { return w.others(false) }

// others can add the nodes that are greeted, but for which no round waits: those that a restore
// seems to have left behind, and those that only the kit leads to, since a forger may hide them from the start.
func (w *Service) others(evenDoubtful bool) []round.Node {
	w.inheritAcquaintances()
	state, in := w.View.FirstState(), &w.inquiries
	nodes := slices.Clone(state.Nodes[:min(len(state.Nodes), api.MaxNodes)])
	listed := map[round.NodeName]string{}
	for _, node := range nodes {
		listed[node.Name] = node.PeerURL
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(in.known)) {
		met := in.known[name]
		url, isListed := listed[name]
		if isHidden := !isListed || url != met.URL; isHidden && !met.IsUnmet && (isListed || evenDoubtful || !met.IsLeftBehind) {
			nodes = append(nodes, round.Node{Name: name, PeerURL: met.URL})
		}
	}
	for _, node := range w.Orders.KitNodes {
		met, isKnown := in.known[node.Name]
		isMet := isKnown && !met.IsUnmet
		url, isListed := listed[node.Name]
		if isHidden := !isListed || url != node.PeerURL; evenDoubtful && isHidden && !isMet {
			nodes = append(nodes, node)
		}
	}
	return slices.DeleteFunc(nodes, func(n round.Node) bool { return n.Name == w.self || w.isRevoked(n.Name) })
}

// lastResume is the number of the last order that confirms a restore or an override, or 0.
func lastResume(state *rules.State) int {
	if state.ResumedAt == 0 {
		return 0
	}
	for _, signed := range slices.Backward(state.Notices) {
		if o := signed.Peek(); o.Resume {
			return int(o.Sequence())
		}
	}
	return 0
}

// roll lists the other nodes that count, with the answers of some of them to one question.
func (w *Service) roll(asked []round.Node, answers []*api.Testimony) decide.Roll {
	w.inheritAcquaintances()
	state, in, roll := w.View.FirstState(), &w.inquiries, decide.Roll{}
	silentSince := map[round.NodeName]int{} // so many orders
	losses := w.saidLosses()
	in.mu.Lock()
	for _, name := range slices.AppendSeq(w.Orders.KitNames(), maps.Keys(in.known)) {
		if name == w.self || state.Revoked.Has(round.RevocationOfNode(name)) {
			continue
		}
		met := in.known[name]
		isInTransit := met.IsUnmet || state.Revoked.Bars(met.By) || state.DrainOrder(name) != 0
		isAnswering, wasAsked := in.answering[name]
		roll[name] = decide.Peer{
			IsLost: met.IsLost, HasLost: losses[name].of, IsInTransit: isInTransit, IsSilent: wasAsked && !isAnswering,
		}
		if !isAnswering {
			silentSince[name] = met.Orders
		}
	}
	in.mu.Unlock()
	if len(silentSince) > 0 {
		awaitsResume, resume := w.restoredAt() > state.ResumedAt, lastResume(state)
		if w.notes.acquaintances.IsInDoubt() {
			resume = 0 // It has forgotten whom it has heard since then.
		}
		for name, orders := range silentSince {
			peer := roll[name]
			peer.IsGone = awaitsResume || orders < resume
			roll[name] = peer
		}
	}
	for i, answer := range answers {
		if peer, counts := roll[asked[i].Name]; counts && answer != nil {
			roll[asked[i].Name] = peer.Answering(answer.IsInDoubt)
		}
	}
	return roll
}

// noteLoss marks the silent nodes as lost, if the answers to one question show that. One that has spoken since
// the question was put has come back.
func (w *Service) noteLoss(asked []round.Node, answers []*api.Testimony, wordsBefore uint64) {
	all, roll, in := w.roll(asked, answers), decide.Roll{}, &w.inquiries
	// It is no loss if a revocation has silenced a node, and a forger may be keeping that from this one.
	revoked := w.View.FirstState().Revoked
	showsOrder := func(a *api.Testimony) bool { return a != nil && a.NextOrder != nil }
	if slices.ContainsFunc(answers, showsOrder) || w.handovers.first.lacksToldOrder() {
		return
	}
	defer w.spreadLoss()
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, node := range asked {
		if peer, counts := all[node.Name]; counts && !revoked.Bars(in.known[node.Name].By) {
			roll[node.Name] = peer
		}
	}
	if !roll.ShowsLoss() {
		return
	}
	for name, peer := range roll {
		if met, isMet := in.known[name]; !peer.HasAnswered && !met.IsLost && in.lastWord[name] <= wordsBefore {
			met.IsLost, met.IsUnmet = true, !isMet
			in.known[name] = met
			w.Blobs.Stored.Raise() // so that it is noted on the disk
		}
	}
}

// noteReturns clears the marks that hear has left on draining nodes, once they have given their last deposition.
// Any other answer comes from one that has a damaged note or has just been told of its drain, and confirms no receipt.
func (w *Service) noteReturns(asked []round.Node) {
	first, in, saved := w.View.FirstState(), &w.inquiries, *w.depositions.saved.Load()
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, node := range asked {
		met, drain := in.known[node.Name], first.DrainOrder(node.Name)
		if met.IsLost && drain != 0 && saved[node.Name].DrainOrder == drain {
			met.IsLost = false
			in.known[node.Name] = met
			w.Blobs.Stored.Raise() // so that it is noted on the disk
		}
	}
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

// Partner, if there is one, is the only node whose confirmation of a receipt is enough together with this one's.
// The liar may be silent to this node, and still answer the bank.
func (w *Service) Partner() round.NodeName { return w.roll(nil, nil).Partner() }

// WitnessesAndPartner gives both as they were at one moment.
func (w *Service) WitnessesAndPartner() (int, round.NodeName) {
	roll := w.roll(nil, nil)
	return roll.Witnesses(), roll.Partner()
}
