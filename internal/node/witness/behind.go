package witness

import (
	"context"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// noteIfBehind holds the ledger that a node finds at its start against its own store. The voters cannot
// tell if enough of their ledger folders are old, but the store may be newer than those.
func (w *Service) noteIfBehind(s *rules.State) {
	recalled := w.vouching.durable
	if s.CheckKeeps(recalled.Published) != nil {
		w.vouching.deniedAtStart = recalled.Published
	}
	w.memory.mu.Lock()
	for n, seen := range w.memory.Rounds { // A round can publish before a slow node has committed to it.
		if seen.Closed && len(seen.Receipts) > 0 {
			recalled.Round = max(recalled.Round, n)
		}
	}
	w.memory.mu.Unlock()
	if err := recalled.checkReached(s); err != nil {
		w.Log.Error("stopping the rounds", "error", err)
		w.View.NoteBehind(recalled.checkReached)
	}
	// A round that the ledger has as closed will publish just as it did before.
	if isNotClosed(s, recalled.Round) {
		w.lost = recalled.Round
	}
	w.lost = max(w.lost, w.memory.lastWithLostReceipt(s))
}

func isNotClosed(s *rules.State, n round.Number) bool {
	r := s.Rounds[n]
	return n > s.Newest || r != nil && r.Phase == round.Open
}

// lastWithLostReceipt returns the last round that could still close without a receipt that the node has seen, or 0.
func (mem *memory) lastWithLostReceipt(s *rules.State) (last round.Number) {
	mem.mu.Lock()
	defer mem.mu.Unlock()
	for n, seen := range mem.Rounds {
		if !isNotClosed(s, n) || n > s.Newest+1 { // A round further ahead counts only by its close.
			continue
		}
		for bank, digest := range seen.Receipts {
			receipt, isFollowed := s.ReceiptOf(n, bank)
			if n > s.Newest || isFollowed && (receipt == nil || receipt.Digest != digest) {
				last = max(last, n)
			}
		}
	}
	return last
}

// StopIfBehind returns once the other nodes are bound by what this one's store has shown. They
// may be enough to publish without it.
func (w *Service) StopIfBehind(ctx context.Context) {
	for w.lost != 0 && w.stopFor(ctx, w.lost, nil) != nil && clock.Sleep(ctx, timing.Retry) {
	}
}

func (w *Service) stopFor(ctx context.Context, n round.Number, cause *round.StopCause) error {
	change, err := w.View.Attempt(ctx, "stop the rounds", func(s *rules.State) (*rules.Change, error) {
		return s.StopFor(n, w.Signer, cause)
	})
	if change != nil {
		w.Log.Error("stopped the rounds on every node, because the ledger has lost writes", "round", n)
	}
	return err
}

// Examine stops the rounds if a bank's proof shows that the ledger has gone back. Its receipt is for round n,
// and may be one that this node has asked for.
func (w *Service) Examine(ctx context.Context, from round.Bank, n round.Number, proof *record.Proof) error {
	s, err := w.View.Fresh(ctx)
	if err != nil {
		return err
	}
	if w.Blobs.WantsReceipt(n) && proof.Entry.Bank == from && isConfirmed(s, n, proof) {
		return w.Blobs.TakeReceipt(ctx, s, n, proof, w.Holders)
	}
	m, err := record.ParseManifest(proof.Manifest)
	if err == nil && m.Detail == record.Short && m.Round == n && s.Readable(n) == nil {
		return w.takeManifest(ctx, s, m)
	}
	var lost round.Number
	if err == nil && s.LacksCloseOf(m, w.View.AgreedNow()) {
		lost = m.Round
	}
	cause, err := w.lackedReceipt(ctx, s, n, proof)
	if err != nil {
		return err
	}
	if cause != nil && n > lost {
		cause.ShownBy = from
		return w.stopFor(ctx, n, cause)
	}
	return w.stopFor(ctx, lost, nil)
}

// takeManifest uses a bank's copy of a manifest if two nodes have vouched for it, and this node can find no other.
func (w *Service) takeManifest(ctx context.Context, s *rules.State, m *record.Manifest) error {
	if s.Rounds[m.Round] == nil || s.TrimVouchers(m) != nil {
		return nil
	}
	if _, err := w.Blobs.ManifestForBanks(ctx, s, m.Round); err == nil {
		return nil
	}
	change, err := w.View.Attempt(ctx, "mend a round's record", func(s *rules.State) (*rules.Change, error) {
		return s.MendRecord(m), nil
	})
	if change != nil {
		w.Log.Error("a round's record was forged, and has been mended from a bank's manifest", "round", m.Round)
	}
	w.Blobs.TakeManifest(s, m)
	return err
}

// isConfirmed reports whether two different nodes have signed a receipt, since one can sign whatever it likes.
// A node that was revoked during the round still counts, or the receipts that it had given could not be shown.
func isConfirmed(s *rules.State, n round.Number, proof *record.Proof) bool {
	return s.AreByTwoNodes(n, api.PurposeReceipt, proof.Entry.ReceiptMessage(n), proof.Confirmations)
}

// lackedReceipt believes a receipt only for the open round or the next. One node signs it, and
// could otherwise have this one stop the rounds up to any number, even after its revocation.
func (w *Service) lackedReceipt(
	ctx context.Context, s *rules.State, n round.Number, proof *record.Proof,
) (*round.StopCause, error) {
	if !isNotClosed(s, n) || n > s.Newest+1 {
		return nil, nil
	}
	by, err := s.Verifier.Verify(identity.Node, api.PurposeReceipt, proof.Entry.ReceiptMessage(n), proof.Receipt)
	if err != nil || s.CheckMayVouch(by, w.View.AgreedNow()) != nil {
		return nil, nil
	}
	if r := s.Rounds[n]; r != nil {
		// If the round retires meanwhile, its receipts go. But then it has published, and there is nothing to stop.
		receipt, err := w.View.Ledger.Receipt(ctx, s.GroupOf(r, proof.Entry.Bank), proof.Entry.Bank)
		if err != nil || receipt != nil && receipt.Entry == proof.Entry {
			return nil, err
		}
	}
	w.Log.Error("a bank has shown a receipt that the ledger lacks", "round", n, "bank", proof.Entry.Bank,
		"signed_by", by.Name)
	return &round.StopCause{SignedBy: round.NodeName(by.Name)}, nil
}

// checkReached fails until the ledger has reached the round that the node had seen closed, or has given it up.
// That round had receipts which banks signed, so no node can have forged one that is far ahead.
func (seen commitment) checkReached(s *rules.State) error {
	r, how := s.Current(), "closed"
	if seen.Published == seen.Round {
		how = "published"
	}
	if s.Newest < seen.Round || r != nil && r.Number == seen.Round && (r.Phase == round.Open || how == "published") {
		return fmt.Errorf("the ledger is behind this node's own store, which has seen round %d %s", seen.Round, how)
	}
	return nil
}
