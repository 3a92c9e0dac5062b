package client_test

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// wave has no memory. Its last value is whatever atEnd returns for that reading, counted from 1.
type wave struct {
	length   int
	atEnd    func(reading int64) (float32, error)
	readings atomic.Int64
}

func waveAt(i int) float32 { return float32(i%9973) / 9973 }

func (w *wave) ReadValues(dst []float32, first int) (err error) {
	for i := range dst {
		dst[i] = waveAt(first + i)
	}
	if w.atEnd != nil && first+len(dst) == w.length {
		dst[len(dst)-1], err = w.atEnd(w.readings.Add(1))
	}
	return err
}

func TestOnlyWhatWasCheckedGetsAReceiptAndComesBackByRanges(t *testing.T) {
	const length = 1_200_007
	spec := clustertest.Small()
	spec.Caps, spec.Federation.Quorum, spec.Federation.Model = spec.Caps[:1], 1, model.Flat(length)
	c, ctx := clustertest.Up(t, spec), clustertest.Context(t)
	bank := must.Get(client.Open(c.BankKit(0), client.Options{Streamed: true, Patience: clustertest.Patience}))
	defer bank.Close()
	submit := func(atEnd func(int64) (float32, error)) error {
		source := &wave{length: length, atEnd: atEnd}
		_, err := bank.SubmitFrom(ctx, client.Update{Round: 1, Weight: 1000, Source: source, Parameters: length})
		return err
	}
	err := submit(func(int64) (float32, error) { return float32(math.NaN()), nil })
	if !errors.Is(err, client.ErrBadUpdate) || !strings.Contains(err.Error(), "NaN at [1200006]") {
		t.Errorf("NaN at the very end: %v", err)
	}
	err = submit(func(reading int64) (float32, error) { return float32(reading), nil })
	if !errors.Is(err, client.ErrBadUpdate) || !strings.Contains(err.Error(), "changed while") {
		t.Errorf("values other than those that were checked: %v", err)
	}
	broken := errors.New("the disk broke")
	err = submit(func(reading int64) (float32, error) { return 0, map[int64]error{2: broken}[reading] })
	if !errors.Is(err, broken) {
		t.Errorf("a source that fails while it is encrypted: %v", err)
	}
	must.Do(submit(nil))

	cut, cancel := context.WithCancel(ctx)
	defer cancel()
	hasty := must.Get(client.Open(c.BankKit(0), client.Options{Progress: func(_, _ int64) { cancel() }}))
	defer hasty.Close()
	_, _ = hasty.Fetch(cut, 1, clustertest.Patience) // It may have had every shard already.

	shelf := filepath.Join(bank.StateDir(), "downloads", "*")
	failing := must.Get(client.Open(c.BankKit(0), client.Options{Deliver: func(*client.Aggregate) error { return broken }}))
	defer failing.Close()
	_, err = failing.Fetch(ctx, 1, clustertest.Patience)
	if !errors.Is(err, broken) || must.Get(filepath.Glob(shelf)) == nil {
		t.Errorf("a result that was not delivered must be downloaded again: %v", err)
	}

	streamed := must.Get(bank.Fetch(ctx, 1, clustertest.Patience))
	defer streamed.Close()
	got := make([]float32, length)
	must.Do(streamed.Source.ReadValues(got, 0))
	if !slices.Equal(got, must.Get(hasty.Fetch(ctx, 1, 0)).Values) {
		t.Error("a resumed download gives other values than a whole one")
	}
	for i, v := range got {
		if math.Abs(float64(v-waveAt(i))) > 1e-5 {
			t.Fatalf("value %d is %v, not %v", i, v, waveAt(i))
		}
	}
	if left := must.Get(filepath.Glob(shelf)); left != nil {
		t.Errorf("a finished download left %v", left)
	}
}
