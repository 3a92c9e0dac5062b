// Package copies takes an entry from two disks to three. The ledger counts an update that is on two, so that no
// deadline can leave it out. The entry is then pending, and one of two things happens to it:
//
//   - Its replicas say that their disks cover it, and a node marks it saved, with all before it (save.go).
//   - Its pieces are lost and its bank does not send them again, and a replica strikes it out (strike.go).
//
// A bank does not take the ledger's word for the disks. Each replica signs for its own (own.go), and any node collects
// those answers for the bank (collect.go). journal/pending-entries.md has the reasons.
package copies

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/fold"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Peers calls other nodes. Each method is answered by the Service method of that name.
type Peers interface {
	Held(ctx context.Context, by round.Node, n round.Number, q api.CopiesQuestion) (*api.Held, error)
	Covered(ctx context.Context, by round.Node, n round.Number, q api.CoverQuestion) (*api.Covered, error)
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
	// awaited is the newest entry that a call to this node has waited for, and isAwaited is raised when that changes.
	awaited   atomic.Pointer[record.Receipt]
	isAwaited clock.Signal
}

// New returns a service, which saves and strikes nothing until Run is called.
func New(c Config) *Service { return &Service{Config: c, isAwaited: clock.NewSignal()} }

// Run does the work of a node that has joined, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { s.saveEntries(ctx) })
	s.strikeLostEntries(ctx)
	wg.Wait()
}

// pendingOf returns the pending entries of the round under way, in the groups that the view follows.
func pendingOf(state *rules.State) []*record.Receipt {
	if r := state.Current(); r != nil {
		return state.Pending(r)
	}
	return nil
}
