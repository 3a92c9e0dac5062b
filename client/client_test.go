package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func constant(bank *client.Bank, value float32) []float32 {
	return slices.Repeat([]float32{value}, bank.Parameters())
}

func stateFile(c *devcluster.Cluster, name string) string {
	return filepath.Join(c.BankKit(0), "state", name)
}

// spools lists the encryptions that the first bank has kept.
func spools(c *devcluster.Cluster) []string {
	return must.Get(filepath.Glob(stateFile(c, "outbox/*.bin")))
}

func TestCiphertextIsKeptUntilItsRoundRetires(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	ctx, bank := clustertest.Context(t), clustertest.Bank(t, c, 0)
	receipt := must.Get(bank.Submit(ctx, 1, 1, constant(bank, 4))).Receipt
	kept := spools(c)
	if len(kept) != 1 {
		t.Fatalf("the outbox has %v, want one spool", kept)
	}

	// A process that missed the receipt gets it from the refusal, and keeps it.
	must.Do(os.Remove(stateFile(c, "receipts/1.json")))
	for _, value := range []float32{4, 5} {
		_, err := clustertest.Bank(t, c, 0).Submit(ctx, 1, 1, constant(bank, value))
		refused, ok := errors.AsType[*client.Error](err)
		if !ok || !errors.Is(err, client.ErrDuplicate) || refused.Receipt.Digest != receipt.Digest {
			t.Fatalf("submitting %v again: %v", value, err)
		}
		if now := spools(c); !slices.Equal(now, kept) {
			t.Errorf("submitting %v again changed the outbox from %v to %v", value, kept, now)
		}
	}
	if _, err := os.Stat(stateFile(c, "receipts/1.json")); err != nil {
		t.Error(err)
	}

	// With one of three nodes down, the round publishes and cannot retire.
	must.Do(c.Kill("node-3"))
	clustertest.Submit(t, c, 1, 1, 2, 3)
	for i, v := range must.Get(bank.Fetch(ctx, 1, clustertest.Patience)).Values {
		if !(math.Abs(float64(v)-1) <= 1e-3) {
			t.Fatalf("parameter %d is %v, want 1", i, v)
		}
	}
	must.Get(bank.Submit(ctx, 2, 1, constant(bank, 4)))
	if !slices.Contains(spools(c), kept[0]) {
		t.Fatal("the bank has deleted its ciphertext of a round that is on only two disks")
	}
	must.Do(c.Start(ctx, "node-3"))
	for slices.Contains(spools(c), kept[0]) {
		must.Get(bank.Fetch(ctx, 1, 0)) // fails once the test's time is up
		time.Sleep(100 * time.Millisecond)
	}
	if left := must.Get(os.ReadDir(stateFile(c, "outbox"))); len(left) != 2 {
		t.Errorf("the outbox has %v, want only the ciphertext and the label of round 2", left)
	}
}

// The bank's own records are changed here, which to it is the same as a cluster
// that has changed its story.
func TestFetchHoldsTheClusterToWhatItSaidBefore(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	ctx, bank := clustertest.Context(t), clustertest.Bank(t, c, 0)
	var receipt api.Receipt
	must.Do(json.Unmarshal(must.Get(bank.Submit(ctx, 1, 7, constant(bank, 1))).Receipt.Signed, &receipt))
	clustertest.Submit(t, c, 1, 1, 2, 3)
	must.Get(bank.Fetch(ctx, 1, clustertest.Patience))

	trueReceipt := must.Get(os.ReadFile(stateFile(c, "receipts/1.json")))
	heavier, other, leftOut := receipt, receipt, receipt
	heavier.Weight++
	other.Nonce[0]++
	leftOut.Bank = "bank-0009"
	for name, memory := range map[string]struct {
		file  string
		value any
	}{
		"a receipt for another weight":  {"receipts/1.json", heavier},
		"a receipt for another update":  {"receipts/1.json", other},
		"a receipt that was left out":   {"receipts/1.json", leftOut},
		"a later round than the latest": {"results/2.json", round.Hash{}},
	} {
		path := stateFile(c, memory.file)
		record := must.Get(durable.EncodeRecord(memory.value))
		must.Do(os.WriteFile(path, record, 0o600))
		if a, err := bank.Fetch(ctx, client.Latest, 0); a != nil || !refusal.Is(err, refusal.VerificationFailed) {
			t.Errorf("remembering %s: %v", name, err)
		}
		must.Do(os.Remove(path))
		must.Do(os.WriteFile(stateFile(c, "receipts/1.json"), trueReceipt, 0o600))
	}
	if _, err := bank.Fetch(ctx, client.Latest, 0); err != nil {
		t.Errorf("with its true records: %v", err)
	}
}

func TestWhatIsRefusedWithoutACluster(t *testing.T) {
	c := clustertest.Create(t, clustertest.Small())
	if _, err := client.Open(c.OperatorKit(), client.Options{}); !refusal.Is(err, refusal.Forbidden) {
		t.Errorf("an operator's kit: %v", err)
	}
	bank := must.Get(client.Open(c.BankKit(0), client.Options{Patience: time.Millisecond}))
	defer bank.Close()
	for name, try := range map[string]struct {
		values []float32
		want   client.Code
	}{
		// A shape that the bank has not heard of may take these two. See TestBadValuesAreRefusedAndNothingIsSent.
		"too few values":   {constant(bank, 0)[1:], client.ErrUnavailable},
		"beyond the bound": {constant(bank, float32(bank.Bound())+1), client.ErrUnavailable},
		"not a number":     {constant(bank, float32(math.NaN())), client.ErrBadUpdate},
	} {
		_, err := bank.Submit(clustertest.Context(t), 1, 1, try.values)
		if refused, ok := errors.AsType[*client.Error](err); !ok || refused.Code != try.want {
			t.Errorf("%s: %v", name, err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := bank.Submit(ctx, 1, 1, constant(bank, 0)); !refusal.Is(err, refusal.Unavailable) {
		t.Errorf("an upload that was interrupted: %v", err)
	}
	if left := spools(c); len(left) > 0 {
		t.Errorf("the outbox has %v, which can never be sent", left)
	}
}
