package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A manifest is a magic number and five sections, each after its length:
//
//	statement   what every vouching node signs, with the hashes of the last two sections
//	results     the hashes of each shard's files
//	vouchers    the nodes' signatures
//	banks       the banks' names, their weights, their nonces, bases and notes, and then any key holders' sums
//	details     a salt, and each bank's digest and fingerprint
//
// The manifest's hash covers the first two. So a copy may lack the last sections
// and still be checked, and copies with different vouchers have one hash.
const (
	manifestMagic = "SSM5"
	resultBytes   = 4*32 + 16
	minEntryBytes = 1 + 8 + 12 + 32 + 16
	minBankBytes  = 2 + 1 + 12
)

// Detail says how much of a manifest a copy has. It counts the sections that are left out.
type Detail int

const (
	// Full is for archives and audits. No bank may see it.
	Full Detail = iota
	// Short is all that a bank needs to decrypt. Its entries have no digests or fingerprints.
	Short
	// Bare lists no banks. It is enough to follow the chain of manifests, or to prove that it forks.
	Bare
)

const fullSections = 5

// Shorten returns the start of an encoded manifest, with no more than some detail.
func Shorten(encoded []byte, detail Detail) []byte {
	d := &decoder{rest: encoded}
	d.take(len(manifestMagic))
	for range fullSections - detail {
		d.section()
	}
	return encoded[:len(encoded)-len(d.rest)]
}

// Seal works out the statement's summary of the banks, from Banks.
func (m *Manifest) Seal() {
	m.BankCount, m.List, m.Details = len(m.Banks), round.HashOf(m.listBytes()), round.HashOf(m.detailBytes())
}

// Hash names a sealed manifest.
func (m *Manifest) Hash() round.Hash { return round.HashOf(m.hashedBytes()) }

func (m *Manifest) hashedBytes() []byte {
	var results []byte
	for _, r := range m.Shards {
		results = appendResult(r, results)
	}
	return appendSection(appendSection([]byte(manifestMagic), m.statement()), results)
}

// Bytes encodes a sealed manifest, with as much detail as it has.
func (m *Manifest) Bytes() []byte {
	b := appendSection(m.hashedBytes(), EncodeVouchers(m.Vouchers, m.Shards))
	if m.Detail <= Short {
		b = appendSection(b, m.listBytes())
	}
	if m.Detail == Full {
		b = appendSection(b, m.detailBytes())
	}
	return b
}

// statement is all that a manifest says, apart from the shards' results. Every
// replica can work it out before it has heard from the others.
func (m *Manifest) statement() []byte {
	b := append([]byte{}, m.Federation[:]...)
	for _, v := range []uint64{
		uint64(m.Round), uint64(m.Previous), uint64(m.OpenedAt.UnixMilli()),
		uint64(m.ClosedAt.UnixMilli()), m.TotalWeight, m.Orders.Count,
	} {
		b = binary.BigEndian.AppendUint64(b, v)
	}
	b = binary.BigEndian.AppendUint32(appendTerms(m.Terms(), b), uint32(m.BankCount))
	b = binary.BigEndian.AppendUint32(b, uint32(len(m.Shards)))
	for _, h := range []round.Hash{m.PreviousManifest, m.Orders.Hash, m.Notices, m.List, m.Details} {
		b = append(b, h[:]...)
	}
	b = append(b, byte(m.LowBits), byte(len(m.Shortcuts)))
	for _, link := range m.Shortcuts {
		b = append(binary.BigEndian.AppendUint64(b, uint64(link.Round)), link.Manifest[:]...)
	}
	// These are plain values, which always encode.
	literal, _ := json.Marshal(statementTail{&m.Key.Residue, m.Key.Holders, m.RevertedTo})
	return append(append(b, m.Key.ID[:]...), literal...)
}

func (m *Manifest) decodeStatement(b []byte) (shards int, err error) {
	d := &decoder{rest: b}
	m.Federation, m.Round, m.Previous = d.hash(), round.Number(d.uint64()), round.Number(d.uint64())
	m.OpenedAt, m.ClosedAt = time.UnixMilli(int64(d.uint64())).UTC(), time.UnixMilli(int64(d.uint64())).UTC()
	m.TotalWeight, m.Orders.Count = d.uint64(), d.uint64()
	terms := d.terms()
	m.Quorum, m.LargestPortion, m.BankCount, shards = terms.Quorum, terms.LargestPortion, d.uint32(), d.uint32()
	m.PreviousManifest, m.Orders.Hash, m.Notices, m.List, m.Details = d.hash(), d.hash(), d.hash(), d.hash(), d.hash()
	m.LowBits = int(d.take(1)[0])
	for range d.take(1)[0] {
		m.Shortcuts = append(m.Shortcuts, round.Link{Round: round.Number(d.uint64()), Manifest: d.hash()})
	}
	m.Key.ID = round.KeyID(d.take(len(round.KeyID{})))
	tail := statementTail{Literal: &m.Key.Residue}
	err = json.Unmarshal(d.rest, &tail)
	m.Key.Holders, m.RevertedTo = tail.Holders, tail.RevertedTo
	return shards, err
}

// statementTail follows the key's id. It has the key's format, and the fields that most rounds lack.
type statementTail struct {
	*residue.Literal
	Holders    *round.Holders `json:"holders,omitempty"`
	RevertedTo round.Number   `json:"reverted_to,omitempty"`
}

