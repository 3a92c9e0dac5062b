package blobs

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var (
	errBroken  = errors.New("it is broken")
	firstShard = Shard{1, 0}
	theResult  = firstShard.Result(hash)
	theSum     = round.GroupShard{GroupID: round.GroupID{Round: 1}}
)

// onMemoryDisk runs a test on a clock that jumps, with a disk whose operations it can fail or hold up.
func onMemoryDisk(t *testing.T, phase round.Phase, test func(t *testing.T, x *fixture, disk *blobstest.Disk)) {
	synctest.Test(t, func(t *testing.T) {
		disk := blobstest.New()
		test(t, newFixtureOn(disk, phase), disk)
	})
}

func (x *fixture) hasOnDisk(name string) bool {
	_, err := x.real.Get(name, nil)
	return err == nil
}

func (x *fixture) expectLogged(t *testing.T, times int, text string) {
	t.Helper()
	if got := x.logged.Count(text); got != times {
		t.Errorf("%q was logged %d times, want %d:\n%s", text, got, times, &x.logged)
	}
}

func TestAFullDiskIsUnfitUntilItHasRoomAndAUsedQuotaIsNot(t *testing.T) {
	onMemoryDisk(t, round.Open, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		expect := func(bytes int, refusedAs string, isUnfit bool) {
			t.Helper()
			err := x.CheckRoom(bytes)
			if (err == nil) != (refusedAs == "") || err != nil && !strings.Contains(err.Error(), refusedAs) {
				t.Errorf("room for %d bytes: got %v, want %q", bytes, err, refusedAs)
			}
			if (x.WriteError() != nil) != isUnfit {
				t.Errorf("after it was asked for %d bytes, the disk's state is %v", bytes, x.WriteError())
			}
		}
		disk.SetFree(100)
		expect(100, "", false)
		x.disk.mayStore = func(bytes, _ int64) bool { return bytes <= 50 }
		expect(50, "", false)
		expect(100, "quota", false)
		expect(101, "is full", true)
		expect(101, "is full", true)
		x.expectLogged(t, 1, "cannot write")

		x.ProbeDisk()
		expect(1, "", true)
		disk.SetFree(101)
		x.ProbeDisk()
		expect(1, "", false)
		if x.hasOnDisk(probeFile) {
			t.Error("the probe's file stays")
		}
	})
}

func TestATrialFailsWithAnyOfItsSteps(t *testing.T) {
	onMemoryDisk(t, round.Open, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		if err := x.Trial(content); err != nil || x.hasOnDisk(trialFile) {
			t.Errorf("on a sound disk: %v", err)
		}
		for _, op := range []blobstest.Operation{blobstest.Put, blobstest.Get, blobstest.Remove} {
			disk.Fail(op, trialFile, errBroken)
			if err := x.Trial(content); err == nil || !strings.Contains(err.Error(), errBroken.Error()) {
				t.Errorf("on a disk that cannot %s: %v", op, err)
			}
		}
		disk.Intercept(func(op blobstest.Operation, name string) error {
			if op == blobstest.Get {
				return disk.Put(name, []byte("other bytes"))
			}
			return nil
		})
		if x.Trial(content) == nil || x.WriteError() != nil {
			t.Errorf("a disk that changes what it is given passes, or counts as unfit: %v", x.WriteError())
		}
	})
}

func TestNothingCountsAsStoredWhoseWriteFailed(t *testing.T) {
	const promise = "promise 1, that only what is durable counts as saved"
	onMemoryDisk(t, round.Closed, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		result, sum := round.Result{Sum: hash, Aggregate: hash}, record.PartialSum{Receipts: 1, Hash: hash}
		must.Do(x.PutPartial(theSum, sum, content))
		disk.Fail(blobstest.Put, "", errBroken)
		if x.PutPartial(theSum, record.PartialSum{Receipts: 2}, nil) == nil || x.Partial(theSum) != sum {
			t.Errorf("%s: the sum in use is %v", promise, x.Partial(theSum))
		}
		if x.PutPartial(theSum, sum, content) == nil || x.RecoverPartial(theSum, sum) {
			t.Errorf("%s: a sum that can only be read was taken into use", promise)
		}
		err := x.PutResult(firstShard, result, hash, content, content)
		if _, has := x.Result(firstShard); err == nil || has {
			t.Errorf("%s: it has a result", promise)
		}
		// The file can be read, so no other node is asked for it.
		if x.CopyResult(t.Context(), firstShard, result) == nil || x.asked.Load() > 0 {
			t.Errorf("%s: a result was copied, with %d calls", promise, x.asked.Load())
		}
		disk.Intercept(nil)
		for _, lost := range []round.Result{{Sum: hash}, {Aggregate: hash}} {
			if x.CopyResult(t.Context(), firstShard, lost) == nil {
				t.Errorf("%s: half a result was copied", promise)
			}
		}
		must.Do(x.CopyResult(t.Context(), firstShard, result))
		if got, _ := x.Result(firstShard); got != result || x.IsMadeFrom(firstShard, result, hash) || x.Repairs() > 0 {
			t.Errorf("promise 12, that a node vouches only for what it added up: after a copy it has %v", got)
		}
	})
}

