package daemon_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

type threeGroups struct {
	*region
	// last has a minority of the five votes, and serves the banks with the indexes 2 and 5.
	last []string
}

// newThreeGroups starts nine nodes for six banks, all of which a round needs.
func newThreeGroups(t *testing.T) threeGroups {
	spec := clustertest.Small()
	spec.Nodes, spec.Caps = 9, slices.Repeat([]uint64{1000}, 6)
	spec.Federation.Quorum, spec.Federation.GroupBanks, spec.Federation.ReplaceAfter = 6, 2, 3*time.Second
	spec.Federation.Manual = true
	r := &region{TB: t, cluster: clustertest.Up(t, spec)}
	r.operator = clustertest.Operator(t, r.cluster)
	for i := range spec.Caps {
		r.banks = append(r.banks, clustertest.Bank(t, r.cluster, i))
	}
	r.until("every node is up", func(s *api.Status) bool { return hasFiveVoters(s) && r.isWhole(s) })
	r.must(operate.OpenRound(clustertest.Context(t), r.operator, 1))
	return threeGroups{r, r.findLastGroup()}
}

// submit has each of some banks send an update in which every value is its index.
func (r *region) submit(banks ...int) {
	r.Helper()
	for _, i := range banks {
		_, err := r.banks[i].Submit(clustertest.Context(r), 1, 1,
			slices.Repeat([]float32{float32(i)}, r.banks[i].Parameters()))
		if !errors.Is(err, client.ErrDuplicate) {
			r.must(err)
		}
	}
}

// checkAverage has a bank of each group fetch round 1.
func (r *region) checkAverage() {
	r.Helper()
	for _, bank := range r.banks[:3] {
		aggregate, err := bank.Fetch(clustertest.Context(r), 1, clustertest.Patience)
		r.must(err)
		if low, high := slices.Min(aggregate.Values), slices.Max(aggregate.Values); low < 2.499 || high > 2.501 {
			r.Fatalf("the average is between %v and %v, not 2.5", low, high)
		}
	}
}

func (r *region) findLastGroup() (names []string) {
	info, err := remote.New(must.Get(kit.Open(r.cluster.BankKit(2))), nil).Round(clustertest.Context(r), 1)
	r.must(err)
	if len(info.Nodes) != 3 {
		r.Fatalf("the last group has %v", info.Nodes)
	}
	for _, node := range info.Nodes {
		names = append(names, string(node.Name))
	}
	return names
}

func TestBanksGetInWhenTheirWholeGroupFails(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Run("lost before any receipt", func(t *testing.T) {
		r := newThreeGroups(t)
		r.lose(r.last...)
		r.submit(0, 1, 2, 3, 4, 5)
		r.checkAverage()
	})
	t.Run("paused before any receipt", func(t *testing.T) {
		r := newThreeGroups(t)
		for _, name := range r.last {
			r.must(r.cluster.Signal(name, syscall.SIGSTOP))
		}
		r.submit(0, 1, 2, 3, 4, 5)
		r.checkAverage()
	})
	t.Run("killed after a receipt, and back later", func(t *testing.T) {
		r := newThreeGroups(t)
		r.submit(2)
		r.must(r.cluster.Kill(r.last...))
		r.submit(0, 1, 3, 4)
		r.submitLastAround(func() { r.must(r.cluster.Start(clustertest.Context(t), r.last...)) })
		r.checkAverage()
	})
	// Three lost disks are more than a receipt promises to outlast, but the bank still has its update.
	t.Run("lost after a receipt", func(t *testing.T) {
		r := newThreeGroups(t)
		r.submit(2)
		r.lose(r.last...)
		r.submit(0, 1, 3, 4)
		r.submitLastAround(func() { r.submit(2) })
		r.checkAverage()
	})
}

// submitLastAround has the last bank enter the round behind the third one's update, which no working node has.
// It must get its receipt once mend has brought that update back, and not before.
func (r threeGroups) submitLastAround(mend func()) {
	r.Helper()
	ctx, answer := clustertest.Context(r), make(chan error, 1)
	go func() {
		_, err := r.banks[5].Submit(ctx, 1, 1, slices.Repeat([]float32{5}, r.banks[5].Parameters()))
		answer <- err
	}()
	r.until("the status names the bank whose update is missing", isBlockedByThirdBank)
	if len(answer) > 0 {
		r.Fatalf("the last bank's call has ended (%v) while the round cannot publish", <-answer)
	}
	mend()
	r.must(<-answer)
}

func isBlockedByThirdBank(s *api.Status) bool {
	return s.Blocked && strings.Contains(s.Why, "bank-0003")
}

func TestEveryNodeShowsTheReceiptsOfEveryGroup(t *testing.T) {
	r := newThreeGroups(t)
	r.submit(0, 1, 2)
	want := []api.BankState{api.In, api.In, api.In, api.Absent, api.Absent, api.Absent}
	for _, node := range r.cluster.Nodes() {
		for ctx := clustertest.Context(t); ; time.Sleep(100 * time.Millisecond) {
			o, err := r.operator.Conn(round.NodeName(node.Name)).Overview(ctx)
			r.must(err)
			if o.Receipts == 3 && o.Groups == 3 &&
				slices.EqualFunc(o.Roster, want, func(p api.BankProgress, s api.BankState) bool { return p.State == s }) {
				break
			}
		}
	}
}
