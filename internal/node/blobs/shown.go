package blobs

import (
	"context"
	"maps"
	"sync"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// If a round's manifest is lost, a bank that has fetched the round still has all of it that banks need. A node serves
// that copy to the other banks, and asks for pieces by it. The copy lacks the details, so it never counts as the
// manifest: it is not stored, and nothing is deleted on the strength of it. After a restart a bank shows it again.

// shownManifests has at most one short manifest for each retained round.
type shownManifests struct {
	mu     sync.Mutex
	rounds map[round.Number]*shownManifest
}

type shownManifest struct {
	manifest *Manifest
	asked    map[round.Bank]bool // for their receipts
}

// TakeManifest keeps a short manifest that a bank has shown. The caller has checked its vouchers.
func (s *Store) TakeManifest(state *rules.State, m *record.Manifest) {
	s.short.mu.Lock()
	defer s.short.mu.Unlock()
	s.short.rounds[m.Round] = &shownManifest{&Manifest{Manifest: m, Encoded: m.Bytes(), Hash: m.Hash()}, map[round.Bank]bool{}}
	maps.DeleteFunc(s.short.rounds, func(n round.Number, _ *shownManifest) bool { return state.Rounds[n] == nil })
}

// ManifestForBanks is Manifest for a caller that can do with a short one.
func (s *Store) ManifestForBanks(ctx context.Context, state *rules.State, n round.Number) (*Manifest, error) {
	m, err := s.Manifest(ctx, state, n)
	if err == nil {
		return m, nil
	}
	s.short.mu.Lock()
	short := s.short.rounds[n]
	s.short.mu.Unlock()
	// If the record is spoilt again, the refusal has a bank show its copy again, which mends it.
	if short == nil || !state.Records(short.manifest.Manifest) || state.CheckVouchers(short.manifest.Manifest) != nil {
		return nil, err
	}
	return short.manifest, nil
}

// AskForReceipt goes before a short copy is served. It refuses each bank of the round once, so that the bank shows
// its receipt. Only the receipts make the full manifest again, and a bank that has been served does not call back.
func (s *Store) AskForReceipt(n round.Number, bank round.Bank) error {
	s.short.mu.Lock()
	defer s.short.mu.Unlock()
	short := s.short.rounds[n]
	if short == nil || short.asked[bank] {
		return nil
	}
	if _, isListed := short.manifest.Entry(bank); !isListed {
		return nil
	}
	short.asked[bank] = true
	refused := refusal.From(refusal.New(refusal.Unavailable,
		"%s needs this bank's receipt to make the manifest of round %d again; show it, and try again", s.self, n))
	refused.InDoubt = true
	return refused
}
