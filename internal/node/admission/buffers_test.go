package admission

import "testing"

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
