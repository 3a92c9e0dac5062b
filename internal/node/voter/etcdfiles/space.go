package etcdfiles

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

// freeBytes treats a disk that cannot be measured as roomy.
func freeBytes(dir string) int64 {
	var stat syscall.Statfs_t
	if syscall.Statfs(dir, &stat) != nil {
		return math.MaxInt64
	}
	return int64(stat.Bavail) * int64(stat.Bsize)
}

// etcd cannot survive a write that finds no room, so space is set aside for it.
const (
	reserveBytes = 64 << 20
	reserveStep  = 16 << 20
	headroom     = 8 << 20
)

// AllocateAhead allocates the database's blocks before etcd needs them, which
// carries it over the moment between the disk filling and the reserve being
// freed. The log does this for itself. It returns the size that it has covered.
func (b *Backend) AllocateAhead(covered int64) int64 {
	f, err := os.OpenFile(b.Server.Cfg.BackendPath(), os.O_WRONLY, 0)
	if err != nil {
		return covered
	}
	defer f.Close()
	info, err := f.Stat()
	if err == nil && info.Size() != covered && fileutil.Preallocate(f, info.Size()+headroom, false) == nil {
		return info.Size()
	}
	return covered // It is only a precaution, and the next call tries again.
}

// AdjustReserve holds disk space in reserve for a member, and gives it back a
// step at a time when the disk is all but full. It reports whether it just did.
func (d Folder) AdjustReserve(isMember bool) (released bool, err error) {
	var held int64
	if info, err := os.Stat(d.path(reserveFile)); err == nil {
		held = info.Size()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	wanted := held
	switch free := freeBytes(string(d)); {
	case !isMember:
		wanted = 0
	case free < reserveStep:
		wanted = max(0, held-reserveStep)
	case free > 4*reserveBytes:
		wanted = reserveBytes
	}
	if wanted == held {
		return false, nil
	}
	f, err := os.OpenFile(d.path(reserveFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return false, err
	}
	if wanted < held {
		return isMember, errors.Join(f.Truncate(wanted), f.Close())
	}
	return false, errors.Join(fileutil.Preallocate(f, wanted, true), f.Close())
}
