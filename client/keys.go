package client

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// keyring holds a bank's keys, oldest first.
type keyring []installedKey

type installedKey struct {
	*ckks.Key
	fromRound round.Number // see [kit.KeyFile]
}

func readKeyring(k *kit.Kit) (keyring, error) {
	files, err := k.KeyFiles()
	if err != nil {
		return nil, err
	}
	var keys keyring
	for _, file := range files {
		key, err := ckks.ParseKey(file.PEM)
		if err != nil {
			return nil, fmt.Errorf("a key in %s: %w", k.Dir, err)
		}
		keys = append(keys, installedKey{key, file.FromRound})
	}
	return keys, nil
}

// index returns the position of a key, or -1.
func (keys keyring) index(id round.KeyID) int {
	return slices.IndexFunc(keys, func(k installedKey) bool { return k.ID() == id })
}

// forUpload returns the key under which the bank encrypts for round n. Only the
// kit decides that. If a node could, a revoked node would ask for the key that an
// expelled bank still holds.
func (keys keyring) forUpload(n round.Number) *ckks.Key {
	for _, key := range slices.Backward(keys) {
		if key.fromRound <= n {
			return key.Key
		}
	}
	return keys[0].Key
}

// keyOf returns the key that decrypts a published round. It refuses a key that
// had been replaced by then, because whoever still holds it could forge a result.
func (b *Bank) keyOf(m *round.Manifest) (*ckks.Key, error) {
	base := b.baseKeyID(m.Round, m.Key.ID)
	i := b.keys.index(base)
	if i < 0 {
		return nil, refusal.New(refusal.WrongKey, "round %d is under key %s, which is not in this kit; get it from the key ceremony", m.Round, base)
	}
	for _, newer := range b.keys[i+1:] {
		firstUse, err := b.state.firstUse(newer.ID())
		if err != nil {
			return nil, err
		}
		for _, since := range []round.Number{newer.fromRound, firstUse} {
			if since != 0 && since <= m.Round {
				return nil, refusal.New(refusal.VerificationFailed, "round %d is under key %s, which key %s replaced in round %d; tell the operator",
					m.Round, base, newer.ID(), since)
			}
		}
	}
	// The parameters that count are the key's own, so that a node cannot choose others.
	key, err := b.keyFor(m.Round, b.keys[i].Key)
	if err != nil {
		return nil, err
	}
	if key.ID() != m.Key.ID || !reflect.DeepEqual(key.Plan().Residue, m.Key.Residue) {
		return nil, refusal.New(refusal.VerificationFailed, "the parameters of round %d are not those of its key; tell the operator", m.Round)
	}
	return key, nil
}
