package sharing

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/sketch"
)

// q is the prime of the only ring whose uploads can be screened.
const q = plan.CompactPrime

// normSlack is how many times the square of the limit an estimate may be. The
// estimate is random, and this keeps an honest update at the limit from being refused.
const normSlack = 2

// ErrTooFewParts means that the screen could not be run, which says nothing of the upload.
var ErrTooFewParts = errors.New("too few holders' sketches agree")

// errNoScreen keeps a node from having an upload sketched whose bank has not agreed to that.
// The bank's header names the charter, and the charter has the plan.
var errNoScreen = refusal.New(refusal.BadRequest, "this key has no norm limit, so its uploads are never sketched")

// Challenge returns the one challenge that an upload ever gets. No node has a say in
// it, because eleven different sketches of one key would give that key away.
func (s *Seat) Challenge(upload round.Hash) sketch.Challenge {
	return sketch.Challenge(expand(s.secret, "sealedsum challenge"+string(upload[:])))
}

// partCipher has a key for each upload and seat, so that a part cannot be moved to another.
func (s *Seat) partCipher(upload round.Hash, seat int) cipher.AEAD {
	// Neither can fail with a key of 32 bytes.
	block, _ := aes.NewCipher(expand(s.secret, "sealedsum part"+string(append(upload[:], byte(seat)))))
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// Part sketches the masks times this holder's share, and encrypts that for the other holders.
func (s *Seat) Part(upload round.Hash, share ckks.UploadKey) ([]byte, error) {
	if !s.charter.Plan.IsScreened() {
		return nil, errNoScreen
	}
	masks, err := s.masks()
	if err != nil {
		return nil, err
	}
	sketcher := sketch.New(s.Challenge(upload), q)
	masks.Times(share, sketcher.Add)
	return s.partCipher(upload, s.Index).Seal(nil, nil, encode(sketcher.Sum()), nil), nil
}

// Screen puts the holders' parts together with the nodes' sketch of the ciphertexts, and
// says what is wrong with the upload. It never says by how much, since nodes see the answer.
func (s *Seat) Screen(upload round.Hash, weight uint64, ofCiphertexts []uint64, parts map[int][]byte) error {
	p, unsealed := s.charter.Plan, map[int][]uint64{}
	for seat := range s.Holders.Seats {
		if plain, err := s.partCipher(upload, seat).Open(nil, nil, parts[seat], nil); err == nil {
			if part, err := field(q).decode(plain, sketch.Length); err == nil {
				unsealed[seat] = part
			}
		}
	}
	ofKey, ok := field(q).interpolate(unsealed, s.Holders.SharesNeeded(), s.Holders.PartsNeeded())
	if !ok || len(ofCiphertexts) != sketch.Length || slices.Max(ofCiphertexts) >= p.Residue.Primes[0] {
		return ErrTooFewParts
	}
	plain := make([]float64, sketch.Length)
	for i, y := range ofCiphertexts {
		// The upload was rounded from q to a smaller prime. Scaling its sketch back up
		// leaves the sketch of those roundings, which counts as noise.
		high, low := bits.Mul64(y, q)
		lifted, _ := bits.Div64(high, low, p.Residue.Primes[0])
		plain[i] = float64(int64((lifted+ofKey[i]+q/2)%q) - q/2)
	}
	return judge(p, weight, plain)
}

// judge looks at the sketch of an upload's scaled values and noise.
func judge(p plan.Plan, weight uint64, plain []float64) error {
	buckets, checkSums := plain[:sketch.Buckets*sketch.Repeats], plain[sketch.Buckets*sketch.Repeats:]
	ciphertexts, noise := float64(p.Residue.Ciphertexts), p.UploadNoise()
	for _, sum := range checkSums {
		if math.Abs(sum) > p.CheckSumLimit() {
			return errors.New("it is garbage, or is not encrypted under the key that was shared")
		}
	}
	squares, limit := 0.0, p.Scale*float64(weight)*p.NormLimit
	for _, bucket := range buckets {
		squares += bucket * bucket / sketch.Repeats
	}
	if squares > normSlack*(limit*limit+noise*noise*ciphertexts*float64(p.ValuesPerCiphertext)) {
		return fmt.Errorf("its L2 norm is beyond the limit of %g", p.NormLimit)
	}
	return nil
}
