package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// folder is a store on this machine.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) list(_ context.Context, top string) (objects []object, err error) {
	if info, err := os.Stat(string(f)); err == nil && !info.IsDir() {
		return nil, nil // It may be an index in a plain folder.
	}
	err = fs.WalkDir(os.DirFS(f.path(".")), top, func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && name != top && !entry.IsDir() {
			objects = append(objects, object{name, info.ModTime()})
		}
		return err
	})
	return objects, err
}

func (f folder) get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.path(name))
}

func (f folder) put(_ context.Context, name string, data []byte) error {
	return f.write(durable.WriteFile, name, data)
}

func (f folder) create(_ context.Context, name string, data []byte) error {
	return f.write(durable.Create, name, data)
}

func (f folder) write(with func(string, []byte, fs.FileMode) error, name string, data []byte) error {
	if err := durable.MkdirAll(f.path(path.Dir(name)), 0o700); err != nil {
		return err
	}
	return with(f.path(name), data, 0o600)
}

func (f folder) remove(_ context.Context, name string) error {
	err := os.Remove(f.path(name))
	if err == nil {
		err = durable.Sync(f.path(path.Dir(name)))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for above := path.Dir(name); above != "." && os.Remove(f.path(above)) == nil; { // It fails unless that is empty.
		above = path.Dir(above)
	}
	return nil
}
