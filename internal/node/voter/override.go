package voter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// overridePatience lets nodes that are restarted together find each other.
	overridePatience = 5 * time.Second
	// After an override, terms and revisions leap past any that a missing
	// voter could hold, so that its log is the older and no revision is reused.
	termLeap     = 1 << 20
	revisionLeap = 1 << 32
)

// Override tells the next start of a stopped node to go on without the voters
// that do not answer. It takes the newest log among the nodes that do, and
// becomes the only voter until it has handed out votes again. Whatever only the
// missing voters held is lost, and they must really be down, not just cut off.
// If the ledger can recover by itself, the override is dropped.
func Override(dir string) error {
	if _, err := os.Stat(dir); err != nil {
		return fmt.Errorf("no ledger folder to override: %w", err)
	}
	return disk(dir).writeJSON(overrideFile, time.Now())
}

// mayOverride lets only the first by name go ahead, if several nodes were told to.
func (v *Voter) mayOverride(c comparison, reports []report, waited time.Duration) bool {
	yields := slices.ContainsFunc(reports, func(r report) bool {
		return r.Log == nil || r.Override && r.Name < v.cfg.Self.Name
	})
	return v.idleReport().Override && !yields && waited >= overridePatience && c.newest.Log.Last.Index > 0
}

// overrule builds, in the scratch folder, a ledger whose only voter is this node.
func (v *Voter) overrule(ctx context.Context, c comparison) error {
	s, err := v.scratchCopy(ctx, c)
	if err != nil {
		return err
	}
	own := newSeat(v.cfg.Self)
	alone := roster{At: s.applied.At, Seats: seats{own}}
	if err := reseat(s.db, alone); err != nil {
		return err
	}
	// Any entry may have been committed, so all are kept, bar changes of membership.
	log := raftLog{Base: alone.At, Term: c.term + termLeap, Commit: s.log.last().Index}
	for _, e := range s.log.Entries {
		if e.GetType() != raftpb.EntryNormal {
			e = &raftpb.Entry{Term: e.Term, Index: e.Index}
		}
		log.Entries = append(log.Entries, e)
	}
	dir := v.disk.path(scratchDir)
	if err := writeWAL(walPath(dir), own.ID, log, alone.Seats); err != nil {
		return err
	}
	// They are applied before the leap, because they compare revisions.
	revision, err := v.applyAll(ctx, dir)
	if err != nil {
		return err
	}
	err = editDB(s.db, func(be backend.Backend) { mvcc.SetFinishedCompact(be.BatchTx(), revision+revisionLeap) })
	if err := errors.Join(err, os.RemoveAll(walPath(dir))); err != nil {
		return err
	}
	applied, err := inspectDB(s.db)
	if err != nil {
		return err
	}
	v.log.Warn("overriding: this node is now the ledger's only voter", "log_from", c.newest.Name, "obstacle", c.obstacle)
	return v.adopt(&stored{s.db, applied, raftLog{}.from(applied.At)}, 0)
}

func (v *Voter) scratchCopy(ctx context.Context, c comparison) (*stored, error) {
	if c.newest.Name != v.cfg.Self.Name {
		return v.fetchNewest(ctx, c)
	}
	own := v.idleLog()
	db, err := v.disk.scratch()
	if err != nil {
		return nil, err
	}
	return &stored{db, own.applied, own.log}, copyFile(db, own.db)
}

// applyAll runs a lone member that nobody can reach, and returns its last revision.
func (v *Voter) applyAll(ctx context.Context, dir string) (int64, error) {
	cfg, err := v.etcdConfig(dir)
	if err != nil {
		return 0, err
	}
	srv, err := etcdserver.NewServer(cfg)
	if err != nil {
		return 0, err
	}
	srv.Start()
	defer srv.HardStop()
	select {
	case <-srv.ReadyNotify():
		return srv.KV().Rev(), nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
