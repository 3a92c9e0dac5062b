package voter

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	tidyEvery  = 5 * time.Second
	scrubEvery = timing.DiskProbeEvery
	// A watcher that falls behind the history must list everything again. All of the
	// last shortHistory is kept, and keptRevisions more if younger than longHistory.
	shortHistory  = 2 * tidyEvery
	longHistory   = 12 * tidyEvery
	keptRevisions = 5000

	// The database reuses its free pages, so its file stays at the size of the
	// largest round. Shrinking it blocks the member, and is worth it only if
	// this much is free and little is left to copy.
	wastedBytes = 128 << 20
	// Once the quota has stopped writes, they resume when the file is this small.
	resumeBytes = quotaBytes * 9 / 10
)

// tidy keeps the database small.
func (v *Voter) tidy(ctx context.Context, s *server) {
	var revisions []int64 // one for each pass, oldest first
	for clock.Sleep(ctx, tidyEvery) {
		revisions = append(revisions, s.etcd.KV().Rev())
		revisions = revisions[max(0, len(revisions)-1-int(longHistory/tidyEvery)):]
		err := s.defragment()
		if s.leads() {
			attempt, cancel := context.WithTimeout(ctx, tidyEvery)
			err = errors.Join(err, s.compact(attempt, compactionPoint(revisions)), s.clearAlarms(attempt))
			cancel()
		}
		if err != nil && ctx.Err() == nil {
			v.log.Warn("could not tidy the ledger", "error", err)
		}
		s.dbBytes.Store(s.etcd.Backend().Size())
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

func (s *server) compact(ctx context.Context, revision int64) error {
	if revision <= max(1, s.etcd.KV().FirstRev()) {
		return nil
	}
	_, err := s.etcd.Compact(ctx, &pb.CompactionRequest{Revision: revision})
	if errors.Is(err, mvcc.ErrCompacted) {
		return nil
	}
	return err
}

// worthShrinking disregards the cost if that is the only way back under the quota.
func worthShrinking(size, used int64) bool {
	return size-used >= max(wastedBytes, 3*used) || size > resumeBytes && used <= resumeBytes-wastedBytes
}

func (s *server) defragment() error {
	if s.etcd.Backend().Size() < wastedBytes {
		return nil
	}
	// Pages count as free only after further commits to the file, and a ledger
	// that is idle, or stopped by its quota, makes none.
	s.etcd.KV().Commit()
	s.etcd.KV().Commit()
	// While a copy is being sent, defragmenting would block until it ends.
	if !worthShrinking(s.etcd.Backend().Size(), s.etcd.Backend().SizeInUse()) || !s.inUse.TryLock() {
		return nil
	}
	defer s.inUse.Unlock()
	return s.etcd.Defragment()
}

// clearAlarms lets writes resume once the database is back under its quota.
func (s *server) clearAlarms(ctx context.Context) error {
	for _, alarm := range s.etcd.Alarms() {
		if alarm.Alarm != pb.AlarmType_NOSPACE || s.etcd.Backend().Size() > resumeBytes {
			continue
		}
		request := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := s.etcd.Alarm(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

// scrub reads the member's files again and again, so that damage is mended while
// the other voters still have sound copies, even on an idle ledger.
func (v *Voter) scrub(ctx context.Context, s *server) {
	var before, took time.Duration
	for clock.Sleep(ctx, restAfterScrubs(before, took)) {
		began := time.Now()
		if err := s.db.Scrub(s.membership().At); err != nil {
			v.log.Warn("could not read the ledger's files", "error", err)
		}
		before, took = took, time.Since(began)
	}
}

// restAfterScrubs keeps scrubbing to a hundredth of a core, given how long the last two took. A scrub that
// waited for a disk or a pause used no processor, so it goes by the quicker one, and the rest is bounded.
func restAfterScrubs(before, last time.Duration) time.Duration {
	return min(max(scrubEvery, 100*min(before, last)), timing.Idle)
}

func (v *Voter) allocateAhead(ctx context.Context, s *server) {
	var covered int64
	v.whileBusy(ctx, heartbeat, func() { covered = s.db.AllocateAhead(covered) })
}

// syncTimer holds the times of a member's latest syncs.
type syncTimer struct {
	silence clock.Silence

	mu    sync.Mutex
	times []time.Duration
}

// A busy disk is slow now and then and a failing one always, so it takes many
// syncs to tell them apart. A few are enough if they are very slow.
const manySyncs, fewSyncs = 15, 3

func (v *Voter) timeSyncs(ctx context.Context, s *server) {
	t := &s.syncs
	every(ctx, timing.ProbeEvery, func() {
		began := time.Now()
		t.silence.Begin()
		err := v.folder.Sync() // If the disk is failing, etcd's own writes say so.
		t.silence.End()
		t.mu.Lock()
		defer t.mu.Unlock()
		if err == nil {
			t.times = append(t.times[max(len(t.times)+1-manySyncs, 0):], time.Since(began))
		}
	})
}

func (t *syncTimer) recent() (fastest, slowest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.times) < fewSyncs {
		return 0, 0
	}
	fastest = slices.Min(t.times[len(t.times)-fewSyncs:])
	if fastest < timing.DiskSync {
		fastest = slices.Min(t.times)
	}
	return fastest, slices.Max(t.times)
}

func (t *syncTimer) hung() bool {
	return t.silence.Length() > timing.DiskHung
}
