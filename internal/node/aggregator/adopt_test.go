package aggregator

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// unsyncedDisk writes files, and fails at the last step.
type unsyncedDisk struct{ Disk }

func (d unsyncedDisk) Put(name string, data []byte) error {
	return errors.Join(d.Disk.Put(name, data), errors.New("the folder's sync failed"))
}

func TestReplicaVouchesOnlyForSoundCopiesOfARetiredRound(t *testing.T) {
	data := []byte("a result")
	result := round.Result{Sum: round.HashOf(data), Aggregate: round.HashOf(data)}
	for _, fate := range []string{"sound", "rotten", "unsynced"} {
		disk, err := store.Open(t.TempDir(), 0)
		if err != nil {
			t.Fatal(err)
		}
		log := slog.New(slog.DiscardHandler)
		n := New(Config{Ledger: ledger.New(nil, log), Disk: disk, Workers: 1, Log: log})
		r := &replica{node: n, shard: n.shard(shardID{1, 0})}
		written := data
		switch fate {
		case "rotten":
			written = []byte("a resulT")
		case "unsynced":
			n.Disk = unsyncedDisk{disk}
		}
		_ = n.put(r.resultFiles(result)[0].name(), written) // it fails only where it is meant to
		err = r.adopt(t.Context(), &round.Round{Number: 1, Phase: round.Retired, Results: []round.Result{result}})
		if r.holds(result) != (fate == "sound") {
			t.Errorf("with a %s copy, it holds the result: %t (%v)", fate, r.holds(result), err)
		}
	}
}
