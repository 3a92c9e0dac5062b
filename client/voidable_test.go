package client_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// An entry is saved, but its bank has missed the answer. A replica then dies for good, and its spare copies the newest
// sum, which also has a pending entry. A strike would void that sum, so it is no third copy of the saved one.
func TestNoReceiptRestsOnASumThatAStrikeCouldVoid(t *testing.T) {
	spec := specOf(5, 4, 0)
	spec.Federation.Model, spec.Federation.Deadline = model.Flat(1_500_000), time.Hour
	inMemory(t, spec, func(w *world) {
		placement := w.state().Rounds[1].Groups[0]
		shard, dying := -1, ""
		for i, replicas := range placement {
			for _, other := range placement {
				if other.Has(replicas[0]) && other.Has(replicas[1]) && !other.Has(replicas[2]) {
					shard, dying = i, string(slices.DeleteFunc(other[:], replicas.Has)[0])
				}
			}
		}
		pair := []string{string(placement[shard][0]), string(placement[shard][1])}

		w.intercept(func(e *exchange) {
			if e.deliver(); strings.HasSuffix(e.URL.Path, "/commit") {
				e.status = 0
			}
		})
		if err := w.submitWithin(2*time.Second, 1); err == nil || w.state().Saved(round.GroupID{Round: 1}) != 1 {
			w.Fatalf("the first entry is not saved, or its bank knows: %v", err)
		}

		saved := w.state().ReceiptsInView(1)[0].Pieces
		w.intercept(func(e *exchange) { // Nothing more of that shard leaves the pair, and sums come before pieces.
			isSaved := func(piece round.Hash) bool { return strings.HasSuffix(e.URL.Path, "/files/"+piece.String()) }
			isPush := strings.Contains(e.URL.Path, "/pieces/") && !slices.Contains(pair, e.URL.Hostname()) &&
				slices.Contains(pair, e.from.Name)
			isPull := strings.Contains(e.URL.Path, fmt.Sprintf("/shards/%d/files/", shard)) &&
				!slices.Contains(pair, e.from.Name)
			if !isPush && !isPull && !slices.ContainsFunc(saved, isSaved) {
				e.deliver()
			}
		})
		_ = w.submitWithin(1500*time.Millisecond, 2)
		w.within(time.Second, "a pending entry", func(s *rules.State) bool { return len(s.Pending(s.Current())) == 1 })
		w.stop(dying)
		time.Sleep(3 * time.Second)

		_ = w.submitWithin(10*time.Second, 1)
		_, lacksReceipt := os.Stat(w.stateOf(1, "receipts/1.json"))
		w.destroy(pair...)
		must.Do(os.RemoveAll(w.stateOf(2, "outbox")))
		if lacksReceipt == nil {
			must.Do(os.RemoveAll(w.stateOf(1, "outbox")))
		} else if err := w.submitWithin(wait, 1); err != nil && !errors.Is(err, client.ErrDuplicate) {
			w.Fatal(err)
		}
		w.awaitStrike()
		w.submit(1, 0, 2, 3)
		w.expect(1, 0, 1, 2, 3)
	})
}
