package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// turnBytes is what one writer may put on a slow disk before the next.
	turnBytes = 128 << 10
	// syncDelay is how long an fsync takes to count on a disk that can lose
	// power. A node that answers without waiting for it is caught in that time.
	syncDelay = 3 * time.Millisecond
	hungPoll  = 20 * time.Millisecond
)

// Disk is the disk under one data folder.
type Disk struct {
	dir          string
	canLosePower bool
	launcher     chan<- func()
	set          [conditions]atomic.Int32
	speed        *rate.Limiter
	// ledgerBytes is the space that the ledger held when the disk filled up.
	ledgerBytes atomic.Int64

	mu sync.Mutex
	// syncedSize has each file's size at its last fsync, by inode.
	syncedSize map[uint64]int64
	// syncedNames has each folder's names at its last fsync, by inode.
	syncedNames map[uint64]map[string]bool
}

// New returns the disk under dataDir, whose present contents count as synced.
// A disk that can lose power is slower, since it lists a folder at each fsync.
func New(dataDir string, canLosePower bool) (*Disk, error) {
	if err := os.MkdirAll(dataDir, 0o700); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dataDir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return nil, err
	}
	d := &Disk{dir: dir, canLosePower: canLosePower, speed: rate.NewLimiter(SlowBytesPerSecond, turnBytes)}
	if err := d.Settle(); err != nil {
		return nil, err
	}
	d.launcher, err = supervise(d.judge)
	return d, err
}

// Start calls start on a thread whose processes use this disk. They must end
// before the caller's own process does.
func (d *Disk) Start(start func() error) error {
	result := make(chan error)
	d.launcher <- func() { result <- start() }
	return <-result
}

// Close releases the disk once its processes have ended.
func (d *Disk) Close() { close(d.launcher) }

// Set puts the disk in a condition until mend is called. Conditions may overlap.
func (d *Disk) Set(c Condition) (mend func()) {
	if c == Full && !d.is(Full) {
		d.ledgerBytes.Store(d.ledgerUse())
	}
	d.set[c].Add(1)
	return func() { d.set[c].Add(-1) }
}

func (d *Disk) is(c Condition) bool { return d.set[c].Load() > 0 }

// judge decides one system call, and may take its time.
func (d *Disk) judge(r *request) verdict {
	syncing := r.call == unix.SYS_FSYNC || r.call == unix.SYS_FDATASYNC
	syncsBadly := (d.is(FailingSync) || d.is(LateStore)) && r.syncsItself()
	if !syncing && !syncsBadly && !d.is(Full) && !d.is(Slow) && !d.is(Hung) {
		return proceed
	}
	if r.call == unix.SYS_STATFS {
		return d.judgeStatfs(r)
	}
	path, _ := os.Readlink(r.file())
	name, ours := strings.CutPrefix(path+"/", d.dir+"/")
	info, err := os.Stat(r.file())
	if !ours || err != nil {
		return proceed
	}
	for d.is(Hung) {
		time.Sleep(hungPoll)
	}
	if syncing {
		return d.judgeSync(r, name, info)
	}
	offset, size := r.extent(info.Size())
	if d.is(Full) && (inStore(name) || (needsBlocks(r, offset+size, info) && size > d.free())) {
		return fail(unix.ENOSPC)
	}
	if r.call != unix.SYS_FALLOCATE {
		d.take(size)
	}
	if syncsBadly {
		return d.judgeSync(r, name, info)
	}
	return proceed
}

// needsBlocks reports whether a write goes beyond the space that its file has
// reserved. Files are taken to fill from the front.
func needsBlocks(r *request, end int64, info fs.FileInfo) bool {
	if r.call == unix.SYS_WRITE {
		end = info.Size() // etcd writes its log inside a file that is full-sized already
	}
	return end > reserved(info) || reserved(info) == 0
}

func reserved(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }

func (d *Disk) ledgerUse() (bytes int64) {
	walk(d.dir, func(name string, info fs.FileInfo) error {
		if name == storeDir {
			return fs.SkipDir
		}
		bytes += reserved(info)
		return nil
	})
	return bytes
}

