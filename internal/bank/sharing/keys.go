// Package sharing is the cryptography of key holders: a bank shares an upload's key,
// a holder checks its share and screens the upload, and a bank puts the holders' sums
// together. It touches no disk or socket, and no node links it.
package sharing

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// SeedBytes is the length of the secret from which a holder's keys are derived.
const SeedBytes = 32

const secretInfo = "sealedsum panel secret"

// Keys are one holder's private keys.
type Keys struct {
	seal hpke.PrivateKey
	sign ed25519.PrivateKey
}

// NewKeys derives a holder's keys from its random seed.
func NewKeys(seed []byte) (*Keys, error) {
	if len(seed) != SeedBytes {
		return nil, fmt.Errorf("a holder's secret has %d bytes, not %d", SeedBytes, len(seed))
	}
	seal, err := hpke.MLKEM768X25519().DeriveKeyPair(expand(seed, "sealedsum holder seal key"))
	return &Keys{seal, ed25519.NewKeyFromSeed(expand(seed, "sealedsum holder sign key"))}, err
}

// Card returns the public keys, under a name.
func (k *Keys) Card(name string) holders.Card {
	return holders.Card{Name: name, SealKey: k.seal.PublicKey().Bytes(), SignKey: k.sign.Public().(ed25519.PublicKey)}
}

// SeatIn returns the place of these keys on a panel, or -1.
func (k *Keys) SeatIn(panel holders.Panel) int {
	own := k.Card("")
	for i, seat := range panel.Seats {
		if bytes.Equal(seat.SealKey, own.SealKey) && own.SignKey.Equal(seat.SignKey) {
			return i
		}
	}
	return -1
}

// NewPanel seats some holders. It draws their common secret, seals it to each, and forgets it.
func NewPanel(cards []holders.Card, threshold int) (holders.Panel, error) {
	secret := make([]byte, SeedBytes)
	rand.Read(secret)
	panel := holders.Panel{Threshold: threshold, SecretHash: round.HashOf(secret)}
	for _, card := range cards {
		sealed, err := seal(card.SealKey, []byte(secretInfo), secret)
		if err != nil {
			return panel, fmt.Errorf("the card of holder %q is damaged: %w", card.Name, err)
		}
		panel.Seats = append(panel.Seats, holders.Seat{Card: card, Secret: sealed})
	}
	return panel, nil
}

// CharterOf returns what is public of a key with holders.
func CharterOf(key *ckks.Key) (*holders.Charter, error) {
	if key.Holders() == nil {
		return nil, errors.New("the key has no holders")
	}
	banks, err := banksKey(key)
	if err != nil {
		return nil, err
	}
	return &holders.Charter{
		Key: key.ID(), Plan: key.Plan(), Panel: *key.Holders(), BanksKey: banks.PublicKey().Bytes(),
	}, nil
}

// ForNodes returns what nodes may know of a key, with or without holders.
func ForNodes(key *ckks.Key) round.Key {
	public := round.Key{ID: key.ID(), Residue: key.Plan().Residue}
	if charter, err := CharterOf(key); err == nil {
		public.Holders = charter.Holders()
	}
	return public
}

func banksKey(key *ckks.Key) (hpke.PrivateKey, error) {
	return hpke.MLKEM768X25519().DeriveKeyPair(key.SumsSeed())
}

func seal(publicKey, info, plaintext []byte) ([]byte, error) {
	to, err := hpke.MLKEM768X25519().NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(to, hpke.HKDFSHA256(), hpke.AES256GCM(), info, plaintext)
}

func unseal(key hpke.PrivateKey, info, sealed []byte) ([]byte, error) {
	return hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), info, sealed)
}

func expand(secret []byte, info string) []byte {
	derived, err := hkdf.Expand(sha256.New, secret, info, 32)
	if err != nil {
		panic(err) // only for an impossible length
	}
	return derived
}
