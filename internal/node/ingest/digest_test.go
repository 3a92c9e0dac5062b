package ingest

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestADigestIsTheSameHoweverThePieceArrives(t *testing.T) {
	const first, count = 3, 40
	params := must.Get(residue.New(residue.Literal{
		Degree: 4096, Primes: []uint64{16777213}, CommonMask: true, Ciphertexts: 50, BodyBits: 20, MaxWeight: 1,
	}))
	random := rand.New(rand.NewPCG(1, 2))
	piece := make([]byte, round.HeaderBytes+count*params.UploadBytes())
	for i := range piece {
		piece[i] = byte(random.IntN(255))
	}
	digest := func(longestRead int) *Digest {
		d := &Digest{params: params, first: first}
		for arrived := 0; arrived < len(piece); {
			arrived = min(arrived+random.IntN(longestRead), len(piece))
			d.Advance(piece, arrived)
		}
		d.Advance(piece, len(piece))
		return d
	}
	want := must.Get(params.Check(first, piece[round.HeaderBytes:]))
	for _, longestRead := range []int{10, 20_000, 200_000, 1 << 30} {
		if d := digest(longestRead); d.hash != round.HashOf(piece) || d.fingerprint != want || d.malformed != nil {
			t.Errorf("in reads of up to %d bytes: %+v", longestRead, d)
		}
	}
	for _, at := range []int{len(piece) - 3, round.HeaderBytes} {
		copy(piece[at:], "\xff\xff\xff")
		if err := digest(20_000).malformed; err == nil || !strings.Contains(err.Error(), "beyond the modulus") {
			t.Errorf("a residue beyond the modulus at byte %d gave %v", at, err)
		}
		piece[at+2] = 0
	}
}
