package record

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func listOf(banks int, tag func(bank int) byte) *Manifest {
	m := new(Manifest)
	for i := range banks {
		m.Banks = append(m.Banks, Entry{Bank: round.Bank(fmt.Sprintf("bank-%05d", i)), Weight: 1, Base: round.Hash{tag(i)}})
	}
	m.Seal()
	return m
}

func TestAManifestSaysInFewBytesWhoSignedWhichBase(t *testing.T) {
	const banks = 10_000
	plain := len(listOf(banks, func(int) byte { return 0 }).listBytes())
	for name, c := range map[string]struct {
		tag          func(int) byte
		extra, bases int
		pinned       byte
	}{
		"all agree":         {func(int) byte { return 7 }, 33, 1, 7},
		"the first differs": {func(i int) byte { return byte(1 + min(i, 1)) }, 66, 2, 2},
		"two halves":        {func(i int) byte { return byte(1 + i%2) }, 64 + banks, 2, 0},
		"half sign nothing": {func(i int) byte { return byte(1 - i%2) }, 32 + banks, 1, 0},
	} {
		m := listOf(banks, c.tag)
		read := &Manifest{BankCount: banks, List: m.List}
		if err := read.decodeBanks(m.listBytes()); err != nil || !slices.Equal(read.Banks, m.Banks) {
			t.Fatalf("%s: the list is not read as it was written: %v", name, err)
		}
		pinned, _ := read.Pinned()
		if extra := len(m.listBytes()) - plain; extra != c.extra || len(read.Bases()) != c.bases || pinned[0] != c.pinned {
			t.Errorf("%s: %d more bytes, %d bases, and %d is pinned", name, extra, len(read.Bases()), pinned[0])
		}
	}
}

func TestABankSignsItsBaseAndAReceiptKeepsIt(t *testing.T) {
	with := Entry{Bank: "alder", Weight: 3, Base: round.Hash{1}}
	signed := func(e Entry) []byte { return claimMessage(round.Hash{}, round.KeyID{}, 1, Consent{}, e) }
	for _, other := range []round.Hash{{}, {2}} {
		if bytes.Equal(signed(with), signed(Entry{Bank: "alder", Weight: 3, Base: other})) {
			t.Errorf("a node could change the base to %s", other)
		}
	}
	if read, err := ParseReceipt((&Receipt{Round: 1, Entry: with}).Bytes()); err != nil || read.Entry != with {
		t.Errorf("read %+v, %v", read, err)
	}
}

func TestHandedBasesConfirmAndDoNotOutvote(t *testing.T) {
	a, b, none := round.Hash{31: 1}, round.Hash{31: 2}, round.Hash{}
	for i, c := range []struct {
		signed []round.Hash
		want   round.Hash
	}{
		{[]round.Hash{a, AsHanded(a), AsHanded(a)}, a},
		{[]round.Hash{a, AsHanded(b), AsHanded(b)}, none},
		{[]round.Hash{a, a, AsHanded(b), AsHanded(none)}, a},
		{[]round.Hash{a, a, b, AsHanded(none)}, none},
		{[]round.Hash{a, AsHanded(none)}, none},
		{[]round.Hash{b, a, AsHanded(a)}, a},
		{[]round.Hash{AsHanded(a), AsHanded(b), AsHanded(b)}, none},
	} {
		var m Manifest
		for _, tag := range c.signed {
			m.Banks = append(m.Banks, Entry{Base: tag})
		}
		if got, _ := m.Pinned(); got != c.want {
			t.Errorf("case %d pins %s, not %s", i, got, c.want)
		}
	}
}

func TestABankSignsItsNoteAndTheRecordsKeepIt(t *testing.T) {
	signed := func(e Entry) []byte { return claimMessage(round.Hash{}, round.KeyID{}, 1, Consent{}, e) }
	likeABase := strings.Repeat("a", len(round.Hash{}))
	for _, other := range []Entry{{}, {Note: "another"}, {Base: round.Hash([]byte(likeABase))}} {
		if bytes.Equal(signed(Entry{Note: likeABase}), signed(other)) {
			t.Errorf("a node could change the entry to %+v", other)
		}
	}
	m := listOf(6, func(i int) byte { return byte(i / 4) })
	for i, note := range []string{"", "é\n", "é\n", "", strings.Repeat("x", MaxNoteBytes), "last"} {
		m.Banks[i].Note = note
		if read, err := ParseReceipt((&Receipt{Round: 1, Entry: m.Banks[i]}).Bytes()); err != nil || read.Entry != m.Banks[i] {
			t.Errorf("read %+v, %v", read, err)
		}
	}
	m.Seal()
	read := &Manifest{BankCount: m.BankCount, List: m.List}
	if err := read.decodeBanks(m.listBytes()); err != nil || !slices.Equal(read.Banks, m.Banks) {
		t.Errorf("the list is not read as it was written: %v", err)
	}
	for _, note := range []string{"\xff", strings.Repeat("x", MaxNoteBytes+1)} {
		if _, err := ParseReceipt((&Receipt{Round: 1, Entry: Entry{Bank: "alder", Note: note}}).Bytes()); err == nil {
			t.Errorf("a receipt may have the note %q", note)
		}
	}
}
