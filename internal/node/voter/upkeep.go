package voter

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

const (
	tidyEvery  = 5 * time.Second
	scrubEvery = 2 * time.Second
	// History is kept for at least shortHistory. Before that, keptRevisions
	// more are kept, as far as they are younger than longHistory.
	shortHistory  = 10 * time.Second
	longHistory   = time.Minute
	keptRevisions = 5000

	// The database reuses its free pages, so its file stays at the size of the
	// largest round. Shrinking it blocks the member, and is worth it only if
	// this much is free and little is left to copy.
	wastedBytes = 128 << 20
	// Once the quota has stopped writes, they resume when the file is this small.
	resumeBytes = quotaBytes * 9 / 10
)

// tidy keeps the database small.
func (v *Voter) tidy(ctx context.Context, m *member) {
	var revisions []int64 // one for each pass, oldest first
	for clock.Sleep(ctx, tidyEvery) {
		revisions = append(revisions, m.srv.KV().Rev())
		revisions = revisions[max(0, len(revisions)-1-int(longHistory/tidyEvery)):]
		err := v.defragment(m)
		if m.leads() {
			attempt, cancel := context.WithTimeout(ctx, tidyEvery)
			err = errors.Join(err, m.compact(attempt, compactionPoint(revisions)), m.clearAlarms(attempt))
			cancel()
		}
		if err != nil && ctx.Err() == nil {
			v.log.Warn("could not tidy the ledger", "error", err)
		}
		m.dbBytes.Store(m.srv.Backend().Size())
	}
}

// compactionPoint is the oldest revision to keep, or zero for all.
func compactionPoint(revisions []int64) int64 {
	var point int64
	if i := len(revisions) - 1 - int(longHistory/tidyEvery); i >= 0 {
		point = revisions[i]
	}
	if i := len(revisions) - 1 - int(shortHistory/tidyEvery); i >= 0 {
		point = max(point, revisions[i]-keptRevisions)
	}
	return point
}

func (m *member) compact(ctx context.Context, revision int64) error {
	if revision <= max(1, m.srv.KV().FirstRev()) {
		return nil
	}
	_, err := m.srv.Compact(ctx, &pb.CompactionRequest{Revision: revision})
	if errors.Is(err, mvcc.ErrCompacted) {
		return nil
	}
	return err
}

// worthShrinking disregards the cost if that is the only way back under the quota.
func worthShrinking(size, used int64) bool {
	return size-used >= max(wastedBytes, 3*used) || size > resumeBytes && used <= resumeBytes-wastedBytes
}

func (v *Voter) defragment(m *member) error {
	if m.srv.Backend().Size() < wastedBytes {
		return nil
	}
	// Pages count as free only after further commits to the file, and a ledger
	// that is idle, or stopped by its quota, makes none.
	m.srv.KV().Commit()
	m.srv.KV().Commit()
	// While a copy is being sent, defragmenting would block until it ends.
	if !worthShrinking(m.srv.Backend().Size(), m.srv.Backend().SizeInUse()) || !v.files.TryLock() {
		return nil
	}
	defer v.files.Unlock()
	return m.srv.Defragment()
}

// clearAlarms lets writes resume once the database is back under its quota.
func (m *member) clearAlarms(ctx context.Context) error {
	for _, alarm := range m.srv.Alarms() {
		if alarm.Alarm != pb.AlarmType_NOSPACE || m.srv.Backend().Size() > resumeBytes {
			continue
		}
		request := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := m.srv.Alarm(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

// scrub reads the member's files again and again, so that damage is mended while
// the other voters still have sound copies, even on an idle ledger.
func (m *member) scrub(ctx context.Context) {
	const restFactor = 100 // It takes at most a hundredth of a core.
	logWasSound := true
	for took, applied := time.Duration(0), m.roster().At; clock.Sleep(ctx, max(scrubEvery, restFactor*took)); {
		began := time.Now()
		m.db.scrub()
		// etcd is appending to the log and deleting its old files, so one bad
		// reading proves nothing.
		log, err := readWAL(walPath(m.dir), applied)
		if err == nil && log.last().Index < applied.Index {
			err = damaged("the write-ahead log has lost its end")
		}
		if errors.Is(err, errDamaged) && !logWasSound {
			m.db.condemn(err)
		}
		logWasSound, applied, took = err == nil, m.roster().At, time.Since(began)
	}
}

// timeDisk keeps syncTime and slowestSync at the range of the last syncs. A busy
// disk is slow in spells and a failing one always, so it takes many to tell.
// A few are enough if they are very slow.
func (m *member) timeDisk(ctx context.Context, path string) {
	const many, few, verySlow = 15, 3, time.Second
	var recent []time.Duration
	for clock.Sleep(ctx, time.Second) {
		began := time.Now()
		m.syncing.Store(&began)
		err := writeFile(path, strings.NewReader("\n"))
		if m.syncing.Store(nil); err != nil {
			continue
		}
		if recent = append(recent[max(len(recent)+1-many, 0):], time.Since(began)); len(recent) < few {
			continue
		}
		fastest := slices.Min(recent[len(recent)-few:])
		if fastest < verySlow {
			fastest = slices.Min(recent)
		}
		m.syncTime.Store(int64(fastest))
		m.slowestSync.Store(int64(slices.Max(recent)))
	}
}

// hangs reports whether the disk has stopped. Such a member still answers calls,
// but its vote is of no use, and it may believe for ever that it leads.
func (m *member) hangs() bool {
	const longestSync = 10 * time.Second
	began := m.syncing.Load()
	return began != nil && time.Since(*began) > longestSync
}
