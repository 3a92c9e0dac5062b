package dealer

import (
	"path/filepath"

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
