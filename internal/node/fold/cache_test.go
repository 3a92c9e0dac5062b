package fold

import (
	"fmt"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (c *pieceCache) has(hash round.Hash) bool {
	_, ok := c.take(hash)
	return ok
}

func TestCacheKeepsABufferUntilItIsTaken(t *testing.T) {
	c, data, released := newPieceCache(1000, nil), make([]byte, 160), false
	c.put(uploadID{round: 1}, 0, round.Hash{1}, data, func() { released = true })
	piece, ok := c.take(round.Hash{1})
	if !ok || &piece.data[0] != &data[0] || released || c.has(round.Hash{1}) {
		t.Error("the piece was copied, or released too soon, or could be taken twice")
	}
}

func TestFullCacheGivesWayOnlyWhenItsPiecesAreOldOrTheirRoundIsOver(t *testing.T) {
	for name, makeRoom := range map[string]func(c *pieceCache){
		"old":  func(*pieceCache) { time.Sleep(abandonedAfter + 1) },
		"over": func(c *pieceCache) { c.dropRounds(func(n round.Number) bool { return n == 1 }) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, piece := newPieceCache(160, nil), make([]byte, 160)
			first, second := round.Hash{1}, round.Hash{2}
			c.put(uploadID{round: 1}, 0, first, piece, func() {})
			c.put(uploadID{round: 2}, 0, second, piece, func() {})
			if c.has(second) {
				t.Errorf("%s: a full cache took a piece", name)
			}
			makeRoom(c)
			c.put(uploadID{round: 2}, 0, second, piece, func() {})
			if !c.has(second) || c.has(first) {
				t.Errorf("%s: the first piece did not give way", name)
			}
		})
	}
}

func TestCacheNeitherOutgrowsNorLosesItsRoom(t *testing.T) {
	const limit = 4000
	c, unreleased := newPieceCache(limit, nil), 0
	for i := range 2000 {
		data := make([]byte, 16+i*37%900)
		unreleased += len(data)
		c.put(uploadID{round: round.Number(i / 50)}, 0, round.Hash{byte(i % 7)}, data, func() { unreleased -= len(data) })
		if piece, ok := c.take(round.Hash{byte(i * 3 % 11)}); ok {
			piece.release()
		}
		c.dropRounds(func(n round.Number) bool { return int(n) < i/50 })
		if c.room < 0 || unreleased+c.room != limit {
			t.Fatalf("after %d pieces it has %d bytes, and room for %d", i+1, unreleased, c.room)
		}
	}
}

func TestAPieceThatFitsOrIsThereAlreadyPushesNothingOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, released := newPieceCache(30, nil), 0
		put := func(hash byte) {
			c.put(uploadID{round: 1}, 0, round.Hash{hash}, make([]byte, 10), func() { released++ })
		}
		put(1)
		put(1)
		time.Sleep(2 * abandonedAfter)
		put(2)
		put(3)
		if released != 1 || !c.has(round.Hash{1}) {
			t.Errorf("of three pieces and a duplicate, %d were released", released)
		}
	})
}

func TestRoomGoesToTheUploadThatWillEndSoonest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, released := newPieceCache(40, nil), 0
		put := func(bank round.Bank, shard byte) {
			c.put(uploadID{1, bank}, 40, round.Hash{bank[0], shard}, make([]byte, 10), func() { released++ })
		}
		for _, slow := range []round.Bank{"a", "b", "c", "d"} {
			put(slow, 0)
		}
		time.Sleep(time.Second)
		for shard := range byte(4) {
			put("quick", shard)
		}
		put("a", 1)
		for shard := range byte(4) {
			if !c.has(round.Hash{'q', shard}) {
				t.Errorf("piece %d of the quick upload must be read from the disk", shard)
			}
		}
		if c.dropRounds(func(round.Number) bool { return true }); released != 5 || len(c.uploads)+len(c.holders) > 0 {
			t.Errorf("%d pieces were released, and %d uploads are remembered", released, len(c.uploads))
		}
	})
}

func TestAFullCacheBorrowsWhatTheMachineCanSpareAndReturnsIt(t *testing.T) {
	const spareKB = 4
	total := fmt.Appendf(nil, "MemTotal: %d kB\nMemAvailable: %[1]d kB\n", int(host.PlannedBytes/1024+spareKB))
	c, piece := newPieceCache(1024, host.NewSurplus(fstest.MapFS{"proc/meminfo": {Data: total}})), make([]byte, 1024)
	for n := range round.Number(2) {
		for i := range byte(10) {
			c.put(uploadID{round: n}, 0, round.Hash{i}, piece, func() {})
		}
		if want := 1 + spareKB*3/4; len(c.pieces) != want {
			t.Errorf("round %d: the cache has %d pieces, want %d", n, len(c.pieces), want)
		}
		c.dropRounds(func(round.Number) bool { return true })
	}
}

func TestTheCacheGrowsNeitherForAStragglerNorForPiecesThatNobodyTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		total := fmt.Appendf(nil, "MemTotal: %d kB\nMemAvailable: %[1]d kB\n", int(host.PlannedBytes))
		c, piece := newPieceCache(20, host.NewSurplus(fstest.MapFS{"proc/meminfo": {Data: total}})), make([]byte, 10)
		for i := range byte(10) {
			c.put(uploadID{1, "slow"}, 1000, round.Hash{1, i}, piece, func() {})
			time.Sleep(time.Second)
		}
		if len(c.pieces) != 2 {
			t.Errorf("the cache has room for 2 pieces, and has %d of a straggler's", len(c.pieces))
		}
		for i := range byte(5) {
			c.put(uploadID{1, "quick"}, 50, round.Hash{2, i}, piece, func() {})
		}
		if quick := c.uploads[uploadID{1, "quick"}].cached; len(c.pieces) != 5 || len(quick) != 5 {
			t.Errorf("the cache has %d pieces, and %d of the 5 of a quick upload", len(c.pieces), len(quick))
		}
		time.Sleep(worthBorrowing)
		for i := range byte(5) {
			c.put(uploadID{1, "next"}, 50, round.Hash{3, i}, piece, func() {})
		}
		if len(c.pieces) != 5 || c.has(round.Hash{2, 4}) {
			t.Errorf("the cache has grown to %d pieces, and kept those that nobody took", len(c.pieces))
		}
	})
}
