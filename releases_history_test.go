package sealedsum_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Each release also leaves a federation of five nodes that has a history. A fourth bank was expelled, which
// abandoned round 1 and brought a new key. Rounds 2 and 3 have published, and the first bank has a receipt for round 4.
// The added model "counts" is summed exactly, and has published round 1. The added model "cards" has published
// three rounds, the last in a new shape. The third bank has never fetched.
const (
	withHistory  = "history"
	expelledBank = keptBanks
)

var cardsSizes = map[uint64]int{1: 10, 2: 10, 3: 20, 4: 20} // by round

func counts(bank int, round uint64) []int64 { return []int64{int64(bank), -7, 1000 * int64(round)} }

func bankOf(t *testing.T, c *devcluster.Cluster, i int, name string) *client.Bank {
	t.Helper()
	bank, err := client.Open(c.BankKit(i), client.Options{Model: name, Patience: clustertest.Patience})
	if err != nil {
		t.Fatalf("opening the model %s: %v", name, err)
	}
	t.Cleanup(func() { bank.Close() })
	return bank
}

func submitCounts(t *testing.T, c *devcluster.Cluster, round uint64, banks ...int) {
	t.Helper()
	for _, i := range banks {
		must.Get(bankOf(t, c, i, "counts").SubmitIntegers(clustertest.Context(t), round, counts(i, round)))
	}
}

func wantCounts(t *testing.T, c *devcluster.Cluster, round uint64, i int) {
	t.Helper()
	got := must.Get(bankOf(t, c, i, "counts").Fetch(clustertest.Context(t), round, clustertest.Patience))
	if want := []int64{0 + 1 + 2, -21, 3000 * int64(round)}; !slices.Equal(got.Totals, want) {
		t.Errorf("round %d of the counts is %v, want %v", round, got.Totals, want)
	}
}

func submitCards(t *testing.T, c *devcluster.Cluster, round uint64) {
	t.Helper()
	for i := range keptBanks {
		values := update(i, round, cardsSizes[round])
		must.Get(bankOf(t, c, i, "cards").Submit(clustertest.Context(t), round, uint64(100*(i+1)), values))
	}
}

func writeModel(c *devcluster.Cluster, layout model.Layout) string {
	var file bytes.Buffer
	if layout.Summed() {
		must.Do(model.Encode(&file, layout, make([]int64, layout.Parameters())))
	} else {
		must.Do(model.Encode(&file, layout, make([]float32, layout.Parameters())))
	}
	path := filepath.Join(c.Dir, "model.safetensors")
	must.Do(os.WriteFile(path, file.Bytes(), 0o644))
	return path
}

func playHistory(t *testing.T, c *devcluster.Cluster) {
	order := func(args ...string) { run(t, c.Dir, "sealedsum", append(args, "--kit", c.OperatorKit())...) }
	expelled := devcluster.BankName(expelledBank)
	order("settings", "--deadline", "2h")
	order("revoke", "--bank", expelled)
	run(t, c.Dir, "sealedsum", "key", "rotate", "--authority", c.AuthorityDir(), "--without", expelled, "--out", "key.mail")
	order("publish", "key.mail")
	for round, base := range []uint64{0, 2} {
		for i := range keptBanks {
			bank, n := clustertest.Bank(t, c, i), uint64(round+2)
			after := base
			if i == keptBanks-1 {
				after = ^uint64(0) // which names no base
			}
			must.Get(bank.SubmitAfter(clustertest.Context(t), n, after, uint64(100*(i+1)), update(i, n, bank.Parameters())))
		}
		fetch(t, c, uint64(round+2), 0)
		fetch(t, c, uint64(round+2), 1)
	}

	order("model", "add", "counts", writeModel(c, model.Layout{{Name: "counts", Shape: []int{3}, Dtype: model.Int64}}))
	submitCounts(t, c, 1, 0, 1, 2)
	wantCounts(t, c, 1, 0)

	order("model", "add", "cards", writeModel(c, model.Flat(cardsSizes[1])))
	for round := uint64(1); round <= 3; round++ {
		if round == 2 {
			must.Get(bankOf(t, c, 0, "cards").OpenRound(clustertest.Context(t)))
			order("model", "reshape", "cards", writeModel(c, model.Flat(cardsSizes[3])))
		}
		submitCards(t, c, round)
		wantAverage(t, bankOf(t, c, 0, "cards"), round, cardsSizes[round])
	}

	order("backup", "--out", "backup")
	submit(t, c, 4, 0)
	submitCounts(t, c, 2, 0)
}

// wantHistory has the bank that has never fetched read all that was published, and the expelled bank nothing.
func wantHistory(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	ctx, reader := clustertest.Context(t), keptBanks-1
	if _, err := clustertest.Bank(t, c, reader).Fetch(ctx, 1, 0); !errors.Is(err, client.ErrAbandoned) {
		t.Errorf("round 1 was abandoned, and a fetch gives %v", err)
	}
	fetch(t, c, 2, reader)
	fetch(t, c, 3, reader)
	wantCounts(t, c, 1, reader)
	for round := uint64(1); round <= 3; round++ {
		wantAverage(t, bankOf(t, c, reader, "cards"), round, cardsSizes[round])
	}
	if _, err := clustertest.Bank(t, c, expelledBank).Fetch(ctx, 3, 0); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("the expelled bank's fetch gives %v", err)
	}
}

func TestAReleasesFederationWithAHistoryGoesOn(t *testing.T) {
	onEachFederation(t, withHistory, func(t *testing.T, c *devcluster.Cluster) {
		start(t, c)
		wantHistory(t, c)
		first := clustertest.Bank(t, c, 0)
		_, err := first.Submit(clustertest.Context(t), 4, 100, update(1, 4, first.Parameters()))
		if !errors.Is(err, client.ErrDuplicate) {
			t.Errorf("the first bank has a receipt for round 4, and another update gets %v", err)
		}
		submit(t, c, 4, 1, 2)
		fetch(t, c, 4, 0)
		submitCounts(t, c, 2, 1, 2)
		wantCounts(t, c, 2, 0)
		submitCards(t, c, 4)
		wantAverage(t, bankOf(t, c, 0, "cards"), 4, cardsSizes[4])
		wantNoUnreadFile(t, c)
	})
}

func TestAReleasesBackupWithAHistoryIsRestored(t *testing.T) {
	onEachFederation(t, withHistory, func(t *testing.T, c *devcluster.Cluster) {
		restore(t, c)
		wantHistory(t, c)
		resume(t, c)
	})
}
