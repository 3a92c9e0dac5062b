package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Places is a folder that has an empty file for each path to which a kit has backed up, and for the one above it.
// A disk that is no longer mounted leaves an empty path behind, which only such a memory can tell from a new one.
type Places string

// PlacesIn returns those of a kit's state folder.
func PlacesIn(stateDir string) Places { return Places(filepath.Join(stateDir, "backups")) }

// notesOf returns the paths of the notes for a folder, and for the one above it.
func (p Places) notesOf(dir string) (own, above string, err error) {
	absolute, err := filepath.Abs(dir)
	noteOf := func(path string) string { return filepath.Join(string(p), round.HashOf([]byte(path)).String()) }
	return noteOf(absolute), noteOf(filepath.Dir(absolute)) + "-above", err
}

// Check refuses a folder that has no backup, unless that can only be because it is new.
func (p Places) Check(dir string) error {
	if _, err := os.Stat(folder(dir).indexPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	note, noteAbove, err := p.notesOf(dir)
	if err != nil {
		return err
	}
	refuse := func(why string) error {
		return refusal.New(refusal.BadRequest, "%s has no backup, and %s. If its disk is not mounted, mount it. "+
			"To begin a new backup there, add --new", dir, why)
	}
	above := filepath.Dir(filepath.Clean(dir))
	if _, err := os.Stat(above); err != nil {
		return refuse("the folder above it is missing")
	}
	if _, err := os.Stat(note); err == nil {
		return refuse("this kit has written one there before")
	} else if !errors.Is(err, fs.ErrNotExist) || !p.canKeep() {
		return refuse("this kit cannot tell whether it had one, since " + string(p) + " cannot be written")
	}
	// A job that names each backup by its date never comes to one path twice.
	if entries, err := os.ReadDir(above); err == nil && len(entries) == 0 && durable.MayExist(noteAbove) {
		return refuse("the folder above it has had one, and is empty")
	}
	return nil
}

func (p Places) canKeep() bool { return p.create(filepath.Join(string(p), "check")) == nil }

// Keep notes that a folder has a backup. A failure does no harm, since Check then refuses any folder without one.
func (p Places) Keep(dir string) {
	if note, noteAbove, err := p.notesOf(dir); err == nil {
		_, _ = p.create(note), p.create(noteAbove)
	}
}

func (p Places) create(path string) error {
	if err := durable.MkdirAll(string(p), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, nil, 0o600)
}
