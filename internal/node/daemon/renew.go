package daemon

import (
	"context"
	"path/filepath"
	"time"
)

// renewCertificate takes the node's own letter out of the ledger whenever an operator has published some.
func (d *daemon) renewCertificate(ctx context.Context) {
	// A read-only kit can be replaced from outside, and the ledger's copy of the certificate must follow.
	isReadOnly := filepath.Dir(d.kit.CertificateFile()) == d.kit.Spare
	var again <-chan time.Time
	for orders := -1; ; {
		state, changed := d.ledger.Head()
		var err error
		if len(state.Orders) != orders && state.NewestMail > d.kit.Edition() {
			err = d.takeLetter(ctx)
		}
		if err != nil && ctx.Err() == nil {
			d.log.Warn("cannot pick up a renewed certificate", "error", err)
		}
		if again == nil && (err != nil || isReadOnly) {
			again = time.After(time.Minute)
		}
		orders = len(state.Orders)
		select {
		case <-changed:
		case <-again:
			orders, again = -1, nil
			d.kit.CertificateFile()
		case <-ctx.Done():
			return
		}
	}
}

func (d *daemon) takeLetter(ctx context.Context) error {
	bundle, err := d.postbox.Get(ctx, d.kit.Credentials.Self(), d.kit.Edition())
	if bundle == nil {
		return err
	}
	letter, err := bundle.Letters[0].Open(d.kit.Credentials, d.kit.Federation.Genesis)
	if err != nil {
		return err
	}
	if err := d.kit.TakeCertificate(letter); err != nil {
		return err
	}
	d.log.Info("took in the authority's letter", "certificate_expires", letter.Cert().NotAfter)
	return nil
}
