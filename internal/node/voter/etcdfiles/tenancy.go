package etcdfiles

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
)

// Where locks do not work, a process can start on the folder of one that is only frozen. It replaces the log, and the
// first would wake and go on writing to deleted files.
//
// So each process keeps a file among the folder's temporary ones, which the next deletes before it reads the log.
// A member looks for its file after each write to the log, and before Raft counts that write. If the file is
// still there, any later process will find the write.

var errEvicted = errors.New("the ledger folder has been emptied, or another process has opened it")

// Tenancy is one process's use of a folder.
type Tenancy struct {
	// Process is also the number by which that process takes its vote.
	Process uint64
	file    string
}

// Occupy opens the folder for a process, and ends the tenancy of any other.
func (d Folder) Occupy(process uint64) (Tenancy, error) {
	t := Tenancy{process, filepath.Join(d.path(tempDir), fmt.Sprintf("process-%x", process))}
	return t, cmp.Or(d.Open(), os.WriteFile(t.file, nil, 0o600))
}

// Check fails once the tenancy has ended.
func (t Tenancy) Check() error {
	// A network file system may answer a mere Stat from its cache, and os.Open makes five more system calls.
	fd, err := syscall.Open(t.file, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err == nil {
		return syscall.Close(fd)
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESTALE) {
		return errEvicted
	}
	_, err = os.Stat(t.file) // This needs no file descriptor.
	return err
}

// guardLog comes before etcd starts.
func (b *Backend) guardLog(t Tenancy) {
	field := b.raftField("storage")
	field.Set(reflect.ValueOf(tenantsLog{field.Interface().(storage.Storage), t}))
}

type tenantsLog struct {
	storage.Storage
	tenancy Tenancy
}

// Save halts etcd if it fails. Raft calls it before it answers any message, so an evicted member also confirms no read.
func (l tenantsLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	return cmp.Or(l.Storage.Save(state, entries), l.tenancy.Check())
}
