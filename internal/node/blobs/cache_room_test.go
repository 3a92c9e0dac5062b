package blobs

import "testing"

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
