package client_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// No node has taken a piece of the bank's update, and round 1 publishes without it. Then its key leaks.
func TestAFetchThatEndsEarlyLetsNoNodeAskForCiphertextThatWasNeverSent(t *testing.T) {
	for name, fetch := range map[string]func(*world) error{
		"the download fails": func(w *world) error {
			w.refuseCalls("/shards/", refusal.Unavailable)
			return w.fetch(0, client.Latest)
		},
		"the manifest cannot be kept": func(w *world) error {
			must.Do(os.Symlink("nowhere/at/all", w.stateOf(0, "witnesses")))
			defer os.Remove(w.stateOf(0, "witnesses"))
			return w.fetch(0, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				w.refuseCalls("/pieces/", refusal.Unavailable)
				w.expectRefusal("promise 10", "an outage", w.offer(0, 1, 1), client.ErrUnavailable, "")
				w.intercept(nil)
				info := must.Get(w.operator.Round(w.Context(), 1))
				w.submit(1, 1, 2, 3)
				w.manifest(1)
				if fetch(w) == nil {
					w.Fatal("the fetch should have failed")
				}
				w.intercept(nil)
				must.Get(operate.Revoke(w.Context(), w.operator, round.Revocation{Role: "bank", Name: bankName(3)}))
				w.rotate(nil)
				must.Do(operate.Abandon(w.Context(), w.operator, 2, "its key is an expelled bank's"))

				var pieces atomic.Int64
				info.Lacking = []int{0}
				w.intercept(func(e *exchange) {
					rest, isOfRound := strings.CutPrefix(e.URL.Path, "/v1/rounds/1")
					switch {
					case e.from.Role != identity.Bank || !isOfRound:
						e.deliver()
					case rest == "":
						e.reply(must.Get(json.Marshal(info)))
					case strings.HasPrefix(rest, "/pieces/"):
						pieces.Add(1)
						e.reply([]byte("{}"))
					case e.Method != http.MethodGet:
						e.refuse(refusal.New(refusal.NotHeld, "send it"))
					default:
						e.deliver()
					}
				})
				time.Sleep(time.Second)
				if w.submit(3, 0); pieces.Load() > 0 {
					w.Errorf("promise 12, that no node brings back a key which an expelled bank holds: it got a whole update")
				}
			})
		})
	}
}

// The bank never heard of its receipt. So only the manifest tells it that the round may need its ciphertext.
func TestAFetchKeepsTheCiphertextOfAnUpdateWhoseReceiptWasLost(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.stop(nodeName(2)) // so that the round cannot retire
		w.submit(1, 1, 2)
		w.answerWith("/commit", func(e *exchange) { e.refuse(refusal.New(refusal.RoundClosed, "too late")) })
		w.expectRefusal("promise 10", "a false refusal", w.offer(0, 1, 1), client.ErrRoundClosed, "")
		w.intercept(nil)
		must.Get(w.bank(0).Fetch(w.Context(), 1, wait))
		if kept := must.Get(filepath.Glob(w.stateOf(0, "outbox/1-*.bin"))); len(kept) != 1 {
			w.Errorf("promise 1: the round has the bank's update on only two disks, and the bank keeps %v", kept)
		}
	})
}
