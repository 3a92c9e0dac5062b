package base

import (
	"context"
	"encoding/binary"
	"errors"
	"os"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// Draft is a state that is being written. It has no effect until one rename commits it, so a crash at any moment
// leaves the folder with the states that it had, and perhaps the new one. A folder has one draft at a time.
type Draft struct {
	*State
	body   *chunkWriter
	store  Store
	unlock func() error
	// isStep says that it can be made again from the state before, which Prune keeps.
	isStep bool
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
	return &Draft{State: s, body: newChunkWriter(file, &s.Index), store: st, unlock: unlock}, nil
}

// Close drops the draft, unless it has been committed.
func (d *Draft) Close() error {
	_ = d.file.Close()    // Commit has done so, and checked.
	_ = os.Remove(d.path) // The next draft replaces it.
	return d.unlock()
}

// nonceOf is a keyed hash of a cell's values. So banks that agree write the same
// bytes, and banks that differ never use one nonce for two contents.
func (s *State) nonceOf(values []float32, place []byte) []byte {
	digest := round.HashOf(model.Memory(values))
	return keyedHash(s.nonceKey, place, digest[:])[:nonceBytes]
}

func (d *Draft) writeCell(values []float32, p part, cell int, buf *buffer) error {
	offset, place := d.place(p, cell)
	nonce := d.nonceOf(values, place)
	return d.body.write(d.cipher.Seal(append(buf.sealed[:0], nonce...), nonce, model.Memory(values), place), offset)
}

// WriteValues changes weights that have been written before. Calls must not be concurrent.
func (d *Draft) WriteValues(values []float32, first int) error {
	return d.write(values, weights, first)
}

// draftMomentum is a momentum that can be changed likewise.
type draftMomentum struct{ *Draft }

func (m draftMomentum) ReadValues(dst []float32, first int) error {
	return m.read(dst, momentum, first)
}

func (m draftMomentum) WriteValues(values []float32, first int) error {
	return m.write(values, momentum, first)
}

func (d *Draft) write(values []float32, p part, first int) error {
	buf := d.buffers.Get().(*buffer)
	defer d.buffers.Put(buf)
	for each := int(d.CellValues); len(values) > 0; {
		cell := buf.values[:d.valuesIn(first/each)]
		if err := d.readCell(cell, p, first/each, buf); err != nil {
			return err
		}
		count := copy(cell[first%each:], values)
		if err := d.writeCell(cell, p, first/each, buf); err != nil {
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
	return d.body.write(data, int64(chunk)*snapshot.ChunkBytes)
}

// Distrust is for a whole snapshot that no banks have signed. It sets any momentum to zero. From then on, a cell
// counts as damaged unless it has the nonce that a bank would have given it.
func (d *Draft) Distrust() error {
	d.checksNonces = true
	if !d.HasMomentum {
		return nil
	}
	return d.fill(momentum, model.Zeros{})
}

// Commit makes the draft the bank's state for its round and key, in place of any other. The caller closes both.
func (d *Draft) Commit() (*State, error) {
	if err := d.body.finish(); err != nil {
		return nil, err
	}
	index := d.Encode()
	tag := round.HashOf(index)
	trailer := binary.BigEndian.AppendUint32(append(index, tag[:]...), uint32(len(index)))
	if err := errors.Join(d.body.writeAt(trailer, d.Bytes), d.syncUnlessStep(), d.file.Close()); err != nil {
		return nil, err
	}
	name := Name{d.Round, d.Key, d.IsHanded}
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

// syncUnlessStep spares a fetch the wait for the disk. What a power cut then loses shows as damage, and is made again.
// That is not so of a cell that was written twice, whose first content would pass for sound.
func (d *Draft) syncUnlessStep() error {
	if d.isStep && d.body.unwritten == 0 {
		return nil
	}
	return d.file.Sync()
}
