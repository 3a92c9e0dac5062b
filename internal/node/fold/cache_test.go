package fold

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func (c *pieceCache) has(hash round.Hash) bool {
	_, ok := c.take(hash)
	return ok
}

func TestCacheKeepsABufferUntilItIsTaken(t *testing.T) {
	c, data, released := newPieceCache(1000), make([]byte, 160), false
	c.put(1, round.Hash{1}, data, func() { released = true })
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
			c, piece := newPieceCache(160), make([]byte, 160)
			first, second := round.Hash{1}, round.Hash{2}
			c.put(1, first, piece, func() {})
			c.put(2, second, piece, func() {})
			if c.has(second) {
				t.Errorf("%s: a full cache took a piece", name)
			}
			makeRoom(c)
			c.put(2, second, piece, func() {})
			if !c.has(second) || c.has(first) {
				t.Errorf("%s: the first piece did not give way", name)
			}
		})
	}
}

func TestCacheNeitherOutgrowsNorLosesItsRoom(t *testing.T) {
	const limit = 4000
	c, unreleased := newPieceCache(limit), 0
	for i := range 2000 {
		data := make([]byte, 16+i*37%900)
		unreleased += len(data)
		c.put(round.Number(i/50), round.Hash{byte(i % 7)}, data, func() { unreleased -= len(data) })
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
		c, released := newPieceCache(30), 0
		put := func(hash byte) { c.put(1, round.Hash{hash}, make([]byte, 10), func() { released++ }) }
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
