package client_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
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

// specInSites has two nodes in each of three sites, and a round that stays open.
func specInSites() dealer.Spec {
	spec := specOf(0, 4, 0)
	for i := range 6 {
		spec.Nodes = append(spec.Nodes, dealer.Node{
			Config: dealer.NewNodeConfig(nodeName(i), nodeName(i), fmt.Sprint("site-", i%3), 7000, kit.ExternalLedger{}),
		})
	}
	spec.Federation.Deadline = time.Hour
	return spec
}

func (w *world) piecesAt(node string) []string { return w.files(node, "rounds/1/pieces") }

func TestAFormerReplicaDeletesItsPiecesOnceItHasTheirSum(t *testing.T) {
	inMemory(t, specInSites(), func(w *world) {
		former := w.replicas()[0]
		w.submit(1, 0)
		w.stop(former)
		w.within(wait, "the move", func(*rules.State) bool { return !slices.Contains(w.replicas(), former) })
		time.Sleep(time.Minute)
		w.keepFrom(former, nil)
		w.start(former)
		time.Sleep(time.Minute)
		if len(w.piecesAt(former)) == 0 || slices.Contains(w.replicas(), former) {
			w.Fatalf("%s has %v, and the replicas are %v", former, w.piecesAt(former), w.replicas())
		}
		w.intercept(nil)
		w.within(time.Minute, "the deletion", func(*rules.State) bool { return len(w.piecesAt(former)) == 0 })
		w.submit(1, 1, 2, 3)
		w.expect(1, 0, 1, 2, 3)
	})
}
