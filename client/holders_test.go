package client_test

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

func withHolders(t *testing.T, count int) *devcluster.Cluster {
	spec := clustertest.Small()
	spec.Holders, spec.Federation.NormLimit = count, 100
	return clustertest.Up(t, spec)
}

func submitConstant(t *testing.T, c *devcluster.Cluster, number uint64, i int, value float32) {
	t.Helper()
	bank := clustertest.Bank(t, c, i)
	if _, err := bank.Submit(clustertest.Context(t), number, 10, constant(bank, value)); err != nil {
		t.Fatal(err)
	}
}

func wantAverage(t *testing.T, c *devcluster.Cluster, number uint64, want float64) {
	t.Helper()
	aggregate, err := clustertest.Bank(t, c, 1).Fetch(clustertest.Context(t), number, clustertest.Patience)
	if err != nil {
		t.Fatal(err)
	}
	for i, v := range aggregate.Values {
		if !(math.Abs(float64(v)-want) <= 1e-5) {
			t.Fatalf("parameter %d of round %d is %v, want %v", i, number, v, want)
		}
	}
}

func awaitStatus(t *testing.T, c *devcluster.Cluster, holds func(*api.Status) bool) {
	t.Helper()
	ctx, operator := clustertest.Context(t), clustertest.Operator(t, c)
	for status := must.Get(operator.Status(ctx)); !holds(status); status = must.Get(operator.Status(ctx)) {
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			t.Fatalf("the status stays: %s %v", status.Why, status.Warnings)
		}
	}
}

func TestHoldersRejectAnOversizeUpdateByNameAndUnmaskTheRest(t *testing.T) {
	c := withHolders(t, 4)
	ctx, cheat := clustertest.Context(t), clustertest.Bank(t, c, 0)
	values := constant(cheat, 2) // Its norm is 200.
	_, err := cheat.Submit(ctx, 1, 10, values)
	if !errors.Is(err, client.ErrRejectedUpdate) || !strings.Contains(err.Error(), "bank-0001") {
		t.Fatalf("an update of twice the limit: %v", err)
	}
	if !strings.Contains(err.Error(), "own L2 norm is 200.") {
		t.Errorf("the rejection does not give the update's norm: %v", err)
	}
	awaitStatus(t, c, func(s *api.Status) bool {
		return s.Receipts == 0 && len(s.Rejected) == 1 && s.Rejected[0].Bank == "bank-0001"
	})

	if norm := client.Clip(values, cheat.NormLimit(1)); norm != 200 {
		t.Errorf("the norm was %v", norm)
	}
	must.Get(cheat.Submit(ctx, 1, 10, values))
	for i := 1; i < 4; i++ {
		submitConstant(t, c, 1, i, -0.5)
	}
	wantAverage(t, c, 1, (1-3*0.5)/4)
}

func TestHoldersWithoutAScreenServeASmallModelOfAnyNorm(t *testing.T) {
	spec := clustertest.Small()
	spec.Holders, spec.Federation.Model = 4, model.Flat(16)
	c := clustertest.Up(t, spec)
	if bank := clustertest.Bank(t, c, 0); bank.Holders(1) != 4 || bank.NormLimit(1) != 0 {
		t.Errorf("%d holders, and a limit of %g", bank.Holders(1), bank.NormLimit(1))
	}
	// The second holder must catch up on the first upload, since the round is unmasked without the first holder.
	must.Do(c.Kill("holder-2"))
	submitConstant(t, c, 1, 0, 8)
	must.Do(c.Start(clustertest.Context(t), "holder-2"))
	must.Do(c.Kill("holder-1"))
	for i := 1; i < 4; i++ {
		submitConstant(t, c, 1, i, 4)
	}
	wantAverage(t, c, 1, 5)
}

