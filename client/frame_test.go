package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAnInterruptedCallHasACodeWhereverItWas(t *testing.T) {
	for cause, seen := range map[error]error{
		context.Canceled: context.Canceled, context.DeadlineExceeded: context.DeadlineExceeded, ErrClosed: context.Canceled,
	} {
		if err := publicError(fmt.Errorf("encrypting: %w", seen), cause); !errors.Is(err, ErrUnavailable) || !errors.Is(err, cause) {
			t.Errorf("after %v, it returns %#v", cause, err)
		}
		if err := publicError(fs.ErrPermission, cause); err != fs.ErrPermission || publicError(nil, cause) != nil {
			t.Errorf("%v hides another outcome", cause)
		}
	}
}

func TestTheProgressOfTwoTransfersDoesNotOverlap(t *testing.T) {
	var inside, overlaps atomic.Int32
	report := oneAtATime(func(int64, int64) {
		overlaps.Add(inside.Add(1) - 1)
		runtime.Gosched()
		inside.Add(-1)
	})
	var transfers sync.WaitGroup
	for range 2 {
		transfers.Go(func() {
			counter := &progressCounter{total: 1000, report: report}
			for range counter.total {
				counter.add(1)
			}
		})
	}
	if transfers.Wait(); overlaps.Load() > 0 {
		t.Errorf("%d calls overlapped", overlaps.Load())
	}
}
