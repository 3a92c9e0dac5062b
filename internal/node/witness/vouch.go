package witness

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const commitmentFile = "vouched"

// commitment is what this node has seen in the ledger and will not let it take back.
// It is kept on the disk, or a node that forges the ledger would only have to wait for
// this one to restart.
type commitment struct {
	// Statement is the only one that the node will sign for Round. The difference
	// between two sums of one round would be some banks' updates.
	Round     round.Number `json:"round"`
	Statement round.Hash   `json:"statement"`
	// ClosedAtMs is when it first saw Round closed and not published, by its own clock. No later round had opened.
	ClosedAtMs int64 `json:"closed_at_ms,omitempty"`
	// Published is the last round that it saw published, and had committed to or found two vouchers for.
	Published round.Number `json:"published,omitempty"`
	// PublishedAtMs is when it noted that, by its own clock.
	PublishedAtMs int64 `json:"published_at_ms,omitempty"`
	// Orders is the furthest that it has seen the chain of orders go.
	Orders round.Position `json:"orders"`
	// Resumed is the first round of the last restore among them. Only a later restore may replace them.
	Resumed round.Number `json:"resumed,omitempty"`
}

// vouching is used only by the loop in report.go, so it needs no lock. Other goroutines
// use only the last four fields.
type vouching struct {
	// wanted is the newest commitment, and durable the one on the disk. The node
	// signs nothing until they have the same statement.
	wanted, durable commitment
	// deniedAtStart is the last published round, if the ledger had gone back behind it when the node started.
	deniedAtStart round.Number
	// checked is the record of the closed round that passed every check.
	checked *round.Round
	basis   round.Hash // of that round
	lists   api.Lists  // of that round
	// prepared is the last statement whose links have been checked, and whose drafts are on the disk.
	prepared round.Hash
	// hasAllOrders is set once the loop has a state that lacks none which another node has shown.
	hasAllOrders bool
	// isCleared is set while no other node has said anything against that round.
	isCleared bool
	// isAsking is set until they have all answered.
	isAsking bool
	voucher  record.Voucher
	signedBy *x509.Certificate // of the voucher

	awaitsWitnesses atomic.Bool
	objection       atomic.Pointer[error]
	seen            atomic.Pointer[commitment] // a copy of wanted
	provenPublished atomic.Uint64              // see provePublished
}

func (w *Service) loadCommitment() {
	v := &w.vouching
	v.durable, _ = w.notes.commitment.Read()
	v.wanted = v.durable
	v.seen.Store(new(v.wanted))
}

// extendCommitment checks the ledger against the node's commitment, and extends that to the
// newest order and the closed round. It fails only if the disk does, or has.
func (w *Service) extendCommitment(ctx context.Context, state *rules.State) error {
	v := &w.vouching
	if w.isInDoubt() {
		return errInDoubt
	}
	w.memory.tidy(state, v.durable.Round)
	w.memory.observe(state, state.Rounds[state.Latest])
	w.memory.observe(state, state.Current())
	w.recheckWithNewOrders(state)
	objection := v.examine(state, time.Now().Add(-w.View.Ledger.Staleness()), &w.memory)
	v.seen.Store(new(v.wanted))
	v.isCleared, v.isAsking = false, false
	var draftErr error
	var awaitsWitnesses bool
	if v.checked != nil {
		err := w.checkWithOthers(ctx, state)
		if v.prepared != v.wanted.Statement && len(v.checked.ShardsOf(w.self)) > 0 {
			if wrong := w.checkLinks(ctx, state, v.checked); wrong != nil {
				err = wrong
			} else if draftErr = w.saveDrafts(ctx, state, v.checked); draftErr == nil {
				v.prepared = v.wanted.Statement
			}
		}
		v.isCleared, v.isAsking = err == nil, errors.Is(err, errStillAsking)
		awaitsWitnesses = errors.Is(err, errAwaitsWitnesses)
		if !v.isAsking && !awaitsWitnesses && !errors.Is(err, errLeaving) {
			objection = err
		}
	}
	v.awaitsWitnesses.Store(awaitsWitnesses)
	if before := v.objection.Swap(&objection); objection != nil && (before == nil || *before == nil) {
		w.Log.Error("refusing to vouch", "error", objection)
	}
	var err error
	if v.wanted != v.durable {
		err = w.notes.commitment.Write(v.wanted)
	}
	if err == nil {
		v.durable = v.wanted
	}
	w.noteClearance(state, objection)
	return errors.Join(err, draftErr, w.saveMemory(ctx), w.saveAcquaintances())
}

