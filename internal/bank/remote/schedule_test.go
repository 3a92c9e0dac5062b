package remote

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// downloadFrom plays one bank's download from a ring of nodes, each of which serves so many shards a second. It
// returns the time that this takes over the least that those speeds allow, and how many shards changed their node.
func downloadFrom(speeds []float64, shards int) (overLeast float64, moved int) {
	info, all, total := new(api.RoundInfo), make([]int, shards), 0.0
	speedOf := map[round.NodeName]float64{}
	name := func(i int) round.NodeName { return round.NodeName(fmt.Sprint("node-", i%len(speeds))) }
	for i, speed := range speeds {
		speedOf[name(i)], total = speed, total+speed
	}
	for i := range shards {
		all[i], info.PieceReplicas = i, append(info.PieceReplicas, round.ReplicaSet{name(i), name(i + 1), name(i + 2)})
	}
	type answer struct {
		shardRequest
		at float64
	}
	var now float64
	var underWay []answer
	for s := newSchedule(info, all, 0, window{len(speeds), len(speeds)}); s.running > 0 || len(s.waiting) > 0; {
		for s.favourFreeNode(info.PieceReplicas, func(round.NodeName) bool { return true }) {
			r, ok := s.next(info.PieceReplicas)
			if !ok {
				break
			}
			underWay = append(underWay, answer{r, now + float64(s.busy[r.node])/speedOf[r.node]})
			if r.node != name(r.shard) {
				moved++
			}
		}
		first := slices.MinFunc(underWay, func(a, b answer) int { return int(1e6 * (a.at - b.at)) })
		underWay = slices.DeleteFunc(underWay, func(a answer) bool { return a.shard == first.shard })
		now = first.at
		s.finished(first.shardRequest, 2*time.Second)
	}
	return now * total / float64(shards), moved
}

func TestADownloadUsesEachNodeByItsSpeed(t *testing.T) {
	t.Parallel()
	if took, moved := downloadFrom([]float64{1, 1, 1, 1, 1, 1}, 48); took != 1 || moved != 0 {
		t.Errorf("from equal nodes it took %.2f of the least time, and %d shards changed their node", took, moved)
	}
	for _, speeds := range [][]float64{
		{2, 2, 2, 2, 2, 1}, {2, 2, 2, 2, 1, 1}, {2, 1, 2, 1, 2, 1}, {5, 5, 5, 5, 5, 1},
		{1.9, 1.7, 1.5, 1.3, 1.1, 1}, {1, 1.1, 1.3, 1.5, 1.7, 1.9},
	} {
		if took, _ := downloadFrom(speeds, 48); took > 1.15 {
			t.Errorf("with the speeds %v it took %.2f of the least time", speeds, took)
		}
	}
}
