package client_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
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
		err := errors.Join(w.submitWithin(wait, 0), w.submitWithin(wait, 2)) // Neither gets a receipt behind a lost update.
		if err == nil {
			_, err = w.bank(0).Fetch(w.Context(), 1, wait)
		}
		if err != nil {
			if why := must.Get(w.operator.Status(w.Context())).Why; !strings.Contains(why, bankName(1)) {
				w.Fatalf("%v, and the status says: %s", err, why)
			}
			w.Fatal("LOST: every copy of a receipted update is gone:", err)
		}
	})
}

func TestTheSizeOfADownloadSaysNothingOfTheAverage(t *testing.T) {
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
