package ledger

import (
	"encoding/json"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Each comparison of two keys allocates, so that counts them.
func TestReadingARoundCostsNoMoreBesideManyOthers(t *testing.T) {
	key := round.Key{Residue: residue.Literal{
		Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 2, MaxWeight: 1000,
	}}
	params, entry := must.Get(residue.New(key.Residue)), Entry{Value: must.Get(json.Marshal(round.Round{Key: key}))}
	beside := func(others round.Number) float64 {
		b := new(builder)
		b.State = &rules.State{Rounds: map[round.Number]*round.Round{}}
		for n := range others {
			b.Rounds[n+1] = &round.Round{Key: key, Params: params}
		}
		return testing.AllocsPerRun(5, func() { _ = b.applyRound(others+1, entry) }) // Its shape is refused only later.
	}
	if few, many := beside(1), beside(1000); many > 2*few {
		t.Errorf("a round takes %.0f allocations beside one other, and %.0f beside a thousand", few, many)
	}
}
