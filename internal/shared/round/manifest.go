package round

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
)

// Manifest says what a published round is. It is a pure function of the
// ledger, so a round can only ever have one.
type Manifest struct {
	Round            Number    `json:"round"`
	Previous         Number    `json:"previous"`
	PreviousManifest Hash      `json:"previous_manifest"`
	Key              Key       `json:"key"`
	OpenedAt         time.Time `json:"opened_at"`
	ClosedAt         time.Time `json:"closed_at"`
	Quorum           int       `json:"quorum"`
	TotalWeight      uint64    `json:"total_weight"`
	Shards           []Result  `json:"shards"`
	Banks            []Entry   `json:"banks"` // sorted by name
}

// ManifestOf builds the manifest of a round whose receipts are in the ledger.
func (s *State) ManifestOf(r *Round) *Manifest {
	m := &Manifest{
		Round: r.Number, Previous: r.Previous, PreviousManifest: r.PreviousManifest, Key: r.Key,
		OpenedAt: r.OpenedAt, ClosedAt: r.ClosedAt, Quorum: r.Quorum, Shards: r.Results,
	}
	for _, receipt := range s.Receipts[r.Number].All() {
		m.Banks = append(m.Banks, receipt.Entry)
		m.TotalWeight += receipt.Weight
	}
	slices.SortFunc(m.Banks, func(a, b Entry) int { return cmp.Compare(a.Bank, b.Bank) })
	return m
}

// Span returns the ciphertexts of a shard.
func (m *Manifest) Span(shard int) Span {
	return SpanOf(shard, len(m.Shards), m.Key.Residue.Ciphertexts)
}

// Entry returns a bank's entry, if the bank is in the round.
func (m *Manifest) Entry(bank Bank) (Entry, bool) {
	i, ok := slices.BinarySearchFunc(m.Banks, bank, func(e Entry, b Bank) int { return cmp.Compare(e.Bank, b) })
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
		return refusal.New(refusal.VerificationFailed, "the sum of shard %d of round %d does not have the manifest's fingerprint; do not use this round", shard, m.Round)
	}
	if shrunk, err := params.Shrink(sum, m.TotalWeight); err != nil || !bytes.Equal(shrunk, aggregate) {
		return refusal.New(refusal.VerificationFailed, "the aggregate of shard %d of round %d is not its sum shrunk; do not use this round", shard, m.Round)
	}
	return nil
}

const (
	manifestMagic = "SSM2"
	resultBytes   = 32 + 32 + 16
	minEntryBytes = 1 + 8 + 12 + 32 + 16
)

// Bytes encodes the manifest. These are the bytes that are hashed and signed.
func (m *Manifest) Bytes() []byte {
	// A Literal is plain numbers, which always encode.
	literal, _ := json.Marshal(m.Key.Residue)
	b := []byte(manifestMagic)
	for _, v := range []uint64{
		uint64(m.Round), uint64(m.Previous), uint64(m.OpenedAt.UnixMilli()), uint64(m.ClosedAt.UnixMilli()),
		uint64(m.Quorum), m.TotalWeight,
	} {
		b = binary.BigEndian.AppendUint64(b, v)
	}
	b = append(append(b, m.PreviousManifest[:]...), m.Key.ID[:]...)
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(literal))), literal...)
	b = binary.BigEndian.AppendUint32(b, uint32(len(m.Shards)))
	for _, r := range m.Shards {
		b = appendFingerprint(append(append(b, r.Sum[:]...), r.Aggregate[:]...), r.Fingerprint)
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(m.Banks)))
	for _, e := range m.Banks {
		b = e.appendTo(b)
	}
	return b
}

// ParseManifest decodes a manifest and checks that it agrees with itself.
func ParseManifest(b []byte) (*Manifest, error) {
	d := &decoder{rest: b}
	if string(d.take(len(manifestMagic))) != manifestMagic {
		return nil, errors.New("manifest: unknown format")
	}
	m := &Manifest{
		Round: Number(d.uint64()), Previous: Number(d.uint64()),
		OpenedAt: time.UnixMilli(int64(d.uint64())).UTC(), ClosedAt: time.UnixMilli(int64(d.uint64())).UTC(),
		Quorum: int(d.uint64()), TotalWeight: d.uint64(),
		PreviousManifest: d.hash(), Key: Key{ID: KeyID(d.take(len(KeyID{})))},
	}
	if err := json.Unmarshal(d.take(d.count(1)), &m.Key.Residue); err != nil {
		return nil, fmt.Errorf("manifest: parameters: %w", err)
	}
	m.Shards = make([]Result, d.count(resultBytes))
	for i := range m.Shards {
		m.Shards[i] = Result{Sum: d.hash(), Aggregate: d.hash(), Fingerprint: d.fingerprint()}
	}
	m.Banks = make([]Entry, d.count(minEntryBytes))
	for i := range m.Banks {
		m.Banks[i] = d.entry()
	}
	if err := d.finish("manifest"); err != nil {
		return nil, err
	}
	return m, m.check()
}

func (m *Manifest) check() error {
	var total, carry uint64
	for i, e := range m.Banks {
		if i > 0 && m.Banks[i-1].Bank >= e.Bank {
			return fmt.Errorf("manifest: %q is out of order or listed twice", e.Bank)
		}
		if total, carry = bits.Add64(total, e.Weight, 0); carry != 0 || e.Weight == 0 {
			return fmt.Errorf("manifest: %q has an impossible weight", e.Bank)
		}
	}
	switch {
	case total != m.TotalWeight:
		return errors.New("manifest: the total weight is wrong")
	case m.Quorum < 1 || len(m.Banks) < m.Quorum:
		return errors.New("manifest: fewer banks than the quorum")
	case len(m.Shards) < 1 || len(m.Shards) > min(MaxShards, m.Key.Residue.Ciphertexts):
		return errors.New("manifest: impossible number of shards")
	}
	if err := m.Key.Residue.CheckSum(len(m.Banks), total); err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	return nil
}
