package client_test

import (
	"encoding/json"
	"strings"
	"sync"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A node tells only of what it lacks itself. Here the first two nodes that are asked lack nothing, and the third does.
func TestALostPieceIsNoticedThoughTheFirstTwoNodesLackNothing(t *testing.T) {
	inMemory(t, specOf(3, 4, 0), func(w *world) {
		w.submit(1, 0)
		var mu sync.Mutex
		content := map[string]bool{}
		w.intercept(func(e *exchange) {
			e.deliver()
			if !strings.HasSuffix(e.URL.Path, "/rounds/1") {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if len(content) < 2 {
				content[e.URL.Host] = true
			}
			var info api.RoundInfo
			must.Do(json.Unmarshal(e.answer, &info))
			info.Phase = round.Published
			if !content[e.URL.Host] {
				info.Lacking = []int{0}
			}
			e.answer = must.Get(json.Marshal(info))
		})
		if isOver, isLacking := w.operator.NeedOfUpdate(w.Context(), 1); isOver || !isLacking {
			w.Errorf("a replica lacks a piece, and the caller finds isOver %v and isLacking %v", isOver, isLacking)
		}
	})
}
