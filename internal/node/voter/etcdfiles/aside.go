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
