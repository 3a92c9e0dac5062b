package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
)

// kv is one process's ledger.KV. The store behind it is linearizable and loses
// nothing, as etcd does. Everything on the way there and back can fail.
type kv struct{ *process }

// travel takes a message to the ledger or back.
func (k kv) travel(ctx context.Context, kind string, d dice, l link) error {
	if k.w.loses(l, d) {
		return errors.Join(errLost, k.leg(ctx, kind, d, k.w.delay(d.upTo(callTimeout))))
	}
	return k.leg(ctx, kind, d, k.w.latency(d))
}

func (k kv) exchange(ctx context.Context, kind string, d dice, effect func()) error {
	if err := k.travel(ctx, kind, d, link{k.name, theLedger}); err != nil {
		return err
	}
	effect()
	return k.travel(ctx, kind, d, link{theLedger, k.name})
}

func (k kv) Revision(ctx context.Context, key string) (int64, error) {
	defer k.enter()()
	var revision int64
	err := k.exchange(ctx, opRead, k.w.dice(k.name, key), func() { revision, _ = k.w.store.Revision(ctx, key) })
	if err != nil {
		return 0, err
	}
	return revision, nil
}

func (k kv) List(ctx context.Context, prefix string) ([]ledger.Entry, error) {
	defer k.enter()()
	var entries []ledger.Entry
	err := k.exchange(ctx, opRead, k.w.dice(k.name, prefix), func() { entries, _ = k.w.store.List(ctx, prefix) })
	if err != nil {
		return nil, err
	}
	k.w.note("ledger list", k.name, "")
	return entries, nil
}

// Txn may fail and take effect, at once or long after its process has died. It
// may also take effect and say that its guards failed, as when the connection
// repeats a transaction whose answer was lost.
func (k kv) Txn(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
	defer k.enter()()
	if k.dead() {
		return false, errDead
	}
	var keys []string
	for _, op := range ops {
		keys = append(keys, op.Key)
	}
	what := strings.Join(keys, " ")
	d := k.w.dice(k.name, what)
	var sent, done bool
	commit := func(kind string) {
		done, _ = k.w.store.Txn(ctx, guards, ops)
		if done {
			k.w.note(kind, k.name, what)
			k.w.committed()
		}
	}
	err := k.exchange(ctx, opTxn, d, func() {
		sent = true
		commit(opTxn)
		if k.w.mishap(d) {
			commit("ledger txn repeated")
		}
	})
	switch {
	case err == nil:
		return done, nil
	case done:
		k.w.note("ledger txn applied but failed", k.name, what)
	case !sent && d.chance(0.5):
		k.w.after(d.upTo(pick(d, k.w.Latency, time.Second, 8*time.Second)), func() { commit("ledger txn applied late") })
	}
	return false, err
}

// Watch delivers revisions in batches of any size. It may fail, fall silent,
// skip a revision or find its history compacted.
func (k kv) Watch(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
	defer k.enter()()
	for {
		d := k.w.dice(k.name, opWatch)
		if err := k.leg(ctx, opWatch, d, k.w.latency(d)); err != nil {
			return err
		}
		k.w.oracle.checkView(k.process)
		revisions, changed, err := k.w.store.Since(prefix, after)
		if err != nil {
			k.w.note("ledger watch compacted", k.name, "")
			return err
		}
		if len(revisions) == 0 {
			k.w.wait(ctx, changed, time.Hour)
			continue
		}
		if k.w.loses(link{theLedger, k.name}, d) {
			if d.chance(0.5) {
				return errLost
			}
			k.w.note("ledger watch silent", k.name, "")
			return errors.Join(errLost, k.leg(ctx, opWatch, d, time.Hour))
		}
		revisions = revisions[:pick(d, len(revisions), 1+d.IntN(len(revisions)))]
		after = revisions[len(revisions)-1][0].Revision
		skip := d.IntN(len(revisions))
		if k.w.mishap(d) {
			k.w.note("ledger watch skipped", k.name, "")
			revisions = slices.Delete(revisions, skip, skip+1)
		}
		k.w.unlocked(func() { err = apply(slices.Concat(revisions...)) })
		if err != nil {
			return err
		}
	}
}
