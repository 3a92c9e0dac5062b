package history

import (
	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const tiesDir = "ties"

// NoteTies keeps which tensors were equal in the bank's update for round n.
// If that fails, a fetch goes by the noise alone.
func (d Dir) NoteTies(n round.Number, ties map[string]string) {
	if _, err := notes.WriteOnce(d.recordPath(tiesDir, n), &ties); err == nil {
		_ = d.keepNewest(tiesDir, 1)
	}
}

// Ties returns what NoteTies last kept, or nil, and its round.
func (d Dir) Ties() (map[string]string, round.Number) {
	n, _ := d.highestRound(tiesDir)
	if ties, _ := notes.Read[map[string]string](d.recordPath(tiesDir, n)); ties != nil {
		return *ties, n
	}
	return nil, 0
}
