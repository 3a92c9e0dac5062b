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
		k := newTestKey(
			plan.Request{Profile: profile, Parameters: 5_000_000, Bound: 8}.ForRoster(rosterOf(zipf(300), 4), 240))
		p, values := k.params, uniform(0, k.plan)
		r, kept := thisRound(k), thisRound(k).WithMasksKept()
		upload, bank := encryptUpdate(r, "bank", 1e7, values)
		scratch := slices.Clone(upload)
		sum := p.NewSum(0, p.Ciphertexts())
		sum.Add(upload, 1e7)
		packed := sum.Bytes()
		shrunk := must.Get(p.Shrink(packed, 1e7))
		crowd := make([]Contributor, 30_000)
		for i := range crowd {
			crowd[i] = Contributor{Bank: fmt.Sprint(i), Weight: 1000}
		}
		steps := []struct {
			name  string
			bytes int
			run   func()
		}{
			{"encrypt", len(upload), func() { encryptInto(scratch, r.NewEncryptor("bank", 1), values) }},
			{"encrypt with masks kept", len(upload), func() { encryptInto(scratch, kept.NewEncryptor("bank", 1), values) }},
			{"check", len(upload), func() { must.Get(p.Check(0, upload)) }},
			{"add", len(upload), func() { sum.Add(upload, 1e7) }},
			{"bytes", len(packed), func() { sum.Bytes() }},
			{"shrink", len(packed), func() { must.Get(p.Shrink(packed, 1e7)) }},
			{"decrypt", len(shrunk), func() { must.Get(decryptUpdate(r.NewDecryptor([]Contributor{bank}), shrunk)) }},
			{"prepare for 10000 banks", 0, func() { r.NewDecryptor(crowd[:10_000]) }},
			{"prepare for 30000 banks", 0, func() { r.NewDecryptor(crowd) }},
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