// free is the space on a full disk: what the ledger has given up since.
func (d *Disk) free() int64 { return max(0, d.ledgerBytes.Load()-d.ledgerUse()) }

func (d *Disk) judgeStatfs(r *request) verdict {
	answer := make([]unix.Statfs_t, 1)
	if !d.is(Full) || unix.Statfs(d.dir, &answer[0]) != nil {
		return proceed
	}
	blocks := uint64(d.free()) / uint64(answer[0].Bsize)
	answer[0].Bfree, answer[0].Bavail = blocks, blocks
	v := proceed
	r.ifWaiting(func() {
		if transfer(r, unix.ProcessVMWritev, answer, r.args[1]) == nil {
			v = verdict{}
		}
	})
	return v
}

func (d *Disk) judgeSync(r *request, name string, info fs.FileInfo) verdict {
	d.take(maxUntrappedWrite)
	if d.is(LateStore) && inStore(name) && !info.IsDir() {
		time.Sleep(LateSync)
	}
	storeFile := inStore(name) && !info.IsDir()
	switch {
	case d.is(FailingSync):
		if storeFile {
			// Linux drops the pages that it failed to write, and keeps the size.
			r.ifWaiting(func() {
				os.Truncate(r.file(), min(d.synced(info), info.Size()))
				os.Truncate(r.file(), info.Size())
			})
		}
		return fail(unix.EIO)
	case d.is(Full) && storeFile && info.Size() > d.synced(info):
		return fail(unix.ENOSPC)
	}
	if d.canLosePower {
		time.Sleep(syncDelay)
	}
	// This fails if the caller has died meanwhile, and then nothing was synced.
	if info, err := os.Stat(r.file()); err == nil {
		d.record(r.file(), info)
	}
	return proceed
}

// take waits for a slow disk to take some bytes.
func (d *Disk) take(bytes int64) {
	for ; bytes > 0 && d.is(Slow); bytes -= turnBytes {
		time.Sleep(d.speed.ReserveN(time.Now(), int(min(bytes, turnBytes))).Delay())
	}
}

func inode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (d *Disk) synced(info fs.FileInfo) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.syncedSize[inode(info)]
}

// record notes that a file or a folder is synced as it stands.
func (d *Disk) record(path string, info fs.FileInfo) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case !info.IsDir():
		// Looking again under the lock keeps two overlapping fsyncs in order.
		if now, err := os.Stat(path); err == nil {
			d.syncedSize[inode(now)] = now.Size()
		}
	case d.canLosePower:
		if entries, err := os.ReadDir(path); err == nil {
			names := map[string]bool{}
			for _, entry := range entries {
				names[entry.Name()] = true
			}
			d.syncedNames[inode(info)] = names
		}
	}
}

// Settle counts all that the folder holds as synced, after it has been replaced.
func (d *Disk) Settle() error {
	d.mu.Lock()
	d.syncedSize, d.syncedNames = map[uint64]int64{}, map[uint64]map[string]bool{}
	d.mu.Unlock()
	return walk(d.dir, func(name string, info fs.FileInfo) error {
		d.record(filepath.Join(d.dir, name), info)
		return nil
	})
}

// LosePower drops what was not synced, and returns how many files and folders
// suffered. The disk's process must be dead.
//
// Every file goes back to its size at its last fsync, and every name in the
// store goes unless its folder was synced since. Writes inside a file's synced
// size stay, as do deletions: a power cut may keep those, and need not.
func (d *Disk) LosePower() (lost int, err error) {
	d.mu.Lock()
	err = walk(d.dir, func(name string, info fs.FileInfo) error {
		path := filepath.Join(d.dir, name)
		folder, err := os.Stat(filepath.Dir(path))
		switch {
		case err != nil:
			return err
		case inStore(name) && !d.syncedNames[inode(folder)][info.Name()]:
			lost++
			return os.RemoveAll(path)
		case !info.IsDir() && info.Size() > d.syncedSize[inode(info)]:
			lost++
			return os.Truncate(path, d.syncedSize[inode(info)])
		}
		return nil
	})
	d.mu.Unlock()
	if err != nil {
		return lost, err
	}
	return lost, d.Settle()
}
