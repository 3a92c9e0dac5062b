package client_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// The nodes answer as if a backup of round 1 had been restored just after they gave round 4's manifest.
func TestACallThatSpansARestoreDoesNotAccuseTheCluster(t *testing.T) {
	if knownbug.Stands(t, "bug 136", `an honest cluster is accused: .*which the cluster denies`) {
		return
	}
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.play(1, 0, 1, 2)
		if err := w.fetch(3, 1); err != nil {
			w.Fatal(err)
		}
		for n := uint64(2); n <= 4; n++ {
			w.play(n, 0, 1, 2)
		}
		var restored atomic.Bool
		w.answerWith("/manifest", func(e *exchange) {
			if !strings.Contains(e.URL.Path, "/rounds/1/") && restored.Swap(true) {
				e.refuse(refusal.New(refusal.Abandoned, "the cluster was restored from a backup, and does not have it"))
			}
		})
		if err := w.fetch(3, 4); errors.Is(err, client.ErrVerificationFailed) {
			w.Fatalf("an honest cluster is accused: %v", err)
		}
	})
}
