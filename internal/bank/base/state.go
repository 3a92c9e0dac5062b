// Package base keeps the weights that all banks have in common, in a model of differences: in float32, sealed, on
// the bank's disk, and never whole in memory. Every bank computes the same bits and seals them to the same bytes, on
// any processor. So the hash of the file is a tag that banks can compare, and the file is a snapshot that nodes can keep.
package base

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// ErrDamaged says that a state's file has rotted. Close then deletes it, so that the next call makes it again.
var ErrDamaged = errors.New("this bank's copy of the base is damaged; check its disk, and try again")

// Secret is what the banks seal their states with.
type Secret = [32]byte

// A file has the cells of the weights, then those of any momentum, and then its index.
// A cell is a nonce, and one ciphertext's values under AES-GCM.
const nonceBytes, cellOverhead = 12, 12 + 16

type part int

const (
	weights part = iota
	momentum
)

// State is the base after one round. It is a [model.Source] of the weights.
type State struct {
	snapshot.Index
	Tag round.Hash
	// IsHanded says that its weights are from a file that another bank handed over, and are no verified result.
	IsHanded bool

	file         *os.File
	path         string
	cipher       cipher.AEAD
	nonceKey     []byte
	buffers      sync.Pool
	isDamaged    atomic.Bool
	checksNonces bool
}

type buffer struct {
	sealed           []byte
	values, momentum []float32
}

func keyedHash(key []byte, parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, key)
	for _, part := range parts {
		mac.Write(part)
	}
	return mac.Sum(nil)
}

// Unlock must come before any values are read. Each round has keys of its own, so nodes cannot see what has changed.
func (s *State) Unlock(secret Secret) {
	header := (&snapshot.Index{Header: s.Header}).Encode()
	block, _ := aes.NewCipher(keyedHash(secret[:], []byte("cells "), header)) // The key has the right length.
	s.cipher, _ = cipher.NewGCM(block)
	s.nonceKey = keyedHash(secret[:], []byte("nonces "), header)
	s.buffers.New = func() any {
		each := s.CellValues
		return &buffer{make([]byte, 4*each+cellOverhead), make([]float32, each), make([]float32, each)}
	}
}

// Close may be called on nil.
func (s *State) Close() error {
	if s == nil {
		return nil
	}
	err := s.file.Close()
	if s.isDamaged.Swap(false) {
		_ = os.Remove(s.path) // If it stays, it is found damaged again.
	}
	return err
}

func (s *State) cells() int { return int((s.Parameters-1)/s.CellValues + 1) }

func (s *State) valuesIn(cell int) int {
	return int(min(s.CellValues, s.Parameters-int64(cell)*s.CellValues))
}

func (s *State) partBytes() int64 { return 4*s.Parameters + cellOverhead*int64(s.cells()) }

// place returns a cell's offset, and its encoding, to which the cell is bound.
func (s *State) place(p part, cell int) (int64, []byte) {
	offset := int64(p)*s.partBytes() + int64(cell)*(4*s.CellValues+cellOverhead)
	return offset, binary.BigEndian.AppendUint64(nil, uint64(offset))
}

func (s *State) damaged(why error) error {
	s.isDamaged.Store(true)
	return fmt.Errorf("%s: %v: %w", s.path, why, ErrDamaged)
}

// unread takes a failed read for damage only if the file is too short. Any other may succeed the next time.
func (s *State) unread(err error) error {
	if errors.Is(err, io.EOF) {
		return s.damaged(err)
	}
	return fmt.Errorf("%w; try again, and move that file away if it stays unreadable", err)
}

func (s *State) readCell(dst []float32, p part, cell int, buf *buffer) error {
	offset, place := s.place(p, cell)
	sealed := buf.sealed[:4*len(dst)+cellOverhead]
	if _, err := s.file.ReadAt(sealed, offset); err != nil {
		return s.unread(err)
	}
	if _, err := s.cipher.Open(model.Memory(dst)[:0], sealed[:nonceBytes], sealed[nonceBytes:], place); err != nil {
		return s.damaged(err)
	}
	if s.checksNonces && !hmac.Equal(sealed[:nonceBytes], s.nonceOf(dst, place)) {
		return s.damaged(fmt.Errorf("cell %d has another nonce", cell))
	}
	return nil
}

// ReadValues implements [model.Source].
func (s *State) ReadValues(dst []float32, first int) error { return s.read(dst, weights, first) }

func (s *State) read(dst []float32, p part, first int) error {
	if first < 0 || int64(first+len(dst)) > s.Parameters {
		return fmt.Errorf("the base has %d values, and no value %d", s.Parameters, first+len(dst)-1)
	}
	buf := s.buffers.Get().(*buffer)
	defer s.buffers.Put(buf)
	for each := int(s.CellValues); len(dst) > 0; {
		cell, skipped := first/each, first%each
		into := buf.values[:s.valuesIn(cell)]
		count := min(len(dst), len(into)-skipped)
		if count == len(into) {
			into = dst[:count]
		}
		if err := s.readCell(into, p, cell, buf); err != nil {
			return err
		}
		if count < len(into) {
			copy(dst, into[skipped:])
		}
		dst, first = dst[count:], first+count
	}
	return nil
}

// Verify reads all the weights, so that rot shows before any are handed out.
func (s *State) Verify() error { return model.Scan(s, int(s.Parameters), model.BlockValues, nil, nil) }

// Momentum returns that of the outer optimizer, or nil if the state has none.
func (s *State) Momentum() model.Source[float32] {
	if !s.HasMomentum {
		return nil
	}
	return momentumOf{s}
}

type momentumOf struct{ state *State }

func (m momentumOf) ReadValues(dst []float32, first int) error {
	return m.state.read(dst, momentum, first)
}

// Chunk returns part of the state as a snapshot.
func (s *State) Chunk(chunk int) ([]byte, error) {
	data := make([]byte, s.ChunkSize(chunk))
	if _, err := s.file.ReadAt(data, int64(chunk)*snapshot.ChunkBytes); err != nil {
		return nil, s.unread(err)
	}
	if !s.Has(chunk, data) {
		return nil, s.damaged(fmt.Errorf("chunk %d has another hash", chunk))
	}
	return data, nil
}
