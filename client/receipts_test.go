package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAnUpdateIsSavedOnlyOnceASecondNodeConfirmsItsReceipt(t *testing.T) {
	for _, form := range []string{"receipt", "duplicate"} {
		t.Run(form, func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				w.intercept(func(e *exchange) {
					var claim record.Claim
					if !strings.HasSuffix(e.URL.Path, "/commit") || json.Unmarshal(e.body, &claim) != nil {
						e.deliver()
						return
					}
					receipt := api.Receipt{Round: 1, Entry: record.Entry{
						Bank: round.Bank(bankName(0)), Weight: claim.Weight, Nonce: claim.Nonce, Digest: claim.Digest(),
					}}
					liar := w.nodeKit(nodeName(0)).Credentials
					receipt.Signature = must.Get(liar.Sign(api.PurposeReceipt, receipt.ReceiptMessage(1)))
					e.status, e.answer = http.StatusOK, must.Get(json.Marshal(receipt))
					if form == "duplicate" {
						duplicate := record.Duplicate(1, receipt.Bank)
						duplicate.Receipt = e.answer
						problem := api.ProblemOf(duplicate)
						e.status, e.answer = problem.Status, must.Get(json.Marshal(problem))
					}
				})
				if err := w.offer(0, 1, 1); !errors.Is(err, client.ErrUnavailable) {
					w.Errorf("promise 1: for a receipt that one node made up, Submit returns %v", err)
				}
				w.intercept(nil)
				must.Do(w.offer(0, 1, 1))
			})
		})
	}
}

// Otherwise a forger could take that round out of the chain, and have this node vouch for the next.
func TestANodeThatWasAwayForTheCloseStillNotesThatTheRoundPublished(t *testing.T) {
	inMemory(t, specOf(4, 3, 0), func(w *world) {
		w.stop(nodeName(3))
		w.play(1, 0, 1, 2)
		w.start(nodeName(3))
		time.Sleep(time.Second)
		var note struct{ Published round.Number }
		if err := w.node(nodeName(3)).Blobs.ReadNote("vouched", &note); err != nil || note.Published != 1 {
			w.Errorf("it has noted that round %d published (%v)", note.Published, err)
		}
	})
}

// Much can happen between the commit and the bank's call to a second node.
func TestASecondNodeConfirmsAReceiptWhateverHasBecomeOfItsRound(t *testing.T) {
	publish := func(w *world) {
		w.submit(1, 1, 2, 3)
		time.Sleep(time.Minute)
	}
	for name, c := range map[string]struct {
		meanwhile func(w *world, first string)
		want      error
	}{
		"the first node dies": {meanwhile: func(w *world, first string) { w.stop(first) }},
		"it retires":          {meanwhile: func(w *world, _ string) { publish(w) }},
		"it publishes with a node down": {meanwhile: func(w *world, first string) {
			w.stop(first)
			publish(w)
		}},
		"it retires and all nodes restart": {meanwhile: func(w *world, _ string) {
			publish(w)
			for name := range w.running {
				w.stop(name)
				w.start(name)
			}
		}},
		"it is abandoned": {want: client.ErrUnavailable, meanwhile: func(w *world, _ string) {
			must.Do(operate.Abandon(w.Context(), w.operator, 1, "test"))
		}},
	} {
		for layout, nodes := range map[string]int{"one group": 3, "two groups": 6} {
			t.Run(name+", "+layout, func(t *testing.T) {
				spec := specOf(nodes, 4, 0)
				spec.Federation.GroupBanks = 2
				inMemory(t, spec, func(w *world) {
					var hasHappened atomic.Bool
					w.intercept(func(e *exchange) {
						e.deliver()
						var receipt api.Receipt
						if strings.HasSuffix(e.URL.Path, "/commit") && json.Unmarshal(e.answer, &receipt) == nil {
							w.intercept(nil)
							c.meanwhile(w, e.URL.Hostname())
							hasHappened.Store(true)
						}
					})
					if err := w.offer(0, 1, 1); !errors.Is(err, c.want) || !hasHappened.Load() {
						w.Errorf("Submit returns %v (after it happened: %t), want %v", err, hasHappened.Load(), c.want)
					}
				})
			})
		}
	}
}

// Such a request kept its buffer for ever, also after the round was abandoned and the forger revoked.
func TestAnUploadEndsThoughTheRecordNamesOneReplicaThreeTimes(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.forgeRound(1, func(r *round.Round) {
			only := r.ResultReplicas[0][0]
			r.Groups = [][]round.ReplicaSet{slices.Repeat([]round.ReplicaSet{{only, only, only}}, r.Shards())}
		})
		ended := make(chan error, 1)
		go func() { ended <- w.offer(0, 1, 1) }()
		select {
		case err := <-ended:
			if !errors.Is(err, client.ErrUnavailable) {
				w.Errorf("promise 1: with one replica, Submit returns %v", err)
			}
		case <-time.After(10 * time.Minute):
			w.Error("the node never answers the upload")
		}
	})
}
