package base

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// Draft is a state that is being written. It has no effect until one rename commits it, so a crash at any moment
// leaves the folder with the states that it had, and perhaps the whole new one. A folder has one draft at a time.
type Draft struct {
	*State
	store  Store
	unlock func() error
}

// Begin waits for any other draft to end. The caller must close this one.
func (st Store) Begin(ctx context.Context, h snapshot.Header, secret Secret) (*Draft, error) {
	unlock, err := st.lock(ctx)
	if err != nil {
		return nil, err
	}
	// This also empties whatever a crash has left.
	file, err := os.OpenFile(st.path(draftName), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, errors.Join(err, unlock())
	}
	s := &State{Index: snapshot.Index{Header: h}, file: file, path: file.Name()}
	s.Bytes = s.partBytes()
	if h.HasMomentum {
		s.Bytes *= 2
	}
	s.Unlock(secret)
	return &Draft{s, st, unlock}, nil
}

// Close drops the draft, unless it has been committed.
func (d *Draft) Close() error {
	_ = d.file.Close()    // Commit has done so, and checked.
	_ = os.Remove(d.path) // The next draft replaces it.
	return d.unlock()
}

func (d *Draft) writeAt(data []byte, offset int64) error {
	if _, err := d.file.WriteAt(data, offset); err != nil {
		return fmt.Errorf("the state folder needs room for three copies of the base, of %.1f GB each: %w",
			float64(d.Bytes)/1e9, err)
	}
	return nil
}

// writeCell takes the nonce from a keyed hash of the values. So banks that agree write the same
// bytes, and banks that differ never use one nonce for two contents.
func (d *Draft) writeCell(values []float32, p part, cell int, buf *buffer) error {
	offset, place := d.place(p, cell)
	digest := round.HashOf(model.Memory(values))
	nonce := keyedHash(d.nonceKey, place, digest[:])[:nonceBytes]
	return d.writeAt(d.cipher.Seal(append(buf.sealed[:0], nonce...), nonce, model.Memory(values), place), offset)
}

// WriteValues changes weights that have been written before. Calls must not be concurrent.
func (d *Draft) WriteValues(values []float32, first int) error {
	buf := d.buffers.Get().(*buffer)
	defer d.buffers.Put(buf)
	for each := int(d.CellValues); len(values) > 0; {
		cell := buf.values[:d.valuesIn(first/each)]
		if err := d.readCell(cell, weights, first/each, buf); err != nil {
			return err
		}
		count := copy(cell[first%each:], values)
		if err := d.writeCell(cell, weights, first/each, buf); err != nil {
			return err
		}
		values, first = values[count:], first+count
	}
	return nil
}

// Fill writes the whole state. The second source is read only if it has momentum, and is nil for zeros.
func (d *Draft) Fill(ofWeights, ofMomentum model.Source[float32]) error {
	if err := d.fill(weights, ofWeights); err != nil || !d.HasMomentum {
		return err
	}
	if ofMomentum == nil {
		ofMomentum = model.Zeros{}
	}
	return d.fill(momentum, ofMomentum)
}

func (d *Draft) fill(p part, from model.Source[float32]) error {
	each := int(d.CellValues)
	block := max(model.BlockValues/each, 1) * each
	return model.Scan(from, int(d.Parameters), block, func(values []float32, first int) error {
		buf := d.buffers.Get().(*buffer)
		defer d.buffers.Put(buf)
		for at := 0; at < len(values); at += each {
			if err := d.writeCell(values[at:min(at+each, len(values))], p, (first+at)/each, buf); err != nil {
				return err
			}
		}
		return nil
	}, nil)
}

// PutChunk writes part of a snapshot.
func (d *Draft) PutChunk(chunk int, data []byte) error {
	return d.writeAt(data, int64(chunk)*snapshot.ChunkBytes)
}

// Commit makes the draft the bank's state for its round and key, in place of any other. The caller closes both.
func (d *Draft) Commit() (*State, error) {
	if err := d.hashChunks(); err != nil {
		return nil, err
	}
	index := d.Encode()
	tag := round.HashOf(index)
	trailer := binary.BigEndian.AppendUint32(append(index, tag[:]...), uint32(len(index)))
	if err := errors.Join(d.writeAt(trailer, d.Bytes), d.file.Sync(), d.file.Close()); err != nil {
		return nil, err
	}
	name := Name{d.Round, d.Key}
	if err := durable.Rename(d.path, d.store.path(name.String())); err != nil {
		return nil, err
	}
	s := d.store.Open(name)
	if s == nil {
		return nil, ErrDamaged
	}
	s.cipher, s.nonceKey, s.buffers.New = d.cipher, d.nonceKey, d.buffers.New
	return s, nil
}

// hashChunks reads the file back, since its cells came in any order. The disk syncs meanwhile.
func (d *Draft) hashChunks() error {
	var g errgroup.Group
	g.Go(d.file.Sync)
	d.Hashes = make([]round.Hash, d.Chunks())
	workers := min(runtime.GOMAXPROCS(0), 8, d.Chunks())
	for first := range workers {
		g.Go(func() error {
			room := make([]byte, d.ChunkSize(0))
			for chunk := first; chunk < d.Chunks(); chunk += workers {
				data := room[:d.ChunkSize(chunk)]
				if _, err := d.file.ReadAt(data, int64(chunk)*snapshot.ChunkBytes); err != nil {
					return err
				}
				d.Hashes[chunk] = round.HashOf(data)
			}
			return nil
		})
	}
	return g.Wait()
}
