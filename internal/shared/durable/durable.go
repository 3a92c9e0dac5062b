// Package durable replaces files so that a crash leaves the old content or the
// new, and a return without error leaves the new.
package durable

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"
)

// WriteFile is [Replace] for content that is in memory.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return Replace(path, mode, writeAll(data))
}

// Replace makes path hold what write produces, unless write fails. A crash may
// leave a temporary file beside it, whose name begins with the file's own.
func Replace(path string, mode fs.FileMode, write func(io.Writer) error) error {
	return publish(path, mode, write, os.Rename)
}

// Create is [WriteFile] for a file that must never be replaced. It fails with
// [fs.ErrExist] if there is one.
func Create(path string, data []byte, mode fs.FileMode) error {
	return publish(path, mode, writeAll(data), os.Link)
}

func writeAll(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// publish writes a temporary file, and gives it its name only once it is durable.
func publish(path string, mode fs.FileMode, write func(io.Writer) error, name func(from, to string) error) error {
	temp, err := os.OpenFile(path+"."+rand.Text(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	if err := errors.Join(write(Eager(temp)), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := name(temp.Name(), path); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}

// temporarySuffix is a pattern for what publish adds to a name.
func temporarySuffix() string { return "." + strings.Repeat("[A-Z2-7]", len(rand.Text())) }

// RemoveLeftovers deletes the temporary files that crashes have left in dir, of files whose names match a pattern.
func RemoveLeftovers(dir, pattern string) error {
	names, err := fs.Glob(os.DirFS(dir), pattern+temporarySuffix())
	for _, name := range names {
		path := filepath.Join(dir, name)
		err = errors.Join(err, os.Remove(path), Sync(filepath.Dir(path)))
	}
	return err
}

// RemoveIdleLeftovers deletes what it can of one file's temporary files. It spares
// any that was written in the last minute, since another process may be at work on it.
func RemoveIdleLeftovers(path string) {
	files, _ := os.ReadDir(filepath.Dir(path))
	for _, file := range files {
		suffix, isOwn := strings.CutPrefix(file.Name(), filepath.Base(path))
		if !isOwn {
			continue
		}
		isTemporary, _ := filepath.Match(temporarySuffix(), suffix) // The pattern is well formed.
		info, err := file.Info()
		if isTemporary && err == nil && time.Since(info.ModTime()) > time.Minute {
			_ = os.Remove(path + suffix)
		}
	}
}

// MkdirAll is [os.MkdirAll], and makes the name of each new folder durable.
func MkdirAll(path string, mode fs.FileMode) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MkdirAll(parent, mode); err != nil {
		return err
	}
	if err := os.Mkdir(path, mode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return Sync(parent)
}

// Rename moves a file or folder, and syncs the folder that receives it.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return Sync(filepath.Dir(to))
}

// Sync makes a file's content durable, or the names in a folder.
func Sync(path string) error {
	mode := os.O_RDONLY
	if runtime.GOOS == "windows" {
		// Windows syncs only what is open for writing, which a folder cannot be.
		if info, err := os.Stat(path); err != nil || info.IsDir() {
			return err
		}
		mode = os.O_RDWR
	}
	f, err := os.OpenFile(path, mode, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// MayExist reports false only if there is surely nothing at a path.
func MayExist(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
