package round_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestProtocolDocumentIsTrue(t *testing.T) {
	fill := func(b byte, n int) []byte { return bytes.Repeat([]byte{b}, n) }
	header := round.Header{
		Key: round.KeyID(fill(1, 16)), Nonce: round.Nonce(fill(2, 12)), Round: 7, Bank: "bank-0001", Weight: 1000,
		Shard: 1, Span: round.Span{First: 2, Count: 3}, Fingerprint: residue.Fingerprint{5, 6},
	}
	pieces := []round.Hash{round.Hash(fill(3, 32)), round.Hash(fill(4, 32))}
	entry := round.Entry{Bank: header.Bank, Weight: header.Weight, Nonce: header.Nonce, Digest: round.Digest(pieces), Fingerprint: header.Fingerprint}
	ack := round.SignAck(ed25519.NewKeyFromSeed(fill(0, 32)), "node-1", 2, header, pieces[0])
	wanted := []string{
		fmt.Sprintf("header %x", header.Bytes()),
		fmt.Sprintf("digest %s", entry.Digest),
		fmt.Sprintf("statement %x", entry.Statement(7)),
		fmt.Sprintf("ack %x", ack.Signature),
	}
	for _, kind := range refusal.Kinds {
		wanted = append(wanted, fmt.Sprintf("| `%s` |", kind.Code))
	}
	document, err := os.ReadFile("../../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	squeeze := func(s string) string { return strings.Join(strings.Fields(s), "") }
	for _, want := range wanted {
		if !strings.Contains(squeeze(string(document)), squeeze(want)) {
			t.Errorf("docs/protocol.md lacks: %s", want)
		}
	}
}
