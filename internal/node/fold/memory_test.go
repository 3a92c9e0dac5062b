package fold

import (
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func (n *testNode) hasSumInMemory() bool {
	return n.room.release != nil || n.running != nil && n.running.Sum != nil
}

func TestASumOnTheDiskIsTheSameAndTakesNoMemoryBetweenCheckpoints(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.a.memory = NewMemory(1).share()
		for receipts, end := range []func(){x.checkpoint, x.checkpoint, x.close} {
			x.upload(uint64(5+receipts), x.a, x.b)
			if x.work(x.a, x.b); x.a.hasSumInMemory() || !x.b.hasSumInMemory() {
				t.Fatal("only the node with room should keep its running sum")
			}
			end()
			if x.work(x.a, x.b); x.a.hasSumInMemory() {
				t.Fatal("a sum that has been stored stays in memory")
			}
			x.expectSums(receipts+1, x.a, x.b)
		}
	})
}

func TestASumStaysInTheMemoryThatAMachineHasToSpare(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		total := []byte("MemTotal: 8000000 kB\nMemAvailable: 8000000 kB\n")
		x.a.memory, x.a.Surplus = NewMemory(1).share(), host.NewSurplus(fstest.MapFS{"proc/meminfo": {Data: total}})
		x.upload(5, x.a, x.b)
		if x.work(x.a, x.b); !x.a.hasSumInMemory() {
			t.Fatal("the sum waits on the disk for a checkpoint")
		}
		x.close()
		if x.work(x.a, x.b); x.a.hasSumInMemory() {
			t.Fatal("the last sum stays in memory")
		}
		x.expectSums(1, x.a, x.b)
	})
}

func TestASumThatLacksAPieceGivesUpItsMemoryAndGoesOnAsking(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.a.memory = NewMemory(1).share()
		x.b.dead.Store(true)
		x.upload(5, x.a, x.b)
		x.upload(6, x.b)
		x.checkpoint()
		if x.work(x.a); x.a.hasSumInMemory() || !slices.Equal(x.a.Lacking(1, bankName(1)), []int{0}) {
			t.Fatal("it should free its memory, and name the piece that it lacks")
		}
		x.b.dead.Store(false)
		time.Sleep(timing.SlowRetry)
		x.work(x.a, x.b)
		x.expectSums(2, x.a, x.b)
	})
}

// Some of the pieces are then always due to be asked for again, so the replica never pauses.
func TestASumThatLacksManyPiecesOfASilentNodeGivesUpItsMemory(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.a.memory = NewMemory(1).share()
		x.b.dead.Store(true)
		x.b.silence = 2 * timing.SlowRetry
		for range 2 * fetchesPerStep {
			x.upload(5, x.b)
		}
		x.checkpoint()
		must.Get(x.a.try()) // which gets the memory
		for step := range 20 {
			if must.Get(x.a.try()); x.a.hasSumInMemory() {
				t.Fatalf("after step %d, it keeps the memory that the node's other shards wait for", step)
			}
		}
		x.b.dead.Store(false)
		time.Sleep(timing.SlowRetry)
		x.work(x.a, x.b)
		x.expectSums(2*fetchesPerStep, x.a, x.b)
	})
}

func TestOneModelLeavesMemoryForAnother(t *testing.T) {
	machine := NewMemory(1000)
	large, small := machine.share(), machine.share()
	must.Get(large.passing.await(t.Context(), 1<<30))
	taken := 0
	for large.resident.try(10) != nil {
		taken += 10
	}
	if small.resident.try(1000-taken) == nil || taken > 800 || small.passing.try(50) == nil {
		t.Errorf("a model that has taken %d bytes of 1000 leaves another no room", taken)
	}
	if small.resident.try(1) != nil {
		t.Error("together they take more than the machine has")
	}
}

func TestTheResultThatIsMadeWithTheLastSumIsTheSame(t *testing.T) {
	withCluster(t, func(t *testing.T, x *cluster) {
		x.upload(5, x.a, x.b)
		x.upload(6, x.a, x.b)
		x.close()
		x.a.makesResult, x.c.makesResult = true, true
		x.work(x.a, x.b, x.c)
		must.Do(x.b.newResultReplica()())
		if want := x.b.result(); want == (round.Result{}) || x.a.result() != want || x.c.result() != want {
			t.Errorf("the replica has %v and the standby %v, want %v", x.a.result(), x.c.result(), want)
		}
	})
}
