package blobs

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestAShortageSaysNothingOfAFileOrOfTheDisk(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
			f := Shard{1, 0}.Result(hash)
			x.remote[f] = content
			must.Do(x.Put(f, content))
			disk.Fail(blobstest.Get, "", &fs.PathError{Op: "open", Path: f.name(), Err: errno})
			if _, err := x.File(1, 0, hash); !refusal.Is(err, refusal.Unavailable) {
				t.Errorf("%v: another node is told %v", errno, err)
			}
			if _, err := x.ensure(t.Context(), f, nil); err == nil || x.asked.Load() != 0 {
				t.Errorf("%v: the check of the file returns %v, after %d calls to other nodes", errno, err, x.asked.Load())
			}
			if err := x.WatchedDisk().Put("note", content); err == nil {
				t.Errorf("%v: a write passes that was not read back", errno)
			}
			if !x.Holds(f) || x.FailedReads() != 0 || x.ReadError() != nil {
				t.Errorf("%v: held %v, %d failed reads, and the disk's error is %v",
					errno, x.Holds(f), x.FailedReads(), x.ReadError())
			}
			x.expectLogged(t, 0, "damaged file")
		})
	}
}

func TestAFileThatTheDiskRefusesIsReplacedButNotCalledDamaged(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		f := Shard{1, 0}.Result(hash)
		must.Do(x.Put(f, content))
		disk.Fail(blobstest.Get, "", syscall.EIO)
		if _, err := x.Load(f, nil); err == nil || x.Holds(f) || x.FailedReads() != 1 {
			t.Errorf("the read returns %v; held %v, %d failed reads", err, x.Holds(f), x.FailedReads())
		}
		x.expectLogged(t, 0, "damaged file")
		x.expectLogged(t, 1, "cannot read a file")
	})
}

func TestAManifestIsNotDeniedWhileItsDraftCannotBeRead(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		if _, err := x.ArchivedManifest(2); !refusal.Is(err, refusal.NotHeld) {
			t.Errorf("with neither file: %v", err)
		}
		disk.Fail(blobstest.Get, draftName(2, manifestDraft), syscall.EMFILE)
		if _, err := x.ArchivedManifest(2); !refusal.Is(err, refusal.Unavailable) {
			t.Errorf("with a draft that may be there: %v", err)
		}
	})
}
