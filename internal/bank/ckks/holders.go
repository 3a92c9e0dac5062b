package ckks

// This file is what key holders add to the compact profile: a key file that names
// them, the sharing of an upload's key, and the masks without the banks' secret.

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/tuneinsight/lattigo/v6/core/rlwe"
	"github.com/tuneinsight/lattigo/v6/multiparty"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

var errHasHolders = errors.New("this key has key holders, so no upload's key may be derived from the banks' secret")

// publicPart is the JSON in a key file.
type publicPart struct {
	plan.Plan
	Holders *holders.Panel `json:"holders,omitempty"`
}

// WithHolders returns a key with the same secret and plan, whose uploads have random
// keys that are shared among a panel of holders. It has another id.
func (k *Key) WithHolders(panel holders.Panel) (*Key, error) {
	public, err := json.Marshal(publicPart{k.plan, &panel})
	if err != nil {
		return nil, err
	}
	return newKey(slices.Concat([]byte{keyVersion}, k.secret, public))
}

// Holders returns the key's panel, which must not be changed, or nil if it has none.
func (k *Key) Holders() *holders.Panel { return k.panel }

// SumsSeed is the seed of the key pair to which holders seal their sums. With holders,
// that is all that the banks' secret is used for.
func (k *Key) SumsSeed() []byte {
	if k.base != nil {
		return k.base.SumsSeed() // An operator names a shape's holders, and could not name a new key pair.
	}
	return k.expand(slices.Concat([]byte(sumsLabel), k.id[:]))
}

// checkSlotLimit is wider with the screen. Each bank can hide a little in a check slot from
// it, and must not be able to make every bank refuse the round with that.
func (k *Key) checkSlotLimit(banks int, totalWeight uint64) float64 {
	p := k.plan
	if p.Summed {
		return p.ErrorBound / float64(totalWeight) // That bound is on a total, and a slot is read as an average.
	}
	if k.panel == nil || !p.IsScreened() {
		return p.ErrorBound
	}
	// A slot of more than twice the screen's limit fails each of its check sums at least half the time.
	hidden := float64(banks) * 2 * p.CheckSumLimit() / (p.Scale * float64(totalWeight))
	return min(p.ErrorBound+hidden, p.Bound/2)
}

// Split makes Shamir shares of an upload's key, of which any needed determine it.
// Share i is the polynomial's value at i+1.
func (k *Key) Split(key UploadKey, needed, count int) ([]UploadKey, error) {
	if err := k.checkUploadKey(key); err != nil {
		return nil, err
	}
	secret, dealer := rlwe.NewSecretKey(k.scheme), multiparty.NewThresholdizer(k.scheme)
	copy(secret.Value.Q.Coeffs[0], key)
	polynomial, err := dealer.GenShamirPolynomial(needed, secret)
	if err != nil {
		return nil, err
	}
	shares := make([]UploadKey, count)
	for i := range shares {
		share := dealer.AllocateThresholdSecretShare()
		dealer.GenShamirSecretShare(multiparty.ShamirPublicPoint(i+1), polynomial, &share)
		shares[i] = share.Q.Coeffs[0]
	}
	return shares, nil
}

// Masks are the public masks of one round. They are safe for concurrent use.
type Masks struct{ round *Round }

// maxKeptParameters bounds the memory of a Masks at 128 MB.
const maxKeptParameters = 16 << 20

// NewMasks returns the masks of a round, given only what is public of its key.
func NewMasks(id [16]byte, p plan.Plan, number uint64) (*Masks, error) {
	k := &Key{id: id, plan: p}
	if err := k.build(); err != nil {
		return nil, err
	}
	if p.Profile != plan.Compact {
		return nil, errNoUploadKeys
	}
	if p.Differences {
		return nil, errDifferences
	}
	r := k.Round(number)
	if p.Parameters <= maxKeptParameters {
		r = r.WithMasksKept()
	}
	return &Masks{r}, nil
}

// Times hands each the product of every mask with a key, or with a share of one.
func (m *Masks) Times(key UploadKey, each func(index int, product []uint64)) {
	k := m.round.key
	w, transformed := k.workspace(), k.transformKey(key, 1)
	defer k.workspaces.Put(w)
	for index := range k.params.Ciphertexts() {
		each(index, m.round.timesMask(w, index, transformed))
	}
}
