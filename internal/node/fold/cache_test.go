package fold

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func pieceOf(b byte, size int) (round.Hash, []byte) {
	return round.Hash{b}, bytes.Repeat([]byte{b}, size)
}

func (c *pieceCache) allocated() (total int) {
	for _, p := range c.pieces {
		total += cap(p.data)
	}
	for _, buf := range c.spare {
		total += cap(buf)
	}
	return total
}

func TestCacheKeepsItsOwnCopyUntilItIsTaken(t *testing.T) {
	c := newPieceCache(1000)
	hash, piece := pieceOf(1, 160)
	c.put(1, hash, piece)
	clear(piece) // the request's buffer goes to the next upload
	if _, want := pieceOf(1, 160); !bytes.Equal(c.take(hash), want) || c.take(hash) != nil {
		t.Error("the piece was changed, or could be taken twice")
	}
}

func TestFullCacheGivesWayOnlyWhenItsPiecesAreOldOrTheirRoundIsOver(t *testing.T) {
	for name, makeRoom := range map[string]func(c *pieceCache){
		"old":  func(*pieceCache) { time.Sleep(abandonedAfter + 1) },
		"over": func(c *pieceCache) { c.dropRounds(func(n round.Number) bool { return n == 1 }) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newPieceCache(bufferSize(160))
			first, piece := pieceOf(1, 160)
			second := round.Hash{2}
			c.put(1, first, piece)
			if c.put(2, second, piece); c.take(second) != nil {
				t.Errorf("%s: a full cache took a piece", name)
			}
			makeRoom(c)
			if c.put(2, second, piece); c.take(second) == nil || c.take(first) != nil {
				t.Errorf("%s: the first piece did not give way", name)
			}
		})
	}
}

func TestCacheNeitherOutgrowsNorLosesItsRoom(t *testing.T) {
	const limit = 4000
	c := newPieceCache(limit)
	for i := range 2000 {
		hash, piece := pieceOf(byte(i%7), 16+i*37%900)
		c.put(round.Number(i/50), hash, piece)
		if buf := c.take(round.Hash{byte(i * 3 % 11)}); buf != nil {
			c.recycle(buf)
		}
		c.dropRounds(func(n round.Number) bool { return int(n) < i/50 })
		if c.room < 0 || c.allocated()+c.room != limit {
			t.Fatalf("after %d pieces it has %d bytes, and room for %d", i+1, c.allocated(), c.room)
		}
	}
}
