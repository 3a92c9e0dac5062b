package dealer

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
)

// TrustLetters returns the file, in the folder of ChangeAuthorities, that an operator publishes.
func TrustLetters(out string) string { return filepath.Join(out, "trust.mail") }

// ChangeAuthorities takes one step in replacing the certificate authorities. It writes their certificates into the
// folder out, and beside them a letter to each member that brings it those.
func (d *Dealer) ChangeAuthorities(
	out string, step func(a *identity.Authority, dir string) error,
) (*mail.Cover, error) {
	if err := step(d.authority, d.dir); err != nil {
		return nil, err
	}
	if err := d.authority.WriteTrust(out); err != nil {
		return nil, err
	}
	former := *d
	former.authority = d.authority.AsFormer()
	return former.recertify(TrustLetters(out), d.authority.Reissue)
}

// awaitsRenewal reports whether the authorities are being replaced, and the renewal that follows is still to come. Only
// by then has everybody heard of the new ones, and a cluster that is lost cannot tell them.
func (d *Dealer) awaitsRenewal() bool {
	entries, _ := os.ReadDir(filepath.Join(d.dir, registerDir)) // Whatever writes letters reports a failure.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		m, _ := readMemberFile(filepath.Join(d.dir, registerDir, entry.Name()))
		cert, err := identity.ParseCertificate([]byte(m.Certificate))
		return err == nil && d.authority.IsByFormer(cert)
	})
}
