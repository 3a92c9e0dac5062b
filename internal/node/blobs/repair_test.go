package blobs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// reads notes the files that a disk reads from now on, each of which takes some time.
func reads(disk *blobstest.Disk, takes time.Duration) (soFar func() []string) {
	var mu sync.Mutex
	var names []string
	disk.Intercept(func(op blobstest.Operation, name string) error {
		if op == blobstest.Get {
			time.Sleep(takes)
			mu.Lock()
			defer mu.Unlock()
			names = append(names, name)
		}
		return nil
	})
	return func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(names)
	}
}

// manyFiles stores results of a thousand bytes each.
func (x *fixture) manyFiles(count int) (files []File) {
	for i := range count {
		data := fmt.Appendf(nil, "%1000d", i)
		files = append(files, firstShard.Result(round.HashOf(data)))
		must.Do(x.Put(files[i], data))
	}
	return files
}

func (x *fixture) runFor(d time.Duration) {
	ctx, stop := context.WithTimeout(context.Background(), d)
	defer stop()
	x.Run(ctx)
}

func TestALostFileIsAskedForAgainSoonAndSoundOnesAreLeftAlone(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		x.deleteUnneeded(x.ledger) // which reads the manifest, to see that the pieces may go
		read := reads(disk, 0)
		if x.runFor(scrubRest - time.Second); len(read()) > 0 {
			t.Errorf("before the scrub is due, it reads %v", read())
		}
		x.restart()
		x.runFor(time.Second)
		x.expectLogged(t, 0, "cannot repair")
		x.restart()
		x.rot(theResult)
		x.runFor(timing.SlowRetry * 5 / 2)
		x.expectLogged(t, 3, "cannot repair")
	})
}

func TestALongRepairGivesWayToTheLedgerAndGoesOnAtOnce(t *testing.T) {
	changed := make(chan struct{})
	close(changed)
	for what, c := range map[string]struct {
		head      chan struct{}
		readTakes time.Duration
		isStopped bool
		reads     int
	}{
		"nothing happens":    {reads: 4 * maxFetches},
		"the ledger changes": {head: changed, reads: maxFetches},
		"the node stops":     {isStopped: true, reads: maxFetches},
		"the disk is slow":   {readTakes: 2 * passLength, reads: maxFetches + 1},
	} {
		onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
			files, read := x.manyFiles(4*maxFetches), reads(disk, c.readTakes)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			if c.isStopped {
				stop()
			}
			x.repair(ctx, files, c.head)
			if len(read()) != c.reads || (len(x.damageFound) > 0) != (c.reads < len(files)) {
				t.Errorf("when %s, a pass reads %d files, want %d and then the rest", what, len(read()), c.reads)
			}
		})
	}
}

func TestTheReporterIsWokenOnlyForFilesThatARoundWaitsFor(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		wakes := func(f File) bool {
			must.Get(x.verify(t.Context(), f, nil))
			select {
			case <-x.Stored:
				return true
			default:
				return false
			}
		}
		for _, c := range cases {
			if wakes(c.file) != (c.file.kind != result) {
				t.Errorf("%s wakes it, or should", c.file.name())
			}
		}
		if delete(x.ledger.Rounds, 1); wakes(manifestFile(1)) {
			t.Error("the manifest of an expired round wakes it")
		}
	})
}

func TestBeforeARoundRetiresOnlyFilesThatWereHereAreRepaired(t *testing.T) {
	onMemoryDisk(t, round.Published, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		expect := func(when string, want ...File) {
			t.Helper()
			if unverified, sound := x.survey(x.ledger); !slices.Equal(slices.Compact(append(unverified, sound...)), want) {
				t.Errorf("%s it looks after %v and %v, want %v", when, unverified, sound, want)
			}
		}
		sum, signatures := record.PartialSum{Receipts: 1, Hash: hash}, cases[2].file
		x.restart()
		must.Do(x.PutPartial(theSum, sum, content))
		expect("after the publication", signatures)
		x.ledger.Rounds[1].Phase = round.Closed
		expect("before it has a result", partialFile(theSum, sum))
		without := x.Unfinished(x.ledger)
		must.Do(x.PutResult(firstShard, round.Result{Sum: hash, Aggregate: hash}, hash, content, content))
		expect("with its own result", theResult, partialFile(theSum, sum))
		if x.Unfinished(x.ledger) != without-1 {
			t.Error("promise 10, that a drain loses nothing: a closed round's missing result does not count as unfinished")
		}
	})
}

