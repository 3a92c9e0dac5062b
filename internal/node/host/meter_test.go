package host

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
)

func TestALoadIsKnownOnlyWhileThereIsWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		var spent processorTime
		second := func(bytes int) *api.Load {
			var ends []func()
			for range 2 {
				ends = append(ends, m.Writing(bytes))
			}
			m.Arrived(10e6, time.Second/10)
			m.Arrived(10e6, time.Second)
			time.Sleep(sampleEvery / 2)
			for _, end := range ends {
				end()
			}
			time.Sleep(sampleEvery / 2)
			spent = processorTime{spent.idle + 1, spent.total + 2}
			m.sample(func(processorTime) (_, _ processorTime) { return spent, processorTime{} })
			return m.Load()
		}
		for i := range 3 * spanSamples {
			load := second(10e6)
			if (load != nil) != (i >= leastSamples) {
				t.Fatalf("after %d s the load is %+v", i, load)
			}
			want := api.Load{BytesPerSecond: 20e6, Processor: 0.5, Disk: 0.5, Link: 0.2}
			want.Seconds = float64(min(i-1, spanSamples))
			if load != nil && *load != want {
				t.Fatalf("the load is %+v", load)
			}
		}
		for i := 1; i <= leanSamples; i++ {
			if load := second(0); (load == nil) != (i == leanSamples) {
				t.Errorf("after %d s without work the load is %+v", i, load)
			}
		}
	})
}

func TestTheRuntimeTellsHowLongItsThreadsWereIdle(t *testing.T) {
	before := readThreadsTime(processorTime{})
	time.Sleep(50 * time.Millisecond)
	if after := readThreadsTime(before); after.idle <= before.idle || after.total < after.idle {
		t.Errorf("a sleep has changed the times from %+v to %+v", before, after)
	}
}

func TestTheMachinesTimeCountsOnlyIfAllItsCoresAreTheNodes(t *testing.T) {
	root := files(map[string]string{"proc/stat": "cpu  20 0 10 15 5 0 30 20 7 0\ncpu0 1\ncpu1 1\nintr 5\n"})
	for cores, want := range map[int]float64{1: 0, 2: 0.8} {
		if got := readMachineTime(root, cores).busySince(processorTime{}); got != want {
			t.Errorf("for a node with %d cores, the machine is %v busy, want %v", cores, got, want)
		}
	}
}

func TestAPieceThatIsSentOnCountsHalfAsMuchAgain(t *testing.T) {
	var m Meter
	m.Writing(1000)()
	if m.Sent(1000); m.totals.bytes != 1500 {
		t.Errorf("the work is %d bytes", m.totals.bytes)
	}
}