// No holder but the last is there for the whole round, and even that one restarts.
func TestHoldersThatWereAwayCatchUp(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	c := withHolders(t, 4)
	ctx := clustertest.Context(t)
	for i, away := range []string{"holder-1", "holder-2", "holder-3"} {
		must.Do(c.Kill(away, "holder-4"))
		must.Do(c.Start(ctx, "holder-4"))
		submitConstant(t, c, 1, i, 0.25)
		must.Do(c.Start(ctx, away))
	}
	must.Do(c.Kill("holder-4"))
	submitConstant(t, c, 1, 3, 0.25)
	wantAverage(t, c, 1, 0.25)
}

func TestARoundWaitsForItsHoldersAndSaysForWhom(t *testing.T) {
	spec := clustertest.Small()
	spec.Holders, spec.Federation.NormLimit, spec.Federation.Deadline = 4, 100, time.Second
	c := clustertest.Up(t, spec)
	ctx := clustertest.Context(t)
	submitConstant(t, c, 1, 0, 0.5)
	must.Do(c.Kill("holder-1", "holder-3"))
	submitted := make(chan error)
	go func() {
		bank := clustertest.Bank(t, c, 1)
		_, err := bank.Submit(ctx, 1, 10, constant(bank, 0.5))
		submitted <- err
	}()
	awaitStatus(t, c, func(s *api.Status) bool {
		return s.Receipts == 1 && strings.Contains(s.Why, "waiting for holder-1 (away), holder-3 (away)")
	})
	must.Do(c.Start(ctx, "holder-3"))
	must.Do(<-submitted)
	// Nodes keep nothing for the holders, so they can all crash.
	must.Do(c.Kill("node-1", "node-2", "node-3"))
	must.Do(c.Start(ctx))
	submitConstant(t, c, 1, 2, 0.5)
	wantAverage(t, c, 1, 0.5)
}

// Only its own group's nodes know of a bank's receipt, and the holders must unmask them all as one set.
func TestHoldersUnmaskARoundWithSeveralGroups(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	spec := clustertest.Small()
	spec.Nodes, spec.Holders, spec.Federation.NormLimit, spec.Federation.GroupBanks = 6, 4, 100, 1
	c := clustertest.Up(t, spec)
	for n := uint64(1); n <= 2; n++ {
		for i := range 4 {
			submitConstant(t, c, n, i, float32(i)/8)
		}
		wantAverage(t, c, n, 1.5/8)
	}
}

func TestAHolderWithAnOldDiskSitsOutOneRound(t *testing.T) {
	c := withHolders(t, 4)
	submitConstant(t, c, 1, 0, 0.5)
	must.Do(c.Kill("holder-2"))
	for _, shares := range must.Get(filepath.Glob(must.Get(c.Node("holder-2")).DataDir + "/shares/*")) {
		must.Do(os.RemoveAll(shares))
	}
	must.Do(c.Start(clustertest.Context(t), "holder-2"))
	for i := 1; i < 4; i++ {
		submitConstant(t, c, 1, i, 0.5)
	}
	wantAverage(t, c, 1, 0.5)
	must.Do(c.Kill("holder-1"))
	for i := range 4 {
		submitConstant(t, c, 2, i, 0.25)
	}
	wantAverage(t, c, 2, 0.25)
}

func TestAHolderWithAnEmptyDiskTakesNoPart(t *testing.T) {
	c := withHolders(t, 4)
	submitConstant(t, c, 1, 0, 0.5)
	must.Do(c.Kill("holder-2"))
	data := must.Get(c.Node("holder-2")).DataDir
	for _, lost := range []string{filepath.Join(data, "pledges"), data} {
		must.Do(os.RemoveAll(lost))
		err := c.Start(clustertest.Context(t), "holder-2")
		if err == nil || !strings.Contains(err.Error(), "sealedsum-holder init") {
			t.Fatalf("starting without %s: %v", lost, err)
		}
	}
	for i := 1; i < 4; i++ {
		submitConstant(t, c, 1, i, 0.5)
	}
	wantAverage(t, c, 1, 0.5)
}

