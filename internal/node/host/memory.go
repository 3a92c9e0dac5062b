// Package host finds out what the machine, or the container, gives this process.
package host

import (
	"io/fs"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// PlannedBytes is the memory with which a node can run any model, with every one of its fixed budgets in use.
	PlannedBytes = 4e9
	// A Surplus leaves one part in keptParts of the memory beyond that, and lends nothing while less than that
	// part of the whole is available. The second rule is for a machine that also runs other programs or nodes.
	keptParts = 4
	// readingLasts is short enough that many nodes cannot take the last part before they notice.
	readingLasts = 100 * time.Millisecond
)

// Surplus lends the memory that a machine has beyond PlannedBytes, for what can also be read from the disk.
// A nil one lends nothing.
type Surplus struct {
	root fs.FS

	mu     sync.Mutex
	lent   int64
	last   memory
	readAt time.Time
}

// NewSurplus reads /proc and /sys under root. Where there are none, it lends nothing.
func NewSurplus(root fs.FS) *Surplus { return &Surplus{root: root} }

// Borrow reports whether the caller may keep so many more bytes. If so, it must return them later.
func (s *Surplus) Borrow(bytes int) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.readAt) >= readingLasts {
		s.last, s.readAt = readMemory(s.root), time.Now()
	}
	beyond := s.last.total - PlannedBytes
	if s.lent+int64(bytes) > beyond-beyond/keptParts || s.last.available < s.last.total/keptParts {
		return false
	}
	s.lent += int64(bytes)
	return true
}

// Return undoes Borrow.
func (s *Surplus) Return(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lent -= int64(bytes)
}

// memory is in bytes. What the kernel only caches counts as available.
type memory struct{ total, available int64 }

// readMemory returns the machine's, or less if this process's control group or one above it has a limit.
func readMemory(root fs.FS) memory {
	machine := readNumbers(root, "proc/meminfo")
	m := memory{machine["MemTotal:"] << 10, machine["MemAvailable:"] << 10}
	for _, dir := range controlGroups(root, "memory") {
		// The first names are those of version 2, and the others those of version 1.
		for _, file := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			if limit, isSet := readNumbers(root, path.Join(dir, file))[""]; isSet && limit < machine["MemTotal:"]<<10 {
				stat := readNumbers(root, path.Join(dir, "memory.stat"))
				used := max(stat["anon"]+stat["shmem"], stat["total_rss"]+stat["total_shmem"])
				m = memory{min(m.total, limit), min(m.available, limit-used)}
			}
		}
	}
	return m
}

// controlGroups lists the folders of this process's group and of those above it. In a container
// the lower ones may not exist, since it sees its own group at the top.
func controlGroups(root fs.FS, controller string) (dirs []string) {
	text, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(text)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !strings.Contains(","+fields[1]+",", ","+controller+",") {
			continue
		}
		for group := path.Clean("/" + fields[2]); ; group = path.Dir(group) {
			dirs = append(dirs, path.Join("sys/fs/cgroup", fields[1], group))
			if group == "/" {
				break
			}
		}
	}
	return dirs
}

// readNumbers reads lines that have a name and a number. A number that stands first has the name "".
func readNumbers(root fs.FS, file string) map[string]int64 {
	text, _ := fs.ReadFile(root, file) // A file that is not there sets no limit.
	numbers := map[string]int64{}
	for line := range strings.Lines(string(text)) {
		name := ""
		for word := range strings.FieldsSeq(line) {
			if number, err := strconv.ParseInt(word, 10, 64); err == nil {
				numbers[name] = number
				break
			}
			name = word
		}
	}
	return numbers
}
