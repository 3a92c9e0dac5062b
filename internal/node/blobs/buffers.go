package blobs

import "sync"

// Buffers reuses the memory of sums, since fresh pages cost more than a fold. What is not used again is soon freed.
type Buffers struct{ pool sync.Pool }

// Get returns so many bytes, which may hold anything.
func (b *Buffers) Get(bytes int) []byte {
	// A model's shards differ by up to a ciphertext, so a buffer has a little to spare.
	spare := bytes / 16
	if buf, ok := b.pool.Get().(*[]byte); ok && cap(*buf) >= bytes && cap(*buf) <= bytes+4*spare {
		return (*buf)[:bytes]
	}
	return make([]byte, bytes, bytes+min(spare, 32<<10))
}

// Put takes a buffer that nothing uses any more.
func (b *Buffers) Put(buf []byte) { b.pool.Put(&buf) }

// Buffers returns the machine's.
func (s *Store) Buffers() *Buffers { return &s.memory.buffers }
