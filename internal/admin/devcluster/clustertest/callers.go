package clustertest

import (
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

// Bank opens the client of the bank with Caps[i].
func Bank(t testing.TB, c *devcluster.Cluster, i int) *client.Bank {
	t.Helper()
	bank, err := client.Open(c.BankKit(i), client.Options{Patience: Patience})
	if err != nil {
		t.Fatal(err)
	}
	return bank
}

// Submit has each of the banks submit an update of zeros, with a weight of 1.
func Submit(t testing.TB, c *devcluster.Cluster, round uint64, banks ...int) {
	t.Helper()
	for _, i := range banks {
		bank := Bank(t, c, i)
		// The values of a round that was given up go to no other, so each round's differ, by far less than the noise.
		values := make([]float32, bank.Parameters())
		values[0] = float32(round) * 1e-30
		if _, err := bank.Submit(Context(t), round, 1, values); err != nil {
			t.Fatal(err)
		}
	}
}

// Operator returns the cluster as its operator sees it.
func Operator(t testing.TB, c *devcluster.Cluster) *remote.Cluster {
	t.Helper()
	k, err := kit.Open(c.OperatorKit())
	if err != nil {
		t.Fatal(err)
	}
	return remote.New(k, nil)
}