func TestTheScrubReadsEachSoundFileInTurnAndYieldsToUploads(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		files := x.manyFiles(4)
		sweep := func(head chan struct{}, limit time.Duration, files ...File) (count int, took time.Duration) {
			q, read, began := scrubQueue{files: files, written: x.disk.written.Load()}, reads(disk, 0), time.Now()
			x.scrub(t.Context(), &q, head, began.Add(limit))
			return len(read()), time.Since(began)
		}
		const each = 1000 * time.Second / scrubBytesPerSecond
		if count, took := sweep(nil, time.Hour, files...); count != 4 || took != 4*each {
			t.Errorf("it read %d of four files in %v", count, took)
		}
		if count, _ := sweep(nil, each/2, files...); count != 1 {
			t.Errorf("it read %d files in a pass with time for one", count)
		}
		changed := make(chan struct{})
		close(changed)
		if count, took := sweep(changed, time.Hour, files...); count != 1 || took > 0 {
			t.Errorf("it read %d files after the ledger had changed", count)
		}
		x.rot(files[1])
		if count, took := sweep(nil, time.Hour, files...); count != 2 || took != each || x.Holds(files[1]) {
			t.Errorf("promise 11, that damage is mended at once: it read on to file %d, for %v", count, took)
		}
		if count, _ := sweep(nil, time.Hour, files[1], firstShard.Piece(hash)); count != 0 {
			t.Error("it read a file that is known to be damaged, or is about to be deleted")
		}

		var q scrubQueue
		if q.pauseAfter(1000, 1000); time.Until(q.resumeAt) != each {
			t.Errorf("while little is written it pauses for %v", time.Until(q.resumeAt))
		}
		if q.pauseAfter(1000, 2001); time.Until(q.resumeAt) != scrubSlowdown*each {
			t.Errorf("while much is written it pauses for %v", time.Until(q.resumeAt))
		}
	})
}

func TestALargeArchiveIsScrubbedAPartAtATime(t *testing.T) {
	var q scrubQueue
	sound, seen := []File{theResult}, map[File]int{}
	for n := range round.Number(2 * manifestsPerScrub) {
		sound = append(sound, manifestFile(n))
	}
	for range 2 {
		q.refill(sound)
		for _, f := range q.files {
			seen[f]++
		}
		q.files = nil
	}
	if len(seen) != len(sound) || seen[theResult] != 2 || seen[manifestFile(1)] != 1 {
		t.Errorf("two sweeps should read each manifest once, and each other file twice: %v", seen)
	}
}

func TestAnArchivistKeepsEachPublishedManifestOnce(t *testing.T) {
	x := newFixtureOn(blobstest.New(), round.Retired)
	x.ledger.Latest, x.ledger.Newest = place.ArchiveRun, place.ArchiveRun
	if got := manifestsToKeep(x.ledger, "self", 0); len(got) != place.ArchiveRun || got[0].Round != place.ArchiveRun {
		t.Errorf("promise 4, that manifests never expire: one of three nodes keeps %d of %d", len(got), place.ArchiveRun)
	}
}

func TestADrainWaitsOnlyForTheReceiptsThatTheLeavingNodeMayHave(t *testing.T) {
	x := newFixtureOn(blobstest.New(), round.Open)
	x.ledger.ForgetGroups(1)
	expect := func(when string, want bool) {
		t.Helper()
		if isFinished := len(must.Get(x.Holding()).Finished) == 1; isFinished != want {
			t.Errorf("%s: %s, that the round is finished is %v", losesNothing, when, isFinished)
		}
	}
	expect("with no receipts", true)
	x.ledger.AddReceipt(&record.Receipt{Round: 1, Revision: x.ledger.Rounds[1].Revision + 1})
	expect("with a receipt from after the shards moved", true)
	x.ledger.Followed = []int{1}
	expect("before it has read the group's receipts", false)
}
