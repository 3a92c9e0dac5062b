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
func (u *underWay) hang() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.operations.Len() == 0 {
		return nil
	}
	oldest := u.operations.Front().Value.(operation)
	if age := time.Since(oldest.began); age > hungFileAfter {
		return fmt.Errorf("%s has hung for %s", oldest.file, age.Round(time.Second))
	}
	return nil
}
