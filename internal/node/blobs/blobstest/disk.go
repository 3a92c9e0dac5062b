// Package blobstest gives tests a disk in memory, whose every operation they can fail or hold up.
package blobstest

import (
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

// Operation is what a disk is asked to do.
type Operation string

// The operations.
const (
	Put    Operation = "put"
	Get    Operation = "get"
	List   Operation = "list"
	Remove Operation = "remove"
)

// Disk is a blobs.Disk. It is safe for concurrent use.
type Disk struct {
	writes clock.Silence

	mu     sync.Mutex
	files  map[string][]byte
	free   int64
	before func(Operation, string) error
}

// New returns an empty disk with a gigabyte free.
func New() *Disk { return &Disk{files: map[string][]byte{}, free: 1 << 30} }

// Intercept has a function called before each later operation, which fails if it does. nil ends that.
func (d *Disk) Intercept(before func(op Operation, name string) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.before = before
}

// Fail makes one kind of operation fail on the files that have some text in their names.
func (d *Disk) Fail(failing Operation, text string, err error) {
	d.Intercept(func(op Operation, name string) error {
		if op == failing && strings.Contains(name, text) {
			return err
		}
		return nil
	})
}

// do runs an operation with the lock, unless the test fails it.
func (d *Disk) do(op Operation, name string, operation func() error) error {
	d.mu.Lock()
	before := d.before
	d.mu.Unlock()
	if before != nil {
		if err := before(op, name); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return operation()
}

// Put implements blobs.Disk.
func (d *Disk) Put(name string, data []byte) error {
	d.writes.Begin()
	defer d.writes.End()
	return d.do(Put, name, func() error {
		d.files[name] = slices.Clone(data)
		return nil
	})
}

// PutAll implements blobs.Disk.
func (d *Disk) PutAll(names []string, data [][]byte) error {
	for i, name := range names {
		if err := d.Put(name, data[i]); err != nil {
			return err
		}
	}
	return nil
}

// Get implements blobs.Disk.
func (d *Disk) Get(name string, buf []byte) (data []byte, err error) {
	err = d.do(Get, name, func() error {
		stored, exists := d.files[name]
		if !exists {
			return fs.ErrNotExist
		}
		data = append(buf[:0], stored...)
		return nil
	})
	return data, err
}

// List implements blobs.Disk.
func (d *Disk) List(dir string) (names []string, err error) {
	err = d.do(List, dir, func() error {
		for _, path := range slices.Sorted(maps.Keys(d.files)) {
			rest, isInside := strings.CutPrefix(path, dir+"/")
			name, _, _ := strings.Cut(rest, "/")
			if isInside && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		return nil
	})
	return names, err
}

// Remove implements blobs.Disk.
func (d *Disk) Remove(name string) error {
	return d.do(Remove, name, func() error {
		maps.DeleteFunc(d.files, func(path string, _ []byte) bool { return strings.HasPrefix(path+"/", name+"/") })
		return nil
	})
}

// RemoveAll implements blobs.Disk.
func (d *Disk) RemoveAll(names []string) (err error) {
	for i := 0; err == nil && i < len(names); i++ {
		err = d.Remove(names[i])
	}
	return err
}

// SetFree sets what Free returns. Writes do not change it.
func (d *Disk) SetFree(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free = bytes
}

// Free implements blobs.Disk.
func (d *Disk) Free() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.free
}

// Silence implements blobs.Disk.
func (d *Disk) Silence() time.Duration { return d.writes.Length() }
