package keeper

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

type overtakenDisk struct {
	Disk
	beforeWrite func()
}

func (d overtakenDisk) Put(name string, data []byte) error {
	d.beforeWrite()
	return d.Disk.Put(name, data)
}

func TestAChunkOfASnapshotThatWasReplacedMeanwhileIsNotKept(t *testing.T) {
	index := &snapshot.Index{}
	index.Bytes = 8
	data := make([]byte, index.ChunkSize(0))
	index.Hashes = []round.Hash{round.HashOf(data)}
	k := &Keeper{hasRead: true, incoming: &kept{index: index, lacking: []int{0}}}
	k.Disk = overtakenDisk{must.Get(store.Open(t.TempDir(), 0)), func() { k.incoming = nil }}

	_, err := k.Put(round.Hash{}, 0, data)
	if left, _ := k.Disk.List(snapshot.FolderName); len(left) > 0 || !refusal.Is(err, refusal.NotHeld) {
		t.Errorf("the answer is %v, and the disk has %v", err, left)
	}
}
