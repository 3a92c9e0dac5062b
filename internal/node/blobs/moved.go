package blobs

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// When nodes leave and return, the results of retired rounds move. Nothing frees room but a publication, so
// they must not take what the open round needs, nor pile up where they have been. journal/bugs/419 has the reasons.

// banksBetweenSums is how many banks' pieces a node may have to hold before a sum takes their place.
const banksBetweenSums = 8

// hasRoomToTakeOver reports whether a result that this disk lacks may be stored. Only one that has moved can be refused.
func (s *Store) hasRoomToTakeOver(f File) bool {
	state := s.state()
	r, newest := state.Rounds[f.Round], state.Rounds[state.Newest]
	if r == nil || r.Phase != round.Retired || len(r.Former) == 0 || r.Params == nil || newest == nil {
		return true
	}
	pieceBytes, _ := newest.BytesAt(s.self)
	kept := RoomForSums(newest, s.self) + int64(min(newest.Banks, banksBetweenSums))*int64(pieceBytes)
	return s.fits(int64(r.Span(f.Index).Count*r.Params.SumBytes()), s.disk.Free()-kept)
}

// settledAfter is how long a round's placement must stay as it is, before a node deletes its results a second time.
// Results that move back and forth would otherwise be copied and deleted without end.
const settledAfter = 2 * time.Minute

// move is one revision of a round's record, in which this node is a former replica.
type move struct {
	revision int64
	seenAt   time.Time
	// isDone means that nothing is left to delete. isRepeat means that something was deleted at an earlier revision.
	isDone, hasDeleted, isRepeat bool
}

// shedResults deletes the results that have moved to other nodes, until ctx ends.
func (s *Store) shedResults(ctx context.Context) {
	moves := map[round.Number]*move{}
	for pause := timing.SlowRetry; ctx.Err() == nil; {
		state, headChanged := s.view.Head()
		maps.DeleteFunc(moves, func(n round.Number, _ *move) bool { return state.Rounds[n] == nil })
		// A draining node keeps all, in case the others find rot when they read their files again.
		me, _ := state.Node(s.self)
		for _, r := range state.SortedRounds() {
			if r.Phase != round.Retired || !slices.Contains(r.Former, s.self) || me.Draining {
				continue
			}
			m := moves[r.Number]
			if m == nil || m.revision != r.Revision {
				m = &move{revision: r.Revision, seenAt: time.Now(), isRepeat: m != nil && (m.isRepeat || m.hasDeleted)}
				moves[r.Number] = m
			}
			if !m.isDone && (!m.isRepeat || time.Since(m.seenAt) >= settledAfter) {
				m.isDone = s.shed(ctx, state, r, m)
			}
		}
		clock.Sleep(ctx, timing.SlowRetry)
		clock.Await(ctx, headChanged, nil, pause)
		pause = min(2*pause, timing.Idle)
		if isOver(ctx, headChanged) {
			pause = timing.Retry
		}
	}
}

// shed deletes each shard of a round's result that is no longer this node's, once its three replicas have read it
// for this question. An earlier read will not do, since all may have rotted since. It reports whether none is left.
func (s *Store) shed(ctx context.Context, state *rules.State, r *round.Round, m *move) (isDone bool) {
	if s.disk.unreadable.Load() != nil {
		return false // Without the file that it cannot read, the disk would pass for sound.
	}
	folder := roundFolder(r.Number) + "/" + result
	names, err := s.disk.List(folder)
	var shards []int
	var files []File
	for index, replicas := range r.ResultReplicas {
		if !replicas.Has(s.self) && slices.Contains(names, strconv.Itoa(index)) {
			shards, files = append(shards, index), append(files, s.resultFilesOf(r, index)...)
		}
	}
	if len(shards) == 0 {
		return err == nil
	}
	if !s.isViewLogged() {
		return false
	}
	// It stops answering for these before it asks, so no two nodes can each delete on the other's word.
	s.shedding.Store(&files)
	defer s.shedding.Store(nil)
	// The ledger's record names those files, and a forged one could name others.
	if vouched, _ := s.vouchedResults(ctx, state, r.Number); !slices.Equal(vouched, r.Results) {
		return false
	}
	isDone = true
	for _, index := range shards {
		isOfShard := func(f File) bool { return f.kind == result && f.Shard == Shard{r.Number, index} }
		copies := s.countCopies(ctx, s.state(), r, &index)
		if index >= len(copies) || !copies[index].MayReplace() || s.inventory.forgetReads(isOfShard) {
			isDone = false
			continue
		}
		if err := s.disk.Remove(fmt.Sprintf("%s/%d", folder, index)); err != nil {
			s.log.Warn("cannot delete a result that has moved", "error", err)
			isDone = false
		}
		for _, f := range s.resultFilesOf(r, index) {
			s.inventory.update(f, (*entry).markFailed) // so that no read which began earlier shows it to be sound
		}
		m.hasDeleted = true
		s.damageFound.Raise() // It may have moved back.
	}
	return isDone
}

func (s *Store) isShedding(f File) bool {
	files := s.shedding.Load()
	return files != nil && slices.Contains(*files, f)
}
