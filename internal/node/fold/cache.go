package fold

import (
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// abandonedAfter is the age at which a cached piece gives way to a new one. An
// upload that takes longer is a straggler's, or was given up.
const abandonedAfter = 10 * time.Second

// pieceCache holds pieces between their arrival and their receipts, in the buffers
// into which they were received. A piece that does not fit is read from the disk later.
type pieceCache struct {
	mu     sync.Mutex
	room   int // in bytes
	pieces map[round.Hash]cachedPiece
}

type cachedPiece struct {
	data    []byte
	release func()
	round   round.Number
	at      time.Time
}

func newPieceCache(bytes int) *pieceCache {
	return &pieceCache{room: bytes, pieces: map[round.Hash]cachedPiece{}}
}

// put keeps a piece if there is room, and calls release when it no longer needs the bytes.
func (c *pieceCache) put(n round.Number, hash round.Hash, data []byte, release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.room < len(data) {
		c.drop(func(p cachedPiece) bool { return time.Since(p.at) > abandonedAfter })
	}
	if _, held := c.pieces[hash]; held || c.room < len(data) {
		release()
		return
	}
	c.room -= len(data)
	c.pieces[hash] = cachedPiece{data, release, n, time.Now()}
}

// take removes a piece from the cache. The caller must release it.
func (c *pieceCache) take(hash round.Hash) (cachedPiece, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	piece, held := c.pieces[hash]
	delete(c.pieces, hash)
	c.room += len(piece.data)
	return piece, held
}

// free is how many more bytes fit.
func (c *pieceCache) free() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.room
}

// dropRounds forgets the pieces of the rounds that are over.
func (c *pieceCache) dropRounds(isOver func(round.Number) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(func(p cachedPiece) bool { return isOver(p.round) })
}

// drop must be called with c.mu held.
func (c *pieceCache) drop(match func(cachedPiece) bool) {
	for hash, p := range c.pieces {
		if match(p) {
			delete(c.pieces, hash)
			c.room += len(p.data)
			p.release()
		}
	}
}
