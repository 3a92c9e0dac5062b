package spool

import (
	"testing"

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
