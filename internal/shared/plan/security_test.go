package plan

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
)

// primalBlockSize returns the least BKZ block size at which the primal attack
// finds the secret of LWE with n unknowns, a modulus of so many bits and these
// deviations, given as many samples as it likes. It is the estimate of Alkim,
// Ducas, Pöppelmann and Schwabe (2016), with the secret scaled up to the noise.
func primalBlockSize(n int, modulusBits, secret, noise float64) int {
	for block := 50; ; block++ {
		b := float64(block)
		logDelta := math.Log2(math.Pow(math.Pi*b, 1/b)*b/(2*math.Pi*math.E)) / (2 * (b - 1))
		for samples := n / 8; samples <= 4*n; samples += 4 {
			dimension := float64(n + samples + 1)
			logVolume := float64(samples)*modulusBits + float64(n)*math.Log2(noise/secret)
			if math.Log2(noise*math.Sqrt(b)) <= (2*b-dimension)*logDelta+logVolume/dimension {
				return block
			}
		}
	}
}

// docs/cryptography.md gives these figures. "Core-SVP" counts one sieve in the block's
// dimension and nothing else, so it is well below the real cost of the attack.
func TestTheDocumentedLatticeEstimates(t *testing.T) {
	document, err := os.ReadFile("../../../docs/cryptography.md")
	if err != nil {
		t.Fatal(err)
	}
	ternary, narrow, wide := math.Sqrt(secretVariance), math.Sqrt(noiseVariance), math.Sqrt(CompactNoiseBound/2)
	for _, c := range []struct {
		name                       string
		n                          int
		modulusBits, secret, noise float64
	}{
		{"`standard`", standardDegree, 2 * standardPrimeBits, ternary, narrow},
		// A uniform secret is exactly as hard to find as one that is drawn like the noise.
		{"`compact`", compactDegree, 61, wide, wide},
		{"`compact`, when the sum of the keys is known", compactDegree, 61, wide / 2, wide / 2},
		{"`compact`, when a sketch of the key is known too", compactDegree - 410, 61, wide / 2, wide / 2},
		{"differences", compactDegree, 30, wide, wide},
		{"differences, when the sum of the keys is known", compactDegree, 30, wide / 2, wide / 2},
		{"for comparison, the guidelines' limit for 128 bits", 4096, 106, ternary, 3.19},
		{"for comparison, ML-KEM-768", 768, math.Log2(3329), 1, 1},
	} {
		block := primalBlockSize(c.n, c.modulusBits, c.secret, c.noise)
		row := fmt.Sprintf("| %s | %d | %.0f | %.2f | %d | %.0f | %.0f |",
			c.name, c.n, c.modulusBits, c.noise, block, 0.292*float64(block), 0.265*float64(block))
		if !strings.Contains(string(document), row) {
			t.Errorf("docs/cryptography.md lacks the row\n%s", row)
		}
	}
}
