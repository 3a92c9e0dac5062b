package client_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

const onlyTime = "promise 10, that a fault costs only time"

// The nodes answer as if a backup of round 1 had been restored just after they gave round 4's manifest.
func TestACallThatSpansARestoreDoesNotAccuseTheCluster(t *testing.T) {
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

// The bank has fetched only rounds that a restore loses, so their links lead to rounds that the cluster denies.
// No manifest will name the restore until banks have trained from the restored result.
func TestABankThatHasSeenOnlyLostRoundsGetsTheRestoredOne(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.play(1, 0, 1, 2)
		w.play(2, 0, 1, 2)
		time.Sleep(time.Minute) // on the fake clock, for the rounds to retire
		saved := w.TempDir()
		for i := range 3 {
			must.Do(os.CopyFS(filepath.Join(saved, nodeName(i)), os.DirFS(w.diskOf(nodeName(i)))))
		}
		w.goingBack(func() {
			for n := uint64(3); n <= 5; n++ {
				w.play(n, 0, 1, 2)
			}
			must.Do(w.fetch(3, 5))
		})
		for i := range 3 {
			w.stop(nodeName(i))
			must.Do(os.RemoveAll(w.diskOf(nodeName(i))))
			must.Do(os.CopyFS(w.diskOf(nodeName(i)), os.DirFS(filepath.Join(saved, nodeName(i)))))
			w.start(nodeName(i))
		}
		w.state()
		must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) { return s.SkipTo(10) }))
		time.Sleep(time.Second)
		w.expectRefusal(onlyTime, "before the order to resume", w.fetch(3, 2), client.ErrUnavailable, "")
		authority := must.Get(dealer.Open(dealer.AuthorityDir(w.dir)))
		must.Get(operate.Resume(w.Context(), w.operator, must.Get(authority.Confirm(10, 0))))
		if _, err := w.bank(3).FetchRestored(w.Context(), 2, wait); err != nil {
			w.Errorf("the restored result cannot be fetched: %v", err)
		}
	})
}

// With key holders, a bank asks for the manifest that its round follows. The restore comes just before that.
func TestASubmitThatSpansARestoreIsNotRefusedForAnotherRound(t *testing.T) {
	inMemory(t, specOf(3, 3, 4), func(w *world) {
		w.play(1, 0, 1, 2)
		for _, denial := range []refusal.Code{refusal.Abandoned, refusal.NotPublished} {
			w.refuseCalls("/manifest", denial)
			w.expectRefusal(onlyTime, "a base that has gone", w.offer(1, 2, 1), client.ErrUnavailable, "after a restore")
		}
		w.intercept(nil)
		w.play(2, 0, 1, 2)
	})
}

// A node says that the open round follows one that the restore has lost, and shows that one's manifest.
func TestASubmitIsNotRefusedAsAbandonedForALostRoundBeforeItsOwn(t *testing.T) {
	inMemory(t, specOf(3, 4, 4), func(w *world) {
		var lost *record.Manifest
		w.goingBack(func() {
			w.play(1, 0, 1, 2)
			w.play(2, 0, 1, 2)
			lost = w.manifest(1)
			must.Do(w.fetch(3, 2))
		})
		w.state()
		must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) { return s.SkipTo(10) }))
		time.Sleep(time.Second)
		authority := must.Get(dealer.Open(dealer.AuthorityDir(w.dir)))
		must.Get(operate.Resume(w.Context(), w.operator, must.Get(authority.Confirm(10, 0))))
		w.answerWith("/v1/rounds/", func(e *exchange) {
			var info api.RoundInfo
			if strings.HasSuffix(e.URL.Path, "/1/manifest") {
				e.reply(record.Shorten(lost.Bytes(), record.Bare))
			} else if strings.HasSuffix(e.URL.Path, "/begin") && json.Unmarshal(e.answer, &info) == nil {
				info.Previous = 1
				e.answer = must.Get(json.Marshal(info))
			}
		})
		w.expectRefusal(onlyTime, "a base that is lost", w.offer(3, 10, 1), client.ErrUnavailable, "after a restore")
	})
}
