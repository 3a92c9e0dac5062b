package daemon

import (
	"crypto/x509"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Bug 305. A run of recover that was killed may tell a node just after the next run has looked at it.
func TestARepeatedRecoveryIsNoSlip(t *testing.T) {
	word := api.Recovery{Gone: []string{"node-2"}, Start: "first"}
	told := &rescue{machine: new(machine), start: "first", taken: new(word), told: make(chan struct{})}
	close(told.told)
	if err := told.Recover(t.Context(), new(x509.Certificate), word); err != nil {
		t.Errorf("a node that has this word answers %v", err)
	}
	restarted := &rescue{machine: new(machine), start: "second"}
	if err := restarted.Recover(t.Context(), new(x509.Certificate), word); !refusal.Is(err, refusal.Unavailable) {
		t.Errorf("a node that has started afresh answers %v", err)
	}
}
