package base

import (
	"fmt"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// mostOpenChunks bounds the memory of a chunkWriter at 128 MB.
const mostOpenChunks = 64

// chunkWriter writes a state's body, and works out its index. It gathers each chunk in memory, and so hashes it without
// reading it back. The kernel also takes a whole chunk for far less than its cells one by one.
type chunkWriter struct {
	file  *os.File
	index *snapshot.Index // A hash is zero until it is known.
	turns durable.Turns

	mu   sync.Mutex
	open map[int]*openChunk
	free [][]byte
	// isInFile marks the chunks that are not gathered any more.
	isInFile []bool
	// unwritten is negative once some bytes have been written again.
	unwritten int64
}

type openChunk struct {
	data    []byte
	lacking int
}

func newChunkWriter(file *os.File, x *snapshot.Index) *chunkWriter {
	x.Hashes = make([]round.Hash, x.Chunks())
	return &chunkWriter{
		file: file, index: x, open: map[int]*openChunk{}, isInFile: make([]bool, x.Chunks()), unwritten: x.Bytes,
	}
}

// write may be called concurrently. Every byte must have been written once before any is read, or written again.
func (w *chunkWriter) write(data []byte, offset int64) error {
	for len(data) > 0 {
		chunk, at := int(offset/snapshot.ChunkBytes), int(offset%snapshot.ChunkBytes)
		size := min(len(data), w.index.ChunkSize(chunk)-at)
		if err := w.writeIn(chunk, at, data[:size]); err != nil {
			return err
		}
		data, offset = data[size:], offset+int64(size)
	}
	return nil
}

func (w *chunkWriter) writeIn(chunk, at int, data []byte) error {
	start, c := int64(chunk)*snapshot.ChunkBytes, w.placeFor(chunk, len(data))
	if c == nil {
		return w.writeAt(data, start+int64(at))
	}
	copy(c.data[at:], data)
	w.mu.Lock()
	c.lacking -= len(data)
	isWhole := c.lacking == 0
	w.mu.Unlock()
	if !isWhole {
		return nil
	}
	hash, err := round.HashOf(c.data), w.writeAt(c.data, start)
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.open, chunk)
	w.index.Hashes[chunk], w.isInFile[chunk], w.free = hash, true, append(w.free, c.data)
	return err
}

// placeFor returns where some bytes of a chunk go, or nil for the file.
func (w *chunkWriter) placeFor(chunk, bytes int) *openChunk {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unwritten -= int64(bytes)
	if c := w.open[chunk]; c != nil {
		return c
	}
	if w.isInFile[chunk] || len(w.open) == mostOpenChunks {
		w.index.Hashes[chunk], w.isInFile[chunk] = round.Hash{}, true
		return nil
	}
	if len(w.free) == 0 {
		w.free = append(w.free, make([]byte, w.index.ChunkSize(0)))
	}
	last, size := len(w.free)-1, w.index.ChunkSize(chunk)
	w.open[chunk], w.free = &openChunk{w.free[last][:size], size}, w.free[:last]
	return w.open[chunk]
}

func (w *chunkWriter) writeAt(data []byte, offset int64) error {
	if _, err := w.turns.WriteAt(w.file, data, offset); err != nil {
		return fmt.Errorf("the state folder needs room for three copies of the base, of %.1f GB each: %w",
			float64(w.index.Bytes)/1e9, err)
	}
	return nil
}

// finish reads back the chunks whose hashes are not known.
func (w *chunkWriter) finish() error {
	if w.unwritten > 0 || len(w.open) > 0 {
		return fmt.Errorf("part of %s was never written", w.file.Name())
	}
	var g errgroup.Group
	workers := min(runtime.GOMAXPROCS(0), 8, w.index.Chunks())
	for first := range workers {
		g.Go(func() error {
			var data []byte
			for chunk := first; chunk < w.index.Chunks(); chunk += workers {
				if w.index.Hashes[chunk] != (round.Hash{}) {
					continue
				}
				data = append(data[:0], make([]byte, w.index.ChunkSize(chunk))...)
				if _, err := w.file.ReadAt(data, int64(chunk)*snapshot.ChunkBytes); err != nil {
					return err
				}
				w.index.Hashes[chunk] = round.HashOf(data)
			}
			return nil
		})
	}
	return g.Wait()
}
