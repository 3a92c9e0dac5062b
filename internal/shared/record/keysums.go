package record

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// BankList is the hash of the names, weights and nonces of some entries, in any order.
func BankList(entries []Entry) round.Hash {
	var b []byte
	byBank := func(a, b Entry) int { return cmp.Compare(a.Bank, b.Bank) }
	for _, e := range slices.SortedFunc(slices.Values(entries), byBank) {
		b = append(append(b, byte(len(e.Bank))), e.Bank...)
		b = append(binary.BigEndian.AppendUint64(b, e.Weight), e.Nonce[:]...)
	}
	return round.HashOf(b)
}

// CheckKeySums returns nil only if enough different holders signed these sums, for exactly these banks.
func CheckKeySums(h *round.Holders, n round.Number, entries []Entry, sums []round.KeySum) error {
	list := BankList(entries)
	for i, sum := range sums {
		if i > 0 && sums[i-1].Seat >= sum.Seat || !h.IsSoundSum(n, list, sum) {
			return fmt.Errorf("a key sum of round %d is repeated, or was not signed by its holder for these banks", n)
		}
	}
	if len(sums) < h.Threshold {
		return fmt.Errorf("round %d has the sums of %d key holders, and needs %d", n, len(sums), h.Threshold)
	}
	return nil
}

func encodeKeySums(sums []round.KeySum) (b []byte) {
	for _, sum := range sums {
		b = appendSection(appendSection(append(b, byte(sum.Seat)), sum.Sealed), sum.Signature)
	}
	return b
}

func (d *decoder) keySums() (sums []round.KeySum) {
	for len(d.rest) > 0 && len(sums) < round.MaxHolders {
		sums = append(sums, round.KeySum{Seat: int(d.take(1)[0]), Sealed: d.section(), Signature: d.section()})
	}
	return sums
}
