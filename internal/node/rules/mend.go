package rules

import (
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Records reports whether a round's record is sound, and says what a manifest does.
func (s *State) Records(m *record.Manifest) bool {
	r, hash := s.Rounds[m.Round], m.Hash()
	bare, err := s.BareManifest(m.Round)
	return err == nil && bare.Hash() == hash && r.Manifest == hash &&
		(r.Phase == round.Retired || s.ManifestOf(r).Hash() == hash)
}

// MendRecord writes a published round's record again from its manifest, if a forger has spoilt it. The caller has
// checked the vouchers. It changes no sound record, and brings back no round that the ledger has let go.
func (s *State) MendRecord(m *record.Manifest) *Change {
	r := s.Rounds[m.Round]
	if r == nil || s.Readable(m.Round) != nil || s.Records(m) {
		return nil
	}
	// Two keys of revoked nodes can still vouch for an old round. That must not replace the manifest that it has.
	if own, err := s.BareManifest(m.Round); err == nil && own.Hash() != m.Hash() {
		return nil
	}
	return s.rewrite(r, m)
}

// LacksRecord reports whether a published round has no record, although it cannot have expired. Honest nodes let a
// round go only while as many later ones stay as are retained. Only a backup may lack others, and so may a restore.
func (s *State) LacksRecord(n round.Number) bool {
	if s.Rounds[n] != nil || s.Readable(n) != nil || n < max(s.RestoredAt, s.ResumedAt) {
		return false
	}
	later := 0
	for _, r := range s.Rounds {
		if r.Number > n && r.IsPublished() {
			later++
		}
	}
	return later < s.LeastRetained() || s.IsPinned(n)
}

// LackedRecord returns a round of which LacksRecord is true, or 0. The newest such is the latest, is pinned, or comes
// just before one that has a record.
func (s *State) LackedRecord() round.Number {
	candidates := []round.Number{s.Latest}
	for _, pin := range s.Pins {
		candidates = append(candidates, pin.Round)
	}
	for _, r := range s.SortedRounds() {
		candidates = append(candidates, s.Gaps.LastOutside(r.Number-1))
	}
	if i := slices.IndexFunc(candidates, func(n round.Number) bool { return n > 0 && s.LacksRecord(n) }); i >= 0 {
		return candidates[i]
	}
	return 0
}

// PutBackRecord makes a record from a manifest, if a forger has deleted it. The caller has checked the vouchers.
// The placement is lost, so there is a new one, and any other node may be a former replica that has the result.
func (s *State) PutBackRecord(m *record.Manifest) *Change {
	if !s.LacksRecord(m.Round) {
		return nil
	}
	return s.recordAnew(m)
}

// Reinstate makes the round after the latest a published one again, if the ledger has gone back behind its
// publication. The caller has checked the vouchers, and that two nodes saw it publish.
func (s *State) Reinstate(m *record.Manifest) (*Change, error) {
	if m.Round <= s.Latest {
		return nil, nil
	}
	var c *Change
	if s.MayPublish(m.Round) && m.Round >= s.Newest && m.Previous == s.Latest && m.PreviousManifest == s.LatestManifest {
		c = s.recordAnew(m)
	}
	if c == nil {
		return nil, errors.New("its manifest does not follow from the ledger's rounds and orders")
	}
	c.Head.Newest, c.Head.Latest, c.Head.LatestManifest, c.Head.LatestLinks = m.Round, m.Round, m.Hash(), m.Links()
	return c, nil
}

func (s *State) recordAnew(m *record.Manifest) *Change {
	if len(s.Nodes) < round.Replicas {
		return nil
	}
	replicas := place.Results(s.Nodes, len(m.Shards))
	r := &round.Round{
		Number: m.Round, Banks: m.BankCount, PublishedAt: m.ClosedAt,
		ResultReplicas: replicas, Groups: [][]round.ReplicaSet{replicas}, GroupBanks: []int{m.BankCount},
	}
	for _, node := range s.Nodes {
		r.Former = append(r.Former, node.Name)
	}
	return s.rewrite(r, m)
}

// rewrite makes a round's record say what a manifest does. It returns nil if that does not make it sound.
func (s *State) rewrite(r *round.Round, m *record.Manifest) *Change {
	c := s.edit()
	mended := c.editRound(r)
	m.CopyTo(mended)
	// Without its receipts or its salt, the round can be mended only as a retired one is.
	if r.Phase != round.Retired && (r.Phase != round.Published || s.ManifestOf(mended).Hash() != m.Hash()) {
		mended.Phase, mended.KeySums = round.Retired, nil
		c.Retire = []round.Number{m.Round}
	}
	// A write that left the record unsound could be asked for again and again.
	if mended.CheckShape(m.Round) != nil || s.bareManifestOf(mended).Hash() != m.Hash() {
		return nil
	}
	return c
}

// TrimVouchers checks a manifest that a bank has shown, and leaves it one true voucher of each node. The bank
// could otherwise pad it, and have the padding written to the ledger and sent to the other banks.
func (s *State) TrimVouchers(m *record.Manifest) error {
	statement, signers := m.Statement(), map[string]bool{}
	m.Vouchers = slices.DeleteFunc(m.Vouchers, func(v record.Voucher) bool {
		message := record.VoucherMessage(statement, v.Results)
		by, err := s.Verifier.Verify(identity.Node, record.PurposeVoucher, message, v.Signature)
		if err != nil || signers[by.Name] {
			return true
		}
		signers[by.Name] = true
		return false
	})
	return s.CheckVouchers(m)
}