func TestAReadProvesNothingWhileAWriteIsInDoubt(t *testing.T) {
	const promise = "promise 1, that only what is durable counts as saved"
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		holdUp := func(slow blobstest.Operation) {
			disk.Intercept(func(op blobstest.Operation, name string) error {
				if op == slow && name == theResult.name() {
					time.Sleep(time.Second)
				}
				return nil
			})
		}
		x.restart()
		holdUp(blobstest.Put)
		go x.Put(theResult, content)
		synctest.Wait()
		must.Get(x.Load(theResult, nil))
		if x.pass(); x.Holds(theResult) {
			t.Errorf("%s: a file counts whose write has not ended", promise)
		}
		time.Sleep(time.Minute)

		holdUp(blobstest.Get)
		go x.Load(theResult, nil)
		time.Sleep(time.Millisecond)
		disk.Fail(blobstest.Get, "", errBroken)
		x.Load(theResult, nil)
		if time.Sleep(time.Minute); x.Holds(theResult) {
			t.Errorf("%s: an older read made up for a newer one that failed", promise)
		}
	})
}

func TestOnlyDamageIsLoggedAndOnlyFilesThatExistTakeMemory(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		known := len(x.inventory.entries)
		_, err := x.File(1, 0, round.Hash{1})
		if !refusal.Is(err, refusal.NotHeld) || len(x.inventory.entries) != known || len(x.damageFound) > 0 {
			t.Errorf("a file that never was: %v, with %d entries for %d", err, len(x.inventory.entries), known)
		}
		x.expectLogged(t, 0, "damaged file")
		must.Do(x.real.Put(manifestFile(1).name(), []byte("short")))
		if _, err := x.ArchivedManifest(1); err == nil || len(x.damageFound) == 0 {
			t.Error("promise 4: a manifest that was cut short is served, or waits for the scrub")
		}
		x.expectLogged(t, 1, "damaged file")
		if h := must.Get(x.Holding()); h.Unreadable != 1 {
			t.Errorf("a drain is told that the manifest of round %d cannot be read", h.Unreadable)
		}
		if x.restart(); must.Get(x.Holding()).Unreadable != 0 {
			t.Error("a manifest that was not read yet counts as unreadable")
		}
	})
}

func TestAReaderGetsAnotherNodesCopyAndOnlyTheNewestAggregateStaysInMemory(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		more := []byte("the sum")
		sum := firstShard.Result(round.HashOf(more))
		x.ledger.Rounds[1].Results[0].Sum = sum.hash
		calls := func(f File, want []byte) int64 {
			t.Helper()
			for range 2 {
				if got, _ := x.ReadResult(t.Context(), f); !bytes.Equal(got, want) {
					t.Errorf("promise 10, that a fault costs only time: the reader got %q, want %q", got, want)
				}
			}
			return x.asked.Swap(0)
		}
		if got := calls(theResult, content); got != 0 {
			t.Errorf("%d calls for a file that it holds", got)
		}
		x.restart()
		x.rot(theResult)
		calls(theResult, nil)
		x.remote[theResult], x.remote[sum] = content, more
		if aggregate, sum := calls(theResult, content), calls(sum, more); aggregate != 1 || sum != 2 {
			t.Errorf("two readers took %d calls for the aggregate, and %d for the sum", aggregate, sum)
		}
		if x.deleteUnneeded(x.ledger); calls(theResult, content) != 0 {
			t.Error("the newest round's aggregate was dropped")
		}
		if got, _ := x.File(1, 0, hash); !bytes.Equal(got, content) {
			t.Error("another node cannot get an aggregate that this one has in memory")
		}
		x.ledger.Latest++
		if x.deleteUnneeded(x.ledger); calls(theResult, content) != 2 {
			t.Error("an earlier round's aggregate stays in memory")
		}

		x.ledger.Latest = 0
		calls(theResult, content)
		delete(x.ledger.Rounds, 1)
		x.deleteUnneeded(x.ledger)
		calls(theResult, nil)
	})
}

