package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testRoundTrip, testAnswerBytes = 50 * time.Millisecond, 1_000_000

// readerOf is a connection that has so many bytes in flight, and acknowledges them in each round trip once it has begun.
func readerOf(inFlight int64, began *atomic.Pointer[time.Time]) func() flight {
	return func() flight {
		f := flight{roundTrip: testRoundTrip, window: testAnswerBytes}
		if at := began.Load(); at != nil {
			f.acked = min(int64(time.Since(*at)/testRoundTrip)*inFlight, testAnswerBytes)
			f.unacked = min(testAnswerBytes-f.acked, inFlight)
		}
		return f
	}
}

// rush returns how long each of many answers waited.
func rush(ctx context.Context, o *outflow, answers int, inFlight int64) []time.Duration {
	waits, start := make([]time.Duration, answers), time.Now()
	var all sync.WaitGroup
	for i := range answers {
		all.Go(func() {
			var began atomic.Pointer[time.Time]
			defer o.await(ctx, testAnswerBytes, false, readerOf(inFlight, &began))()
			began.Store(new(time.Now()))
			waits[i] = time.Since(start)
		})
		synctest.Wait()
	}
	all.Wait()
	return waits
}

func withOutflow(t *testing.T, test func(*testing.T, *outflow)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := new(outflow)
		test(t, o)
		time.Sleep(time.Minute)
		synctest.Wait()
		if o.demand != 0 || o.waiting.Len() != 0 {
			t.Errorf("in the end the demand is %d, and %d answers wait", o.demand, o.waiting.Len())
		}
	})
}

func TestARushBeginsInTurnAndSpeedsUpWithTheLink(t *testing.T) {
	withOutflow(t, func(t *testing.T, o *outflow) {
		waits := rush(t.Context(), o, 6000, testAnswerBytes)
		if waits[59] != 0 || waits[60] != testRoundTrip {
			t.Errorf("1.2 GB/s is 60 answers in a round trip, but the 60th waited %v and the 61st %v", waits[59], waits[60])
		}
		if last := waits[len(waits)-1]; last > 2*time.Second {
			t.Errorf("on a link without a limit the last answer waited %v; at the least rate it would be 5 s", last)
		}
	})
}

func TestSlowReadersHoldUpNobodyForLong(t *testing.T) {
	withOutflow(t, func(t *testing.T, o *outflow) {
		// Each needs 5 s for its answer.
		if waits := rush(t.Context(), o, 300, testAnswerBytes/100); waits[299] > 5*testRoundTrip {
			t.Errorf("the last waited %v", waits[299])
		}
	})
}

func TestReadersThatAcknowledgeNothingSoonStopCounting(t *testing.T) {
	withOutflow(t, func(t *testing.T, o *outflow) {
		stalled := func() flight { return flight{roundTrip: testRoundTrip, window: 1 << 30, unacked: 1 << 30} }
		for range 16 {
			o.await(t.Context(), 1<<30, false, stalled)
		}
		impatient, cancel := context.WithTimeout(t.Context(), testRoundTrip)
		defer cancel()
		if waits := rush(impatient, o, 1, testAnswerBytes); waits[0] != testRoundTrip {
			t.Errorf("a request that ended after %v waited for %v", testRoundTrip, waits[0])
		}
		if waits := rush(t.Context(), o, 1, testAnswerBytes); waits[0] != 7*testRoundTrip {
			t.Errorf("the next answer waited %v", waits[0])
		}
	})
}

// Near readers acknowledge at once, so it is the processor that their answers wait for.
func TestFewAnswersToNearReadersWaitForTheProcessorAtOnce(t *testing.T) {
	withOutflow(t, func(t *testing.T, o *outflow) {
		const answers, each = 300, 3 * time.Millisecond
		processor, start := make(chan struct{}, 1), time.Now()
		var begun, most int
		var mu sync.Mutex
		count := func(more int) {
			mu.Lock()
			defer mu.Unlock()
			begun += more
			most = max(most, begun)
		}
		var all sync.WaitGroup
		for range answers {
			all.Go(func() {
				near := func() flight { return flight{roundTrip: 200 * time.Microsecond, window: testAnswerBytes} }
				defer o.await(t.Context(), testAnswerBytes, false, near)()
				count(1)
				defer count(-1)
				processor <- struct{}{}
				time.Sleep(each)
				<-processor
			})
		}
		all.Wait()
		if took := time.Since(start); most > 16 || took != answers*each {
			t.Errorf("%d were under way at once, and work for %v took %v", most, answers*each, took)
		}
	})
}

func TestNearReadersWithQueuesAtTheirOwnEndHoldUpNobodyForLong(t *testing.T) {
	withOutflow(t, func(t *testing.T, o *outflow) {
		start := time.Now()
		// Each takes 1 MB a second, and has half a second of it on the way.
		slow := func() flight {
			acked := min(time.Since(start).Microseconds(), 10*testAnswerBytes)
			return flight{
				roundTrip: time.Millisecond, recentRoundTrip: time.Second / 2,
				window: testAnswerBytes / 2, acked: acked, unacked: min(10*testAnswerBytes-acked, testAnswerBytes/2),
			}
		}
		for range 60 {
			o.await(t.Context(), 10*testAnswerBytes, false, slow)()
		}
		if waited := time.Since(start); waited > 0 {
			t.Errorf("the last of 60 waited %v", waited)
		}
	})
}

func TestAnUrgentAnswerPassesARush(t *testing.T) {
	withOutflow(t, func(t *testing.T, o *outflow) {
		go rush(t.Context(), o, 3000, testAnswerBytes)
		time.Sleep(testRoundTrip)
		var began atomic.Pointer[time.Time]
		asked := time.Now()
		defer o.await(t.Context(), testAnswerBytes, true, readerOf(testAnswerBytes, &began))()
		began.Store(new(time.Now()))
		o.mu.Lock()
		defer o.mu.Unlock()
		if waited := time.Since(asked); waited > 2*testRoundTrip || o.waiting.Len() < 1000 {
			t.Errorf("it waited %v, and has passed %d", waited, o.waiting.Len())
		}
	})
}
