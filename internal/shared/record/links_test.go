package record_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// chainOf returns the manifests of the rounds that publish, by their numbers.
func chainOf(published []round.Number) map[round.Number]*record.Manifest {
	chain, previous := map[round.Number]*record.Manifest{}, &record.Manifest{}
	for _, n := range published {
		m := &record.Manifest{Round: n, Previous: previous.Round, PreviousManifest: previous.Hash()}
		m.Shortcuts = record.ShortcutsOf(n, previous.Round, previous.Links())
		chain[n], previous = m, m
	}
	return chain
}

func TestAnyEarlierRoundIsAFewLinksAway(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, longestGap := range []int{1, 2, 50} {
		var published []round.Number
		for n := 1; n < 4096; n += 1 + random.IntN(longestGap) {
			published = append(published, round.Number(n))
		}
		chain := chainOf(published)
		for range 2000 {
			from := 1 + random.IntN(len(published)-1)
			m, target := chain[published[from]], published[random.IntN(from)]
			for steps := 1; m.Round != target; steps++ {
				link, ok := m.LinkTowards(target)
				if !ok || link.Manifest != chain[link.Round].Hash() || steps > 13 {
					t.Fatalf("step %d from round %d to round %d has the link %v", steps, published[from], target, link)
				}
				m = chain[link.Round]
			}
		}
	}
}

func TestAFalseShortcutContradictsTheRoundBefore(t *testing.T) {
	chain := chainOf([]round.Number{1, 2, 3, 4, 5, 6, 7})
	if got := chain[7].ContradictsManifest(chain[6]); got != "" || len(chain[7].Shortcuts) != 1 {
		t.Fatalf("an honest chain has the shortcuts %v, and %q", chain[7].Shortcuts, got)
	}
	forged := *chain[7]
	forged.Shortcuts = slices.Clone(forged.Shortcuts)
	forged.Shortcuts[0].Manifest[0]++
	if forged.ContradictsManifest(chain[6]) == "" || forged.ContradictsManifest(chain[4]) == "" {
		t.Error("a shortcut to another history passed")
	}
}