func TestASumStaysInMemoryUntilItsRoundNeedsItNoLonger(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"it retires":            func(x *fixture) { x.ledger.Rounds[1].Phase = round.Retired },
		"a later one publishes": func(x *fixture) { x.ledger.Latest = 2 },
		"it is abandoned":       func(x *fixture) { delete(x.ledger.Rounds, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			onMemoryDisk(t, round.Published, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
				data := []byte("the sum")
				sum := firstShard.Result(round.HashOf(data))
				x.ledger.Rounds[1].Results[0].Sum = sum.hash
				must.Do(x.PutResult(firstShard, x.ledger.Rounds[1].Results[0], round.Hash{}, content, data))
				x.deleteUnneeded(x.ledger)
				x.rot(sum)
				if got, err := x.File(1, 0, sum.hash); !bytes.Equal(got, data) {
					t.Errorf("another node cannot get the sum: %v", err)
				}
				if _, err := x.verify(t.Context(), sum, nil); err != nil || !x.Holds(sum) {
					t.Errorf("the disk's copy was not mended: %v", err)
				}
				end(x)
				if x.deleteUnneeded(x.ledger); x.memory.sums.bytes > 0 {
					t.Error("the sum stays in memory")
				}
			})
		})
	}
}

func TestSignaturesAreServedOnlyOfAPublishedRound(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		if got, err := x.Consents(1); !bytes.Equal(got, cases[2].data) {
			t.Errorf("promise 12, that an auditor can check each bank's signature: got %x, %v", got, err)
		}
		x.ledger.Rounds[1].Phase = round.Closed
		for _, n := range []round.Number{1, 2} {
			if _, err := x.Consents(n); !refusal.Is(err, refusal.NotHeld) {
				t.Errorf("promise 5, that readers see only published rounds: round %d gives %v", n, err)
			}
		}
		if _, err := x.replaceConsents(t.Context(), consentsFile(round.GroupID{Round: 2})); err == nil {
			t.Error("it found signatures of a round that is gone")
		}
	})
}

func TestAManifestComesFromAnotherArchivistAndIsThenRemembered(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		must.Do(disk.Remove(manifest))
		if _, err := x.Manifest(t.Context(), x.ledger, 1); err == nil || !strings.Contains(err.Error(), "no node") {
			t.Errorf("promise 4: a manifest that no node has gives %v", err)
		}
		delete(x.ledger.Rounds, 1)
		x.remote[manifestFile(1)] = manifestContent
		if x.pass(); !x.HoldsManifest(1) || x.Repairs() > 0 {
			t.Errorf("promise 4, that manifests never expire: a first copy was not made, or counts as %d repairs", x.Repairs())
		}
		must.Do(disk.Remove(manifest))
		clear(x.remote)
		if _, err := x.Manifest(t.Context(), x.ledger, 1); err != nil {
			t.Errorf("promise 4, that manifests never expire: it has forgotten the last one: %v", err)
		}
		if _, err := x.Manifest(t.Context(), x.ledger, 2); err == nil {
			t.Error("promise 5, that rounds are never mixed: one round's manifest was served for another")
		}
	})
}

func TestOnlyOtherNodesAreAskedEachOnceAndSlowOnesLast(t *testing.T) {
	onMemoryDisk(t, round.Open, func(t *testing.T, x *fixture, _ *blobstest.Disk) {
		x.ledger.Nodes[0].Slow = true
		got := x.fetcher.responsiveFirst(x.ledger, []round.NodeName{"leaving", "self", "gone", "other", "other"})
		if len(got) != 2 || got[0].Name != "other" || got[1].Name != "leaving" {
			t.Errorf("it asks %v", got)
		}
		_, err := x.FetchFrom(t.Context(), theResult, []round.NodeName{"other"})
		if err == nil || !strings.Contains(err.Error(), "not held") {
			t.Errorf("the other node's reason is lost: %v", err)
		}
	})
}

func TestOnlyEarlierPartialSumsAreDeleted(t *testing.T) {
	const promise = "promise 11, that an update survives the loss of two disks"
	onMemoryDisk(t, round.Open, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		put := func(receipts int, data string) File {
			sum := record.PartialSum{Receipts: receipts, Hash: round.HashOf([]byte(data))}
			must.Do(x.PutPartial(theSum, sum, []byte(data)))
			return partialFile(theSum, sum)
		}
		// A piece of zeros leaves a sum's bytes as they were.
		first, _, last := put(1, "one"), put(2, "two"), put(3, "two")
		x.DeleteEarlierPartials(theSum, x.Partial(theSum))
		if x.hasOnDisk(first.name()) || !x.hasOnDisk(last.name()) || x.Partial(theSum).Receipts != 3 {
			t.Errorf("%s: the sum in use is %v", promise, x.Partial(theSum))
		}
		x.expectLogged(t, 0, "cannot delete")
		put(4, "three")
		disk.Fail(blobstest.Remove, "", errBroken)
		x.DeleteEarlierPartials(theSum, x.Partial(theSum))
		x.expectLogged(t, 1, "cannot delete an old partial sum")
	})
}

