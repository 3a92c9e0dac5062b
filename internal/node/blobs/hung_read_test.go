package blobs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func TestAReaderDoesNotWaitForAReadThatHangs(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		f := Shard{1, 0}.Result(hash)
		x.remote[f] = content
		disk.Intercept(func(blobstest.Operation, string) error { <-t.Context().Done(); return nil })
		if data, err := x.ReadResult(t.Context(), f); err != nil || string(data) != string(content) {
			t.Errorf("got %q, %v", data, err)
		}
	})
}

func TestANodeWhoseReadsHangDoesNotKeepAnotherWaitingForAFile(t *testing.T) {
	onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
		disk.Intercept(func(blobstest.Operation, string) error { <-t.Context().Done(); return nil })
		answers := make(chan error, 2)
		for range 2 {
			go func() { _, err := x.File(1, 0, hash); answers <- err }()
			time.Sleep(2 * timing.DiskHung)
		}
		if len(answers) == 0 || !refusal.Is(<-answers, refusal.Unavailable) {
			t.Error("the second call should be refused as unavailable")
		}
	})
}

// lateDisk runs meanwhile once, between reading a file and answering.
type lateDisk struct {
	Disk
	meanwhile *func()
}

func (d lateDisk) Get(name string, buf []byte) ([]byte, error) {
	data, err := d.Disk.Get(name, buf)
	if run := *d.meanwhile; run != nil {
		*d.meanwhile = nil
		run()
	}
	return data, err
}

func TestALateReadAfterARestartDoesNotHideDamageThatWasFoundMeanwhile(t *testing.T) {
	for _, c := range cases {
		x := newFixture(t, c.phase)
		var meanwhile func()
		x.real = lateDisk{x.real, &meanwhile}
		x.restart()
		meanwhile = func() {
			x.rot(c.file)
			if _, err := x.Load(c.file, nil); err == nil {
				t.Errorf("the damage to %s was not found", c.file.name())
			}
		}
		if must.Get(x.Load(c.file, nil)); x.Holds(c.file) {
			t.Errorf("%s: %s counts as sound, so that what it replaces could be deleted", losesNothing, c.file.name())
		}
	}
}

func TestANodeThatIsDownIsNotTakenForASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := &fetcher{overtakenAt: map[round.NodeName]time.Time{}}
		hang := func(ctx context.Context, _ round.Node) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() }
		began := time.Now()
		for range 2 {
			_, _ = x.fetchFrom(t.Context(), round.Node{Down: true}, hang)
		}
		if waited := time.Since(began); waited > 2*timing.Transfer {
			t.Errorf("two fetches took %s", waited)
		}
	})
}
