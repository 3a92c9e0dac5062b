package record

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Manifest says what a published round is. Apart from its vouchers it is a pure
// function of the ledger, so a round can only ever have one.
type Manifest struct {
	// Federation is the hash of the genesis.
	Federation       round.Hash   `json:"federation"`
	Round            round.Number `json:"round"`
	Previous         round.Number `json:"previous"`
	PreviousManifest round.Hash   `json:"previous_manifest"`
	Shortcuts        []round.Link `json:"shortcuts,omitempty"`
	Key              round.Key    `json:"key"`
	OpenedAt         time.Time    `json:"opened_at"`
	ClosedAt         time.Time    `json:"closed_at"`
	Quorum           int          `json:"quorum"`
	LargestPortion   int          `json:"largest_portion,omitempty"`
	TotalWeight      uint64       `json:"total_weight"`
	// RevertedTo is set in the first round after a revert. It is the round that was its base, in place of Previous.
	RevertedTo round.Number `json:"reverted_to,omitempty"`
	// LowBits is where each coefficient of the aggregate is cut in two, or 0 if it is not.
	LowBits int `json:"low_bits,omitempty"`
	// Orders is how far the operators' orders had come at the close, and Notices is
	// the running hash of the notices among them.
	Orders  round.Position `json:"orders"`
	Notices round.Hash     `json:"notices"`
	// BankCount, List and Details stand for Banks in what is signed. Seal sets them.
	BankCount     int        `json:"-"`
	List, Details round.Hash `json:"-"`

	Shards   []round.Result `json:"shards"`
	Vouchers []Voucher      `json:"-"`
	Banks    []Entry        `json:"banks"` // sorted by name
	// Salt is the round's. Only a full manifest has it.
	Salt round.Hash `json:"-"`
	// KeySums come with the list of banks, if the key has holders.
	KeySums []round.KeySum `json:"-"`
	Detail  Detail         `json:"-"`
}

// Terms returns the terms that the round opened with.
func (m *Manifest) Terms() round.Terms {
	return round.Terms{Quorum: m.Quorum, LargestPortion: m.LargestPortion}
}

// Base returns the round from whose result this one was trained, or 0.
func (m *Manifest) Base() round.Number { return cmp.Or(m.RevertedTo, m.Previous) }

// Span returns the ciphertexts of a shard.
func (m *Manifest) Span(shard int) round.Span {
	return round.SpanOf(shard, len(m.Shards), m.Key.Residue.Ciphertexts)
}

// Entry returns a bank's entry, if the bank is in the round.
func (m *Manifest) Entry(bank round.Bank) (Entry, bool) {
	i, ok := slices.BinarySearchFunc(m.Banks, bank, func(e Entry, b round.Bank) int { return cmp.Compare(e.Bank, b) })
	if !ok {
		return Entry{}, false
	}
	return m.Banks[i], true
}

// CheckFingerprints compares the shards' sums with the receipts. A bank that
// was folded twice, in part or not at all makes them differ, however light it
// is and however many replicas agree.
func (m *Manifest) CheckFingerprints(params *residue.Params) error {
	var summed, receipted residue.Fingerprint
	for _, result := range m.Shards {
		summed = params.AddScaled(summed, result.Fingerprint, 1)
	}
	for _, e := range m.Banks {
		receipted = params.AddScaled(receipted, e.Fingerprint, e.Weight)
	}
	if summed != receipted {
		return fmt.Errorf("the fingerprint of round %d's sum is not the weighted sum of its receipts' fingerprints", m.Round)
	}
	return nil
}

// AuditShard recomputes the fingerprint of a shard's sum and redoes its shrink.
// With CheckFingerprints, that ties what banks download to the receipts.
func (m *Manifest) AuditShard(params *residue.Params, shard int, sum, aggregate []byte) error {
	span := m.Span(shard)
	fingerprint, err := params.SumFingerprint(span.First, sum)
	if err != nil || len(sum) != span.Count*params.SumBytes() || fingerprint != m.Shards[shard].Fingerprint {
		return refusal.New(refusal.VerificationFailed,
			"the sum of shard %d of round %d does not have the manifest's fingerprint; do not use this round", shard, m.Round)
	}
	if shrunk, err := params.Shrink(sum, m.TotalWeight); err != nil || !bytes.Equal(shrunk, aggregate) {
		return refusal.New(refusal.VerificationFailed,
			"the aggregate of shard %d of round %d is not its sum shrunk; do not use this round", shard, m.Round)
	}
	if result := m.Shards[shard]; result.WithAggregate(aggregate, params, m.LowBits) != result {
		return refusal.New(refusal.VerificationFailed,
			"the manifest of round %d names other low or high bits than shard %d has; do not use this round", m.Round, shard)
	}
	return nil
}

// Check refuses a manifest that breaks its own terms, or that no sum could match.
func (m *Manifest) Check() error {
	switch {
	case m.Terms().Check() != nil || m.BankCount < m.Quorum:
		return errors.New("manifest: fewer banks than the quorum")
	case len(m.Shards) < 1 || len(m.Shards) > min(round.MaxShards, m.Key.Residue.Ciphertexts):
		return errors.New("manifest: impossible number of shards")
	case m.LowBits != 0 && m.Key.Residue.LowBitsFor(m.LowBits) != m.LowBits:
		return errors.New("manifest: impossible number of low bits")
	case m.Previous >= m.Round:
		return errors.New("manifest: the previous round is not an earlier one")
	case m.RevertedTo != 0 && m.RevertedTo >= m.Previous:
		return errors.New("manifest: the revert does not lead back")
	case !m.shortcutsLeadBack():
		return errors.New("manifest: the shortcuts do not lead further and further back")
	}
	if err := m.Key.Residue.CheckSum(m.BankCount, m.TotalWeight); err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	if m.Detail == Bare {
		return nil
	}
	var w round.Weights
	for i, e := range m.Banks {
		if i > 0 && m.Banks[i-1].Bank >= e.Bank {
			return fmt.Errorf("manifest: %q is out of order or listed twice", e.Bank)
		}
		if e.Weight == 0 || e.Weight > m.TotalWeight-w.Total {
			return fmt.Errorf("manifest: %q has an impossible weight", e.Bank)
		}
		w.Add(e.Weight)
	}
	if w.Total != m.TotalWeight {
		return errors.New("manifest: the total weight is wrong")
	}
	if !m.Terms().MetBy(w) {
		return fmt.Errorf("manifest: one bank has more than %d%% of the weight", m.LargestPortion)
	}
	if m.Key.Holders != nil {
		return CheckKeySums(m.Key.Holders, m.Round, m.Banks, m.KeySums)
	}
	if len(m.KeySums) > 0 {
		return errors.New("manifest: it has key sums, and its key has no holders")
	}
	return nil
}

// CopyTo makes a round's record say what the manifest does. Nobody signs a record, so any node can have changed it.
func (m *Manifest) CopyTo(r *round.Round) {
	r.Previous, r.PreviousManifest, r.Shortcuts = m.Previous, m.PreviousManifest, m.Shortcuts
	r.Key, r.LowBits, r.Quorum, r.LargestPortion = m.Key, m.LowBits, m.Quorum, m.LargestPortion
	r.OpenedAt, r.ClosedAt, r.Orders = m.OpenedAt, m.ClosedAt, m.Orders.Count
	r.Results, r.Vouchers, r.Manifest = m.Shards, EncodeVouchers(m.Vouchers, m.Shards), m.Hash()
	r.BanksIn, r.TotalWeight, r.List, r.Details = m.BankCount, m.TotalWeight, m.List, m.Details
}
