package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAManifestIsOnThreeDisksWhenItsRoundExpiresThoughAnArchivistLags(t *testing.T) {
	spec := specOf(5, 3, 0)
	spec.Federation.RetainRounds = 2
	inMemory(t, spec, func(w *world) {
		w.node(string(place.Archivists(&w.state().Head, 1)[0])).slow.Store(new("manifests"))
		for n := round.Number(1); n <= 8; n++ {
			w.play(uint64(n), 0, 1, 2)
			if n <= 2 {
				continue
			}
			w.within(2*time.Second, "the expiry", func(s *rules.State) bool { return s.Rounds[n-2] == nil })
			copies := 0
			for node := range 5 {
				if w.node(nodeName(node)).Blobs.HoldsManifest(n - 2) {
					copies++
				}
			}
			if copies < round.Replicas {
				w.Fatalf("promise 11: round %d has expired with its manifest on %d disks", n-2, copies)
			}
		}
	})
}

func TestAReceiptOutlivesTwoDisksThoughAnEarlierUpdateHadLostOne(t *testing.T) {
	inMemory(t, specOf(5, 4, 0), func(w *world) {
		replicas := w.replicas()
		w.submit(1, 3)
		must.Do(os.RemoveAll(w.stateOf(3, "")))
		for i, lost := range [][]string{replicas[2:], replicas[:2]} {
			w.stop(lost...)
			for _, name := range lost {
				must.Do(os.RemoveAll(w.diskOf(name)))
				w.start(name)
			}
			time.Sleep(time.Second)
			w.submit(1, i)
		}
		w.submit(1, 2)
		w.expect(1, 0, 1, 2, 3)
	})
}
