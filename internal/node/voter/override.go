package voter

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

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

// overrule builds a ledger whose only voter is this node.
func (v *Voter) overrule(ctx context.Context, c comparison) (err error) {
	s := v.idleLog()
	if c.newest.Name != v.cfg.Self.Name {
		if s, err = v.fetchNewest(ctx, c); err != nil {
			return err
		}
		defer os.Remove(s.db)
	}
	own := newSeat(v.cfg.Self)
	alone := &stored{db: s.db, applied: s.applied.withSeats(seats{own})}
	// Any entry may have been committed, so all are kept, bar changes of membership.
	alone.log = raftLog{Base: s.applied.At, Term: c.term + termLeap, Commit: s.log.last().Index}
	for _, e := range s.log.Entries {
		if e.GetType() != raftpb.EntryNormal {
			e = &raftpb.Entry{Term: e.Term, Index: e.Index}
		}
		alone.log.Entries = append(alone.log.Entries, e)
	}
	dir := filepath.Join(v.disk.path(incomingDir), "override")
	defer os.RemoveAll(dir)
	if err := writeDataDir(dir, alone, own.ID); err != nil {
		return err
	}
	// They are applied before the leap, because they compare revisions.
	revision, err := v.applyAll(ctx, dir, alone.applied)
	if err != nil {
		return err
	}
	applied, err := checkDB(dbPath(dir))
	if err != nil {
		return err
	}
	applied.Compacted = revision + revisionLeap
	v.log.Warn("overriding: this node is now the ledger's only voter", "log_from", c.newest.Name, "obstacle", c.obstacle)
	return v.adopt(&stored{db: dbPath(dir), applied: applied, log: raftLog{}.from(applied.At)}, 0)
}

// applyAll runs a lone member that nobody can reach, and returns its last revision.
func (v *Voter) applyAll(ctx context.Context, dir string, s seal) (int64, error) {
	m, err := v.newMember(dir, s)
	if err != nil {
		return 0, err
	}
	m.srv.Start()
	defer m.srv.HardStop()
	select {
	case <-m.srv.ReadyNotify():
		return m.srv.KV().Rev(), m.barrier(ctx)
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