// saveDrafts keeps what a forged retirement would delete. With several groups, their own replicas keep the signatures.
func (w *Service) saveDrafts(ctx context.Context, state *rules.State, r *round.Round) error {
	var g errgroup.Group
	if r.Key.Holders != nil && r.ResultReplicas[0].Has(w.self) { // Two of these will vouch, and one of those is honest.
		g.Go(func() error { w.Holders.LodgeSums(ctx, r); return nil })
	}
	g.Go(func() error { return w.Blobs.DraftManifest(state, r) })
	if len(r.Groups) == 1 {
		g.Go(func() error { return w.Blobs.DraftConsents(state, round.GroupID{Round: r.Number}) })
	}
	return g.Wait()
}

// checkLinks refuses a round that names other earlier manifests than two nodes have vouched for. A round takes its
// links from the head, which any node can write. The record of the round before proves its manifest even if every copy
// is lost. Only a forger spoils that record, so the round then waits until the manifest is found.
func (w *Service) checkLinks(ctx context.Context, state *rules.State, r *round.Round) error {
	if r.Previous == 0 {
		return nil
	}
	m, err := state.BareManifest(r.Previous)
	if err != nil {
		m = w.lookForManifest(ctx, state, r.Previous)
	}
	if m == nil {
		return fmt.Errorf("round %d follows round %d, whose record proves no manifest, and no node shows one: %w",
			r.Number, r.Previous, err)
	}
	shortcuts := record.ShortcutsOf(r.Number, r.Previous, m.Links())
	if m.Hash() != r.PreviousManifest || !slices.Equal(r.Shortcuts, shortcuts) {
		return fmt.Errorf("round %d does not follow the manifest that round %d published", r.Number, r.Previous)
	}
	return nil
}

// lookForManifest returns nil unless it soon finds a manifest of round n that two nodes have vouched for.
func (w *Service) lookForManifest(ctx context.Context, state *rules.State, n round.Number) *record.Manifest {
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	found := make(chan *record.Manifest, 1)
	go func() { // the disk may hang
		if m, err := w.Blobs.VouchedManifest(ctx, state, n); err == nil {
			found <- m.Manifest
		}
		close(found)
	}()
	select {
	case m := <-found:
		return m
	case <-ctx.Done():
		return nil
	}
}

// examine returns what is wrong with the ledger, if anything.
func (v *vouching) examine(state *rules.State, viewedAt time.Time, mem *memory) error {
	if state.ResumedAt > v.wanted.Resumed {
		v.wanted.Orders, v.wanted.Resumed = state.Position(), state.ResumedAt
	}
	if err := checkOrdersRemain(state, v.wanted.Orders); err != nil {
		v.checked = nil
		return err
	}
	v.wanted.Orders = state.Position()
	published := round.Number(v.provenPublished.Load())
	if state.Latest == v.wanted.Round {
		published = max(published, state.Latest)
	}
	if published > v.wanted.Published {
		v.wanted.Published, v.wanted.PublishedAtMs = published, time.Now().UnixMilli()
	}
	r := state.Current()
	if state.Unreadable != nil {
		v.checked = nil
		return state.Unreadable
	}
	if r == v.checked {
		return nil
	}
	v.checked = nil
	if r == nil {
		return nil
	}
	if state.Stage(r) < rules.AwaitingResults {
		return state.CheckRound(r)
	}
	statement, err := state.CheckedStatement(r)
	if err != nil {
		return fmt.Errorf("round %d: %w", r.Number, err)
	}
	if r.Number < v.wanted.Round || r.Number == v.wanted.Round && statement != v.wanted.Statement {
		return fmt.Errorf("the ledger has changed round %d since it closed", r.Number)
	}
	if err := checkBeliefs(state, r.Number, v.wanted.Published); err != nil {
		return err
	}
	if state.IsFarBeyond(r.Number, v.wanted.Published) {
		return fmt.Errorf("round %d is far beyond the last that this node knows to have published", r.Number)
	}
	if err := mem.of(r.Number).Check(state, r); err != nil {
		return err
	}
	if err := checkNoneSkipped(state, r); err != nil {
		return err
	}
	if err := v.checkKeepsPublished(state, r); err != nil {
		return err
	}
	if err := v.wanted.checkNotBackdated(state, r); err != nil {
		return err
	}
	if r.Number > v.wanted.Round {
		v.voucher = record.Voucher{}
		v.wanted.ClosedAtMs = viewedAt.UnixMilli()
	}
	v.wanted.Round, v.wanted.Statement, v.checked, v.basis = r.Number, statement, r, state.Basis(r)
	v.lists = decide.ListsOf(state, r)
	return nil
}

// checkNoneSkipped refuses a round unless an operator has given up all those between it and the one that it follows.
// Any other of them may have published, and a forger would then have two histories.
func checkNoneSkipped(state *rules.State, r *round.Round) error {
	if n := state.FirstNotGivenUp(r.Previous+1, r.Number); n < r.Number {
		return fmt.Errorf("round %d passes over round %d, which no operator has given up", r.Number, n)
	}
	return nil
}

