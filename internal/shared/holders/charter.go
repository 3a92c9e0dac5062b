// Package holders has what banks, nodes and key holders send each other. Everything in
// it is public or sealed, and nothing in it can unseal anything. docs/protocol.md describes
// the protocol.
package holders

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Card is a holder's name and its public keys.
type Card struct {
	Name    string            `json:"name"`
	SealKey []byte            `json:"seal_key"`
	SignKey ed25519.PublicKey `json:"sign_key"`
}

// Fingerprint covers both keys. Whoever makes the banks' key file could otherwise put in a
// seal key of their own beside a holder's true signing key, and read that holder's shares.
func (c Card) Fingerprint() string { return hashOf("sealedsum card\n", c).String() }

// Seat is one holder's place on a panel.
type Seat struct {
	Card
	// Secret is the panel's secret, sealed to this holder.
	Secret []byte `json:"secret"`
}

// Panel is the holders of one key.
//
// They have a secret in common, from which they derive each upload's challenge. It keeps
// cheats from knowing their challenge, and nodes from reading sketches. It guards no key.
type Panel struct {
	Threshold  int        `json:"threshold"`
	Seats      []Seat     `json:"seats"`
	SecretHash round.Hash `json:"secret_hash"`
}

// DefaultThreshold is 70% of the holders, rounded up.
func DefaultThreshold(holders int) int { return (7*holders + 9) / 10 }

// Check refuses a panel that cannot serve a plan.
func (p Panel) Check(served plan.Plan) error {
	if served.Profile != plan.Compact {
		return errors.New("key holders need the compact profile")
	}
	for i, seat := range p.Seats {
		if err := identity.CheckName(seat.Name); err != nil {
			return err
		}
		if slices.IndexFunc(p.Seats, func(other Seat) bool { return bytes.Equal(other.SealKey, seat.SealKey) }) != i {
			return fmt.Errorf("holder %s has another holder's key", seat.Name)
		}
	}
	return p.public().Check()
}

// Equal reports whether two panels have the same cards and threshold. Either may be nil.
func (p *Panel) Equal(other *Panel) bool {
	if p == nil || other == nil {
		return p == other
	}
	sameCard := func(x, y Seat) bool { return x.Fingerprint() == y.Fingerprint() }
	return p.Threshold == other.Threshold && slices.EqualFunc(p.Seats, other.Seats, sameCard)
}

func (p Panel) public() *round.Holders {
	h := &round.Holders{Threshold: p.Threshold}
	for _, seat := range p.Seats {
		h.Seats = append(h.Seats, round.Seat{Name: seat.Name, SignKey: seat.SignKey})
	}
	return h
}

// Charter is all that is public of a key with holders.
//
// A holder believes any charter that it is shown. That is safe because a bank's header
// names the charter by its hash, and the bank's shares can be unsealed only with that header.
type Charter struct {
	Key  round.KeyID `json:"key"`
	Plan plan.Plan   `json:"plan"`
	Panel
	// BanksKey is the public key to which holders seal their sums.
	BanksKey []byte `json:"banks_key"`
}

// Hash names the charter.
func (c *Charter) Hash() round.Hash { return c.Holders().Charter }

// Holders returns what nodes need to know of the charter.
func (c *Charter) Holders() *round.Holders {
	h := c.public()
	h.Panel = hashOf("sealedsum panel\n", []any{c.Panel, c.BanksKey})
	return h.For(c.Key, c.Plan)
}

func hashOf(label string, v any) round.Hash {
	text, _ := json.Marshal(v) // These are plain values, which always encode.
	return round.HashOf(append([]byte(label), text...))
}
