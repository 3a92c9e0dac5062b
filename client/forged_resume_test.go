package client_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// resumeSetBack has a node take round 2 out of a restored ledger, before an operator who knows of a round resumes.
func (w *world) resumeSetBack(known round.Number) {
	w.play(1, 0, 1, 2, 3)
	before := w.state().Head
	w.play(2, 0, 1, 2, 3)
	w.deleteRecords(func(h *round.Head) {
		h.Newest, h.RestoredAt = 99, 100
		h.Latest, h.LatestManifest, h.LatestLinks = 1, before.LatestManifest, before.LatestLinks
	}, 2, 3)
	authority := must.Get(dealer.Open(dealer.AuthorityDir(w.dir)))
	_, err := operate.ResumeFrom(w.Context(), w.operator, must.Get(authority.Confirm(100, 0)), known)
	if _, isLost := w.state().Gaps.Of(2); isLost {
		w.Fatal("round 2 is declared lost")
	}
	if !refusal.Is(err, refusal.VerificationFailed) {
		w.Errorf("the resume gives: %v", err)
	}
}

func TestALiarCannotHaveARoundOfTheBackupDeclaredLost(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) { w.resumeSetBack(2) })
}

// The plan of a recovery has only the nodes' word, so the command knows of no round.
func TestALiarCannotHaveARoundDeclaredLostInARecovery(t *testing.T) {
	t.Parallel()
	if !knownbug.Stands(t, "journal/staged-restores.md", "round 2 is declared lost") {
		t.Run("no plan", func(t *testing.T) { inMemory(t, specOf(3, 4, 0), func(w *world) { w.resumeSetBack(0) }) })
	}
}
