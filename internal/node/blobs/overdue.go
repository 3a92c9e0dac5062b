package blobs

import (
	"container/list"
	"fmt"
	"sync"
	"time"
)

// hungFileAfter is how long one file may take while the disk goes on with others. That is ten times what
// the slowest disk in journal/hung-disks.md took for a piece.
const hungFileAfter = time.Minute

// hungRemovalAfter is the same for a folder or many pieces, which may honestly take longer. Only room waits for those.
const hungRemovalAfter = 5 * hungFileAfter

// underWay lists the reads or the writes of a disk, the oldest first. Its zero value is ready for use.
type underWay struct {
	mu         sync.Mutex
	operations list.List
}

type operation struct {
	file  string
	began time.Time
}

func (u *underWay) begin(file string) (end func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	element := u.operations.PushBack(operation{file, time.Now()})
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.operations.Remove(element)
	}
}

// hang names a file for which the disk hangs, or returns nil.
func (u *underWay) hang() error { return u.olderThan(hungFileAfter) }

func (u *underWay) olderThan(limit time.Duration) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.operations.Len() == 0 {
		return nil
	}
	oldest := u.operations.Front().Value.(operation)
	if age := time.Since(oldest.began); age > limit {
		return fmt.Errorf("%s has hung for %s", oldest.file, age.Round(time.Second))
	}
	return nil
}

// Any call may be the only one under way when the disk stops, so each is listed.

func (d *disk) Put(name string, data []byte) error {
	defer d.writing.begin(name)()
	return d.Disk.Put(name, data)
}

func (d *disk) PutAll(names []string, data [][]byte) error {
	defer d.writing.begin(names[0])()
	return d.Disk.PutAll(names, data)
}

func (d *disk) link(name, existing string) error {
	defer d.writing.begin(name)()
	return Link(d.Disk, name, existing)
}

func (d *disk) removeFile(name string) error {
	defer d.writing.begin(name)()
	return d.Remove(name)
}

func (d *disk) Remove(name string) error {
	defer d.removing.begin(name)()
	return d.Disk.Remove(name)
}

func (d *disk) RemoveAll(names []string) error {
	defer d.removing.begin(names[0])()
	return d.Disk.RemoveAll(names)
}

func (d *disk) List(dir string) ([]string, error) {
	defer d.reading.begin(dir)()
	return d.Disk.List(dir)
}
