package fold

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestOnlyReceiptsWaitAndOnlyWhileTheCacheHasRoom(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		s := New(Config{View: x.a.View, Files: x.a.Files, CacheBytes: 100 * waitingFraction})
		go s.spreadNews(t.Context())
		expect := func(what string, want time.Duration, change func()) {
			t.Helper()
			synctest.Wait()
			news := s.news.await()
			change()
			began := time.Now()
			<-news
			if time.Since(began).Round(foldWithin) != want {
				t.Errorf("the news of %s took %v", what, time.Since(began))
			}
		}
		expect("a receipt", foldWithin, func() { x.upload(1, x.a, x.b) })
		expect("a checkpoint", 0, x.checkpoint)
		expect("a sum", 0, func() { x.work(x.a) })
		s.CachePiece(1, round.Hash{}, make([]byte, 100), func() {})
		expect("a receipt with many pieces waiting", 0, func() { x.upload(2, x.a, x.b) })
	})
}
