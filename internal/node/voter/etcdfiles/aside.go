package etcdfiles

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// A log that gives way to another node's is set aside under one of these names. The node never reads it again.
const (
	previousDir        = "previous"      // the last one that the new log seemed to continue
	contradictedPrefix = "contradicted-" // one that may have writes which the new log lacks
	// keepFile, in a log's folder, says which of the two it is to become. So a crash cannot lose that wish.
	keepFile = "keep-as"
	// MaxContradicted bounds the logs that only an operator may delete.
	MaxContradicted = 16
)

// KeepAsPrevious has the next Install or RemoveLog keep the current log, until another takes its place.
func (d Folder) KeepAsPrevious() error {
	return d.keepAs(previousDir, func() error { return os.RemoveAll(d.path(previousDir)) })
}

// KeepAsContradicted has the next Install or RemoveLog keep the current log for good.
func (d Folder) KeepAsContradicted() error {
	return d.keepAs(contradictedPrefix, func() error {
		entries, err := os.ReadDir(string(d))
		kept := 0
		for _, e := range entries {
			if strings.HasPrefix(e.Name(), contradictedPrefix) {
				kept++
			}
		}
		if kept >= MaxContradicted {
			return fmt.Errorf("%d logs have been set aside already: move %s* elsewhere", kept, d.path(contradictedPrefix))
		}
		return err
	})
}

func (d Folder) keepAs(name string, makeRoom func() error) error {
	generation, err := d.generation()
	if err != nil || generation == 0 {
		return err
	}
	wish := filepath.Join(d.dataDir(generation), keepFile)
	if before, _ := os.ReadFile(wish); string(before) == contradictedPrefix {
		return nil
	}
	if err := makeRoom(); err != nil {
		return err
	}
	return durable.WriteFile(wish, []byte(name), 0o600)
}

// makeRoomAfter deletes the spare logs if err says that the disk is full, and reports whether it did.
// The current log continues them, and a voter that cannot write a log never votes again.
func (d Folder) makeRoomAfter(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) {
		return false
	}
	// A kill during Install leaves an older log beside the current one, whose name may not be durable yet.
	if entries, err := os.ReadDir(string(d)); err == nil && durable.Sync(string(d)) == nil {
		for _, e := range entries {
			if n, isLog := generationOf(e.Name()); isLog && n < newestOf(entries) {
				_ = d.retire(e.Name()) // The next Install tries again, and reports the error.
			}
		}
	}
	return os.RemoveAll(d.path(previousDir)) == nil
}

// retire sets aside or deletes a log that is no longer the current one.
func (d Folder) retire(log string) error {
	name, err := os.ReadFile(filepath.Join(d.path(log), keepFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return os.RemoveAll(d.path(log))
	case err != nil:
		return err
	case string(name) == previousDir:
		return cmp.Or(os.RemoveAll(d.path(previousDir)), durable.Rename(d.path(log), d.path(previousDir)))
	}
	return durable.Rename(d.path(log), d.path(contradictedPrefix+rand.Text()[:8]))
}
