package witness

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node stops if its ledger fails or goes back, and a forger can bring that about. The others would then pass it
// over as dead. So it first stops signing, and hands them all that it could be asked. They keep that on their disks,
// and go by it for as long as it is silent. They answer with the same, since it may miss their own handovers.

const (
	handoversFile = "handovers"
	// handOverWithin is how long a node stays for one that has stopped in the same way, and should soon be back.
	handOverWithin = 30 * time.Second
	// maxHandoverBytes is the most that an answer can carry. A liar's would grow many times as it is written out.
	maxHandoverBytes = 4 << 20
)

var errLeaving = errors.New("this node is stopping, and signs nothing more")

// handovers are shared by a machine's models. The first model's passes them, since it is always served.
type handovers struct {
	first     *Service
	note      durable.Note[map[round.NodeName]exchange]
	isLeaving atomic.Bool
	writing   chan struct{} // is full while the note is being written
	taking    sync.Map      // has each node whose handover is being taken

	mu     sync.Mutex
	models []*Service // those that have read their notes
	with   map[round.NodeName]exchange
}

// exchange is the last handover with one node.
type exchange struct {
	Theirs api.Handover `json:"theirs"`
	// Relearnt is what it gave when this node's notes were damaged. That stands in for this node's own memory,
	// so it counts even while the other answers, and no later handover replaces it.
	Relearnt api.Handover `json:"relearnt,omitempty"`
	// By is the certificate that it came under. It counts for nothing once that is revoked.
	By identity.Identity `json:"by"`
	// Ours is the hash of what that node was given. It is zero if this one has only asked, after damage to its notes.
	Ours round.Hash `json:"ours"`
}

func (w *Service) recallHandovers() {
	h, with := w.handovers, map[round.NodeName]exchange{}
	if w == h.first {
		with, _ = h.note.Read()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.Copy(h.with, with)
	h.models = append(h.models, w)
}

// own returns what this node has to hand over, and its hash.
func (h *handovers) own() (api.Handover, round.Hash) {
	h.mu.Lock()
	models := h.models
	h.mu.Unlock()
	all := api.Handover{}
	for _, w := range models {
		seen := api.Seen{Commitment: w.ownWord().Commitment, Receipts: map[round.Number]map[round.Bank]round.Hash{}}
		state, _ := w.View.State()
		seen.Orders, seen.ResumedAt = uint64(len(state.Orders)), state.ResumedAt
		seen.Chain, seen.SinceRestore = state.Position(), w.View.Ledger.SinceRestore.Load()
		seen.DrainOrder = w.View.FirstState().DrainOrder(w.self) // Witness notes a receipt, and then looks at this.
		w.memory.mu.Lock()
		seen.Over = w.memory.Over
		for n, r := range w.memory.Rounds {
			if n >= seen.Commitment.Round && len(r.Receipts) > 0 {
				seen.Receipts[n] = maps.Clone(r.Receipts)
			}
		}
		w.memory.mu.Unlock()
		all[w.modelID()] = seen
	}
	encoded, _ := json.Marshal(all) // numbers, names and hashes always encode
	return all, round.HashOf(encoded)
}

func (w *Service) modelID() string {
	state, _ := w.View.State()
	return state.Genesis.String()
}

// add takes a node's handover into memory. ours is the hash of what it was given, or zero if this
// node has only asked, after damage to its notes.
func (h *handovers) add(from round.NodeName, theirs api.Handover, by identity.Identity, ours round.Hash) error {
	if isTooLarge(theirs) {
		return errors.New("the handover is too large")
	}
	revoked := h.first.View.FirstState().Revoked
	h.mu.Lock()
	defer h.mu.Unlock()
	if revoked.Bars(h.with[from].By) {
		delete(h.with, from)
	}
	last := h.with[from]
	e := exchange{Theirs: api.Handover{}, By: by, Ours: cmp.Or(ours, last.Ours)}
	maps.Copy(e.Theirs, theirs)
	// A node that stops again at once may not have started its added models.
	for model, seen := range last.Theirs {
		if _, isNew := e.Theirs[model]; !isNew && len(e.Theirs) <= policy.MaxAddedModels {
			e.Theirs[model] = seen
		}
	}
	if last.By == by {
		e.Relearnt = last.Relearnt
	}
	if ours == (round.Hash{}) {
		e.Relearnt = withLaterCommitments(e.Theirs, e.Relearnt)
	}
	h.with[from] = e
	return nil
}

func isTooLarge(h api.Handover) bool {
	encoded, _ := json.Marshal(h)
	return len(encoded) > maxHandoverBytes
}

// withLaterCommitments is needed since each model asks by itself, and is told only of its own vouchers.
func withLaterCommitments(newer, older api.Handover) api.Handover {
	both := maps.Clone(newer)
	for model, seen := range both {
		if before := older[model].Commitment; before.Round > seen.Commitment.Round {
			seen.Commitment = before
			both[model] = seen
		}
	}
	return both
}

// save returns nil once all that was added is on the disk.
func (h *handovers) save() error {
	h.writing <- struct{}{}
	defer func() { <-h.writing }()
	h.mu.Lock()
	with := maps.Clone(h.with)
	h.mu.Unlock()
	return h.note.Write(with)
}

// takeHandover answers a node that is about to stop.
func (w *Service) takeHandover(from round.NodeName, q *api.Inquiry) (*api.Testimony, error) {
	if !w.handovers.first.hasRecalled() { // The note would be written without the handovers that it has.
		return nil, refusal.New(refusal.Unavailable, "%s is starting; try again", w.self)
	}
	// A liar's would otherwise fill the queue for the disk, and an honest one would come too late.
	if _, isBusy := w.handovers.taking.LoadOrStore(from, true); isBusy {
		return nil, refusal.New(refusal.Overloaded, "%s is still taking your last handover; try again", w.self)
	}
	defer w.handovers.taking.Delete(from)
	own, hash := w.handovers.own()
	if w.handovers.add(from, q.Handover, q.Commitment.By, hash) != nil || w.handovers.save() != nil {
		return nil, refusal.New(refusal.Unavailable, "%s cannot note the handover on its disk", w.self)
	}
	return &api.Testimony{Word: w.ownWord(), Handover: own}, nil
}

// IsLeaving reports whether HandOver has begun. The node can then say nothing of how the rounds stand.
func (w *Service) IsLeaving() bool { return w.handovers.isLeaving.Load() }

// HandOver is for the first model's service, when the node must stop because of its ledger. The node signs
// nothing afterwards and serves no bank, but should go on answering other nodes until this returns.
func (w *Service) HandOver(ctx context.Context) {
	h := w.handovers
	// Whoever signs first notes what, and then looks at this. With the other order here, one sees the other.
	h.isLeaving.Store(true)
	h.mu.Lock()
	for _, model := range h.models { // Its view may be of a history that has been lost.
		model.View.NoteBehind(func(*rules.State) error { return errLeaving })
	}
	h.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, handOverWithin)
	defer cancel()
	select {
	case <-w.recalled:
	case <-time.After(timing.ProbeTimeout):
		return // it has signed nothing since its start
	}
	defer h.saveHeard(ctx)
	own, hash := h.own()
	question := &api.Inquiry{Word: w.ownWord(), Handover: own}
	for nodes := w.toAsk(); ; {
		answers := peers.Survey(ctx, nodes, timing.ProbeTimeout,
			func(ctx context.Context, node round.Node) (*api.Testimony, error) {
				return w.Peers.Testimony(ctx, node, question)
			})
		for i, answer := range answers {
			if answer == nil || len(answer.Handover) == 0 {
				continue
			}
			if h.add(nodes[i].Name, answer.Handover, answer.Commitment.By, hash) == nil {
				_ = h.save() // If this node's own disk fails, it is no longer a forger alone that keeps it away.
			}
		}
		// A silent node that has never been in a handover was not stopped by its ledger, and may be dead.
		revoked := w.View.FirstState().Revoked
		h.mu.Lock()
		nodes = slices.DeleteFunc(nodes, func(node round.Node) bool {
			last := h.with[node.Name]
			return last.Ours == round.Hash{} || last.Ours == hash || revoked.Bars(last.By)
		})
		h.mu.Unlock()
		if len(nodes) == 0 || !clock.Sleep(ctx, timing.Retry) {
			return
		}
	}
}

