package server

import (
	"context"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// use is what a request needs memory for. Each use has memory of its own. A
// piece from a bank waits for its copies, so with one pool two nodes that are
// full of banks' pieces would wait for each other for ever.
type use int

const (
	bankPiece use = iota
	waitingPiece
	peerPiece
	download
	message
	uses
)

// maxLeases bounds one bank's or operator's requests of each use at one node,
// so that no caller can take all the memory. Other nodes have no such limit.
var maxLeases = [uses]int{waitingPiece: 16, bankPiece: 48, download: 32, message: 4}

// memory is where every request gets the right to hold a large buffer.
type memory struct {
	pools [uses]pool

	mu     sync.Mutex
	leases map[holder]int
}

type holder struct {
	use  use
	role identity.Role
	name string
}

// pool keeps the buffers that come back, because memory that the kernel must
// map afresh costs more than the piece that is read into it.
type pool struct {
	queue
	spareMu sync.Mutex
	spare   [][]byte
}

func newMemory(pieceBytes int) *memory {
	m := &memory{leases: map[holder]int{}}
	for u, size := range [uses]int{bankPiece: pieceBytes * 2 / 3, peerPiece: pieceBytes / 3, download: pieceBytes / 4, message: pieceBytes / 8} {
		m.pools[u].size = size
	}
	return m
}

// lease is the right to hold some memory, until release is called.
type lease struct {
	pool    *pool
	bytes   int
	buf     []byte
	release func()
}

// acquire waits until the caller may hold so many bytes, or returns the refusal
// Overloaded. The lowest ticket is served first.
func (m *memory) acquire(ctx context.Context, u use, caller identity.Identity, bytes int, ticket int64) (*lease, error) {
	h := holder{u, caller.Role, caller.Name}
	if held := m.count(h, 1); caller.Role != identity.Node && held > maxLeases[u] {
		m.count(h, -1)
		return nil, refusal.New(refusal.Overloaded, "%s has %d such requests under way at this node; send fewer at once", caller.Name, maxLeases[u])
	}
	l, giveBack := &lease{pool: &m.pools[u], bytes: bytes}, func() {}
	if bytes > 0 {
		var err error
		if giveBack, err = l.pool.take(ctx, bytes, ticket); err != nil {
			m.count(h, -1)
			return nil, err
		}
	}
	l.release = sync.OnceFunc(func() {
		l.pool.keep(l.buf)
		giveBack()
		m.count(h, -1)
	})
	return l, nil
}

func (m *memory) count(h holder, delta int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	held := m.leases[h] + delta
	if m.leases[h] = held; held == 0 {
		delete(m.leases, h)
	}
	return held
}

// buffer returns the leased bytes, which hold whatever was there before.
func (l *lease) buffer() []byte {
	l.pool.spareMu.Lock()
	if last := len(l.pool.spare) - 1; last >= 0 {
		l.buf, l.pool.spare = l.pool.spare[last], slices.Delete(l.pool.spare, last, last+1)
	}
	l.pool.spareMu.Unlock()
	if cap(l.buf) < l.bytes || cap(l.buf) > 2*l.bytes {
		l.buf = make([]byte, l.bytes)
	}
	return l.buf[:l.bytes]
}

func (p *pool) keep(buf []byte) {
	p.spareMu.Lock()
	defer p.spareMu.Unlock()
	if buf != nil {
		p.spare = append(p.spare, buf)
	}
}