func TestAFailedDeletionIsLoggedAndTriedAgain(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		x.listReplicas()
		disk.Fail(blobstest.Remove, "", errBroken)
		x.pass()
		disk.Intercept(nil)
		x.pass()
		x.expectLogged(t, 1, "cannot delete old files")
		f := firstShard.Piece(hash)
		if x.hasOnDisk(f.name()) || x.Put(f, content) == nil {
			t.Error("a piece of a retired round stays, or is taken again")
		}
	})
}

func TestARestoreStopsAtTheFirstFileThatItCannotWrite(t *testing.T) {
	g := policy.Genesis{Nodes: []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Past: &policy.Past{
		Rounds: []*round.Round{{Number: 1, ResultReplicas: []round.ReplicaSet{{"a"}}, Results: []round.Result{{}}}},
	}}
	for _, kind := range []string{consents, result, manifest} {
		disk := blobstest.New()
		disk.Fail(blobstest.Put, kind, errBroken)
		if err := Restore(disk, "a", g, fakeBackup{1}); !errors.Is(err, errBroken) {
			t.Errorf("promise 4, that a published round stays: a restore without its %s gives %v", kind, err)
		}
		if err := Restore(blobstest.New(), "a", g, damagedBackup{fakeBackup{1}, kind}); kind != manifest && err == nil {
			t.Errorf("promise 4, that a published round stays: a backup without its %s was restored", kind)
		}
	}
}

// damagedBackup cannot read one kind of file.
type damagedBackup struct {
	fakeBackup
	kind string
}

func (b damagedBackup) Shard(n round.Number, shard int) (aggregate, sum []byte, err error) {
	if b.kind == result {
		return nil, nil, errBroken
	}
	return b.fakeBackup.Shard(n, shard)
}

func (b damagedBackup) Consents(round.Number) (record.Consents, error) {
	if b.kind == consents {
		return nil, errBroken
	}
	return nil, nil
}

func TestDeletionOfEarlierSumsStopsWhenTheAgreedOneIsFoundDamaged(t *testing.T) {
	onMemoryDisk(t, round.Open, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		var sums []record.PartialSum
		for i := range 3 {
			data := []byte{byte(i)}
			sums = append(sums, record.PartialSum{Receipts: i + 1, Hash: round.HashOf(data)})
			must.Do(x.PutPartial(theSum, sums[i], data))
		}
		agreed := partialFile(theSum, sums[2])
		disk.Intercept(func(op blobstest.Operation, _ string) error {
			if op == blobstest.Get {
				return errBroken
			}
			_, _ = x.Load(agreed, nil) // a read fails while the first sum is being removed
			return nil
		})
		x.DeleteEarlierPartials(theSum, sums[2])
		if !x.Holds(partialFile(theSum, sums[1])) {
			t.Error("the last sound sum was deleted")
		}
	})
}

// A bank that finds one replica slow sends its piece to another, which copies it to the first.
// In a pack each write takes room of its own, until the round has published.
func TestAPieceThatArrivesSeveralTimesAtOnceIsWrittenOnce(t *testing.T) {
	for name, c := range map[string]struct {
		firstTakes time.Duration
		firstEnds  error
		want       int64
	}{
		"slow": {5 * time.Second, nil, 1}, "failing": {5 * time.Second, errors.New("broken"), 2}, "hung": {time.Hour, nil, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := blobstest.New()
			x := newFixtureOn(disk, round.Open)
			var writes atomic.Int64
			disk.Intercept(func(op blobstest.Operation, _ string) error {
				if op == blobstest.Put && writes.Add(1) == 1 {
					time.Sleep(c.firstTakes)
					return c.firstEnds
				}
				return nil
			})
			f := Shard{1, 1}.Piece(hash)
			var first, later errgroup.Group
			first.Go(func() error { return x.PutPieces([]File{f}, [][]byte{content}) })
			time.Sleep(time.Second)
			began := time.Now()
			later.Go(func() error { return x.PutPieces([]File{f}, [][]byte{content}) })
			time.Sleep(time.Second)
			later.Go(func() error { return x.Put(f, content) })
			if err := later.Wait(); err != nil || !x.Holds(f) || time.Since(began) > time.Minute {
				t.Errorf("beside a %s write: %v after %v, and the piece is held: %t", name, err, time.Since(began), x.Holds(f))
			}
			if _ = first.Wait(); writes.Load() != c.want {
				t.Errorf("beside a %s write, the piece was written %d times in all, want %d", name, writes.Load(), c.want)
			}
		})
	}
}