func (m *Manifest) listBytes() []byte {
	return append(encodeBanks(m.Banks), encodeKeySums(m.KeySums)...)
}

func appendResult(r round.Result, b []byte) []byte {
	for _, h := range []round.Hash{r.Sum, r.Aggregate, r.Low, r.High} {
		b = append(b, h[:]...)
	}
	return appendFingerprint(b, r.Fingerprint)
}

func (d *decoder) result() round.Result {
	return round.Result{Sum: d.hash(), Aggregate: d.hash(), Low: d.hash(), High: d.hash(), Fingerprint: d.fingerprint()}
}

// encodeBanks writes each name as the length of what it shares with the one before,
// and the rest. Every bank downloads this list, so its size grows with their square.
// Names and weights compress well only if they are kept apart from the random nonces.
func encodeBanks(banks []Entry) (b []byte) {
	var last Entry
	var bases []round.Hash
	var notes []byte
	for _, e := range banks {
		shared := 0
		for shared < min(len(last.Bank), len(e.Bank)) && last.Bank[shared] == e.Bank[shared] {
			shared++
		}
		added := byte(len(e.Bank) - shared)
		if e.Base != last.Base {
			added, bases = added|hasOtherBase, append(bases, e.Base)
		}
		if e.Note != last.Note {
			added, notes = added|hasNote, appendSection(notes, []byte(e.Note))
		}
		b = append(append(b, byte(shared), added), e.Bank[shared:]...)
		last = e
	}
	for _, e := range banks {
		b = binary.AppendUvarint(b, e.Weight)
	}
	for _, e := range banks {
		b = append(b, e.Nonce[:]...)
	}
	return append(appendBases(b, bases), notes...)
}

func (m *Manifest) decodeBanks(b []byte) error {
	if round.HashOf(b) != m.List || m.BankCount > len(b)/minBankBytes {
		return errors.New("manifest: the list of banks is not the one that the statement names")
	}
	d, name := &decoder{rest: b}, []byte{}
	// The names share a few allocations, since a list may have tens of thousands.
	var names strings.Builder
	names.Grow(len(b))
	m.Banks, m.Detail = make([]Entry, m.BankCount), Short
	startsBase, startsNote := make([]bool, m.BankCount), make([]bool, m.BankCount)
	for i := range m.Banks {
		shared, added := int(d.take(1)[0]), int(d.take(1)[0])
		startsBase[i], startsNote[i] = added&hasOtherBase != 0, added&hasNote != 0
		added &^= hasOtherBase | hasNote
		if shared > len(name) || shared+added > round.MaxNameBytes {
			return errors.New("manifest: impossible name")
		}
		name = append(name[:shared], d.take(added)...)
		names.Write(name)
		m.Banks[i].Bank = round.Bank(names.String()[names.Len()-len(name):])
	}
	for i := range m.Banks {
		m.Banks[i].Weight = d.uvarint()
	}
	for i := range m.Banks {
		m.Banks[i].Nonce = round.Nonce(d.take(len(round.Nonce{})))
	}
	d.bases(m.Banks, startsBase)
	d.notes(m.Banks, startsNote)
	m.KeySums = d.keySums()
	return d.finish("manifest: banks")
}

func (m *Manifest) detailBytes() []byte {
	b := append([]byte{}, m.Salt[:]...)
	for _, e := range m.Banks {
		b = appendFingerprint(append(b, e.Digest[:]...), e.Fingerprint)
	}
	return b
}

func (m *Manifest) decodeDetails(b []byte) error {
	if round.HashOf(b) != m.Details {
		return errors.New("manifest: the banks' digests are not those that the statement names")
	}
	d := &decoder{rest: b}
	m.Salt = d.hash()
	for i := range m.Banks {
		m.Banks[i].Digest, m.Banks[i].Fingerprint = d.hash(), d.fingerprint()
	}
	m.Detail = Full
	return d.finish("manifest: details")
}

// ParseManifest decodes a manifest of any detail, and checks that it agrees with
// itself. It does not check the vouchers.
func ParseManifest(b []byte) (m *Manifest, err error) {
	d := &decoder{rest: b}
	if string(d.take(len(manifestMagic))) != manifestMagic {
		return nil, errors.New("manifest: unknown format")
	}
	m = &Manifest{Detail: Bare}
	shards, err := m.decodeStatement(d.section())
	results := &decoder{rest: d.section()}
	if err != nil || shards > round.MaxShards || len(results.rest) != shards*resultBytes {
		return nil, fmt.Errorf("manifest: the statement is damaged, or has another number of shards: %v", err)
	}
	for range shards {
		m.Shards = append(m.Shards, results.result())
	}
	if !bytes.HasPrefix(b, m.hashedBytes()) {
		return nil, errors.New("manifest: the statement is not written in the one way that is allowed")
	}
	m.Vouchers, err = DecodeVouchers(d.section(), m.Shards)
	if err == nil && len(d.rest) > 0 {
		err = m.decodeBanks(d.section())
	}
	if err == nil && len(d.rest) > 0 {
		err = m.decodeDetails(d.section())
	}
	if err = cmp.Or(err, d.finish("manifest")); err != nil {
		return nil, err
	}
	return m, m.Check()
}
