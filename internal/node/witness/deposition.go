package witness

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node cannot tell whether its disk is an old one. So after each start it collects what the others have witnessed,
// which includes all that it may have witnessed with them, and passes that on as their word. It does the same
// when a node leaves (departure.go). A cluster of three has no second honest witness to learn from.

const (
	depositionsFile = "depositions"
	// drainPatience is how long a drain waits for a node that answers, but has not heard of it or has a damaged note.
	drainPatience = 30 * time.Second
)

// deposition is what a node had witnessed when this one last collected that.
type deposition struct {
	api.Seen
	// By is the certificate that it came under.
	By identity.Identity `json:"by,omitzero"`
	// After names the revocations and drains that were known when it was asked.
	After []string `json:"after,omitempty"`
	// LeftFewBy is the revocation by which it left a cluster of fewer than five, if it has.
	LeftFewBy round.Revocation `json:"left_few_by,omitzero"`
}

type depositions struct {
	saved     atomic.Pointer[map[round.NodeName]deposition] // is never changed, only replaced
	due       clock.Signal
	areAllDue atomic.Bool
	// sinceStart has the nodes that have given one to this process. Only collectDepositions uses it.
	sinceStart map[round.NodeName]bool
	// These two are for noteLeavingFew.
	leftFew        map[round.NodeName]round.Revocation
	revokedAtStart round.Revocations
	// triedFor is the last drain about which it has asked, and tries is how often.
	triedFor, tries atomic.Uint64
	lastClose       atomic.Pointer[provenClose]
	// patienceEnds is set while only drainPatience holds a drain up. The inquiries' lock guards it.
	patienceEnds time.Time
	toldOfDrain  atomic.Pointer[toldOfDrain]
}

// toldOfDrain is another node's word that this one is draining, with the end of that node's orders.
type toldOfDrain struct {
	orders round.Position
	at     time.Time
}

// mayBeDraining believes that word only until this node has those orders, or has had the time to ask for them.
func (w *Service) mayBeDraining() bool {
	state, _ := w.View.State()
	told := w.depositions.toldOfDrain.Load()
	return told != nil && time.Since(told.at) < 2*greetAgainAfter && !state.Extends(told.orders)
}

// askAll is for a damaged note, and for a departure that another node tells of and the ledger does not show.
func (d *depositions) askAll() {
	d.areAllDue.Store(true)
	d.due.Raise()
}

func (d deposition) follows(causes []string) bool {
	return !slices.ContainsFunc(causes, func(cause string) bool { return !slices.Contains(d.After, cause) })
}

func (d deposition) isEmpty() bool { return len(d.Receipts) == 0 && len(d.After) == 0 }

// deposed returns the depositions that count.
func (w *Service) deposed(t turnover) map[round.NodeName]api.Seen {
	revoked, all := w.View.FirstState().Revoked, map[round.NodeName]api.Seen{}
	for name, d := range *w.depositions.saved.Load() {
		if isVoid := revoked.Bars(d.By) || w.isRevoked(name); !isVoid || t.left.IsHeeded(name) {
			all[name] = d.Seen
		}
	}
	return all
}

// hearsay returns what this node holds against some lists on the word of others.
func (w *Service) hearsay(state *rules.State, about api.Lists) map[round.NodeName]map[round.Bank]round.Hash {
	return decide.Hearsay(state, about, w.relearnt(), w.deposed(w.turnover()))
}

func (d *depositions) noteTry(drain uint64) {
	if d.triedFor.Load() != drain {
		d.tries.Store(0)
		d.triedFor.Store(drain)
	}
	d.tries.Add(1)
}

// IsCollecting reports whether a drain should wait until this node has heard the one that leaves, or has noted it
// as lost. If it went ahead, a round would have to wait for any third node that is silent.
func (w *Service) IsCollecting() bool {
	const enoughTries = 3
	if !w.mayBeLarge(w.turnover()) {
		return false
	}
	first, d, in := w.View.FirstState(), &w.depositions, &w.inquiries
	saved, nodes, roll := *d.saved.Load(), w.toAsk(), w.roll(nil, nil)
	var isAnyUnheard, isWitnessUnheard, isAnySilent bool
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, node := range nodes {
		name := node.Name
		peer, counts := roll[name]
		isStillLost := peer.IsLost && in.saved[name].IsLost && !in.answering[name]
		if saved[name].DrainOrder < first.DrainOrder(name) && !isStillLost {
			isAnyUnheard = true
			isWitnessUnheard = isWitnessUnheard || counts && !first.Revoked.Bars(in.known[name].By)
		}
		isAnySilent = isAnySilent || counts && !peer.IsGone && !in.answering[name]
	}
	if !isWitnessUnheard || isAnySilent {
		d.patienceEnds = time.Time{}
	} else if d.patienceEnds.IsZero() {
		d.patienceEnds = time.Now().Add(drainPatience)
	}
	if !isAnyUnheard {
		return false
	}
	d.due.Raise()      // An added model's head does not change with a drain.
	in.rollDue.Raise() // Only a question that two others answer shows a loss.
	hasTriedEnough := d.triedFor.Load() == first.LastDrain() && d.tries.Load() >= enoughTries
	return !hasTriedEnough || isWitnessUnheard && (isAnySilent || time.Now().Before(d.patienceEnds))
}

