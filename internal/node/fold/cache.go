package fold

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// abandonedAfter is the age at which a cached piece gives way to a new one. An
// upload that takes longer is a straggler's, or was given up.
const abandonedAfter = 10 * time.Second

// pieceCache holds pieces between their arrival and their receipts. A piece that
// does not fit is simply read from the disk later.
type pieceCache struct {
	mu     sync.Mutex
	room   int // the bytes that may still be allocated
	pieces map[round.Hash]cachedPiece
	// spare buffers are kept, because fresh memory costs more than copying a piece does.
	spare [][]byte
}

type cachedPiece struct {
	data  []byte
	round round.Number
	at    time.Time
}

func newPieceCache(bytes int) *pieceCache {
	return &pieceCache{room: bytes, pieces: map[round.Hash]cachedPiece{}}
}

func (c *pieceCache) put(n round.Number, hash round.Hash, piece []byte) {
	buf, ok := c.reserve(len(piece))
	if !ok {
		return
	}
	if buf == nil {
		buf = make([]byte, len(piece), bufferSize(len(piece)))
	}
	buf = buf[:len(piece)]
	copy(buf, piece)
	c.mu.Lock()
	defer c.mu.Unlock()
	if old, ok := c.pieces[hash]; ok {
		c.spare = append(c.spare, old.data)
	}
	c.pieces[hash] = cachedPiece{buf, n, time.Now()}
}

// bufferSize leaves a little extra, since the pieces of a round differ by one ciphertext.
func bufferSize(pieceBytes int) int { return pieceBytes + pieceBytes/16 }

// reserve returns a spare buffer, or nil if the caller may allocate one.
func (c *pieceCache) reserve(bytes int) (buf []byte, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.spare) == 0 && c.room < bufferSize(bytes) {
		maps.DeleteFunc(c.pieces, func(_ round.Hash, p cachedPiece) bool {
			isOld := time.Since(p.at) > abandonedAfter
			if isOld {
				c.spare = append(c.spare, p.data)
			}
			return isOld
		})
	}
	if i := slices.IndexFunc(c.spare, func(b []byte) bool { return cap(b) >= bytes }); i >= 0 {
		buf = c.spare[i]
		c.spare = slices.Delete(c.spare, i, i+1)
		return buf, true
	}
	for c.room < bufferSize(bytes) && len(c.spare) > 0 {
		c.room += cap(c.spare[0])
		c.spare = slices.Delete(c.spare, 0, 1)
	}
	if ok = c.room >= bufferSize(bytes); ok {
		c.room -= bufferSize(bytes)
	}
	return nil, ok
}

// take removes a piece from the cache, or returns nil. The caller hands it back to recycle.
func (c *pieceCache) take(hash round.Hash) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	piece := c.pieces[hash].data
	delete(c.pieces, hash)
	return piece
}

func (c *pieceCache) recycle(buf []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spare = append(c.spare, buf)
}

// dropRounds forgets the pieces of the rounds that are over.
func (c *pieceCache) dropRounds(isOver func(round.Number) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for hash, p := range c.pieces {
		if isOver(p.round) {
			c.spare = append(c.spare, p.data)
			delete(c.pieces, hash)
		}
	}
}
