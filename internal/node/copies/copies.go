// Package copies shows a bank that its update is on three disks, and strikes out an entry that never will be.
//
// A bank does not take the ledger's word for the disks. Each replica signs for its own (own.go), once for all the banks
// that commit at one node at one time (batch.go). Any node collects those answers for a bank that lacks them
// (collect.go). A pending entry whose pieces are lost, and not sent again, is struck out by a replica (strike.go).
// journal/pending-entries.md has the reasons.
package copies

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/fold"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Peers calls other nodes. Held is answered by the Service method of that name.
type Peers interface {
	Held(ctx context.Context, by round.Node, n round.Number, asked []api.CopiesQuestion) (*api.Held, error)
}

// Config is all that a Service needs.
type Config struct {
	View   *view.View
	Blobs  *blobs.Store
	Fold   *fold.Service
	Peers  Peers
	Signer round.Signer
	// AwaitLogs, if set, reports whether enough of the ledger's logs have reached a revision.
	AwaitLogs func(ctx context.Context, revision int64) bool
	// IsArriving reports whether a bank is sending this node a piece.
	IsArriving func(round.Number, round.Bank) bool
	Log        *slog.Logger
}

// Service is one node's part in that.
type Service struct {
	Config
	readAt atomic.Pointer[time.Time] // when canRead last read a file
	// isSavingMany is set while saveByPieces asks about a long list.
	isSavingMany atomic.Bool
	batches      batches
}

// New returns a service, which strikes nothing until Run is called.
func New(c Config) *Service { return &Service{Config: c} }

// pendingOf returns the pending entries of the round under way, in the groups that the view follows.
func pendingOf(state *rules.State) []*record.Receipt {
	if r := state.Current(); r != nil {
		return state.Pending(r)
	}
	return nil
}
