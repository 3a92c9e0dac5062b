// Package copies tells a bank which disks have its update. The ledger counts an update that is on two
// disks, so that no deadline can leave it out. Its bank takes the receipt only once it is on three.
//
// Each replica signs for its own disk (own.go). Any node collects those answers for the bank (collect.go),
// and need not be trusted to. journal/three-disks.md has the reasons.
package copies

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/fold"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Peers calls other nodes. Held is answered by the Service method of that name.
type Peers interface {
	Held(ctx context.Context, by round.Node, n round.Number, q api.CopiesQuestion) (*api.Held, error)
}

// Service answers banks that wait for their third disk.
type Service struct {
	View   *view.View
	Blobs  *blobs.Store
	Fold   *fold.Service
	Peers  Peers
	Signer round.Signer
	// AwaitLogs, if set, reports whether enough of the ledger's logs have reached a revision.
	AwaitLogs func(ctx context.Context, revision int64) bool

	readAt atomic.Pointer[time.Time] // when canRead last read a file
}
