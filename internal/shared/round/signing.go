package round

import (
	"crypto/x509"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Any node can write anything to the ledger, so a record there only says in
// which order things happened. Whether they were allowed to happen is decided
// by signatures, which every reader checks for itself.

// Signer signs as the owner of a kit. *identity.Credentials is one.
type Signer interface {
	Self() identity.Identity
	Certificate() *x509.Certificate
	Sign(purpose string, message []byte) (identity.Signature, error)
}

// Verifier says whose certificate made a signature. *identity.Credentials is one.
type Verifier interface {
	OwnerOf(certificate []byte) (identity.Identity, error)
	Verify(role identity.Role, purpose string, message []byte, s identity.Signature) (identity.Signer, error)
	VerifyPastAuthority(purpose string, message, signature []byte) error
}

// Revocation bars, for good, either one certificate, by Serial, or every
// certificate of one owner, by Role and Name. The serial number of an authority
// bars all that it has certified, or ever will.
type Revocation struct {
	Role   string `json:"role,omitempty"`
	Name   string `json:"name,omitempty"`
	Serial string `json:"serial,omitempty"`
}

// ActingAlone is what a federation revokes so that an order which cannot be undone takes two operators. It bars no
// certificate. As a revocation it reaches every reader of orders, every model and every restored cluster.
var ActingAlone = Revocation{Role: string(identity.Operator), Name: "*"}

func (r Revocation) String() string {
	if r == ActingAlone {
		return "the right of one operator to act alone"
	}
	if r.Serial != "" {
		return "certificate " + r.Serial
	}
	return r.Role + " " + r.Name
}

// RevocationOfNode bars every certificate of a node.
func RevocationOfNode(name NodeName) Revocation {
	return Revocation{Role: string(identity.Node), Name: string(name)}
}

// Revocations says what has been revoked, and how far the rounds had come by then.
type Revocations map[Revocation]Moment

// Has reports whether r has been ordered.
func (all Revocations) Has(r Revocation) bool {
	_, revoked := all[r]
	return revoked
}

// Sorted lists them in the order of their descriptions.
func (all Revocations) Sorted() []Revocation {
	return slices.SortedFunc(maps.Keys(all), func(a, b Revocation) int { return strings.Compare(a.String(), b.String()) })
}

// Covers reports whether r has been ordered at or before a moment. A node that lies
// can have an operator sign a moment far in the future, and repeating the order mends that.
func (all Revocations) Covers(r Revocation, at Moment) bool {
	first, revoked := all[r]
	return revoked && first.Newest <= at.Newest && first.Latest <= at.Latest
}

// CheckAt refuses a certificate that was revoked at a moment for which counts is true.
func (all Revocations) CheckAt(id identity.Identity, counts func(Moment) bool) error {
	for _, r := range []Revocation{{Role: string(id.Role), Name: id.Name}, {Serial: id.Serial}, {Serial: id.Authority}} {
		if at, revoked := all[r]; revoked && counts(at) {
			return refusal.New(refusal.Forbidden, "%s has been revoked for good; ask the operator for a new kit", r)
		}
	}
	return nil
}

// Bars reports whether a certificate or its owner has been revoked, at whatever moment.
func (all Revocations) Bars(id identity.Identity) bool { return all.CheckAt(id, AtAnyMoment) != nil }

// AtAnyMoment has CheckAt count every revocation.
func AtAnyMoment(Moment) bool { return true }

// Canonical returns r with its serial number written as certificates' are here.
// Other tools print one in upper case, with colons or leading zeros.
func (r Revocation) Canonical() Revocation {
	if serial, ok := new(big.Int).SetString(strings.ReplaceAll(r.Serial, ":", ""), 16); ok {
		r.Serial = serial.Text(16)
	}
	return r
}

// IsWellFormed reports whether r has either a canonical serial number, or a role and a name.
func (r Revocation) IsWellFormed() bool {
	const maxSerialBits = 160 // RFC 5280
	if r.Serial == "" {
		return r == ActingAlone || identity.CheckRole(identity.Role(r.Role)) == nil && identity.CheckName(r.Name) == nil
	}
	serial, ok := new(big.Int).SetString(r.Serial, 16)
	return ok && serial.Sign() > 0 && serial.BitLen() <= maxSerialBits && r == Revocation{Serial: serial.Text(16)}
}

// Moment says how far the rounds had come when an order was given. The operator
// signs it, so no node can move an order to other rounds afterwards.
type Moment struct {
	// Newest is the highest round that had opened, and Latest the highest that had published.
	Newest Number `json:"newest"`
	Latest Number `json:"latest"`
}

// Position is a place in the chain of orders: how many came before it, and the
// hash of the last of them. Before the first order, that is the hash of the genesis.
type Position struct {
	Count uint64 `json:"count"`
	Hash  Hash   `json:"hash"`
}
