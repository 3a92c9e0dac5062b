package ckks

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

func newSummedKey(banks uint64) *Key {
	return newTestKey(plan.Request{Profile: plan.Compact, Summed: true, Parameters: 4092, TotalWeight: banks})
}

// sumOf has each bank send both extremes, a 1, and random values of every size.
func sumOf(k *Key, count int) (banks []Contributor, shrunk []byte, totals []int64) {
	random, bound := rand.New(rand.NewPCG(1, 2)), int64(k.plan.Bound)
	sum, upload := k.params.NewSum(0, 1), make([]byte, k.params.UploadBytes())
	totals = make([]int64, k.plan.Parameters)
	for bank := range count {
		values := []int64{bound, -bound, 1}
		for len(values) < len(totals) {
			values = append(values, (random.Int64N(2*bound+1)-bound)>>(len(values)%40))
		}
		for i, v := range values {
			totals[i] += v
		}
		name := fmt.Sprint("bank-", bank)
		e := thisRound(k).NewEncryptor(name, 1)
		must.Do(e.EncryptIntegers(upload, 0, values))
		sum.Add(upload, 1)
		banks = append(banks, Contributor{name, 1, e.Nonce()})
	}
	return banks, must.Get(k.params.Shrink(sum.Bytes(), uint64(count))), totals
}

func TestTotalsAreExactUpToTheMostBanksThatAPlanTakes(t *testing.T) {
	for _, planned := range []uint64{3, 300, 8000} {
		if planned > 300 && testing.Short() {
			t.Skip("long: encrypts for 16,000 banks")
		}
		k := newSummedKey(planned)
		for _, count := range []int{1, int(planned), int(k.params.MaxWeight())} {
			banks, shrunk, want := sumOf(k, count)
			got := make([]int64, len(want))
			if err := thisRound(k).NewDecryptor(banks).DecryptTotals(got, 0, shrunk); err != nil || !slices.Equal(got, want) {
				t.Errorf("%d banks of %d: the totals are not exact: %v", count, planned, err)
			}
		}
	}
}

func TestASumIsRefusedUnlessItIsOfTheListedBanks(t *testing.T) {
	k := newSummedKey(5)
	banks, shrunk, totals := sumOf(k, 5)
	if err := thisRound(k).NewDecryptor(banks[1:]).DecryptTotals(totals, 0, shrunk); !errors.Is(err, ErrWrongSum) {
		t.Errorf("a bank that is not listed: %v", err)
	}
	e, upload := thisRound(k).NewEncryptor("heavy", 2), make([]byte, k.params.UploadBytes())
	must.Do(e.EncryptIntegers(upload, 0, make([]int64, len(totals))))
	heavy := thisRound(k).NewDecryptor([]Contributor{{"heavy", 2, e.Nonce()}})
	if heavy.DecryptTotals(totals, 0, must.Get(k.params.Shrink(upload, 2))) == nil {
		t.Error("a bank was counted twice")
	}
}

func TestOnlyWholeNumbersWithinTheBoundAreSummed(t *testing.T) {
	k := newSummedKey(5)
	e, upload := thisRound(k).NewEncryptor("bank", 1), make([]byte, k.params.UploadBytes())
	if e.EncryptIntegers(upload, 0, slices.Repeat([]int64{int64(k.plan.Bound) + 1}, 4092)) == nil {
		t.Error("a value beyond the bound was encrypted")
	}
	if err := e.Encrypt(upload, 0, make([]float32, 4092)); !errors.Is(err, errSummed) {
		t.Errorf("floats: %v", err)
	}
}