// checkKeepsPublished refuses a round that passes over one which this node saw published. An operator may give that
// up once the ledger has lost it, but a forger must not do so with an order that it has kept back.
func (v *vouching) checkKeepsPublished(state *rules.State, r *round.Round) error {
	n := v.wanted.Published
	if r.Previous >= n || r.Number <= n || n < state.ResumedAt {
		return nil
	}
	acceptsLoss := func(signed *policy.SignedOrder) bool {
		o := signed.Peek()
		return o.Abandon != nil && o.Abandon.Round >= n && o.Time.UnixMilli() > v.wanted.PublishedAtMs
	}
	if n == v.deniedAtStart && slices.ContainsFunc(state.Orders, acceptsLoss) {
		return nil
	}
	return fmt.Errorf("round %d passes over round %d, which this node saw published", r.Number, n)
}

// provePublished is for a node that was slow or away, and whose view passed over the close of the latest
// round. That it published counts only with two vouchers, and to find those may take a call to another node.
func (w *Service) provePublished(ctx context.Context) {
	for ctx.Err() == nil {
		state, headChanged := w.View.Head()
		if seen := w.vouching.seen.Load(); state.Latest > max(seen.Round, seen.Published) {
			if _, err := w.Blobs.Manifest(ctx, state, state.Latest); err == nil {
				w.vouching.provenPublished.Store(uint64(state.Latest))
				w.Blobs.Stored.Raise() // so that it is noted on the disk
			}
		}
		clock.Await(ctx, headChanged, nil, timing.Idle)
	}
}

func checkOrdersRemain(state *rules.State, seen round.Position) error {
	if state.Extends(seen) {
		return nil
	}
	return fmt.Errorf("order %d, which this node has seen, is gone from the ledger", seen.Count)
}

// KeyForUploads is the state's, but names no replaced key for a round that this node has seen closed.
// A node that forges the ledger can open that round again.
func (w *Service) KeyForUploads(state *rules.State, n round.Number) round.KeyID {
	key := state.KeyForUploads(n)
	mayBeClosed := n <= w.vouching.seen.Load().Round || w.isInDoubt()
	if mayBeClosed && key != state.BaseKeyIn(^round.Number(0)) {
		return round.KeyID{}
	}
	return key
}

// checkBeliefs holds round n's claims against this node's own memory, since a node that forges
// the ledger can take a published round out of the chain. Only a restore may do that.
func checkBeliefs(state *rules.State, n, published round.Number) error {
	if published >= n || published < state.ResumedAt {
		return nil
	}
	for _, receipt := range state.ReceiptsInView(n) {
		if receipt.CheckFollows(n, published, state.Reverts.Between(published, n).To) != nil {
			return fmt.Errorf("%s believes that round %d did not publish, and this node saw that it did",
				receipt.Bank, published)
		}
	}
	return nil
}

// vouch signs a report, if it is about the closed round that the node has committed to.
func (w *Service) vouch(report *rules.Report) {
	v := &w.vouching
	if v.checked == nil || v.checked.Number != report.Round || !v.isCleared ||
		v.durable.Statement != v.wanted.Statement || v.prepared != v.wanted.Statement || len(report.Results) == 0 {
		return
	}
	// A node that forges the ledger can make this one copy a result, or add up another list.
	for index, result := range report.Results {
		if !w.Blobs.IsMadeFrom(blobs.Shard{Round: report.Round, Index: index}, result, v.basis) {
			return
		}
	}
	// A renewal keeps the serial number, and the voucher must not lapse with the old certificate.
	if cert := w.Signer.Certificate(); !cert.Equal(v.signedBy) || !maps.Equal(v.voucher.Results, report.Results) {
		voucher, err := record.Vouch(w.Signer, v.durable.Statement, report.Results)
		if err != nil {
			w.Log.Error("cannot sign a report", "error", err)
			return
		}
		v.voucher, v.signedBy = voucher, cert
	}
	report.Signature = v.voucher.Signature
}

// Objection returns why this node will not vouch for the current round, or nil.
func (w *Service) Objection() error {
	if err := w.vouching.objection.Load(); err != nil && *err != nil {
		return *err
	}
	return cmp.Or(w.checkNotReopened(), w.checkPending())
}

// checkPending names a forged entry that holds up its round. No replica takes one, so it is never saved.
// Signatures are dear, so this looks beyond the first pending entry only once the round would close.
func (w *Service) checkPending() error {
	state, _ := w.View.State()
	r := state.Current()
	if r == nil {
		return nil
	}
	pending := state.Pending(r)
	if !r.IsClosing && state.ReceiptCount(r) < state.Reachable(r) {
		pending = pending[:min(len(pending), 1)]
	}
	for _, entry := range pending {
		if err := state.CheckReceipt(r, entry); err != nil {
			return fmt.Errorf("round %d: a receipt in the ledger is forged: %w", r.Number, err)
		}
	}
	return nil
}
