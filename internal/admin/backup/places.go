package backup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Places is a folder that has an empty file for each path to which a kit has backed up, and for the one above it.
// A disk that is no longer mounted leaves an empty path behind, which only such a memory can tell from a new one.
type Places string

// PlacesIn returns those of a kit's state folder.
func PlacesIn(stateDir string) Places { return Places(filepath.Join(stateDir, "backups")) }

func hashesOf(dir string) (api.Backup, error) {
	absolute, err := filepath.Abs(dir)
	return api.Backup{Place: round.HashOf([]byte(absolute)), Above: round.HashOf([]byte(filepath.Dir(absolute)))}, err
}

// notesOf returns the paths of the notes for a folder, and for the one above it.
func (p Places) notesOf(b api.Backup) (own, above string) {
	return filepath.Join(string(p), b.Place.String()), filepath.Join(string(p), b.Above.String()+"-above")
}

// Check refuses a folder that has no backup, unless that can only be because it is new. It also asks the nodes:
// they outlast a job's state folder, and the state folder outlasts a restore.
func (p Places) Check(ctx context.Context, c *remote.Cluster, dir string) error {
	if _, err := os.Stat(folder(dir).indexPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	own, err := hashesOf(dir)
	if err != nil {
		return err
	}
	note, noteAbove := p.notesOf(own)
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
	known, err := registered(ctx, c)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(known, func(b api.Backup) bool { return b.Place == own.Place }) {
		return refuse("the nodes have been told of one at that path")
	}
	wasAbove := durable.MayExist(noteAbove) ||
		slices.ContainsFunc(known, func(b api.Backup) bool { return b.Above == own.Above })
	// A job that names each backup by its date never comes to one path twice.
	if entries, err := os.ReadDir(above); err == nil && len(entries) == 0 && wasAbove {
		return refuse("the folder above it has had one, and is empty")
	}
	return nil
}

func (p Places) canKeep() bool { return p.create(filepath.Join(string(p), "check")) == nil }

// Keep notes that a folder has a backup, here and at the nodes.
func (p Places) Keep(ctx context.Context, c *remote.Cluster, dir string) error {
	own, err := hashesOf(dir)
	if err != nil {
		return err
	}
	p.Remember(dir)
	return register(ctx, c, own)
}

// Remember notes that only here. If it cannot, Check refuses any folder without a backup.
func (p Places) Remember(dir string) {
	if own, err := hashesOf(dir); err == nil {
		note, noteAbove := p.notesOf(own)
		_, _ = p.create(note), p.create(noteAbove)
	}
}

// Announce tells the nodes of a backup to an address, which cannot be a disk that is not mounted.
func Announce(ctx context.Context, c *remote.Cluster, address string) error {
	return register(ctx, c, api.Backup{Place: round.HashOf([]byte(address))})
}

func (p Places) create(path string) error {
	if err := durable.MkdirAll(string(p), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, nil, 0o600)
}