// HandOverEarly is for the first model's service, when an operator is about to revoke this node. The others will
// no longer ask it, and the next revocation may be that of a receipt's other honest witness.
func (w *Service) HandOverEarly(ctx context.Context) {
	if !w.hasRecalled() || !w.mayBeLarge(w.turnover()) {
		return
	}
	own, _ := w.handovers.own()
	w.poll(ctx, w.toAsk(), &api.Inquiry{Word: w.ownWord(), Handover: own})
}

// saveHeard keeps a liar that stops nodes from making them forget what they have just heard. The disk may hang.
func (h *handovers) saveHeard(ctx context.Context) {
	h.mu.Lock()
	models := h.models
	h.mu.Unlock()
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		for _, w := range models {
			_ = w.saveHeard(false) // as for a handover
		}
	}()
	clock.Await(context.WithoutCancel(ctx), saved, nil, timing.ProbeTimeout)
}

// handedOver returns what each node has last handed over of this model.
func (w *Service) handedOver() map[round.NodeName]api.Seen {
	return w.fromEach(func(e exchange) api.Handover { return e.Theirs })
}

// lastHandover is handedOver for one node, even if that has been revoked.
func (w *Service) lastHandover(name round.NodeName) api.Seen {
	h, model := w.handovers, w.modelID()
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.with[name].Theirs[model]
}

// relearnt returns what each node has told this one of this model, after damage to its notes.
func (w *Service) relearnt() map[round.NodeName]api.Seen {
	return w.fromEach(func(e exchange) api.Handover { return e.Relearnt })
}

func (w *Service) fromEach(part func(exchange) api.Handover) map[round.NodeName]api.Seen {
	h, model, all := w.handovers, w.modelID(), map[round.NodeName]api.Seen{}
	revoked := w.View.FirstState().Revoked
	h.mu.Lock()
	defer h.mu.Unlock()
	for name, e := range h.with {
		isRevoked := revoked.Bars(e.By) || revoked.Has(round.RevocationOfNode(name))
		if seen, isKnown := part(e)[model]; isKnown && !isRevoked {
			all[name] = seen
		}
	}
	return all
}
