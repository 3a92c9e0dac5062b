package daemon

import (
	"context"
	"path/filepath"
	"time"
)

// renewCertificate takes the node's own letter out of the ledger whenever an operator has published some.
func (m *machine) renewCertificate(ctx context.Context) {
	// A read-only kit can be replaced from outside, and the ledger's copy of the certificate must follow.
	isReadOnly := filepath.Dir(m.kit.CertificateFile()) == m.kit.Spare
	var again <-chan time.Time
	for orders := -1; ; {
		state, changed := m.ledger.Head()
		var err error
		if len(state.Orders) != orders && state.NewestMail > m.kit.Edition() {
			err = m.takeLetter(ctx)
		}
		if err != nil && ctx.Err() == nil {
			m.log.Warn("cannot pick up a renewed certificate", "error", err)
		}
		if again == nil && (err != nil || isReadOnly) {
			again = time.After(time.Minute)
		}
		orders = len(state.Orders)
		select {
		case <-changed:
		case <-again:
			orders, again = -1, nil
			m.kit.CertificateFile()
		case <-ctx.Done():
			return
		}
	}
}

func (m *machine) takeLetter(ctx context.Context) error {
	bundle, err := m.postbox.Get(ctx, m.kit.Credentials.Self(), m.kit.Edition())
	if bundle == nil {
		return err
	}
	letter, err := bundle.Letters[0].Open(m.kit.Credentials, m.kit.Federation.Genesis)
	if err != nil {
		return err
	}
	if err := m.kit.TakeCertificate(letter); err != nil {
		return err
	}
	m.log.Info("took in the authority's letter", "certificate_expires", letter.Cert().NotAfter)
	return nil
}
