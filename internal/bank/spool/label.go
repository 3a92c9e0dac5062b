package spool

import (
	"fmt"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Label describes a spool. It is written last, so a spool that has one is whole.
type Label struct {
	Round  round.Number `json:"round"`
	Key    round.KeyID  `json:"key"`
	Nonce  round.Nonce  `json:"nonce"`
	Weight uint64       `json:"weight"`
	// Values is a keyed hash of the values that were encrypted.
	Values       round.Hash            `json:"values"`
	Fingerprints []residue.Fingerprint `json:"fingerprints"`
	// Checksums has the CRC-32C of each ciphertext.
	Checksums []uint32 `json:"checksums"`
	// Envelope has the shares of the upload's key, which only the key holders can unseal.
	Envelope []byte `json:"envelope,omitempty"`
	// Masked is what the envelope's header says.
	Masked round.Number `json:"masked,omitempty"`
	// Terms, Previous, Among, Lost and FromBase are too.
	Terms    round.Terms    `json:"terms,omitzero"`
	Previous round.Hash     `json:"previous,omitzero"`
	Among    round.Hash     `json:"among,omitzero"`
	Lost     holders.Result `json:"lost,omitzero"`
	FromBase bool           `json:"from_base,omitempty"`
	// Base is the tag that the claim signs.
	Base round.Hash `json:"base,omitzero"`
}

func (l Label) name() string { return fmt.Sprintf("%d-%s", l.Round, l.Nonce) }

// Serves reports whether an encryption has the wanted values, and its shares say just what the bank would say now.
func (l Label) Serves(wanted Label) bool {
	return l.Key == wanted.Key && l.Weight == wanted.Weight && l.Values == wanted.Values && l.Terms == wanted.Terms &&
		l.Masked == wanted.Masked && l.Previous == wanted.Previous && l.Among == wanted.Among &&
		l.Lost == wanted.Lost && l.FromBase == wanted.FromBase && l.Base == wanted.Base
}
