package simulation

import (
	"strings"
	"sync"
	"testing"
	"time"
)

// knowsOnlyACutOffNode cuts one node off from the ledger for good, and leaves every bank with only its address.
func knowsOnlyACutOffNode(seed uint64) Scenario {
	s := NewScenario(seed)
	s.Faults, s.MishapRate, s.DoubleLoss = nil, 0, false
	var once sync.Once
	s.Handicap = &Fault{"no ledger", func(w *world, m *machine, d dice, length time.Duration) {
		once.Do(func() {
			for _, book := range w.addressBooks {
				book.kit, book.listings = addressesOf([]*machine{m}), nil
			}
		})
		cutFrom(func(end string) bool { return end == theLedger })(w, m, d, length)
	}}
	return s
}

const kitSeeds = 8

func TestCutOffNodeLeadsBanksToTheOthers(t *testing.T) {
	for seed := range uint64(kitSeeds) {
		if o := play(t, knowsOnlyACutOffNode(seed), nil); o.Violation != "" || o.Counts["bank needs a new kit"] > 0 {
			t.Errorf("seed %d: the verdict is %q, with %d new kits", seed, o.Violation, o.Counts["bank needs a new kit"])
		}
	}
}

func TestPlantedSilenceAboutOtherNodesIsCaught(t *testing.T) {
	plant(t, "names no others")
	for seed := range uint64(kitSeeds) {
		if o := play(t, knowsOnlyACutOffNode(seed), nil); strings.HasPrefix(o.Violation, "no progress") {
			t.Logf("seed %d: %s", seed, o.Violation)
			return
		}
	}
	t.Error("no seed caught it")
}
