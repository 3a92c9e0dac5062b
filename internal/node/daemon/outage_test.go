package daemon_test

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A slow machine can only make the outage longer, and the status earlier. Package control has the exact times.
func TestAnOutageOfAllNodesDoesNotCountTowardsTheDeadline(t *testing.T) {
	t.Parallel()
	spec := clustertest.Small()
	spec.Federation.Deadline = time.Hour
	r := &region{TB: t, cluster: clustertest.Up(t, spec)}
	r.operator = clustertest.Operator(t, r.cluster)
	var names []string
	for _, node := range r.cluster.Nodes() {
		names = append(names, node.Name)
	}
	deadline := func() (earliest, latest time.Time) {
		asked := time.Now()
		status := r.until("a round is open", func(s *api.Status) bool { return s.OpenRound == 1 })
		left := time.Duration(status.DeadlineInS * float64(time.Second))
		return asked.Add(left), time.Now().Add(left)
	}
	before, _ := deadline()
	r.must(r.cluster.Kill(names...))
	const outage = timing.Outage + 5*time.Second
	time.Sleep(outage)
	r.must(r.cluster.Start(clustertest.Context(t), names...))
	// Nodes see a round open at slightly different times, and may then catch up with each other.
	if _, after := deadline(); after.Sub(before) < timing.Outage {
		t.Errorf("an outage of over %v put the deadline off by %v", outage, after.Sub(before))
	}
}
