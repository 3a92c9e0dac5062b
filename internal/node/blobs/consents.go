package blobs

import (
	"context"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A round's receipts leave the ledger when it retires. The nodes of each group keep the
// banks' signatures from them until the round expires, because an audit fails without.

func consentsFile(n round.Number) string { return roundFolder(n) + "/consents" }

// KeepConsents stores banks' signatures that the caller has checked.
func (s *Store) KeepConsents(n round.Number, consents round.Consents) error {
	return s.WriteNote(consentsFile(n), consents.Bytes())
}

// Consents returns what KeepConsents stored.
func (s *Store) Consents(n round.Number) ([]byte, error) {
	data, err := s.ReadNote(consentsFile(n))
	if err != nil {
		return nil, refusal.New(refusal.NotHeld, "%s holds no signatures of round %d; ask another node", s.self, n)
	}
	return data, nil
}

// RepairConsents replaces this node's copy of the signatures whenever it is lost or
// damaged, or the node has taken another's place. It runs until ctx ends.
func (s *Store) RepairConsents(ctx context.Context) {
	for ctx.Err() == nil {
		state, headChanged := s.view.Head()
		pause := timing.Idle
		for _, r := range state.SortedRounds() {
			if r.Phase != round.Retired || len(r.GroupShardsOf(s.self)) == 0 {
				continue
			}
			if _, err := s.Consents(r.Number); err != nil && !s.copyConsents(ctx, state, r) {
				pause = passLength
			}
		}
		clock.Sleep(ctx, timing.SlowRetry) // the head can change many times a second
		clock.Await(ctx, headChanged, nil, pause)
	}
}

// copyConsents reports whether it found and stored the signatures of all the banks in this node's groups.
func (s *Store) copyConsents(ctx context.Context, state *round.State, r *round.Round) bool {
	m, err := s.Manifest(ctx, state, r.Number)
	if err != nil {
		return false
	}
	consents, asked := round.Consents{}, []round.NodeName{s.self}
	isOwn := func(bank round.Bank) bool {
		return slices.ContainsFunc(state.ReplicasFor(r, bank), func(replicas round.ReplicaSet) bool { return replicas.Has(s.self) })
	}
	var sources []round.NodeName
	for _, id := range r.GroupShardsOf(s.self) {
		replicas := r.ReplicasOf(id)
		sources = append(sources, replicas[:]...)
	}
	for _, name := range append(sources, r.Former...) {
		node, known := state.Node(name)
		if !known || slices.Contains(asked, name) {
			continue
		}
		asked = append(asked, name)
		fetching, cancel := context.WithTimeout(ctx, timing.Transfer)
		encoded, _ := s.fetcher.peers.Consents(fetching, node, r.Number) // the next node may have them
		cancel()
		consents.Add(state.Verifier(), m.Manifest, encoded)
		if !slices.ContainsFunc(consents.Lacking(m.Manifest), isOwn) {
			return s.KeepConsents(r.Number, consents) == nil
		}
	}
	return false
}
