package daemon

import (
	"context"
	"crypto/x509"
	"errors"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// keysCheck is how often a node looks whether its kit has been given new private keys. That is three calls of stat.
const keysCheck = 250 * time.Millisecond

// renewCertificate takes the node's own letter out of the ledger whenever an operator has published some.
// Once its certificate is near its end, it also looks every minute, in case it has missed one.
func (m *machine) renewCertificate(ctx context.Context) {
	var copied, inUse *x509.Certificate
	awaitsRestart := false
	for orders, due := -1, time.Now(); ctx.Err() == nil; {
		state, changed := m.ledger.Head()
		isDue := !time.Now().Before(due)
		if isDue {
			due = time.Now().Add(timing.Idle)
		}
		var err error
		switch isNews := isDue || len(state.Orders) != orders; {
		case isDue && m.kit.Credentials.CheckExpiry() != nil:
			err = m.askForRenewal(ctx)
		case isNews && state.NewestMail > 0 && m.kit.Credentials.ExpiryWarning() != "":
			err = m.takeLetter(ctx, 0) // The kit's edition may have rotted, or be from an authority with a fast clock.
		case isNews && state.NewestMail > m.kit.Edition():
			err = m.takeLetter(ctx, m.kit.Edition())
		}
		if err != nil && ctx.Err() == nil {
			m.log.Warn("cannot pick up a renewed certificate", "error", err)
		}
		// A renewal goes to whichever folder can be written just then, and a read-only kit can be replaced from outside.
		// After new private keys, no handshake of the ledger works until its file has their certificate.
		if cert := m.kit.Credentials.Certificate(); m.ledgerCertFile != "" && (isDue || cert != copied) {
			copied = cert
			if err := m.updateLedgerCertFile(); err != nil {
				m.log.Warn("the ledger still has the old certificate: restart this node before that expires", "error", err)
			}
		}
		if cert := m.kit.Credentials.Certificate(); cert != inUse {
			inUse, awaitsRestart = cert, m.kit.Credentials.AwaitsRestart()
			if awaitsRestart {
				m.log.Warn("the certificate authorities have changed: restart this node when it is its turn")
			}
		}
		if state.NewestMail > 0 && !awaitsRestart { // 'bank list' shows who lacks a renewal.
			m.postbox.Saw(m.kit.Credentials.Self(), inUse, api.ThisProgram)
		}
		orders = len(state.Orders)
		clock.Await(ctx, changed, nil, min(time.Until(due), keysCheck))
	}
}

// chooseLedgerCertFile prefers memory, since a kit can turn read-only and a data disk can fill before a renewal comes.
func (m *machine) chooseLedgerCertFile() {
	m.ledgerCert, _ = newMemoryFile(identity.EncodeCertificate(m.kit.Credentials.Certificate())) // else a disk will do
	if m.ledgerCert != nil {
		m.ledgerCertFile = m.ledgerCert.path()
	} else {
		m.ledgerCertFile = m.kit.CertificateFile()
	}
}

func (m *machine) updateLedgerCertFile() error {
	if m.ledgerCert != nil {
		return m.ledgerCert.replace(identity.EncodeCertificate(m.kit.Credentials.Certificate()))
	}
	return m.kit.CopyCertificateTo(m.ledgerCertFile)
}

// askForRenewal is for a node that was paused or cut off until its certificate had expired. The ledger is closed to it.
func (m *machine) askForRenewal(ctx context.Context) error {
	var others []kit.Address
	for _, node := range m.membership.SomePeers() {
		others = append(others, kit.Address{Name: string(node.Name), URL: node.PeerURL})
	}
	return fetchRenewal(ctx, m.kit, others, m.log)
}

func (m *machine) takeLetter(ctx context.Context, after uint64) error {
	bundle, err := m.postbox.Get(ctx, m.kit.Credentials.Self(), after)
	if bundle == nil {
		return err
	}
	letter, err := bundle.Letters[0].Open(m.kit.Credentials, m.kit.Federation.Genesis)
	if err != nil {
		return err
	}
	if err := m.kit.TakeLetter(letter, bundle.Plans[letter.Trust]); errors.Is(err, kit.ErrOldLetter) {
		return nil
	} else if err != nil {
		return err
	}
	m.log.Info("took in the authority's letter", "certificate_expires", letter.Cert().NotAfter)
	return nil
}
