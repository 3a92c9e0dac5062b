// Package scratch holds a flat vector for the length of one call. A large one is on disk, in a file that has no
// name, under a key that is only in this process's memory. So neither a crash nor a stolen disk gives a value away.
package scratch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/model"
)

const (
	// InMemory is the length of the longest vector that stays in memory, where it takes 256 MB.
	InMemory = 64 << 20
	// blockValues is the most values that are sealed together, and so the most that a small read must open.
	blockValues = 1 << 15
	tagBytes    = 16
)

// New returns a vector of zeros. If it needs a file, that is in dir.
func New(dir string, length int) (model.Vector[float32], error) {
	if length <= InMemory {
		return model.Slice[float32](model.NewVector[float32](length)), nil
	}
	return onDisk(dir, length)
}

// sealedFile has each value in one extent. It appends those that are new, and seals the others again where they are.
type sealedFile struct {
	file    *os.File
	turns   durable.Turns
	cipher  cipher.AEAD
	size    atomic.Int64
	seals   atomic.Uint64 // Each has a nonce of its own.
	buffers sync.Pool

	rewriting sync.RWMutex // keeps readers from an extent that is half written

	mu sync.Mutex
	// blocks has the extents of each block, in no order.
	blocks [][]extent
}

// extent is a run of values within one block.
type extent struct {
	first, count int
	offset       int64
	seal         uint64
}

func (e extent) nonce() []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), e.seal)
}

func (e extent) bytes() int { return 4*e.count + tagBytes }

func onDisk(dir string, length int) (model.Vector[float32], error) {
	key := make([]byte, 32)
	rand.Read(key)
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	s := &sealedFile{blocks: make([][]extent, length/blockValues+1)}
	s.buffers.New = func() any { return new([]byte) }
	s.cipher, err = cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	s.file, err = os.CreateTemp(dir, "scratch-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(s.file.Name()) // Windows refuses, so Close tries again.
	return s, nil
}

func (s *sealedFile) WriteValues(values []float32, first int) error {
	if len(s.extentsIn(first, first+len(values))) == 0 {
		return s.add(values, first)
	}
	s.rewriting.Lock()
	defer s.rewriting.Unlock()
	for _, e := range s.extentsIn(first, first+len(values)) {
		gap, whole := max(e.first-first, 0), make([]float32, e.count)
		if err := errors.Join(s.add(values[:gap], first), s.read(whole, e.first)); err != nil {
			return err
		}
		done := gap + copy(whole[first+gap-e.first:], values[gap:])
		if err := s.replace(e, whole); err != nil {
			return err
		}
		values, first = values[done:], first+done
	}
	return s.add(values, first)
}

// extentsIn returns those that have any value of a range, in order.
func (s *sealedFile) extentsIn(first, end int) []extent {
	s.mu.Lock()
	extents := slices.Concat(s.blocks[first/blockValues : end/blockValues+1]...)
	s.mu.Unlock()
	extents = slices.DeleteFunc(extents, func(e extent) bool { return max(first, e.first) >= min(end, e.first+e.count) })
	slices.SortFunc(extents, func(a, b extent) int { return a.first - b.first })
	return extents
}

func (s *sealedFile) replace(old extent, values []float32) error {
	e := old
	e.seal = s.seals.Add(1)
	_, err := s.turns.WriteAt(s.file, s.cipher.Seal(nil, e.nonce(), model.Memory(values), nil), e.offset)
	s.mu.Lock()
	defer s.mu.Unlock()
	block := s.blocks[e.first/blockValues]
	block[slices.Index(block, old)] = e
	return err
}

// add appends values that no extent has.
func (s *sealedFile) add(values []float32, first int) error {
	var extents []extent
	size := 0
	for at, end := first, first+len(values); at < end; {
		e := extent{first: at, count: min(end-at, blockValues-at%blockValues), offset: int64(size)}
		extents, at, size = append(extents, e), at+e.count, size+e.bytes()
	}
	start := s.size.Add(int64(size)) - int64(size)
	buf := s.buffers.Get().(*[]byte)
	defer s.buffers.Put(buf)
	*buf = slices.Grow((*buf)[:0], size)
	for i := range extents {
		e := &extents[i]
		e.offset, e.seal = e.offset+start, s.seals.Add(1)
		*buf = s.cipher.Seal(*buf, e.nonce(), model.Memory(values[e.first-first:][:e.count]), nil)
	}
	if _, err := s.turns.WriteAt(s.file, *buf, start); err != nil {
		return fmt.Errorf("the state folder needs room for %.1f GB while this call lasts: %w",
			4*float64(len(s.blocks)*blockValues)/1e9, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range extents {
		s.blocks[e.first/blockValues] = append(s.blocks[e.first/blockValues], e)
	}
	return nil
}

func (s *sealedFile) ReadValues(dst []float32, first int) error {
	s.rewriting.RLock()
	defer s.rewriting.RUnlock()
	return s.read(dst, first)
}

func (s *sealedFile) read(dst []float32, first int) error {
	end := first + len(dst)
	buf := s.buffers.Get().(*[]byte)
	defer s.buffers.Put(buf)
	clear(dst)
	for _, e := range s.extentsIn(first, end) {
		from, to := max(first, e.first), min(end, e.first+e.count)
		*buf = slices.Grow((*buf)[:0], e.bytes())[:e.bytes()]
		if _, err := s.file.ReadAt(*buf, e.offset); err != nil {
			return err
		}
		into, isWhole := *buf, to-from == e.count
		if isWhole {
			into = model.Memory(dst[from-first : to-first])
		}
		plain, err := s.cipher.Open(into[:0], e.nonce(), *buf, nil)
		if err != nil {
			return fmt.Errorf("%s did not give back what was written: check that disk, and try again", s.file.Name())
		}
		if !isWhole {
			copy(model.Memory(dst[from-first:to-first]), plain[4*(from-e.first):])
		}
	}
	return nil
}

func (s *sealedFile) Close() error {
	defer os.Remove(s.file.Name())
	return s.file.Close()
}
