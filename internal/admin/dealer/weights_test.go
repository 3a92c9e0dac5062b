package dealer

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const mayWait = waitSetting + " = true"

// readRoster reads a cluster file for 5 million parameters, with these further settings and caps.
func readRoster(t *testing.T, settings string, caps ...uint64) (Spec, error) {
	text := "[federation]\nname = 'test'\nprofile = 'compact'\nparameters = 5_000_000\nbound = 8.0\ndeadline = '1m'\n"
	text += fmt.Sprintf("quorum = %d\n%s\n", max(3, len(caps)*4/5), settings)
	for i, limit := range caps {
		text += fmt.Sprintf("[[bank]]\nname = 'bank-%d'\ncap = %d\n", i+1, limit)
	}
	return ReadClusterFile(save(t, []byte(text)))
}

func TestDefaultPortionHidesABankFromTheSecondHeaviest(t *testing.T) {
	terms := must.Get(readRoster(t, mayWait, 1000, 1000, 1000, 1000)).Federation.terms()
	// Whatever two banks weigh, the rest must outweigh the heavier of them.
	for second := uint64(1); second <= 1000; second += 37 {
		for rest := uint64(2); rest <= 1000; rest++ {
			if terms.MetBy(round.Weights{Banks: 4, Heaviest: 1000, Total: 1000 + second + rest}) {
				t.Fatalf("with %v, weights of 1000 and %d publish beside others of %d in all", terms, second, rest)
			}
		}
	}
}

func TestARosterThatExposesABankNeedsTheClusterFileToSaySo(t *testing.T) {
	for want, c := range map[string]struct {
		settings string
		caps     []uint64
	}{
		"largest_portion to at most 33":  {"largest_portion = 50", []uint64{1, 1, 1, 1}},
		"that takes at least 4":          {"", []uint64{1, 1, 1}},
		"lower every cap to at most 147": {"", []uint64{1000, 100, 100, 100}},
		"lower every cap to at most 194": {"", []uint64{1000, 1000, 100, 100}},
	} {
		_, err := readRoster(t, c.settings, c.caps...)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		spec, err := readRoster(t, c.settings+"\nallow_exposing_heavy_banks = true\n"+mayWait, c.caps...)
		if err != nil {
			t.Errorf("%s: opting out: %v", want, err)
		} else if portion := spec.Federation.LargestPortion; portion != 0 && portion != 50 {
			t.Errorf("%s: opting out left a portion of %d", want, portion)
		}
	}
	must.Get(readRoster(t, mayWait, 147, 100, 100, 100))
	must.Get(readRoster(t, mayWait, 194, 194, 100, 100))
}

func TestARosterThatCouldHoldARoundOpenNeedsTheClusterFileToSaySo(t *testing.T) {
	// The least weights are a quarter of the caps, so it takes nine others to outweigh a whole cap twice.
	few, enough := slices.Repeat([]uint64{1000}, 12), slices.Repeat([]uint64{1000}, 13)
	if _, err := readRoster(t, "", few...); err == nil || !strings.Contains(err.Error(), mayWait) {
		t.Errorf("a quorum of 9 gave %v", err)
	}
	if must.Get(readRoster(t, mayWait, few...)).Federation.NoWaitForWeight {
		t.Error("the cluster file accepts the wait, and orders would be held to the rule all the same")
	}
	if !must.Get(readRoster(t, "", enough...)).Federation.NoWaitForWeight {
		t.Error("orders would not be held to the rule")
	}
}

func TestThreeHundredBanksWithZipfCapsUploadAtMost21MBByDefault(t *testing.T) {
	caps := make([]uint64, 300)
	for i := range caps {
		caps[i] = uint64(1e7 / math.Pow(float64(i+1), 1.2))
	}
	spec := must.Get(readRoster(t, mayWait, caps...))
	bytes := must.Get(residue.New(must.Get(plan.New(spec.Request())).Residue)).WholeUpdateBytes()
	if bytes > 21e6 {
		t.Errorf("an upload has %d bytes", bytes)
	}
	if advice := spec.PortionAdvice(); !strings.Contains(advice, "bank-1 ") || !strings.Contains(advice, "68%") {
		t.Errorf("the dealer says %q", advice)
	}
	t.Log(bytes)
}

func TestInASummedModelEveryBankWeighsOne(t *testing.T) {
	header := `{"counts":{"dtype":"I64","shape":[3],"data_offsets":[0,24]}}`
	file := save(t, append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...))
	text := fmt.Sprintf("[federation]\nname = 'test'\nprofile = 'compact'\nmodel = %q\ndeadline = '1m'\nquorum = 4\n",
		file)
	for i, limit := range []int{1_000_000, 100, 100, 0} {
		text += fmt.Sprintf("[[bank]]\nname = 'bank-%d'\ncap = %d\n", i+1, limit)
	}
	spec := must.Get(ReadClusterFile(save(t, []byte(text))))
	p := must.Get(plan.New(spec.Request()))
	if err := p.Residue.CheckRoster(spec.Roster(), 4); err != nil || !p.Summed || spec.Roster().Heaviest() != 4 {
		t.Errorf("roster %v, plan %+v: %v", spec.Roster(), p, err)
	}
}
