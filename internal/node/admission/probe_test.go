package admission

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

type anySigner struct{}

func (anySigner) Sign([]byte) ([]byte, error) { return []byte{1}, nil }
func (anySigner) Verify(_, _ []byte) error    { return nil }

func TestAProbeForAnOldRoundDoesNotResetTheCountOfStragglers(t *testing.T) {
	const banks = 50
	a := New(Config{Supplies: NewSupplies(1 << 20), Signer: anySigner{}, Log: slog.New(slog.DiscardHandler)})
	dawdle := func(bank int, n round.Number) bool {
		r := Round{Number: n, Deadline: time.Minute, UpdateBytes: 1e8}
		ticket, _, _ := a.Probe(t.Context(), round.Bank(fmt.Sprint("bank-", bank)), r,
			func() (time.Duration, error) { return time.Hour, nil })
		return ticket.Admitted
	}
	admitted := 0
	for bank := range banks {
		dawdle(bank, 1)
		for range probesNeeded {
			if dawdle(bank, 2) {
				admitted++
			}
		}
	}
	if want := fewStragglers + banks/banksPerStraggler; admitted != want {
		t.Errorf("%d of %d dawdling banks skipped the line, and not %d", admitted, banks, want)
	}
}
