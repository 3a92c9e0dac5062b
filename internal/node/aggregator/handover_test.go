package aggregator

import (
	"log/slog"
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestReplicaVouchesOnlyForWhatItHasReadSinceTheDrainBegan(t *testing.T) {
	const sound, rotten = "a file", "a filE"
	hash := round.HashOf([]byte(sound))
	for phase, kind := range map[round.Phase]string{round.Open: pieces, round.Retired: results} {
		disk, err := store.Open(t.TempDir(), 0)
		if err != nil {
			t.Fatal(err)
		}
		log := slog.New(slog.DiscardHandler)
		n := New(Config{Ledger: ledger.New(nil, log), Disk: disk, Log: log})
		s, f := n.shard(shardID{1, 0}), file{shardID{1, 0}, kind, hash}
		state := &round.State{
			Head:     round.Head{Nodes: []round.Node{{Name: "leaving", Draining: true, DrainOrder: 1}}},
			Rounds:   map[round.Number]*round.Round{1: {Phase: phase, Former: []round.NodeName{"leaving"}, Results: []round.Result{{Sum: hash, Aggregate: hash}}}},
			Receipts: map[round.Number]round.Receipts{1: round.Receipts{}.With(&round.Receipt{Pieces: []round.Hash{hash}})},
		}
		reread := func() { n.rereadShard(t.Context(), state, s) }
		for _, step := range []struct {
			what, onDisk string
			do           func()
			vouches      bool
		}{
			{"catching up just after a pass", sound, func() { reread(); s.behind = false }, false},
			{"reading rot", rotten, reread, false},
			{"reading a sound copy", sound, reread, true},
			{"meeting rot for a peer", rotten, func() { _, _ = n.File(1, 0, hash) }, false},
			{"a repair", sound, reread, true},
			{"a new drain of the same node", sound, func() { state.Nodes[0].DrainOrder++ }, false},
		} {
			if err := disk.Put(f.name(), []byte(step.onDisk)); err != nil {
				t.Fatal(err)
			}
			step.do()
			if unread, _ := s.unread(state); (len(unread) == 0) != step.vouches {
				t.Errorf("%s: after %s, it has %d files to read", kind, step.what, len(unread))
			}
		}
	}
}
