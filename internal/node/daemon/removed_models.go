package daemon

import (
	"context"
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// endModel ends a model that an operator's order has removed, if it runs.
func (m *machine) endModel(name string) {
	if md := m.models.remove(name); md != nil {
		md.stop()
		m.metrics.ForgetModel(name)
	}
	m.first().api.RemoveModel(name)
	m.first().node.Status.RemoveModel(name)
}

// deleteModel deletes a removed model's files, and then its records but for the orders. Every start calls it again, so a crash leaves
// nothing behind for good.
func (m *machine) deleteModel(ctx context.Context, name string) {
	if !m.awaitSettledOrders(ctx) {
		return
	}
	go m.auditRemovedModel(ctx, name) // It reads the log's disk, which must not hold up a stop.
	if err := errors.Join(m.files.Remove(blobs.ModelFolder(name)), m.kept.Forget(name)); err != nil {
		m.log.Warn("cannot delete the files of a removed model", "model", name, "error", err)
	}
	// The other nodes must hear of the order first, since one that had not would take the deletion for a forgery.
	for clock.Sleep(ctx, timing.Idle) && m.ledger.DropModel(ctx, name) != nil {
	}
}

// auditRemovedModel records the orders that this node has missed, because it was away or the model's loops ended first.
func (m *machine) auditRemovedModel(ctx context.Context, name string) {
	state, _ := m.ledger.Head()
	origin, err := policy.ReadOrigin(m.kit.Credentials, state.Genesis, state.Orders, name)
	for err == nil && clock.Sleep(ctx, timing.SlowRetry) { // The lines of those loops reach the file meanwhile.
		orders, unread := m.ledger.OrdersOfRemoved(ctx, name)
		if unread != nil {
			continue
		}
		log, credentials := policy.NewLog(origin.Shape.Order), m.kit.Credentials.ForModel(name)
		// Any node can write to the ledger.
		m.audit.RecordChain(ctx, name, slices.DeleteFunc(orders, func(o *policy.SignedOrder) bool {
			return log.Add(credentials, o) != nil
		}))
		return
	}
}

// awaitSettledOrders waits until the ledger has all of this node's orders, and needs no confirmation by the authority.
// Otherwise they may be those of a revoked operator, whose recovery has misled this node.
func (m *machine) awaitSettledOrders(ctx context.Context) bool {
	for ; ctx.Err() == nil; clock.Sleep(ctx, timing.SlowRetry) {
		state, changed := m.ledger.Head()
		if state.RestoredAt <= state.ResumedAt && m.ledger.HasFiled(ctx, &state.Policy) {
			return true
		}
		clock.Await(ctx, changed, nil, timing.Idle)
	}
	return false
}

// isEnding reports whether an added model has been removed, or is being stopped anyway. A node that was away may find
// the model's records deleted before it has read the order, and its ledger then seems to have gone back in time.
func (m *machine) isEnding(ctx context.Context, name string) bool {
	state, err := m.ledger.Sync(ctx)
	return err != nil || slices.Contains(state.RemovedModels, name)
}
