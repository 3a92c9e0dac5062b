package ckks

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// BenchmarkUpdate times each step on a whole update of 5 million parameters.
func BenchmarkUpdate(b *testing.B) {
	for _, profile := range profiles {
		k := newTestKey(plan.Request{Profile: profile, Parameters: 5_000_000, Bound: 8, TotalWeight: 50_000_000})
		p, values := k.params, uniform(0, k.plan)
		upload := encryptUpdate(k, testRound, "bank", values)
		scratch := slices.Clone(upload)
		sum := p.NewSum(0, p.Ciphertexts())
		sum.Add(upload, 1000)
		packed := sum.Bytes()
		shrunk := must.Get(p.Shrink(packed, 1000))
		crowd := make([]Contributor, 10_000)
		for i := range crowd {
			crowd[i] = Contributor{fmt.Sprint(i), 1}
		}
		steps := []struct {
			name  string
			bytes int
			run   func()
		}{
			{"encrypt", len(upload), func() { encryptInto(scratch, k, testRound, "bank", values) }},
			{"check", len(upload), func() { must.Get(p.Check(0, upload)) }},
			{"add", len(upload), func() { sum.Add(upload, 1000) }},
			{"bytes", len(packed), func() { sum.Bytes() }},
			{"shrink", len(packed), func() { must.Get(p.Shrink(packed, 1000)) }},
			{"decrypt", len(shrunk), func() { must.Get(decryptUpdate(k, testRound, []Contributor{{"bank", 1000}}, shrunk)) }},
			{"markers", 0, func() { k.NewDecryptor(testRound, crowd) }},
		}
		for _, step := range steps {
			b.Run(string(profile)+"/"+step.name, func(b *testing.B) {
				for b.Loop() {
					step.run()
				}
				b.ReportMetric(float64(step.bytes)/1e6, "MB")
			})
		}
	}
}
