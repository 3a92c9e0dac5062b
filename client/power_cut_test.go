package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/bank/base"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// A fetch does not sync the state that it makes, so a power cut may take any part of it, and at every bank.
func TestAPowerCutAfterEachFetchCostsNoBase(t *testing.T) {
	tears := []func(state []byte) []byte{
		func([]byte) []byte { return nil },
		func(state []byte) []byte { return state[:len(state)/2] },
		func(state []byte) []byte { clear(state[4096:8192]); return state },              // weights
		func(state []byte) []byte { clear(state[len(state)*3/4:][:4096]); return state }, // momentum
	}
	spec := specOfDifferences(3, 0)
	spec.Federation.OuterRate, spec.Federation.OuterMomentum = 1, 1e-4 // which leaves the average within the tolerance
	inTraining(t, spec, func(w *training) {
		for i := range 2*len(tears) + 1 {
			n := uint64(i + 1)
			if signed := w.round(n, 0, 1, 2).Manifest.Bases; len(signed) != 1 {
				w.Fatalf("%s: in round %d they signed %v", oneBase, n, signed)
			}
			for bank := range 3 {
				store := base.StoreIn(w.stateOf(bank, ""))
				path := filepath.Join(string(store), store.List()[0].String())
				must.Do(os.WriteFile(path, tears[i%len(tears)](must.Get(os.ReadFile(path))), 0o600))
			}
			if i >= len(tears) { // These banks have lost the result too.
				w.expectAll(n, widened(w.base), 0, 1, 2)
			}
		}
	})
}
