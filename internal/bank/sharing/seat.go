package sharing

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Seat is one holder's place in one round. It remembers nothing, so the rule that a
// holder pledges only once is its caller's to keep. It is safe for concurrent use.
type Seat struct {
	holders.Scope
	Index   int
	Holders *round.Holders

	charter *holders.Charter
	keys    *Keys
	secret  []byte // the panel's
	masks   func() (*ckks.Masks, error)
}

// Sit returns the place of a holder's keys in round n of a model, under a charter.
func (k *Keys) Sit(charter *holders.Charter, model string, n round.Number) (*Seat, error) {
	if err := cmp.Or(charter.Plan.Check(), charter.Check(charter.Plan)); err != nil {
		return nil, err
	}
	s := &Seat{Index: k.SeatIn(charter.Panel), Holders: charter.Holders(), charter: charter, keys: k}
	if s.Index < 0 {
		return nil, errors.New("this holder's keys are not on the panel")
	}
	// If holders had different secrets, they would answer different challenges, and give away more of each key.
	secret, err := unseal(k.seal, []byte(secretInfo), charter.Seats[s.Index].Secret)
	if err != nil || round.HashOf(secret) != charter.SecretHash {
		return nil, errors.New("the panel's secret was not sealed to this holder")
	}
	s.Scope, s.secret = holders.Scope{Model: model, Charter: s.Holders.Charter, Round: n}, secret
	s.masks = sync.OnceValues(func() (*ckks.Masks, error) { return ckks.NewMasks(charter.Key, charter.Plan, uint64(n)) })
	return s, nil
}

// UnsealShare returns this holder's share, if it is the one that the header describes
// and lies on one polynomial with the others. The caller checks who signed the header.
func (s *Seat) UnsealShare(h holders.Header, sealed []byte) (ckks.UploadKey, error) {
	q := fieldOf(s.charter.Plan)
	n, checks := len(s.Holders.Seats), map[int][]uint64{}
	for seat, c := range h.Checks {
		if len(c) == q.checksPerShare() && slices.Max(c) < uint64(q) {
			checks[seat] = c
		}
	}
	if h.Scope != s.Scope || len(h.Shares) != n || len(h.Checks) != n {
		return nil, errors.New("its header is for another round or other holders")
	}
	if _, ok := q.interpolate(checks, s.Holders.SharesNeeded(), n); !ok {
		return nil, errors.New("the shares of its key are inconsistent")
	}
	plain, err := unseal(s.keys.seal, shareInfo(h.ID(), s.Index), sealed)
	if err != nil {
		return nil, errors.New("a share of its key cannot be unsealed")
	}
	share, err := q.decode(plain, s.charter.Plan.Residue.Degree)
	if err != nil || round.HashOf(plain) != h.Shares[s.Index] ||
		!slices.Equal(q.checksOf(share, q.checkCoefficients(h, len(share))), checks[s.Index]) {
		return nil, errors.New("a share of its key is not the one in its header")
	}
	return share, nil
}

func pledgeMessage(s holders.Scope, set round.Hash) []byte {
	b := slices.Concat([]byte("sealedsum pledge 2\n"), s.Charter[:], set[:])
	return append(binary.BigEndian.AppendUint64(b, uint64(s.Round)), s.Model...)
}

// HasSigned reports whether a pledge was made with these keys.
func (k *Keys) HasSigned(p *holders.Pledged) bool {
	return ed25519.Verify(k.sign.Public().(ed25519.PublicKey), pledgeMessage(p.Scope, p.Set), p.Pledge)
}

// IsPledgedBy reports whether the holder in a seat pledged for a set.
func (s *Seat) IsPledgedBy(seat int, set round.Hash, pledge []byte) bool {
	return s.Holders.IsSignedBy(seat, pledgeMessage(s.Scope, set), pledge)
}

// Pledge signs the hash of a set of uploads.
func (s *Seat) Pledge(set round.Hash) []byte {
	return ed25519.Sign(s.keys.sign, pledgeMessage(s.Scope, set))
}

// IsPledgedByThreshold reports whether a threshold of the holders pledged for a set.
func (s *Seat) IsPledgedByThreshold(set round.Hash, pledges map[int][]byte) bool {
	valid := 0
	for seat, pledge := range pledges {
		if s.IsPledgedBy(seat, set, pledge) {
			valid++
		}
	}
	return valid >= s.Holders.Threshold
}

// AddShare adds a share to a sum of shares.
func (s *Seat) AddShare(sum, share ckks.UploadKey) { sum.Add(share, s.charter.Plan) }

// SealSum seals the sum of this holder's shares of some banks' keys, and signs it.
func (s *Seat) SealSum(banks []record.Entry, sum ckks.UploadKey) (*round.KeySum, error) {
	sealed, err := seal(s.charter.BanksKey, sumInfo(s.Scope, s.Index), encode(sum))
	if err != nil {
		return nil, fmt.Errorf("sealing a sum to the banks: %w", err)
	}
	k := &round.KeySum{Seat: s.Index, Sealed: sealed}
	k.Signature = ed25519.Sign(s.keys.sign, k.Message(s.Charter, s.Round, record.BankList(banks)))
	return k, nil
}
