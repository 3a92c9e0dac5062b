package fault_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const parameters = 150_000

// world is a cluster under a rig, with four banks. A round closes when all are in.
type world struct {
	*testing.T
	ctx      context.Context
	cluster  *devcluster.Cluster
	rig      *fault.Rig
	operator *remote.Cluster
	banks    []*client.Bank
}

func newWorld(t *testing.T, nodes int, actions ...workload.Action) *world {
	return newWorldWith(t, nodes, 3*time.Second, actions...)
}

func newWorldWith(t *testing.T, nodes int, replaceAfter time.Duration, actions ...workload.Action) *world {
	spec := clustertest.Small()
	spec.Nodes, spec.Federation.ReplaceAfter = nodes, replaceAfter
	return newWorldOf(t, spec, actions...)
}

// newWorldOfGroups has a group of banks for every three nodes.
func newWorldOfGroups(t *testing.T, nodes int, actions ...workload.Action) *world {
	return newWorldOf(t, specOfGroups(nodes), actions...)
}

func specOfGroups(nodes int) devcluster.Spec {
	spec := clustertest.Small()
	spec.Nodes, spec.Federation.ReplaceAfter, spec.Federation.GroupBanks = nodes, 3*time.Second, 1
	return spec
}

func newWorldOf(t *testing.T, spec devcluster.Spec, actions ...workload.Action) *world {
	t.Parallel()
	spec.Federation.Model = model.Flat(parameters)
	w := &world{T: t, rig: fault.NewRig(1, actions...)}
	w.rig.Shim(&spec.Options)
	w.cluster = clustertest.Create(t, spec)
	w.rig.Attach(w.cluster)
	t.Cleanup(func() {
		for _, exit := range w.rig.Exits() {
			if !exit.Excused {
				t.Errorf("%s exited:\n%s", exit.Node, exit.Log)
			}
		}
		w.rig.Close()
	})
	w.ctx = clustertest.Context(t)
	err := w.cluster.Start(w.ctx)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	w.must(err)
	w.operator = clustertest.Operator(t, w.cluster)
	for i := range spec.Caps {
		w.banks = append(w.banks, clustertest.Bank(t, w.cluster, i))
	}
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) apply(action workload.Action, nodes ...string) (heal func()) {
	w.Helper()
	undo, err := w.rig.Apply(action, nodes...)
	w.must(err)
	return func() { w.Helper(); w.must(undo()) }
}

func weight(bank int) uint64 { return uint64(100 * (bank + 1)) }

func update(n uint64, bank int) []float32 {
	values := make([]float32, parameters)
	for i := range values {
		values[i] = float32(math.Sin(float64(i*(bank+1)) + float64(n)))
	}
	return values
}

func (w *world) trySubmit(ctx context.Context, n uint64, bank int) error {
	_, err := w.banks[bank].Submit(ctx, n, weight(bank), update(n, bank))
	return err
}

func (w *world) submit(n uint64, banks ...int) {
	w.Helper()
	for _, bank := range banks {
		w.must(w.trySubmit(w.ctx, n, bank))
	}
}

// check waits for round n, and wants it to be the average of all four banks.
func (w *world) check(n uint64) {
	w.Helper()
	aggregate, err := w.banks[0].Fetch(w.ctx, n, clustertest.Patience)
	w.must(err)
	sum, total := make([]float64, parameters), 0.0
	for bank := range w.banks {
		total += float64(weight(bank))
		for i, v := range update(n, bank) {
			sum[i] += float64(v) * float64(weight(bank))
		}
	}
	for i, got := range aggregate.Values {
		if !(math.Abs(float64(got)-sum[i]/total) <= 1e-3) {
			w.Fatalf("round %d, parameter %d: got %v, want %v", n, i, got, sum[i]/total)
		}
	}
	publication, err := w.operator.Await(w.ctx, round.Number(n), 0)
	w.must(err)
	w.must(operate.Audit(w.ctx, w.operator, publication))
}

func (w *world) wholeRound(n uint64) {
	w.Helper()
	w.submit(n, 0, 1, 2, 3)
	w.check(n)
}

// until returns the first status of which something is true.
func (w *world) until(what string, isTrue func(*api.Status) bool) *api.Status {
	w.Helper()
	for last := ""; ; time.Sleep(50 * time.Millisecond) {
		status, err := w.operator.Status(w.ctx)
		if err != nil {
			w.Fatalf("waiting until %s: %v\n%s", what, err, last)
		}
		if isTrue(status) {
			return status
		}
		last = status.Why
		for _, n := range status.Nodes {
			last += fmt.Sprintf("\n%+v %+v", n.Address, n.Health)
		}
	}
}

func (w *world) untilLogged(text string) {
	w.Helper()
	w.until("a node logs "+text, func(*api.Status) bool {
		return slices.ContainsFunc(w.cluster.Nodes(), func(n devcluster.Node) bool {
			log, _ := os.ReadFile(n.LogPath())
			return strings.Contains(string(log), text)
		})
	})
}

// settled waits until the ledger has all its voters, and every node but the lost
// ones is fit and holds all that it should.
func (w *world) settled(lost ...string) *api.Status {
	w.Helper()
	return w.until("the cluster has settled", func(s *api.Status) bool {
		var revisions []int64
		for _, n := range s.Nodes {
			if slices.Contains(lost, string(n.Name)) {
				continue
			}
			if n.Down || n.Health == nil || n.Health.Problem != "" || n.Health.Unfinished > 0 {
				return false
			}
			revisions = append(revisions, n.Health.Revision)
		}
		voters := max(3, min(5, len(s.Nodes)-len(lost)))
		return slices.Min(revisions) == slices.Max(revisions) &&
			len(s.WithLedgerRole("leader")) == 1 && len(s.WithLedgerRole("voter")) == voters-1
	})
}

func (w *world) leader(lost ...string) string { return w.settled(lost...).WithLedgerRole("leader")[0] }

func repairs(s *api.Status, node string) int64 {
	for _, n := range s.Nodes {
		if string(n.Name) == node && n.Health != nil {
			return n.Health.Repairs
		}
	}
	return 0
}

func (w *world) placement(n round.Number) []round.ReplicaSet {
	w.Helper()
	info, err := w.operator.Round(w.ctx, n)
	w.must(err)
	return info.PieceReplicas
}

// briefly is for what must not happen: a longer wait is only stricter.
func (w *world) briefly(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(w.ctx, d)
	w.Cleanup(cancel)
	return ctx
}
