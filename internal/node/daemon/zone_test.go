package daemon_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// region is a cluster in three zones. A round closes only when every bank is
// in, and no bank submits twice, so a round that publishes has lost no receipt.
type region struct {
	testing.TB
	cluster  *devcluster.Cluster
	operator *remote.Cluster
	banks    []*client.Bank
	lost     []string
}

func newRegion(t testing.TB, nodes, banks, parameters int, replaceAfter time.Duration) *region {
	spec := clustertest.Small()
	spec.Nodes, spec.Zones, spec.Caps = nodes, []string{"a", "b", "c"}, slices.Repeat([]uint64{1000}, banks)
	spec.Federation.Model = model.Flat(parameters)
	spec.Federation.Quorum = banks
	spec.Federation.ReplaceAfter = replaceAfter
	r := &region{TB: t, cluster: clustertest.Up(t, spec)}
	r.operator = clustertest.Operator(t, r.cluster)
	for i := range banks {
		r.banks = append(r.banks, clustertest.Bank(t, r.cluster, i))
	}
	return r
}

func (r *region) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *region) until(what string, isTrue func(*api.Status) bool) *api.Status {
	r.Helper()
	for ctx := clustertest.Context(r); ; time.Sleep(10 * time.Millisecond) {
		status, err := r.operator.Status(ctx)
		if err != nil {
			r.Fatalf("waiting until %s: %v", what, err)
		}
		if isTrue(status) {
			return status
		}
	}
}

// lose kills nodes at one moment, and their disks with them.
func (r *region) lose(names ...string) {
	r.must(r.cluster.Kill(names...))
	for _, name := range names {
		node, err := r.cluster.Node(name)
		r.must(err)
		r.must(os.RemoveAll(node.DataDir))
	}
	r.lost = append(r.lost, names...)
}

// hasMoved reports whether the lost nodes have no shard of round 1 left.
func (r *region) hasMoved(*api.Status) bool {
	info, err := r.operator.Round(clustertest.Context(r), 1)
	r.must(err)
	return !slices.ContainsFunc(info.PieceReplicas, func(set round.ReplicaSet) bool {
		return slices.ContainsFunc(r.lost, func(name string) bool { return set.Has(round.NodeName(name)) })
	})
}

// isWhole reports whether the living nodes agree on the ledger and hold all
// that they should.
func (r *region) isWhole(s *api.Status) bool {
	var revisions []int64
	for _, n := range s.Nodes {
		if slices.Contains(r.lost, string(n.Name)) {
			continue
		}
		if n.Down || n.Health == nil || n.Health.Unfinished > 0 {
			return false
		}
		revisions = append(revisions, n.Health.Revision)
	}
	return slices.Min(revisions) == slices.Max(revisions)
}

// votes counts each zone's votes in the ledger. The leader's has a half more.
func votes(s *api.Status) (byZone map[string]float64, full bool) {
	byZone, total := map[string]float64{}, 0.0
	for _, n := range s.Nodes {
		if n.Health != nil {
			vote := map[string]float64{"voter": 1, "leader": 1.5}[n.Health.LedgerRole]
			byZone[n.Zone], total = byZone[n.Zone]+vote, total+vote
		}
	}
	return byZone, total == 5.5
}

func hasFiveVoters(s *api.Status) bool { _, full := votes(s); return full }

// worstZone lists the nodes of a zone with two votes: the leader's, if it has two.
func worstZone(s *api.Status) (names []string) {
	byZone, _ := votes(s)
	worst := slices.MaxFunc([]string{"a", "b", "c"}, func(a, b string) int { return int(2 * (byZone[a] - byZone[b])) })
	for _, n := range s.Nodes {
		if n.Zone == worst {
			names = append(names, string(n.Name))
		}
	}
	return names
}

func TestAZoneIsLostForGoodUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	const nodes, banks = 9, 12
	for name, replaceAfter := range map[string]time.Duration{
		"with no repair": time.Hour, "and then another node": 3 * time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, nodes, banks, 100_000, replaceAfter)
			zone := worstZone(r.until("the ledger has its voters", hasFiveVoters))
			tr, playing := &traffic{banks: r.banks}, new(errgroup.Group)
			for _, bank := range r.banks {
				tr.players = append(tr.players, libraryPlayer(bank))
			}
			play := func(n uint64, first, end int) {
				for bank := first; bank < end; bank++ {
					playing.Go(func() error { return tr.play(t.Context(), n, bank) })
				}
			}
			play(1, 0, 3)
			r.until("3 banks are in", func(s *api.Status) bool { return s.Receipts == 3 })
			play(1, 3, banks-2)
			before := r.until("more are coming in", func(s *api.Status) bool { return s.Receipts > 3 })
			r.lose(zone...)
			t.Logf("lost %v after %d receipts", zone, before.Receipts)
			play(1, banks-2, banks-1)

			if replaceAfter < time.Hour {
				// The survivors are now the only holders of some pieces, unless they repair.
				r.until("the zone's shards have moved", r.hasMoved)
				status := r.until("the cluster is whole", func(s *api.Status) bool {
					return s.Receipts == banks-1 && r.isWhole(s) && hasFiveVoters(s)
				})
				r.lose(worstZone(status)[0])
			}
			play(1, banks-1, banks)
			r.must(playing.Wait())
			play(2, 0, banks)
			r.must(playing.Wait())
			publication, err := r.operator.Await(clustertest.Context(t), 1, 0)
			r.must(err)
			r.must(operate.Audit(clustertest.Context(t), r.operator, publication))
		})
	}
}

// BenchmarkRepair times the copying of a lost node's pieces, from the moment its
// shards have successors. Each case needs about 4 GB of disk; give -benchtime 1x.
func BenchmarkRepair(b *testing.B) {
	for _, c := range []struct{ banks, parameters int }{{50, 5_000_000}, {330, 750_000}} {
		b.Run(fmt.Sprintf("%d banks of %d", c.banks, c.parameters), func(b *testing.B) {
			r := newRegion(b, 12, c.banks+1, c.parameters, 2*time.Second)
			var submitting errgroup.Group
			submitting.SetLimit(8)
			for _, bank := range r.banks[1:] {
				submitting.Go(func() error {
					_, err := bank.Submit(b.Context(), 1, 1, make([]float32, c.parameters))
					return err
				})
			}
			r.must(submitting.Wait())
			r.until("every third copy is there", r.isWhole)
			victim, err := r.cluster.Node("node-12")
			r.must(err)
			_, bytes := usage(victim.DataDir)
			b.SetBytes(bytes)
			r.lose(victim.Name)
			r.until("its shards have moved", r.hasMoved)
			b.ResetTimer()
			r.until("they are repaired", r.isWhole)
			b.StopTimer()
		})
	}
}
