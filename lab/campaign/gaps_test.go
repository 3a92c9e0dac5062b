package campaign

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestBanksPassOverSkippedNumbers(t *testing.T) {
	var m numbering
	m.skip(2, 100)
	m.skip(101, 102)
	m.skip(102, highestFirstRound)
	n := round.Number(1)
	for i, want := range []round.Number{1, 2, 100, 101, 102, highestFirstRound, highestFirstRound + 1} {
		if place := round.Number(i + 1); n != want || m.place(n) != place || m.at(place) != n {
			t.Fatalf("round %d is played in place %d, where %d belongs", n, m.place(n), want)
		}
		n = m.next(n)
	}
}
