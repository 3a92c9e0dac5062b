package sealedsum_test

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Since 5a25a4ca, each release also leaves a federation of five nodes that trains. Its added model "moves" is one of
// differences. That has published three rounds, and the first bank has a receipt for round 4. Python's loops have
// played two rounds of its added model "loops", and python/tests/frameworks/test_releases.py goes on with those.
// It has a plain backup and an encrypted one. Since c092c165 it also has the models of release_network.py.
const (
	withTraining = "training"
	movesSize    = 1000
)

func submitMoves(t *testing.T, c *devcluster.Cluster, round uint64, banks ...int) {
	t.Helper()
	for _, i := range banks {
		values := update(i, round, movesSize)
		must.Get(bankOf(t, c, i, "moves").SubmitAfter(clustertest.Context(t), round, round-1, uint64(300*(i+1)), values))
	}
}

func wantMoves(t *testing.T, c *devcluster.Cluster, round uint64, banks ...int) {
	t.Helper()
	for _, i := range banks {
		got := must.Get(bankOf(t, c, i, "moves").Fetch(clustertest.Context(t), round, clustertest.Patience))
		for at, first := range update(0, round, movesSize) {
			if want := float64(first) + (0*1+1*2+2*3)/6.0/2; !(math.Abs(float64(got.Values[at])-want) <= 1e-4) {
				t.Fatalf("value %d of round %d is %v, want %v", at, round, got.Values[at], want)
			}
		}
	}
}

func playTraining(t *testing.T, c *devcluster.Cluster) {
	order := func(args ...string) { run(t, c.Dir, "sealedsum", append(args, "--kit", c.OperatorKit())...) }
	start := writeModel(c, model.Flat(movesSize))
	order("model", "add", "moves", start, "--differences", "--step-bound", "5", "--tolerance", "1e-5")
	for i := range keptBanks {
		run(t, c.Dir, "sealedsum", "model", "accept", "--kit", c.BankKit(i), "moves", "--differences", "--step-bound", "5")
		run(t, c.Dir, "sealedsum", "base", "--kit", c.BankKit(i), "--model", "moves", start)
	}
	for round := uint64(1); round <= 3; round++ {
		submitMoves(t, c, round, 0, 1, 2)
		wantMoves(t, c, round, 0, 1, 2)
	}
	order("model", "add", "loops", writeModel(c, model.Layout{{Name: "base", Shape: []int{4}}}))
	run(t, ".", ".venv/bin/python", "python/tests/frameworks/release_loops.py", c.Dir)
	run(t, ".", ".venv/bin/python", "python/tests/frameworks/release_network.py", c.Dir)

	key := must.Get(age.GenerateHybridIdentity())
	must.Do(os.WriteFile(filepath.Join(c.Dir, "backup.key"), []byte(key.String()), 0o600))
	order("backup", "--out", "backup")
	order("backup", "--out", "encrypted", "--encrypt-to", key.Recipient().String())
	submitMoves(t, c, 4, 0)
}

func TestAReleasesModelOfDifferencesGoesOn(t *testing.T) {
	onEachFederation(t, withTraining, func(t *testing.T, c *devcluster.Cluster) {
		must.Do(os.RemoveAll(filepath.Join(c.BankKit(2), "state")))
		start(t, c)
		wantMoves(t, c, 3, 2)
		submitMoves(t, c, 4, 1, 2)
		wantMoves(t, c, 4, 0, 1, 2)
		wantNoUnreadFile(t, c)
	})
}

func TestAReleasesEncryptedBackupHasTheModelOfDifferences(t *testing.T) {
	onEachFederation(t, withTraining, func(t *testing.T, c *devcluster.Cluster) {
		run(t, c.Dir, "sealedsum", "audit", "--kit", c.OperatorKit(), "--export", "backup")
		must.Do(os.RemoveAll(filepath.Join(c.Dir, "backup")))
		must.Do(os.RemoveAll(filepath.Join(c.BankKit(2), "state")))
		run(t, c.Dir, "sealedsum", "unpack", "encrypted", "--identity", "backup.key", "--out", "backup")
		restore(t, c)
		wantMoves(t, c, 3, 2)
	})
}
