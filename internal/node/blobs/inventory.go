package blobs

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// moment is a point in time, by the clock and by the count of operators' orders
// in the node's view. The count proves that it came after an order to drain.
type moment struct {
	time   time.Time
	orders uint64
	// groups is what groupsFor gave, if the moment is that of a read or a write.
	groups int
}

func now(state *rules.State) moment {
	return moment{time: time.Now(), orders: state.FederationOrders()}
}

// nowFor is now, for a read or a write of a file.
func nowFor(state *rules.State, f File) moment {
	m := now(state)
	m.groups = groupsFor(state, f)
	return m
}

// entry is what this process has learnt about one file.
type entry struct {
	// sound means that the file is durable, and that its content was right at verified.
	sound    bool
	verified moment
	// writeFailed stays set until a write succeeds. Such a file may be there to
	// read, and yet not outlast a power cut.
	writeFailed bool
	// readFailed means that the disk has refused or garbled a read of it, since it was last found sound.
	readFailed bool
	writers    int
	// failedAt is when it last could not be read, written or replaced.
	failedAt time.Time
	// lostAt, if set, is when the last search for it began, which found that no node has it.
	lostAt moment
	// unasked names the nodes that were down then. Any of them may have it after all.
	unasked string
}

// markSound believes a read or write only if nothing has failed since it began.
func (e *entry) markSound(began moment) {
	if !began.time.Before(e.failedAt) {
		e.sound, e.verified, e.lostAt, e.unasked = true, began, moment{}, ""
		e.readFailed = false
	}
}

func (e *entry) markFailed() { e.sound, e.failedAt = false, time.Now() }

// read is one that is under way. It is overtaken if its file is meanwhile found damaged, or is forgotten because it is
// being deleted. No entry could say that, since such a file may have none.
type read struct {
	file        File
	began       moment
	isOvertaken bool
}

// inventory has an entry for each file that this process has met. It starts empty,
// because a disk may have changed in any way while the node was not running.
type inventory struct {
	mu      sync.Mutex
	entries map[File]entry
	reads   []*read
	// lostFiles has the entries whose lostAt is set, so that a health check need not look at all the others.
	lostFiles map[File]bool
	// rereadAt is when an operator last asked for every file to be read again.
	rereadAt time.Time
	// setbacks counts the times that a manifest which was verified may have ceased to be.
	setbacks atomic.Uint64
	settled  atomic.Pointer[settled]
}

func (v *inventory) get(f File) entry {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.entries[f]
}

// isVerifiedSince reports whether a file has been found sound since the view had so many orders.
func (v *inventory) isVerifiedSince(f File, orders uint64) bool {
	e := v.get(f)
	return e.sound && v.isRecent(e.verified, orders)
}

func (v *inventory) isRecent(m moment, orders uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return m.orders >= orders && !m.time.Before(v.rereadAt)
}

func (v *inventory) reread() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.rereadAt = time.Now()
	v.setbacks.Add(1)
}

func (v *inventory) lost() (files []File) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for f := range v.lostFiles {
		files = append(files, f)
	}
	return files
}

func (v *inventory) update(f File, change func(*entry)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	e := v.entries[f]
	before := e
	change(&e)
	if f.kind == manifest && before.sound && (!e.sound || e.verified.time.Before(before.verified.time)) {
		v.setbacks.Add(1)
	}
	if e != (entry{}) {
		v.entries[f] = e
	}
	delete(v.lostFiles, f)
	if e.lostAt != (moment{}) {
		v.lostFiles[f] = true
	}
}

func (v *inventory) beginWrite(f File) { v.update(f, func(e *entry) { e.writers++ }) }

func (v *inventory) endWrite(f File, began moment, err error) {
	v.update(f, func(e *entry) {
		e.writers--
		e.writeFailed = err != nil
		if e.writeFailed {
			e.markFailed()
		} else {
			e.markSound(began)
		}
	})
}

func (v *inventory) beginRead(f File, began moment) *read {
	v.mu.Lock()
	defer v.mu.Unlock()
	r := &read{file: f, began: began}
	v.reads = append(v.reads, r)
	return r
}

func (v *inventory) endRead(r *read) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.reads = slices.DeleteFunc(v.reads, func(other *read) bool { return other == r })
}

// overtake makes the reads of some files that are under way count for nothing. The caller holds the lock.
func (v *inventory) overtake(match func(File) bool) {
	for _, r := range v.reads {
		r.isOvertaken = r.isOvertaken || match(r.file)
	}
}

func (f File) is(other File) bool { return f == other }

// noteRead records a good read. That shows the file to be durable only if no write
// of it is in doubt, for then it was there when the store was opened, or was synced since.
func (v *inventory) noteRead(r *read) {
	v.update(r.file, func(e *entry) {
		if !r.isOvertaken && e.writers == 0 && !e.writeFailed {
			e.markSound(r.began)
		}
	})
}

// noteFailedRead reports whether the file was thought sound. It makes no new
// entry, so that callers who ask for files that do not exist take no memory.
func (v *inventory) noteFailedRead(f File) (wasSound bool) {
	v.update(f, func(e *entry) {
		v.overtake(f.is)
		wasSound = e.sound
		if *e != (entry{}) {
			e.markFailed()
		}
	})
	return wasSound
}

// noteRefusedRead goes before noteFailedRead, unless the file does not exist.
func (v *inventory) noteRefusedRead(f File) {
	v.update(f, func(e *entry) { e.readFailed = *e != (entry{}) })
}

// forgetFile drops the entry of a piece or a partial sum, unless that is being written.
func (v *inventory) forgetFile(f File) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.overtake(f.is)
	if v.entries[f].writers == 0 {
		delete(v.entries, f)
		delete(v.lostFiles, f)
	}
}

// forget drops the entries that match, except for the files that are being written. It returns their rounds.
func (v *inventory) forget(match func(File) bool) (beingWritten map[round.Number]bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.overtake(match)
	beingWritten = map[round.Number]bool{}
	for f, e := range v.entries {
		switch {
		case !match(f):
		case e.writers > 0:
			beingWritten[f.Round] = true
		default:
			if f.kind == manifest {
				v.setbacks.Add(1)
			}
			delete(v.entries, f)
			delete(v.lostFiles, f)
		}
	}
	return beingWritten
}

// forgetReads is forget for files that may stay on the disk, and be needed again. So a failed write stays on record.
func (v *inventory) forgetReads(match func(File) bool) (isBeingWritten bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.overtake(match)
	for f, e := range v.entries {
		switch {
		case !match(f):
		case e.writers > 0:
			isBeingWritten = true
		default:
			v.entries[f] = entry{writeFailed: e.writeFailed}
			delete(v.lostFiles, f)
		}
	}
	return isBeingWritten
}
