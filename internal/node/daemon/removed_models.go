package daemon

import (
	"context"
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// dropModel ends a model that an operator's order has removed, if it runs, and deletes its files.
// Every start calls it again, so a crash leaves nothing behind for good.
func (m *machine) dropModel(name string) {
	if md := m.models.remove(name); md != nil {
		md.stop()
		m.metrics.ForgetModel(name)
	}
	m.first().api.RemoveModel(name)
	m.first().node.Status.RemoveModel(name)
	if err := errors.Join(m.files.Remove(blobs.ModelFolder(name)), m.kept.Forget(name)); err != nil {
		m.log.Warn("cannot delete the files of a removed model", "model", name, "error", err)
	}
}

// dropRecords deletes a removed model from the ledger. It first lets the other nodes hear of the order,
// since one that had not would take the deletion for a forgery.
func (m *machine) dropRecords(ctx context.Context, name string) {
	for clock.Sleep(ctx, timing.Idle) && m.ledger.DropModel(ctx, name) != nil {
	}
}

// isEnding reports whether an added model has been removed, or is being stopped anyway. A node that was away may find
// the model's records deleted before it has read the order, and its ledger then seems to have gone back in time.
func (m *machine) isEnding(ctx context.Context, name string) bool {
	state, err := m.ledger.Sync(ctx)
	return err != nil || slices.Contains(state.RemovedModels, name)
}
