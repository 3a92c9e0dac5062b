package admission

import "golang.org/x/sys/unix"

const (
	// slabBytes is whole huge pages, so that the kernel aligns a slab. What is never touched takes no memory.
	slabBytes = 32 << 20
	// minMappedBytes is the least that is worth whole pages.
	minMappedBytes = 32 << 10
)

// arena cuts buffers from slabs. Those lie outside Go's heap, which the collector lets grow in proportion to what
// it holds. They also get huge pages, with which every pass over a piece is faster, the disk's most of all.
// It is not safe for concurrent use, and nor are the functions that it returns.
type arena struct{ current *slab }

// slab is cut from start to end, and unmapped when nothing uses it.
type slab struct {
	whole, rest []byte
	users       int // its buffers, and the arena while it may cut more
}

// allocate returns memory and the function that frees it.
func (a *arena) allocate(bytes int) (data []byte, free func()) {
	// The pieces of a round differ by a ciphertext, and a buffer should fit them all if that wastes little.
	size := roundUp(bytes+min(bytes/16, minMappedBytes), unix.Getpagesize())
	if bytes < minMappedBytes || !a.makeRoom(size) {
		return make([]byte, bytes), func() {}
	}
	s := a.current
	data, s.rest = s.rest[:size:size], s.rest[size:]
	s.users++
	return data, func() {
		// Without the first advice the kernel would fill the gap again. They fail only where there are no huge pages.
		_ = unix.Madvise(data, unix.MADV_NOHUGEPAGE)
		_ = unix.Madvise(data, unix.MADV_DONTNEED)
		s.leave()
	}
}

func (a *arena) makeRoom(bytes int) bool {
	if a.current != nil && len(a.current.rest) >= bytes {
		return true
	}
	mapped, err := unix.Mmap(-1, 0, roundUp(bytes, slabBytes),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return false
	}
	_ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) // it fails only where there are none
	if a.current != nil {
		a.current.leave()
	}
	a.current = &slab{whole: mapped, rest: mapped, users: 1}
	return true
}

func (s *slab) leave() {
	s.users--
	if s.users == 0 {
		_ = unix.Munmap(s.whole) // it fails only for memory that is not mapped
	}
}

func roundUp(bytes, unit int) int { return (bytes + unit - 1) / unit * unit }
