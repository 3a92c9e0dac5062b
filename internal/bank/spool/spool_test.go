package spool

import (
	"os"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestABankSendsNoMoreCiphertextsThanItsKeyHas(t *testing.T) {
	defer func() {
		if recover() != nil {
			t.Error("promise 12: a node that asks for more can make a bank panic")
		}
	}()
	if _, _, err := new(Spool).Ciphertexts(t.Context(), round.Span{Count: 1}); err == nil {
		t.Error("promise 12: a node can make a bank send what it never encrypted")
	}
}

func TestOnlyTheEncryptionOfAKilledProcessIsEmptied(t *testing.T) {
	o := Outbox(t.TempDir())
	pathOf := func(nonce byte) string { return o.path(Label{Round: 1, Nonce: round.Nonce{nonce}}.name()) }
	killed, running, sealed := pathOf(1)+".bin", pathOf(2)+".bin", pathOf(3)+".bin"
	for _, path := range []string{killed, running, sealed, pathOf(3) + ".json"} {
		must.Do(os.WriteFile(path, []byte("x"), 0o600))
	}
	file := must.Get(os.Open(running))
	defer file.Close()
	durable.Claim(file)
	o.EmptyUnsealed()
	for path, want := range map[string]int64{killed: 0, running: 1, sealed: 1} {
		if size := must.Get(os.Stat(path)).Size(); size != want {
			t.Errorf("%s has %d bytes, not %d", path, size, want)
		}
	}
}