func TestOneOperatorCannotReshapeTheHoldersAway(t *testing.T) {
	c := withHolders(t, 4)
	ctx, operator := clustertest.Context(t), clustertest.Operator(t, c)
	key := must.Get(ckks.ParseKey(must.Get(must.Get(kit.Open(c.BankKit(0))).SecretKeys())[0]))
	must.Get(operate.Order(ctx, operator, policy.Instruction{
		Reshape: &policy.Shape{Layout: operator.Federation().Model, Plan: key.Plan(), BaseKey: key.ID()},
	}))
	clustertest.Submit(t, c, 1, 0, 1, 2, 3)
	wantAverage(t, c, 1, 0)
	bank := clustertest.Bank(t, c, 0)
	if _, err := bank.Submit(ctx, 2, 1, constant(bank, 0)); !errors.Is(err, client.ErrTerms) {
		t.Errorf("a round without the holders: %v", err)
	}
}

// The screen would show the holders a sketch of each update.
func TestOneOperatorCannotTurnTheScreenOn(t *testing.T) {
	spec := clustertest.Small()
	spec.Holders = 4
	c := clustertest.Up(t, spec)
	ctx, operator := clustertest.Context(t), clustertest.Operator(t, c)
	key := must.Get(ckks.ParseKey(must.Get(must.Get(kit.Open(c.BankKit(0))).SecretKeys())[0]))
	request := key.Plan().Request
	request.NormLimit = 100
	must.Get(operate.Order(ctx, operator, policy.Instruction{Reshape: &policy.Shape{
		Layout: operator.Federation().Model, Plan: must.Get(plan.New(request)), BaseKey: key.ID(),
		Holders: sharing.ForNodes(key).Holders,
	}}))
	must.Do(operate.Abandon(ctx, operator, 1, "so that the new shape takes effect"))
	awaitStatus(t, c, func(s *api.Status) bool { return s.OpenRound == 2 })
	bank := clustertest.Bank(t, c, 0)
	_, err := bank.Submit(ctx, 2, 1, constant(bank, 0))
	if !errors.Is(err, client.ErrTerms) || !strings.Contains(err.Error(), "norm limit") {
		t.Errorf("a round with a screen that the bank never agreed to: %v", err)
	}
}

// The holders' files are named after the upload's header, so they show whether a retry drew a new key.
func TestARetryWithHoldersSendsTheSameSharesOrStartsAfresh(t *testing.T) {
	c := withHolders(t, 4)
	shares := filepath.Join(must.Get(c.Node("holder-1")).DataDir, "shares", "*")
	must.Do(c.Kill("holder-4")) // so that no receipt can do without the first
	for i, again := range []float32{0.5, 0.25} {
		ctx, interrupt := context.WithCancel(clustertest.Context(t))
		bank := must.Get(client.Open(c.BankKit(i), client.Options{Progress: func(int64, int64) { interrupt() }}))
		if _, err := bank.Submit(ctx, 1, 10, constant(bank, 0.5)); err == nil {
			t.Fatal("the upload was not interrupted")
		}
		spool := must.Get(filepath.Glob(filepath.Join(c.BankKit(i), "state/outbox/*.bin")))[0]
		nonce := strings.TrimSuffix(strings.TrimPrefix(filepath.Base(spool), "1-"), ".bin")
		submitConstant(t, c, 1, i, again)
		if isSame := len(must.Get(filepath.Glob(filepath.Join(shares, nonce+"*.json")))) == 1; isSame != (again == 0.5) {
			t.Errorf("a retry of 0.5 as %v used the first key: %t", again, isSame)
		}
	}
	if files := must.Get(filepath.Glob(filepath.Join(shares, "*.json"))); len(files) != 2 {
		t.Errorf("two uploads left the shares %q", files)
	}
}
