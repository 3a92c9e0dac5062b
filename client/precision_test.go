package client_test

import (
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/client"
)

func TestWarningOnlyForStepsNearTheNoise(t *testing.T) {
	p := client.Precision{Noise: 1e-4}
	for name, c := range map[string]struct {
		previous, values []float32
		warned           bool
	}{
		"a small step":                     {[]float32{0.5, 0.5}, []float32{0.5001, 0.4999}, true},
		"a large step":                     {[]float32{0.5, 0.5}, []float32{0.51, 0.49}, false},
		"small differences":                {nil, []float32{1e-4, -1e-4}, true},
		"no step":                          {[]float32{0.5}, []float32{0.5}, false},
		"a fair step beside frozen values": {nil, append(make([]float32, 1000), 2e-3), false},
	} {
		if warning := p.Warning(c.previous, c.values); (warning != "") != c.warned {
			t.Errorf("%s: got %q", name, warning)
		}
	}
}

func TestOneLargeStepDoesNotHideManySmallOnes(t *testing.T) {
	p, values := client.Precision{Noise: 1e-6}, slices.Repeat([]float32{1e-7}, 10_000)
	for first, warns := range map[float32]bool{9e-4: true, 11e-4: false} {
		values[0] = first
		if got := p.Warning(nil, values); (got != "") != warns {
			t.Errorf("after a step of %g: %q", first, got)
		}
	}
}