// collectDepositions asks each node after this one's start and after each drain or departure, until it answers.
func (w *Service) collectDepositions(ctx context.Context) {
	for ctx.Err() == nil {
		_, changed := w.View.Head()
		pause := timing.Idle
		if !w.collectOnce(ctx) {
			pause = timing.SlowRetry
		}
		clock.Await(ctx, changed, w.depositions.due, pause)
	}
}

// collectOnce reports whether nothing is left to do.
func (w *Service) collectOnce(ctx context.Context) (isIdle bool) {
	defer w.depositions.noteTry(w.View.FirstState().LastDrain())
	areAllDue := w.depositions.areAllDue.Swap(false)
	nodes, causes := w.dueToDepose(areAllDue)
	kept, hasChanged := w.depositionsToKeep()
	hasChanged = hasChanged || areAllDue
	var heard []round.NodeName
	if len(nodes) > 0 {
		question := &api.Inquiry{Word: w.ownWord(), Orders: w.Orders.End(), WantsHandover: true}
		for _, node := range nodes {
			if w.View.FirstState().DrainOrder(node.Name) != 0 {
				question.Draining = append(question.Draining, node.Name)
			}
		}
		answers := w.ask(ctx, nodes, question)
		defer w.noteReturns(nodes)
		for i, answer := range answers {
			if answer == nil || answer.IsInDoubt || isTooLarge(answer.Handover) {
				continue
			}
			heard = append(heard, nodes[i].Name)
			d := deposition{Seen: answer.Handover[w.modelID()], By: answer.Commitment.By, After: causes}
			if !d.isEmpty() {
				kept[nodes[i].Name], hasChanged = d, true
			}
		}
	}
	// What they have committed to takes the place of the word of those that have left.
	if w.noteLeavingFew(kept) || hasChanged {
		if w.saveHeard(false) != nil || w.notes.depositions.Write(kept) != nil {
			w.depositions.areAllDue.CompareAndSwap(false, areAllDue)
			return false
		}
		w.depositions.saved.Store(&kept)
		w.Blobs.Stored.Raise() // which wakes the loop that vouches
	}
	for _, name := range heard {
		w.depositions.sinceStart[name] = true
	}
	return len(heard) == len(nodes)
}

// widestRoll also counts the nodes that only the ledger lists. This one may meet them once it is too late to ask.
func (w *Service) widestRoll() decide.Roll {
	roll := w.roll(nil, nil)
	for _, node := range w.toAsk() {
		roll[node.Name] = decide.Peer{}
	}
	return roll
}

func (w *Service) mayBeLarge(t turnover) bool { return w.widestRoll().WasLarge(t.left) }

func (w *Service) mayHaveHadThreeWitnesses(t turnover) bool {
	roll := w.widestRoll()
	return roll.Witnesses() == round.MostWitnesses || roll.WasLarge(t.left)
}

// dueToDepose returns the nodes to ask, and the drains and revocations that their answers will follow.
func (w *Service) dueToDepose(areAllDue bool) (nodes []round.Node, causes []string) {
	first, t, saved := w.View.FirstState(), w.turnover(), *w.depositions.saved.Load()
	if !w.mayHaveHadThreeWitnesses(t) {
		return nil, nil
	}
	nodes, causes = w.toAsk(), t.causes
	for _, node := range nodes {
		if drain := first.DrainOrder(node.Name); drain != 0 {
			causes = append(causes, fmt.Sprint("order ", drain))
		}
	}
	if areAllDue {
		return nodes, causes
	}
	in := &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.DeleteFunc(nodes, func(node round.Node) bool {
		last := saved[node.Name]
		isDueForStart := in.answering[node.Name] && !w.depositions.sinceStart[node.Name]
		return !isDueForStart && last.follows(causes) && last.DrainOrder >= first.DrainOrder(node.Name)
	}), causes
}

// depositionsToKeep returns a copy without the receipts of the rounds that this node has forgotten.
func (w *Service) depositionsToKeep() (kept map[round.NodeName]deposition, hasChanged bool) {
	kept, over := map[round.NodeName]deposition{}, w.memory.of(0).Over
	for name, d := range *w.depositions.saved.Load() {
		rounds := len(d.Receipts)
		d.Receipts = maps.Clone(d.Receipts)
		maps.DeleteFunc(d.Receipts, func(n round.Number, _ map[round.Bank]round.Hash) bool { return n <= over })
		kept[name], hasChanged = d, hasChanged || len(d.Receipts) < rounds
	}
	return kept, hasChanged
}
