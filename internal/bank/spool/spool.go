// Package spool keeps a bank's encrypted updates on its disk, so that a retry sends the very same bytes.
package spool

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Encrypt fills dst with count ciphertexts, from index first on.
type Encrypt func(dst []byte, first, count int) error

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Spool is one encryption of an update, in a file. Each ciphertext is made
// once, by whoever wants it first: the upload, or a worker that runs ahead of
// it. Retries send the same bytes, because a key must never encrypt twice.
//
// A spool is sealed once every ciphertext has been synced and its label written.
// Only a sealed spool is used again after a crash.
type Spool struct {
	Label
	outbox Outbox
	params *residue.Params
	file   *os.File

	// The rest is nil in a spool that an earlier run sealed.
	encrypt []func() error // for each batch; only the first call does the work
	seal    func() error
	ahead   sync.Once
	wasRead atomic.Bool
	stop    context.CancelFunc
}

// New starts a new encryption.
func (o Outbox) New(l Label, params *residue.Params, encrypt Encrypt) (*Spool, error) {
	l.Fingerprints = make([]residue.Fingerprint, params.Ciphertexts())
	l.Checksums = make([]uint32, len(l.Fingerprints))
	path := o.path(l.name() + ".bin")
	if err := notes.MakeFolderFor(path); err != nil {
		return nil, err
	}
	o.EmptyUnsealed()
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	durable.Claim(file) // Where that fails, nobody else can claim the file either.
	s := &Spool{Label: l, outbox: o, params: params, file: file}
	s.prepare(encrypt)
	return s, nil
}

// batch is how many ciphertexts are made and written together. With a write
// for each, the cores would queue for the file's lock.
func (s *Spool) batch() int { return max(256<<10/s.params.UploadBytes(), 1) }

// prepare sets up the functions that encrypt and seal. It encrypts nothing yet.
func (s *Spool) prepare(encrypt Encrypt) {
	ctx, stop := context.WithCancelCause(context.Background())
	size, count := s.params.UploadBytes(), s.params.Ciphertexts()
	file, buffers := durable.Eager(s.file), make(chan []byte, runtime.GOMAXPROCS(0))
	for range cap(buffers) {
		buffers <- make([]byte, s.batch()*size)
	}
	for first := 0; first < count; first += s.batch() {
		s.encrypt = append(s.encrypt, sync.OnceValue(func() (err error) {
			buf := <-buffers
			defer func() { buffers <- buf }()
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			made := min(s.batch(), count-first)
			if err := encrypt(buf[:made*size], first, made); err != nil {
				stop(err) // The spool can never be sealed now.
				return err
			}
			for i := range made {
				index, ciphertext := first+i, buf[i*size:][:size]
				s.Checksums[index] = crc32.Checksum(ciphertext, castagnoli)
				s.Fingerprints[index], err = s.params.Check(index, ciphertext)
				if err != nil {
					return err
				}
			}
			_, err = file.WriteAt(buf[:made*size], int64(first)*int64(size))
			return err
		}))
	}
	s.stop = func() { stop(nil) }
	s.seal = sync.OnceValue(func() error {
		if err := s.ensure(round.Span{Count: count}); err != nil {
			return err
		}
		if err := s.file.Sync(); err != nil {
			return err
		}
		_, err := notes.WriteOnce(s.outbox.path(s.name()+".json"), &s.Label)
		return err
	})
}

// ensure encrypts a run of ciphertexts, on all cores.
func (s *Spool) ensure(span round.Span) error {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, encrypt := range s.encrypt[span.First/s.batch() : (span.First+span.Count-1)/s.batch()+1] {
		g.Go(encrypt)
	}
	return g.Wait()
}

// Upload describes the spool to package remote.
func (s *Spool) Upload() remote.Upload {
	return remote.Upload{
		Round:    s.Round,
		Key:      s.Key,
		Nonce:    s.Nonce,
		Weight:   s.Weight,
		Source:   s,
		Envelope: s.Envelope,
		Resume:   s.seal == nil,
	}
}

// Size is the bytes of all its ciphertexts.
func (s *Spool) Size() int64 { return int64(len(s.Fingerprints)) * int64(s.params.UploadBytes()) }

// Ciphertexts implements remote.Source.
func (s *Spool) Ciphertexts(_ context.Context, span round.Span) (data []byte, total residue.Fingerprint, err error) {
	if span.First+span.Count > len(s.Fingerprints) {
		return nil, total, errors.New("the round has more ciphertexts than the key's plan")
	}
	if s.seal != nil {
		s.wasRead.Store(true)
		s.ahead.Do(func() { go s.seal() })
		if err := s.ensure(span); err != nil {
			return nil, total, err
		}
	}
	for _, f := range s.Fingerprints[span.First:][:span.Count] {
		total = s.params.AddScaled(total, f, 1)
	}
	data, err = s.read(span)
	return data, total, err
}

// read returns notes.ErrDamaged unless the file gives back what was written to it.
func (s *Spool) read(span round.Span) ([]byte, error) {
	size := s.params.UploadBytes()
	data := make([]byte, span.Count*size)
	_, err := s.file.ReadAt(data, int64(span.First)*int64(size))
	for i := 0; err == nil && i < span.Count; i++ {
		if crc32.Checksum(data[i*size:][:size], castagnoli) != s.Checksums[span.First+i] {
			err = fmt.Errorf("ciphertext %d does not match its checksum", span.First+i)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s %w: %v", s.file.Name(), notes.ErrDamaged, err)
	}
	return data, nil
}

// Stop ends the encrypting of a new spool.
func (s *Spool) Stop() { s.stop() }

// AwaitSealed returns once the whole spool is durable.
func (s *Spool) AwaitSealed() error {
	if s.seal == nil {
		return nil
	}
	return s.seal()
}

// Close keeps a sealed spool, and deletes one that is not. If nodes may have some of that one, an empty file stays.
func (s *Spool) Close() {
	if s.seal != nil {
		s.stop()
		if s.seal() != nil && (!s.wasRead.Load() || s.file.Truncate(0) != nil) {
			os.Remove(s.file.Name())
		}
	}
	s.file.Close()
}
