package record_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The vectors of each release must stay true as well.
func TestProtocolDocumentIsTrue(t *testing.T) {
	fill := func(b byte, n int) []byte { return bytes.Repeat([]byte{b}, n) }
	header := record.Header{
		Key: round.KeyID(fill(1, 16)), Nonce: round.Nonce(fill(2, 12)), Round: 7, Bank: "bank-0001", Weight: 1000,
		Shard: 1, Span: round.Span{First: 2, Count: 3}, Fingerprint: residue.Fingerprint{5, 6},
	}
	pieces := []round.Hash{round.Hash(fill(3, 32)), round.Hash(fill(4, 32))}
	entry := record.Entry{
		Bank:        header.Bank,
		Weight:      header.Weight,
		Nonce:       header.Nonce,
		Digest:      record.Digest(pieces),
		Fingerprint: header.Fingerprint,
	}
	ack := record.SignAck(ed25519.NewKeyFromSeed(fill(0, 32)), "node-1", 2, record.Acked{Header: header, Hash: pieces[0]})
	wanted := []string{
		fmt.Sprintf("header %x", header.Bytes()),
		fmt.Sprintf("digest %s", entry.Digest),
		fmt.Sprintf("statement %x", entry.ReceiptMessage(7)),
		fmt.Sprintf("ack %x", ack.Signature),
	}
	wanted = append(wanted, signedVectors(header, entry, pieces)...)
	for _, kept := range must.Get(filepath.Glob("../../../testdata/releases/*/protocol.md")) {
		wantIn(t, kept, wanted)
	}
	for _, kind := range refusal.Kinds {
		wanted = append(wanted, fmt.Sprintf("| `%s` |", kind.Code))
	}
	wantIn(t, "../../../docs/protocol.md", wanted)
}

func wantIn(t *testing.T, path string, wanted []string) {
	document, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	squeeze := func(s string) string { return strings.Join(strings.Fields(s), "") }
	for _, want := range wanted {
		if !strings.Contains(squeeze(string(document)), squeeze(want)) {
			t.Errorf("%s lacks: %s", path, want)
		}
	}
}

// echo is a signer whose signature is the message itself.
type echo struct{}

func (echo) Certificate() *x509.Certificate { return nil }

func (echo) Self() identity.Identity { return identity.Identity{Name: "bank-0001"} }

func (echo) Sign(_ string, message []byte) (identity.Signature, error) {
	return identity.Signature{Value: message}, nil
}

func signedVectors(h record.Header, entry record.Entry, pieces []round.Hash) []string {
	federation, previous := round.Hash(bytes.Repeat([]byte{5}, 32)), round.Hash(bytes.Repeat([]byte{6}, 32))
	claim := record.Claim{
		Key: h.Key, Nonce: h.Nonce, Weight: h.Weight, Pieces: []record.PieceClaim{{Hash: pieces[0]}, {Hash: pieces[1]}},
	}
	claim.Unpublished = 3
	must.Do(claim.Sign(echo{}, federation, 7, round.Terms{Quorum: 2, LargestPortion: 60}))
	result, second := round.Result{Sum: pieces[0], Aggregate: pieces[1], Fingerprint: h.Fingerprint}, entry
	second.Bank = "bank-0002"
	m := &record.Manifest{
		Federation: federation, Round: 7, Previous: 6, PreviousManifest: previous,
		OpenedAt: time.Unix(1, 0), ClosedAt: time.Unix(2, 0),
		Key: round.Key{ID: h.Key, Residue: residue.Literal{Ciphertexts: 2}}, Quorum: 2, LargestPortion: 60, TotalWeight: 2000,
		Orders: round.Position{Hash: federation}, Notices: federation,
		Shards: []round.Result{result, result}, Banks: []record.Entry{entry, second},
	}
	m.Shortcuts = []round.Link{{Round: 4, Manifest: previous}}
	m.Seal()
	voucher := must.Get(record.Vouch(echo{}, m.Statement(), map[int]round.Result{1: result}))
	return []string{
		fmt.Sprintf("claim %x", claim.Signature.Value), fmt.Sprintf("short %x", record.Shorten(m.Bytes(), record.Short)),
		fmt.Sprintf("hash %s", m.Hash()), fmt.Sprintf("voucher %x", voucher.Signature.Value),
	}
}

// The expected hash is the longest of BLAKE3's own test vectors.
func TestHashOfIsBLAKE3HoweverTheInputIsCut(t *testing.T) {
	input := make([]byte, 102400)
	for i := range input {
		input[i] = byte(i % 251)
	}
	const want = "bc3e3d41a1146b069abffad3c0d44860cf664390afce4d9661f7902e7943e085"
	for _, cut := range []int{0, round.HeaderBytes, 1 << 16, len(input)} {
		if got := round.HashOf(input[:cut], input[cut:]); got.String() != want || got != round.HashOf(input) {
			t.Errorf("cut at %d: got %s", cut, got)
		}
	}
}
