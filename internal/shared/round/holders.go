package round

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// These keep a round's key sums within one record of the ledger.
const (
	MaxHolders = 16
	// MaxSealedBytes bounds a sealed share, or a sealed sum of shares.
	MaxSealedBytes = 36 << 10
)

// Holders is what nodes know of a key's holders. Banks take the same from their key file.
type Holders struct {
	// Panel is the hash of the holders' and the banks' public keys. Charter covers the key's id and plan too.
	Panel   Hash `json:"panel"`
	Charter Hash `json:"charter"`
	// Threshold is how many holders must pass each upload, and unmask each round.
	Threshold int `json:"threshold"`
	// Seats has the holders, in the order of their shares.
	Seats []Seat `json:"seats"`
}

// Seat is one key holder.
type Seat struct {
	Name    string            `json:"name"`
	SignKey ed25519.PublicKey `json:"sign_key"`
}

// For returns the same holders, serving a key with this id and plan. It returns nil if h is nil.
func (h *Holders) For(key KeyID, p plan.Plan) *Holders {
	if h == nil {
		return nil
	}
	served := *h
	text, _ := json.Marshal(p) // A plan is plain numbers, which always encode.
	served.Charter = HashOf([]byte("sealedsum charter\n"), h.Panel[:], key[:], text)
	return &served
}

// Check refuses holders who could not keep their promise with even one of them corrupt.
func (h *Holders) Check() error {
	if h == nil {
		return nil
	}
	n := len(h.Seats)
	if n > MaxHolders || h.Threshold > n || h.Corrupt() < 1 {
		return fmt.Errorf("%d of %d key holders will not do: "+
			"have at most %d, and a threshold of at least 3 that is at least one more than half of them",
			h.Threshold, n, MaxHolders)
	}
	for i, seat := range h.Seats {
		hasSameKey := func(other Seat) bool { return other.SignKey.Equal(seat.SignKey) }
		if len(seat.SignKey) != ed25519.PublicKeySize || slices.IndexFunc(h.Seats, hasSameKey) != i {
			return fmt.Errorf("the key of holder %q is malformed, or is another holder's", seat.Name)
		}
	}
	return CheckNames(h.Seats, func(s Seat) string { return s.Name })
}

// Corrupt is how many holders may lie. Any two thresholds of them share an honest one, so
// only one set of banks is unmasked. And any one threshold has an honest majority.
func (h *Holders) Corrupt() int { return min(2*h.Threshold-len(h.Seats)-1, (h.Threshold-1)/2) }

// SharesNeeded is how many shares determine a key. It is more than Corrupt, and any
// Threshold of holders have that many honest ones, whose sums leave no room for a lie.
func (h *Holders) SharesNeeded() int { return h.Threshold - h.Corrupt() }

// PartsNeeded is how many holders sketch an upload, which is most of their work. One more than
// determine the sketch shows up a fault. More would gain nothing, since any holder could help a cheat in other ways.
func (h *Holders) PartsNeeded() int { return h.SharesNeeded() + 1 }

// IsSignedBy reports whether the holder in a seat signed a message.
func (h *Holders) IsSignedBy(seat int, message, signature []byte) bool {
	return seat >= 0 && seat < len(h.Seats) && len(h.Seats[seat].SignKey) == ed25519.PublicKeySize &&
		ed25519.Verify(h.Seats[seat].SignKey, message, signature)
}

// KeySum is the sum of one holder's shares of a round's keys, sealed so that only banks can read it.
type KeySum struct {
	Seat      int    `json:"seat"`
	Sealed    []byte `json:"sealed"`
	Signature []byte `json:"signature"`
}

// Message is what the holder signs. list is the BankList of the banks in the sum.
func (k KeySum) Message(charter Hash, n Number, list Hash) []byte {
	sealed := HashOf(k.Sealed)
	b := slices.Concat([]byte("sealedsum key sum\n"), charter[:], list[:], sealed[:])
	return binary.BigEndian.AppendUint64(b, uint64(n))
}

// IsSoundSum reports whether a sum's holder signed it for a list of banks, and it has a possible size.
func (h *Holders) IsSoundSum(n Number, list Hash, sum KeySum) bool {
	return len(sum.Sealed) <= MaxSealedBytes && h.IsSignedBy(sum.Seat, sum.Message(h.Charter, n, list), sum.Signature)
}

// LacksKeySums reports whether the round has closed, and its holders have not unmasked it yet.
func (r *Round) LacksKeySums() bool {
	return r.Key.Holders != nil && r.Phase == Closed && r.KeySums == nil
}
