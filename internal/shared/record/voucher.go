package record

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// PurposeVoucher keeps the signature of a voucher from passing for any other.
const PurposeVoucher = "voucher"

// Voucher is a node's signed word that it has checked a manifest's statement, and
// has itself worked out these results from the updates that the statement lists.
type Voucher struct {
	Results   map[int]round.Result
	Signature identity.Signature
}

// VoucherMessage is what a node signs.
func VoucherMessage(statement round.Hash, results map[int]round.Result) []byte {
	b := append([]byte{}, statement[:]...)
	for _, shard := range slices.Sorted(maps.Keys(results)) {
		b = appendResult(results[shard], binary.BigEndian.AppendUint32(b, uint32(shard)))
	}
	return b
}

// Statement is the hash of what a sealed manifest says, apart from its results.
func (m *Manifest) Statement() round.Hash { return round.HashOf(m.statement()) }

// Vouch signs results as those of a statement.
func Vouch(node round.Signer, statement round.Hash, results map[int]round.Result) (Voucher, error) {
	signature, err := node.Sign(PurposeVoucher, VoucherMessage(statement, results))
	return Voucher{results, signature}, err
}

// BasisOf names what a result was added up from: how the updates were cut, and the
// HashEntries of each group.
func BasisOf(shards int, groups []round.Hash) round.Hash {
	b := binary.BigEndian.AppendUint32(nil, uint32(shards))
	for _, entries := range groups {
		b = append(b, entries[:]...)
	}
	return round.HashOf(b)
}

// AgreesOn returns the shards for which the voucher has the same result.
func (v Voucher) AgreesOn(results []round.Result) (shards []int) {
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
func (m *Manifest) CheckVouchers(
	v round.Verifier, revoked round.Revocations, unpublishedAt time.Time,
) ([]round.NodeName, error) {
	var nodes []round.NodeName
	var refused error
	statement, counts := m.Statement(), make([]int, len(m.Shards))
	for _, voucher := range m.Vouchers {
		by, err := voucher.signer(v, statement)
		if err == nil && unpublishedAt.After(by.NotAfter) {
			err = fmt.Errorf("the certificate of %s had expired", by.Identity)
		}
		if err == nil && revoked.CheckAt(by.Identity, func(at round.Moment) bool { return m.Round > at.Latest }) != nil {
			err = fmt.Errorf("%s had been revoked", by.Identity)
		}
		// A node with two certificates is still one node.
		refused = cmp.Or(refused, err)
		if err != nil || slices.Contains(nodes, round.NodeName(by.Name)) {
			continue
		}
		nodes = append(nodes, round.NodeName(by.Name))
		for _, shard := range voucher.AgreesOn(m.Shards) {
			counts[shard]++
		}
	}
	if shard := slices.IndexFunc(counts, func(count int) bool { return count < round.VouchersNeeded }); shard >= 0 {
		return nil, errors.Join(fmt.Errorf("fewer than %d different nodes vouch for shard %d of round %d",
			round.VouchersNeeded, shard, m.Round), refused)
	}
	slices.Sort(nodes)
	return nodes, nil
}

// HasBadSignature reports whether any voucher's signature is wrong. CheckVouchers passes over one that it does not need.
func (m *Manifest) HasBadSignature(v round.Verifier) bool {
	return len(m.signedVouchers(v)) < len(m.Vouchers)
}

// DropBadSignatures leaves out those vouchers, and reports whether there were any. The manifest's hash stays.
func (m *Manifest) DropBadSignatures(v round.Verifier) bool {
	before := len(m.Vouchers)
	m.Vouchers = m.signedVouchers(v)
	return len(m.Vouchers) < before
}

func (m *Manifest) signedVouchers(v round.Verifier) []Voucher {
	statement := m.Statement()
	return slices.DeleteFunc(slices.Clone(m.Vouchers), func(voucher Voucher) bool {
		_, err := voucher.signer(v, statement)
		return err != nil
	})
}

func (v Voucher) signer(verifier round.Verifier, statement round.Hash) (identity.Signer, error) {
	return verifier.Verify(identity.Node, PurposeVoucher, VoucherMessage(statement, v.Results), v.Signature)
}

// EncodeVouchers leaves out each result that is the manifest's own, as nearly all are.
func EncodeVouchers(vouchers []Voucher, results []round.Result) (b []byte) {
	for _, v := range vouchers {
		b = binary.BigEndian.AppendUint32(appendSignature(b, v.Signature), uint32(len(v.Results)))
		for _, shard := range slices.Sorted(maps.Keys(v.Results)) {
			b = binary.BigEndian.AppendUint32(b, uint32(shard))
			if shard >= 0 && shard < len(results) && results[shard] == v.Results[shard] {
				b = append(b, 0)
			} else {
				b = appendResult(v.Results[shard], append(b, 1))
			}
		}
	}
	return b
}

// DecodeVouchers reads what EncodeVouchers wrote for the same results.
func DecodeVouchers(b []byte, results []round.Result) (vouchers []Voucher, err error) {
	d := &decoder{rest: b}
	for len(d.rest) > 0 {
		// Each voucher costs its reader a verification, and each replica has at most one.
		if len(vouchers) == round.Replicas*len(results) {
			return nil, errors.New("manifest: more vouchers than replicas")
		}
		v := Voucher{Signature: d.signature(), Results: map[int]round.Result{}}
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
