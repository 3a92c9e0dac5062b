package fold

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// abandonedAfter is the age at which a cached piece gives way to any other. An
// upload that takes longer is a straggler's, or was given up.
const abandonedAfter = 10 * time.Second

// The cache grows only for uploads that will end within worthBorrowing. In a virtual machine the first touch of
// memory can cost five times a read from the disk, so a buffer must serve many pieces (journal/cost-of-memory.md).
// A bank that sends both copies itself may take that long.
const worthBorrowing = 40 * time.Second

// pieceCache holds pieces between their arrival and their receipts, in the buffers into which they were
// received. A piece that does not fit is read from the disk later. Room goes to the uploads that will end
// soonest, since it is then soon free again (journal/cost-of-a-byte.md).
type pieceCache struct {
	mu   sync.Mutex
	room int // in bytes
	// surplus lends more room, on a machine that has it.
	surplus *host.Surplus
	pieces  map[round.Hash]cachedPiece
	// uploads has all those of the rounds that are not over, and holders those that have a piece here.
	uploads map[uploadID]*upload
	holders []*upload
}

type cachedPiece struct {
	data    []byte
	release func()
	upload  *upload
	at      time.Time
	isLent  bool // by the surplus
}

type uploadID struct {
	round round.Number
	bank  round.Bank
}

// upload is what has come of one to this node.
type upload struct {
	began, heardAt    time.Time
	arrived, expected int          // bytes
	cached            []round.Hash // the oldest first
}

// secondsLeft supposes that the upload goes on as it began.
func (u *upload) secondsLeft(now time.Time) float64 {
	const firstPiece = 0.1 // a guess, without which a new upload would seem the quickest of all
	return (now.Sub(u.began).Seconds() + firstPiece) * float64(max(u.expected-u.arrived, 0)) / float64(u.arrived)
}

// endsSoon is also false for pieces that this node will never add up, as when it has become their standby.
func (u *upload) endsSoon(now time.Time) bool {
	return u.secondsLeft(now) < worthBorrowing.Seconds() && now.Sub(u.heardAt) < worthBorrowing
}

func newPieceCache(bytes int, surplus *host.Surplus) *pieceCache {
	return &pieceCache{
		room: bytes, surplus: surplus, pieces: map[round.Hash]cachedPiece{}, uploads: map[uploadID]*upload{},
	}
}

// put keeps a piece of an upload of so many expected bytes, if it can
// make room. It calls release when it no longer needs the piece.
func (c *pieceCache) put(id uploadID, expected int, hash round.Hash, data []byte, release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, held := c.pieces[hash]; held {
		release()
		return
	}
	u, now := c.uploads[id], time.Now()
	if u == nil {
		u = &upload{began: now}
		c.uploads[id] = u
	}
	u.arrived, u.expected, u.heardAt = u.arrived+len(data), expected, now
	for c.room < len(data) {
		other := c.holderAfter(u.secondsLeft(now), now)
		if i := slices.IndexFunc(c.holders, func(h *upload) bool { return !h.endsSoon(now) }); i >= 0 && u.endsSoon(now) {
			other = c.holders[i]
		} else if u.endsSoon(now) && c.surplus.Borrow(len(data)) {
			break
		} else if other == nil {
			release()
			return
		}
		c.remove(other.cached[0]).release()
	}
	if len(u.cached) == 0 {
		c.holders = append(c.holders, u)
	}
	isLent := c.room < len(data)
	if !isLent {
		c.room -= len(data)
	}
	c.pieces[hash], u.cached = cachedPiece{data, release, u, now, isLent}, append(u.cached, hash)
}

// holderAfter returns the holder that will end last, or nil if none needs more than so many seconds.
func (c *pieceCache) holderAfter(seconds float64, now time.Time) (last *upload) {
	for _, u := range c.holders {
		if now.Sub(u.began) > abandonedAfter && now.Sub(c.pieces[u.cached[0]].at) > abandonedAfter {
			return u
		}
		if left := u.secondsLeft(now); left > seconds {
			last, seconds = u, left
		}
	}
	return last
}

// take removes a piece from the cache. The caller must release it.
func (c *pieceCache) take(hash round.Hash) (cachedPiece, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, held := c.pieces[hash]; !held {
		return cachedPiece{}, false
	}
	return c.remove(hash), true
}

// free is how many more bytes fit without the surplus.
func (c *pieceCache) free() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.room
}

// dropRounds forgets the pieces of the rounds that are over.
func (c *pieceCache) dropRounds(isOver func(round.Number) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.uploads, func(id uploadID, u *upload) bool {
		for isOver(id.round) && len(u.cached) > 0 {
			c.remove(u.cached[0]).release()
		}
		return isOver(id.round)
	})
}

// remove must be called with c.mu held, for a piece that is here.
func (c *pieceCache) remove(hash round.Hash) cachedPiece {
	p := c.pieces[hash]
	delete(c.pieces, hash)
	if p.isLent {
		c.surplus.Return(len(p.data))
	} else {
		c.room += len(p.data)
	}
	u := p.upload
	if u.cached = slices.DeleteFunc(u.cached, func(h round.Hash) bool { return h == hash }); len(u.cached) == 0 {
		u.cached, c.holders = nil, slices.DeleteFunc(c.holders, func(holder *upload) bool { return holder == u })
	}
	return p
}
