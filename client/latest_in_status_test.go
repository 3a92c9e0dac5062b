package client_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestOneNodeCannotSetBackTheLatestRoundInABanksStatus(t *testing.T) {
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

func TestABanksStatusHasTheTrueLatestRoundWhateverOneNodeSays(t *testing.T) {
	for _, lie := range []api.Status{{LatestPublished: 1}, {}, {LatestPublished: 9}, {LatestUnknown: true}} {
		t.Run(fmt.Sprint(lie.LatestPublished, lie.LatestUnknown), func(t *testing.T) {
			inMemory(t, specOf(3, 4, 0), func(w *world) {
				w.play(1, 0, 1, 2, 3)
				w.submit(2, 0, 1, 2, 3)
				time.Sleep(time.Minute)
				w.firstAskedLies("/status", func(e *exchange) {
					var s api.Status
					must.Do(json.Unmarshal(e.answer, &s))
					s.LatestPublished, s.LatestUnknown = lie.LatestPublished, lie.LatestUnknown
					e.reply(must.Get(json.Marshal(s)))
				})
				if s, err := w.bank(1).Status(w.Context()); err != nil || s.LatestPublished != 2 || s.OpenRound != 3 {
					w.Errorf("with a node that says %d, the status is %+v, %v", lie.LatestPublished, s, err)
				}
			})
		})
	}
}
