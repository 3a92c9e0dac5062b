package store

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

// modelDisk serves its writers in turns, and answers each some time after its last. All tests with it run in
// synctest's time, so their figures do not depend on the machine.
type modelDisk struct {
	bytesPerS float64
	latency   time.Duration
	turn      chan struct{}
}

func newModelDisk(bytesPerS float64, latency time.Duration) *modelDisk {
	return &modelDisk{bytesPerS, latency, make(chan struct{}, 1)}
}

func (m *modelDisk) write(bytes int) {
	const turnBytes = 128 << 10
	for ; bytes > 0; bytes -= turnBytes {
		m.turn <- struct{}{}
		time.Sleep(time.Duration(float64(min(bytes, turnBytes)) / m.bytesPerS * float64(time.Second)))
		<-m.turn
	}
	time.Sleep(m.latency)
}

// flood keeps as many pieces on their way as a Packed allows, until some work is done. It returns how many were
// written, and how many of those had to wait.
func flood(d *depth, disk *modelDisk, pieceBytes int, work func()) (written, heldBack int64) {
	var writers sync.WaitGroup
	var isOver atomic.Bool
	var all, held atomic.Int64
	for range maxAppendingBytes / pieceBytes {
		writers.Go(func() {
			for !isOver.Load() {
				asked := time.Now()
				end := d.begin(pieceBytes)
				if time.Since(asked) > 0 {
					held.Add(1)
				}
				disk.write(pieceBytes)
				end()
				all.Add(1)
			}
		})
	}
	work()
	isOver.Store(true)
	written = all.Load()
	writers.Wait()
	return written, held.Load()
}

func TestTheWritesForAReceiptDoNotWaitBehindAllThePiecesAtASlowDisk(t *testing.T) {
	const rate, pieceBytes, smallWrites, smallBytes = 5e6, 300_000, 40, 16 << 10
	synctest.Test(t, func(t *testing.T) {
		disk, began := newModelDisk(rate, 0), time.Now()
		var took, all time.Duration
		written, _ := flood(newDepth(), disk, pieceBytes, func() {
			time.Sleep(5 * time.Second)
			entered := time.Now()
			for range smallWrites {
				disk.write(smallBytes)
			}
			took, all = time.Since(entered), time.Since(began)
		})
		if took > 3*time.Second {
			t.Errorf("%d small writes in a row took %v", smallWrites, took)
		}
		if used := float64(written*pieceBytes+smallWrites*smallBytes) / rate / all.Seconds(); used < 0.95 {
			t.Errorf("the disk was at work for only %.2f of the time", used)
		}
	})
}

func TestNoPieceIsHeldBackFromADiskThatKeepsUp(t *testing.T) {
	for name, c := range map[string]struct {
		bytesPerS  float64
		latency    time.Duration
		pieceBytes int
	}{
		"large pieces":    {30e6, 0, 2 << 20},
		"small pieces":    {30e6, 0, 30_000},
		"a disk far away": {200e6, 50 * time.Millisecond, 30_000},
		"a quick one":     {500e6, 0, 300_000},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := newModelDisk(c.bytesPerS, c.latency)
			written, held := flood(newDepth(), disk, c.pieceBytes, func() { time.Sleep(time.Second) })
			if written == 0 || held > 0 {
				t.Errorf("%s: %d of %d writes had to wait", name, held, written)
			}
		})
	}
}

func TestADiskThatIsOnlySlowToAnswerSoonGetsAllThePieces(t *testing.T) {
	pasts := map[string]func(d *depth, disk *modelDisk, pieceBytes int){
		"a calm start": func(d *depth, disk *modelDisk, pieceBytes int) {
			for range writesInRate {
				end := d.begin(pieceBytes)
				disk.write(pieceBytes)
				end()
			}
		},
		"a slow spell": func(d *depth, _ *modelDisk, pieceBytes int) {
			if _, held := flood(d, newModelDisk(1e6, 0), pieceBytes, func() { time.Sleep(20 * time.Second) }); held == 0 {
				t.Error("no piece had to wait for the slow disk")
			}
		},
	}
	for name, past := range pasts {
		for _, latencyMs := range []time.Duration{0, 20, 60, 100, 300, 1000} {
			for _, pieceBytes := range []int{100_000, 1 << 20} {
				synctest.Test(t, func(t *testing.T) {
					latency := latencyMs * time.Millisecond
					disk, d := newModelDisk(50e6, latency), newDepth()
					wait := func() { time.Sleep(5*time.Second + 120*latency) }
					past(d, disk, pieceBytes)
					got, _ := flood(d, disk, pieceBytes, wait)
					unlimited := newDepth()
					unlimited.queue = semaphore.NewWeighted(math.MaxInt64)
					if most, _ := flood(unlimited, disk, pieceBytes, wait); 4*got < 3*most {
						t.Errorf("after %s, a disk with a latency of %v took %d pieces of %d bytes, and not %d",
							name, latency, got, pieceBytes, most)
					}
				})
			}
		}
	}
}

func TestAPackedStoreKeepsOnlyItsPiecesFromASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytes = 1 << 20
		p := open(t, t.TempDir()).Pack("pieces")
		for range writesInRate {
			end := p.depth.begin(bytes)
			time.Sleep(time.Second)
			end()
		}
		end, stored := p.depth.begin(bytes), make(chan error, 1)
		go func() { stored <- p.Put("rounds/1/pieces/a", make([]byte, bytes)) }()
		if err := p.Put("rounds/1/partials/a", make([]byte, bytes)); err != nil {
			t.Error(err)
		}
		if synctest.Wait(); len(stored) > 0 {
			t.Error("a piece went to the disk beside one that filled the queue")
		}
		end()
		if err := <-stored; err != nil {
			t.Error(err)
		}
	})
}
