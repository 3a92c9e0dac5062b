package daemon

import (
	"context"
	"crypto/x509"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// After a full stop the embedded ledger waits for every voter, and one that has lost its renewal cannot come
// without its letter. So each node keeps a copy of the nodes' letters, and can give one out with no ledger.

// lettersFile is that copy, in the data folder.
const lettersFile = "letters"

// keepLetters saves the nodes' letters whenever some are published, and once after each start, which mends any rot.
func (m *machine) keepLetters(ctx context.Context) {
	for saved := uint64(0); m.voter != nil && ctx.Err() == nil; {
		state, changed := m.ledger.Head()
		if state.HeadRevision != 0 && state.LastMail != saved {
			if err := m.saveLetters(ctx); err != nil {
				m.log.Debug("could not save the nodes' letters", "error", err) // The ledger and the store have their alerts.
				clock.Sleep(ctx, timing.SlowRetry)
				continue
			}
			saved = state.LastMail
		}
		clock.Await(ctx, changed, nil, timing.Idle)
	}
}

func (m *machine) saveLetters(ctx context.Context) error {
	letters, err := m.postbox.OfNodes(ctx)
	if err != nil || len(letters) == 0 { // A restored ledger has none.
		return err
	}
	return m.lettersNote().Write(letters)
}

// lettersNote can be done without, since the other nodes have theirs.
func (m *machine) lettersNote() durable.Note[[]mail.Signed] {
	shelf := durable.Shelf{Files: durable.Dir(m.config.DataDir), Damage: m.damage}
	return durable.NewNote[[]mail.Signed](shelf, lettersFile, durable.Forget)
}

// keptLetter returns the letter on this disk for another node's key, or nil if it has none that is still of use.
func (m *machine) keptLetter(to identity.Identity) *mail.Signed {
	if m.voter == nil || to.Name == m.config.Name {
		return nil
	}
	letters, _ := m.lettersNote().Read()
	for _, signed := range letters {
		if letter, err := signed.Peek(); err == nil && letter.To() == to && time.Now().Before(letter.Cert().NotAfter) {
			return &signed
		}
	}
	return nil
}

// checkWithoutLedger fails if a caller is revoked, or may be. This node's disk may be old, so it asks all the nodes
// that could know, each time. It does not wait for those that are asking for their own renewals: their disks are
// empty, or older than the letters here, and two of them would wait for each other.
func (m *machine) checkWithoutLedger(ctx context.Context, caller identity.Identity, cert *x509.Certificate) error {
	silent := m.voter.AskWhoIsRevoked(ctx, caller.Name)
	if err := m.revocations.Check(cert); err != nil {
		return refusal.New(refusal.Forbidden, "%v", err)
	}
	if len(silent) > 0 {
		return refusal.New(refusal.Unavailable, "%s has no ledger, and cannot tell who is revoked until these answer: %s",
			m.config.Name, strings.Join(silent[:min(len(silent), refusal.MaxOthers)], ", "))
	}
	return nil
}
