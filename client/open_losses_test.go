package client_test

import (
	"encoding/json"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// It would pass if the receipt waited for a third disk, but then one dead node of three would stop the rounds.
func TestAReceiptFromTheOnlyTwoNodesThatWorkOutlivesTheirDisks(t *testing.T) {
	if knownbug.Stands(t, "the rest of bug 310", "LOST: every copy of a receipted update is gone") {
		return
	}
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		w.stop(nodeName(2))
		if err := w.submitWithin(wait, 1); err != nil {
			return
		}
		w.destroy(nodeName(0), nodeName(1))
		must.Do(os.RemoveAll(w.stateOf(1, "")))
		w.start(nodeName(2))
		w.submit(1, 0, 2)
		if _, err := w.bank(0).Fetch(w.Context(), 1, wait); err != nil {
			if why := must.Get(w.operator.Status(w.Context())).Why; !strings.Contains(why, bankName(1)) {
				w.Fatalf("%v, and the status says: %s", err, why)
			}
			w.Fatal("LOST: every copy of a receipted update is gone:", err)
		}
	})
}

func TestOneNodeCannotSetBackTheLatestRoundInABanksStatus(t *testing.T) {
	if knownbug.Stands(t, "the rest of bug 438", "the status names round 1 as the latest") {
		return
	}
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.play(1, 0, 1, 2, 3)
		w.play(2, 0, 1, 2, 3)
		time.Sleep(time.Second)
		w.deleteRecords(func(h *round.Head) { h.Latest, h.Newest = 1, 2 }, 2, 3) // No other node then names a round.
		w.firstAskedLies("/status", func(e *exchange) {
			var s api.Status
			must.Do(json.Unmarshal(e.answer, &s))
			s.LatestPublished = 1
			e.reply(must.Get(json.Marshal(s)))
		})
		if s, err := w.bank(1).Status(w.Context()); err == nil && s.LatestPublished != 2 {
			w.Fatalf("promise 5: the status names round %d as the latest", s.LatestPublished)
		}
	})
}

func TestTheSizeOfADownloadSaysNothingOfTheAverage(t *testing.T) {
	if knownbug.Stands(t, "K26", "nodes can tell that the average has jumped") {
		return
	}
	spec := specOf(3, 3, 0)
	spec.Federation.Model = model.Flat(10_000)
	inMemory(t, spec, func(w *world) {
		var downloaded atomic.Int64
		w.answerWith("/shards/", func(e *exchange) {
			if e.from.Name == bankName(0) && e.Method == "GET" {
				downloaded.Add(int64(len(e.answer)))
			}
		})
		var sizes []int64
		for i, value := range []float32{0, 1e-4, 5} {
			n := uint64(i + 1)
			for j := range 3 {
				must.Get(w.bank(j).Submit(w.Context(), n, 1, constant(w.bank(j), value)))
			}
			must.Get(w.bank(0).Fetch(w.Context(), n, wait))
			sizes = append(sizes, downloaded.Swap(0))
		}
		if sizes[2] != sizes[1] {
			w.Fatalf("nodes can tell that the average has jumped: the downloads had %d bytes", sizes)
		}
	})
}
