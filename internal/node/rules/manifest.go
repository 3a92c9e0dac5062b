package rules

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ManifestOf builds the sealed manifest of a round whose receipts are in the ledger.
// Until the round publishes, it has no results and no vouchers.
func (s *State) ManifestOf(r *round.Round) *record.Manifest {
	m := s.withoutBanks(r)
	m.Banks, m.KeySums, m.Salt = s.Entries(r), r.KeySums, r.Salt
	for _, e := range m.Banks {
		m.TotalWeight += e.Weight
	}
	slices.SortFunc(m.Banks, func(a, b record.Entry) int { return cmp.Compare(a.Bank, b.Bank) })
	m.Seal()
	return m
}

// BareManifest makes a published round's manifest, without its lists, from the round's record alone.
// So it outlives the receipts and every disk. It fails unless two nodes have vouched for it.
func (s *State) BareManifest(n round.Number) (*record.Manifest, error) {
	r := s.Rounds[n]
	if r == nil || !r.IsPublished() {
		return nil, fmt.Errorf("the ledger has no record that round %d published", n)
	}
	m := s.bareManifestOf(r)
	return m, s.CheckVouchers(m)
}

func (s *State) bareManifestOf(r *round.Round) *record.Manifest {
	m := s.withoutBanks(r)
	m.Detail, m.BankCount, m.TotalWeight, m.List, m.Details = record.Bare, r.BanksIn, r.TotalWeight, r.List, r.Details
	return m
}

func (s *State) withoutBanks(r *round.Round) *record.Manifest {
	orders := min(r.Orders, uint64(len(s.Orders)))
	m := &record.Manifest{
		Federation: s.Genesis, Round: r.Number, Previous: r.Previous, PreviousManifest: r.PreviousManifest, Key: r.Key,
		OpenedAt: r.OpenedAt, ClosedAt: r.ClosedAt, Quorum: r.Quorum, LargestPortion: r.LargestPortion,
		Orders: s.PositionAt(orders), Notices: s.NoticesAt(orders), Shards: make([]round.Result, r.Shards()),
		Shortcuts: r.Shortcuts, LowBits: r.LowBits,
	}
	if base := s.RevertedTo(r); base != r.Previous {
		m.RevertedTo = base
	}
	copy(m.Shards, r.Results)
	m.Vouchers, _ = record.DecodeVouchers(r.Vouchers, m.Shards) // nobody accepts a manifest without them
	return m
}

// newSalt makes the salt of round n from the nodes' ack keys, which are random and which
// no bank is told. A rule is a pure function, so it cannot draw a number of its own.
func newSalt(h *round.Head, n round.Number) round.Hash {
	b := binary.BigEndian.AppendUint64([]byte("sealedsum salt\n"), uint64(n))
	for _, node := range h.Nodes {
		b = append(b, node.AckKey...)
	}
	return round.HashOf(b)
}
