package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSharedBufferIsUsedAgainOnlyAfterItsLastUser(t *testing.T) {
	for _, bytes := range []int{100, 300 << 10, 4<<20 + 1} {
		var spares spareBuffers
		first := spares.get(bytes)
		first.data[bytes-1] = 1
		release := (&Lease{bufs: []*buffer{first}}).Retain(0)
		first.release()
		if spares.get(bytes) == first {
			t.Errorf("a buffer of %d bytes was given out while it was shared", bytes)
		}
		release()
		if spares.get(bytes) != first {
			t.Errorf("a buffer of %d bytes was not used again", bytes)
		}
	}
}

func TestSpareBuffersDoNotPileUp(t *testing.T) {
	var spares spareBuffers
	for bytes := 1; bytes < 1<<23; bytes *= 3 {
		spares.get(bytes).release()
		if len(spares.list) != 1 {
			t.Fatalf("one buffer was in use at a time, but %d are kept", len(spares.list))
		}
	}
}

func TestFreeingABufferLeavesItsNeighboursWhole(t *testing.T) {
	var a arena
	var kept [][]byte
	for i := range 90 {
		data, free := a.allocate(1000 + i*i*300)
		data[0], data[len(data)-1] = byte(i+1), byte(i+1)
		if i%3 == 0 {
			kept = append(kept, data)
			defer free()
		} else {
			free()
		}
	}
	for i, data := range kept {
		if want := byte(3*i + 1); data[0] != want || data[len(data)-1] != want {
			t.Errorf("buffer %d was overwritten or freed", 3*i)
		}
	}
}

func TestOnlyTheBuffersInUseAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSupplies(1 << 20)
		go s.FreeSpares(t.Context())
		for _, b := range []*buffer{s.spares.get(100), s.spares.get(100), s.spares.get(100)} {
			b.release()
		}
		for range 5 {
			time.Sleep(spareFor / 2)
			synctest.Wait()
			s.spares.get(100).release()
		}
		if len(s.spares.list) != 1 {
			t.Errorf("one buffer is in use, and %d are kept", len(s.spares.list))
		}
	})
}
