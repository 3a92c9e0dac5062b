package blobs

import (
	"testing"
	"testing/fstest"

	"github.com/sealedsum/sealedsum/internal/node/host"
)

func TestReadersShareACopyOnlyIfTheOtherModelsLeaveRoomForIt(t *testing.T) {
	const limit = 100
	c, first, second := new(cache), new(Store), new(Store)
	if !c.hasRoom(first, 80, limit) {
		t.Error("one model does not have the whole cache")
	}
	c.put(first, File{}, make([]byte, 10), limit)
	if c.hasRoom(second, 80, limit) {
		t.Error("two models that push each other out count as shared, so their readers' memory has no bound")
	}
	if !c.hasRoom(second, 40, limit) {
		t.Error("a model that is never pushed out does not count as shared")
	}
}

func TestAggregatesBorrowAMachinesSpareMemoryUntilTheyAreForgotten(t *testing.T) {
	const limit, spare = 100, 768 // three quarters of what is beyond host.PlannedBytes
	total := []byte("MemTotal: 3906251 kB\nMemAvailable: 3906251 kB\n")
	c, owner := &cache{surplus: host.NewSurplus(fstest.MapFS{"proc/meminfo": {Data: total}})}, new(Store)
	if c.hasRoom(owner, limit+spare+1, limit) || !c.hasRoom(owner, limit+spare, limit) {
		t.Fatal("there should be room for just the limit and the spare memory")
	}
	if c.put(owner, File{}, make([]byte, limit+spare), limit); c.get(owner, File{}) == nil || c.surplus.Borrow(1) {
		t.Fatal("the file should be kept, in borrowed memory")
	}
	if c.forget(owner, func(File) bool { return true }); !c.surplus.Borrow(spare) {
		t.Error("the memory has not been returned")
	}
}
