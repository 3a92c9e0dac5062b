package round

import (
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// Any node can write anything to the ledger, so a record there only says in
// which order things happened. Whether they were allowed to happen is decided
// by signatures, which every reader checks for itself.

// Signer signs as the owner of a kit. *identity.Credentials is one.
type Signer interface {
	Self() identity.Identity
	Sign(purpose string, message []byte) (identity.Signature, error)
}

// Verifier says whose certificate made a signature. *identity.Credentials is one.
type Verifier interface {
	Verify(role identity.Role, purpose string, message []byte, s identity.Signature) (identity.Signer, error)
}

// Revocation bars, for good, either one certificate, by Serial, or every
// certificate of one owner, by Role and Name. The serial number of an authority
// bars all that it has certified, or ever will.
type Revocation struct {
	Role   string `json:"role,omitempty"`
	Name   string `json:"name,omitempty"`
	Serial string `json:"serial,omitempty"`
}

func (r Revocation) String() string {
	if r.Serial != "" {
		return "certificate " + r.Serial
	}
	return r.Role + " " + r.Name
}

func revocationOfNode(name NodeName) Revocation {
	return Revocation{Role: string(identity.Node), Name: string(name)}
}

// Revocations says what has been revoked, and how far the rounds had come by then.
type Revocations map[Revocation]Moment

// Has reports whether r has been ordered.
func (all Revocations) Has(r Revocation) bool {
	_, revoked := all[r]
	return revoked
}

// covers reports whether r has been ordered at or before a moment. A node that lies
// can have an operator sign a moment far in the future, and repeating the order mends that.
func (all Revocations) covers(r Revocation, at Moment) bool {
	first, revoked := all[r]
	return revoked && first.Newest <= at.Newest && first.Latest <= at.Latest
}

// check refuses a certificate that was revoked at a moment for which counts is true.
func (all Revocations) check(id identity.Identity, counts func(Moment) bool) error {
	for _, r := range []Revocation{{Role: string(id.Role), Name: id.Name}, {Serial: id.Serial}, {Serial: id.Authority}} {
		if at, revoked := all[r]; revoked && counts(at) {
			return refusal.New(refusal.Forbidden, "%s has been revoked for good; ask the operator for a new kit", r)
		}
	}
	return nil
}

// Bars reports whether a certificate or its owner has been revoked, at whatever moment.
func (all Revocations) Bars(id identity.Identity) bool { return all.check(id, always) != nil }

func always(Moment) bool { return true }

// CheckRevoked refuses a certificate that is revoked, or whose owner is.
func (p *Policy) CheckRevoked(role, name, serial string) error {
	return p.Revoked.check(identity.Identity{Role: identity.Role(role), Name: name, Serial: serial}, always)
}

// CheckSignedByNode returns nil only if the named node signed message, with a
// certificate that has not been revoked and has not expired by now. A node signs
// with its Signer. The message must name its round, or it could be used in another.
func (p *Policy) CheckSignedByNode(name NodeName, purpose string, message []byte, s identity.Signature, now time.Time) error {
	by, err := p.signingNode(name, purpose, message, s)
	if err != nil {
		return err
	}
	return p.checkMayVouch(by, now)
}

func (p *Policy) signingNode(name NodeName, purpose string, message []byte, s identity.Signature) (identity.Signer, error) {
	by, err := p.verifier.Verify(identity.Node, purpose, message, s)
	if err == nil && by.Name != string(name) {
		err = fmt.Errorf("the %s of %s was signed by %s", purpose, name, by.Name)
	}
	return by, err
}

func (p *Policy) checkMayVouch(node identity.Signer, now time.Time) error {
	if now.After(node.NotAfter) {
		return fmt.Errorf("the certificate with which %s signed has expired", node.Name)
	}
	return p.Revoked.check(node.Identity, always)
}
