package httpapi

import (
	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/shared/api"
)

func (s *Server) noteBackup(c *call) error {
	var b api.Backup
	if err := c.readJSON(&b); err != nil {
		return err
	}
	return c.sendJSON(struct{}{}, s.backups.Add(s.Node.Blobs.Hints(), b))
}

func (s *Server) listBackups(c *call) error {
	if err := s.hold(c, admission.Request{Use: admission.Message, Bytes: maxJSONBytes}); err != nil {
		return err
	}
	return c.sendJSON(s.backups.List(s.Node.Blobs.Hints()), nil)
}
