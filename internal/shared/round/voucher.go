package round

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

const purposeVoucher = "voucher"

// Voucher is a node's signed word that it has checked a manifest's statement, and
// has itself worked out these results from the updates that the statement lists.
type Voucher struct {
	Results   map[int]Result
	Signature identity.Signature
}

func voucherMessage(statement Hash, results map[int]Result) []byte {
	b := append([]byte{}, statement[:]...)
	for _, shard := range slices.Sorted(maps.Keys(results)) {
		b = results[shard].appendTo(binary.BigEndian.AppendUint32(b, uint32(shard)))
	}
	return b
}

// Statement is the hash of what a sealed manifest says, apart from its results.
func (m *Manifest) Statement() Hash { return HashOf(m.statement()) }

// Vouch signs results as those of a statement.
func Vouch(node Signer, statement Hash, results map[int]Result) (Voucher, error) {
	signature, err := node.Sign(purposeVoucher, voucherMessage(statement, results))
	return Voucher{results, signature}, err
}

// CheckedStatement returns the statement of a closed round, once this node has
// checked everything about the round that it can. It may vouch only for
// results that have the round's Basis.
func (s *State) CheckedStatement(r *Round) (Hash, error) {
	if err := cmp.Or(s.CheckRound(r), s.checkOrdersOf(r)); err != nil {
		return Hash{}, err
	}
	for _, receipt := range s.Receipts[r.Number].All() {
		if err := s.CheckReceipt(r, receipt); err != nil {
			return Hash{}, fmt.Errorf("a receipt in the ledger is forged: %w", err)
		}
	}
	m := s.ManifestOf(r)
	return m.Statement(), m.check()
}

// BasisOf names what a result was added up from: how the updates were cut, and the
// HashEntries of each group.
func BasisOf(shards int, groups []Hash) Hash {
	b := binary.BigEndian.AppendUint32(nil, uint32(shards))
	for _, entries := range groups {
		b = append(b, entries[:]...)
	}
	return HashOf(b)
}

// Basis is what the results of a closed round must have been added up from.
func (s *State) Basis(r *Round) Hash {
	groups := make([]Hash, len(r.Groups))
	for group := range groups {
		entries, _ := s.GroupEntries(GroupID{r.Number, group})
		groups[group] = HashEntries(r.Rules(), entries)
	}
	return BasisOf(len(r.Placement), groups)
}

// checkOrdersOf refuses a round that leaves out an order from before its opening,
// since banks learn of revocations from the place in the chain that it names.
func (p *Policy) checkOrdersOf(r *Round) error {
	if count := uint64(len(p.Orders)); r.Orders > count || r.Orders < count && p.links[r.Orders].at.Newest < r.Number {
		return fmt.Errorf("the ledger's record of round %d names the wrong place in the chain of orders", r.Number)
	}
	return nil
}

// vouchersFor picks enough of the replicas' reports to give every shard of m two
// vouchers, and returns false if there are not enough yet.
func (s *State) vouchersFor(r *Round, m *Manifest, now time.Time) ([]Voucher, bool) {
	var vouchers []Voucher
	statement, counts, tried := m.Statement(), make([]int, len(m.Shards)), map[NodeName]bool{}
	for shard, replicas := range r.Placement {
		for _, name := range replicas {
			report := s.CurrentReport(r.Number, name)
			if counts[shard] >= VouchersNeeded || tried[name] || report.Results[shard] != m.Shards[shard] {
				continue
			}
			tried[name] = true
			if s.CheckSignedByNode(name, purposeVoucher, voucherMessage(statement, report.Results), report.Signature, now) == nil {
				v := Voucher{report.Results, report.Signature}
				vouchers = append(vouchers, v)
				for _, agreed := range v.agreesOn(m.Shards) {
					counts[agreed]++
				}
			}
		}
		if counts[shard] < VouchersNeeded {
			return nil, false
		}
	}
	return vouchers, true
}

// agreesOn returns the shards for which the voucher has the same result.
func (v Voucher) agreesOn(results []Result) (shards []int) {
	for shard, result := range results {
		if own, ok := v.Results[shard]; ok && own == result {
			shards = append(shards, shard)
		}
	}
	return shards
}

// CheckVouchers returns the nodes that vouch for the manifest, sorted, if at least
// two different ones do for every shard. A node does not count if it was revoked
// before the round published, or if its certificate had expired at a time when the
// round is known to have been unpublished.
func (m *Manifest) CheckVouchers(v Verifier, revoked Revocations, unpublishedAt time.Time) ([]NodeName, error) {
	var nodes []NodeName
	var refused error
	statement, counts := m.Statement(), make([]int, len(m.Shards))
	for _, voucher := range m.Vouchers {
		by, err := v.Verify(identity.Node, purposeVoucher, voucherMessage(statement, voucher.Results), voucher.Signature)
		if err == nil && unpublishedAt.After(by.NotAfter) {
			err = fmt.Errorf("the certificate of %s had expired", by.Identity)
		}
		if err == nil && revoked.check(by.Identity, func(at Moment) bool { return m.Round > at.Latest }) != nil {
			err = fmt.Errorf("%s had been revoked", by.Identity)
		}
		// A node with two certificates is still one node.
		if refused = cmp.Or(refused, err); err != nil || slices.Contains(nodes, NodeName(by.Name)) {
			continue
		}
		nodes = append(nodes, NodeName(by.Name))
		for _, shard := range voucher.agreesOn(m.Shards) {
			counts[shard]++
		}
	}
	if shard := slices.IndexFunc(counts, func(count int) bool { return count < VouchersNeeded }); shard >= 0 {
		return nil, errors.Join(fmt.Errorf("fewer than %d different nodes vouch for shard %d of round %d", VouchersNeeded, shard, m.Round), refused)
	}
	slices.Sort(nodes)
	return nodes, nil
}

// encodeVouchers leaves out each result that is the manifest's own, as nearly all are.
func encodeVouchers(vouchers []Voucher, results []Result) (b []byte) {
	for _, v := range vouchers {
		b = binary.BigEndian.AppendUint32(appendSignature(b, v.Signature), uint32(len(v.Results)))
		for _, shard := range slices.Sorted(maps.Keys(v.Results)) {
			if b = binary.BigEndian.AppendUint32(b, uint32(shard)); shard >= 0 && shard < len(results) && results[shard] == v.Results[shard] {
				b = append(b, 0)
			} else {
				b = v.Results[shard].appendTo(append(b, 1))
			}
		}
	}
	return b
}

func decodeVouchers(b []byte, results []Result) (vouchers []Voucher, err error) {
	d := &decoder{rest: b}
	for len(d.rest) > 0 {
		// Each voucher costs its reader a verification, and each replica has at most one.
		if len(vouchers) == Replicas*len(results) {
			return nil, errors.New("manifest: more vouchers than replicas")
		}
		v := Voucher{Signature: d.signature(), Results: map[int]Result{}}
		for range d.count(4 + 1) {
			shard := d.uint32()
			if differs := d.take(1)[0] != 0; differs || shard >= len(results) {
				v.Results[shard] = d.result()
			} else {
				v.Results[shard] = results[shard]
			}
		}
		vouchers = append(vouchers, v)
	}
	return vouchers, d.finish("manifest: vouchers")
}

// CheckVouchers refuses a manifest that banks would refuse.
func (p *Policy) CheckVouchers(m *Manifest) error {
	if m.Federation != p.Genesis {
		return errors.New("the manifest is another federation's")
	}
	_, err := m.CheckVouchers(p.verifier, p.Revoked, m.OpenedAt)
	return err
}
