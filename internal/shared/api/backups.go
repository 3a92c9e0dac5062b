package api

import (
	"context"
	"net/http"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Backup says that an operator has made one. The nodes learn only hashes of its path and of the folder above that.
type Backup struct {
	Place round.Hash `json:"place"`
	Above round.Hash `json:"above"`
	// At is by the node's clock.
	At time.Time `json:"at,omitzero"`
}

// NoteBackup tells a node of a backup that has just ended.
func (c *Conn) NoteBackup(ctx context.Context, b Backup) error {
	return c.Call(ctx, http.MethodPost, "/v1/backups", b, nil)
}

// Backups asks a node for those that it has been told of.
func (c *Conn) Backups(ctx context.Context) ([]Backup, error) {
	list, err := getLarge[[]Backup](ctx, c, "/v1/backups")
	return *list, err
}
