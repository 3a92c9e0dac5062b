package admission

import "golang.org/x/sys/unix"

const (
	hugePageBytes = 2 << 20
	// minMappedBytes is the least that is worth a mapping of its own.
	minMappedBytes = 256 << 10
)

// allocate returns memory and the function that frees it. A large buffer lies outside
// Go's heap, which the collector lets grow in proportion to what it holds. It also gets
// huge pages, with which every pass over a piece is faster, the disk's included.
func allocate(bytes int) (data []byte, free func()) {
	if bytes >= minMappedBytes {
		// The pieces of a round differ by a ciphertext, and a buffer should fit them all.
		// What is never touched takes no memory.
		usable := bytes + bytes/8
		// The kernel aligns a mapping of whole huge pages.
		whole := (usable + hugePageBytes - 1) / hugePageBytes * hugePageBytes
		mapped, err := unix.Mmap(-1, 0, whole, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err == nil {
			// The last huge page may be up to a quarter empty. The advice fails only where there are none.
			huge := (bytes + hugePageBytes/4) / hugePageBytes * hugePageBytes
			_ = unix.Madvise(mapped[:huge], unix.MADV_HUGEPAGE)
			_ = unix.Madvise(mapped[huge:], unix.MADV_NOHUGEPAGE)
			return mapped[:usable:usable], func() { _ = unix.Munmap(mapped) }
		}
	}
	return make([]byte, bytes), func() {}
}
