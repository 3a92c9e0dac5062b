package httpapi

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// maxRescueBytes bounds an operator's request in a recovery or a restore.
const maxRescueBytes = 16 << 20

// Rescue is what a whole node, and not one model, does for an operator when the ledger has stopped or is lost.
type Rescue interface {
	// Admit refuses an operator of whose revocation the node, or any that it can ask, has heard.
	Admit(context.Context, *x509.Certificate) error
	Standing(context.Context) (*api.Standing, error)
	NoteNewcomer(round.Address)
	Foresee(reports []json.RawMessage) (*api.RecoveryOutlook, error)
	Recover(ctx context.Context, operator *x509.Certificate, r api.Recovery) error
	TakeFiles(api.BackupFiles) error
	Restore(operator identity.Identity, r api.Restore) error
	Genesis() (policy.Genesis, error)
}

// rescue refuses a call that names a model.
func rescue(handle func(*Server, *call) error) func(*Server, *call) error {
	return func(s *Server, c *call) error {
		if s.Rescue == nil {
			return refusal.New(refusal.BadRequest, "that call concerns the whole node; make it without naming a model")
		}
		return handle(s, c)
	}
}

func (s *Server) standing(c *call) error { return c.sendJSON(s.Rescue.Standing(c.Context())) }

func (s *Server) newcomer(c *call) error {
	var url string
	if err := c.readJSON(&url); err != nil {
		return err
	}
	const maxURLBytes = 300
	if len(url) > maxURLBytes || !transport.IsAddress(url) {
		return refusal.New(refusal.BadRequest, "that is not a node's address; check the url in its node.toml")
	}
	s.Rescue.NoteNewcomer(round.Address{Name: round.NodeName(c.caller.Name), URL: url})
	return c.sendJSON(struct{}{}, nil)
}

func (s *Server) foresee(c *call) error {
	var reports []json.RawMessage
	if err := c.readJSONUpTo(maxRescueBytes, &reports); err != nil {
		return err
	}
	return c.sendJSON(s.Rescue.Foresee(reports))
}

func (s *Server) recoverLedger(c *call) error {
	var r api.Recovery
	if err := cmp.Or(c.readJSON(&r), s.Rescue.Admit(c.Context(), c.TLS.PeerCertificates[0])); err != nil {
		return err
	}
	return c.sendJSON(struct{}{}, s.Rescue.Recover(c.Context(), c.TLS.PeerCertificates[0], r))
}

func (s *Server) takeBackup(c *call) error {
	var files api.BackupFiles
	if err := c.readJSONUpTo(maxRescueBytes, &files); err != nil {
		return err
	}
	return c.sendJSON(struct{}{}, s.Rescue.TakeFiles(files))
}

func (s *Server) restore(c *call) error {
	var r api.Restore
	if err := c.readJSONUpTo(maxRescueBytes, &r); err != nil {
		return err
	}
	return c.sendJSON(struct{}{}, s.Rescue.Restore(c.caller, r))
}

func (s *Server) genesis(c *call) error { return c.sendJSON(s.Rescue.Genesis()) }
