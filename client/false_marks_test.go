package client_test

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// One node cannot call another, and asks the jury. One juror agrees to everything.
func TestOneFalseJurorAndOneBrokenLinkMarkNobodyDown(t *testing.T) {
	inMemory(t, specOf(5, 3, 0), func(w *world) {
		var lies atomic.Int64
		w.intercept(func(e *exchange) {
			if e.from.Name == nodeName(0) && e.URL.Hostname() == nodeName(1) {
				return
			}
			var opinion api.Opinion
			isLiars := e.URL.Hostname() == nodeName(4) && strings.HasSuffix(e.URL.Path, "/opinion")
			if e.deliver(); isLiars && json.Unmarshal(e.answer, &opinion) == nil {
				opinion.Findings = map[round.NodeName]api.Finding{}
				for i := range 4 {
					opinion.Findings[round.NodeName(nodeName(i))] = api.Finding{IsAway: true, IsUnfit: true}
				}
				e.answer = must.Get(json.Marshal(opinion))
				lies.Add(1)
			}
		})
		for n := range uint64(3) {
			w.play(n+1, 0, 1, 2)
			for range 20 {
				time.Sleep(time.Second)
				if s := w.state(); len(s.UsableNodes()) != 5 || !s.CanSpare() {
					w.Fatalf("the nodes are marked as %+v", s.Nodes)
				}
			}
		}
		if lies.Load() == 0 {
			w.Error("the jury was never asked")
		}
	})
}

// A node's kit can write any numbers into the list of nodes.
func TestWildSpeedsAndQuietMarksCostOnlyTime(t *testing.T) {
	spec := specOf(6, 3, 0)
	spec.Federation.Model, spec.Federation.AlwaysCut = model.Flat(100_000), true
	inMemory(t, spec, func(w *world) {
		wild := []int{math.MinInt, -1, 0, 1, math.MaxInt, 250}
		for n := range uint64(4) {
			w.submit(n+1, 1)
			must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
				head := s.Head
				head.Nodes = slices.Clone(head.Nodes)
				for i := range head.Nodes {
					node, value := &head.Nodes[i], wild[(i+int(n))%len(wild)]
					node.Speed, node.Lapses, node.QuietAt, node.Quiet = value, value, int64(value), i < 2*int(n)
				}
				return &rules.Change{Head: &head}, nil
			}))
			must.Get(w.ledger.Update(w.Context(), func(s *rules.State) (*rules.Change, error) {
				return s.NoteSpeeds(map[round.NodeName]float64{"node-4": math.Inf(1), "node-5": 1, "node-3": math.NaN()}), nil
			}))
			w.submit(n+1, 0, 2)
			for _, replicas := range w.state().Rounds[round.Number(n+1)].Groups[0] {
				if len(slices.Compact(slices.Sorted(slices.Values(replicas[:])))) != round.Replicas {
					w.Errorf("promise 11: a shard is on %v", replicas)
				}
			}
			w.expect(n+1, 0, 1, 2)
		}
	})
}
