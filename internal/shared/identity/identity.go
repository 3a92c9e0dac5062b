// Package identity says who is speaking: certificates, roles, TLS settings and
// signatures.
//
// A federation has two certificate authorities. The node CA signs only nodes,
// and is the only one that the ledger trusts, so a bank's certificate can never
// open a ledger connection. The member CA signs banks and operators. Keys are
// ECDSA P-256; a certificate's common name is its owner's name and its
// organisational unit is the owner's role.
package identity

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// Role is what a certificate's owner may do.
type Role string

// The roles of a federation.
const (
	Bank     Role = "bank"
	Node     Role = "node"
	Operator Role = "operator"
	// Holder is the role of a key holder.
	Holder Role = "holder"
	// Reader may read what an operator may, and so back up and audit, but can give no order.
	Reader Role = "reader"
)

// SeesAll reports whether the role may read exact sums and whole manifests.
func (r Role) SeesAll() bool { return r == Operator || r == Reader }

// The files that hold credentials, inside a kit.
const (
	CertFile     = "cert.pem"
	KeyFile      = "key.pem"
	NodeCAFile   = "node-ca.pem"
	MemberCAFile = "member-ca.pem"
)

// MaxNameBytes is the length of the longest name.
const MaxNameBytes = 48

// Identity is the owner of a certificate.
type Identity struct {
	Role   Role   `json:"role"`
	Name   string `json:"name"`
	Serial string `json:"serial"` // of the certificate, in lower-case hexadecimal
	// Authority is the serial number of the authority's certificate. Only the signer of a verified signature has it.
	Authority string `json:"-"`
}

func (id Identity) String() string { return string(id.Role) + " " + id.Name }

// CheckName reports whether name can name a bank, a node or an operator. Names
// appear in paths, URLs and ledger keys, so their alphabet is small.
func CheckName(name string) error {
	valid := len(name) >= 1 && len(name) <= MaxNameBytes
	for i := 0; valid && i < len(name); i++ {
		c := name[i]
		valid = c >= 'a' && c <= 'z' || c >= '0' && c <= '9' || c == '-'
	}
	if !valid {
		return fmt.Errorf("%q is not a valid name: use 1 to %d of a-z, 0-9 and -", name, MaxNameBytes)
	}
	return nil
}

// CheckRole reports whether role is one of a federation's.
func CheckRole(role Role) error {
	if !slices.Contains([]Role{Bank, Node, Operator, Holder, Reader}, role) {
		return fmt.Errorf("%q is not a role: use bank, node, operator, holder or reader", role)
	}
	return nil
}

// Of returns the identity that a certificate claims, without verifying it.
func Of(cert *x509.Certificate) (Identity, error) {
	if len(cert.Subject.OrganizationalUnit) != 1 {
		return Identity{}, errors.New("the certificate does not name exactly one role")
	}
	id := Identity{
		Role:   Role(cert.Subject.OrganizationalUnit[0]),
		Name:   cert.Subject.CommonName,
		Serial: cert.SerialNumber.Text(16),
	}
	if err := errors.Join(CheckRole(id.Role), CheckName(id.Name)); err != nil {
		return Identity{}, err
	}
	return id, nil
}
