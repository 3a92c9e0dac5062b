package store

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// The scrub and a drain read files to learn whether the disk still has them. Manifests and the banks' signatures
// are small, and nothing evicts them from the page cache, since the large files go around it.
func TestEveryReadOfAFileReachesTheDisk(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s := must.Get(Open(t.TempDir(), 0))
	blocksRead := func(size int) int64 {
		must.Do(s.Put("file", make([]byte, size)))
		must.Get(s.Get("file", nil))
		var before, after unix.Rusage
		must.Do(unix.Getrusage(unix.RUSAGE_THREAD, &before))
		must.Get(s.Get("file", nil))
		must.Do(unix.Getrusage(unix.RUSAGE_THREAD, &after))
		return int64(after.Inblock - before.Inblock)
	}
	if blocksRead(1<<20) == 0 {
		t.Skipf("%s is not on a disk whose reads are counted", os.TempDir())
	}
	if blocksRead(30<<10) == 0 {
		t.Fatal("a file of the size of a manifest was read from the page cache alone")
	}
}
