package client

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/ckks"
	"github.com/sealedsum/sealedsum/internal/remote"
	"github.com/sealedsum/sealedsum/internal/residue"
	"github.com/sealedsum/sealedsum/internal/round"
)

// label describes a spool. It is written last, so a spool that has one is whole.
type label struct {
	Round  round.Number   `json:"round"`
	Key    round.KeyID    `json:"key"`
	Upload round.UploadID `json:"upload"`
	Weight uint64         `json:"weight"`
	// Values identifies the plaintext, under the key.
	Values       round.Hash            `json:"values"`
	Fingerprints []residue.Fingerprint `json:"fingerprints"`
}

// spool is one encryption of an update, in a file. Each ciphertext is made
// once, by whoever wants it first: the upload, or a worker that runs ahead of
// it. Retries send the same bytes, so no seed is ever used twice.
type spool struct {
	label
	dir    stateDir
	params *residue.Params
	file   *os.File

	// The rest is nil in a spool that an earlier run sealed.
	encrypt []func() error // for each ciphertext; only the first call does the work
	seal    func() error
	ahead   sync.Once
	stop    context.CancelFunc
}

// tag identifies a plaintext without helping anyone to guess it.
func tag(key *ckks.Key, values []float32) round.Hash {
	mac := hmac.New(sha256.New, key.Marshal())
	var buf []byte
	for chunk := range slices.Chunk(values, 4096) {
		buf = buf[:0]
		for _, v := range chunk {
			buf = binary.LittleEndian.AppendUint32(buf, math.Float32bits(v))
		}
		mac.Write(buf)
	}
	return round.Hash(mac.Sum(nil))
}

// spool returns the encryption that an earlier run made of these values, or
// else starts a new one.
func (d stateDir) spool(key *ckks.Key, bank round.Bank, number round.Number, weight uint64, values []float32) (*spool, error) {
	l := label{Round: number, Key: key.ID(), Weight: weight, Values: tag(key, values)}
	for _, s := range d.sealedSpools(number) {
		if s.Key == l.Key && s.Weight == weight && s.Values == l.Values && s.open([]*ckks.Key{key}) == nil {
			return s, nil
		}
	}
	rand.Read(l.Upload[:])
	l.Fingerprints = make([]residue.Fingerprint, key.Params().Ciphertexts())
	file, err := d.create(l.name() + ciphertextSuffix)
	if err != nil {
		return nil, err
	}
	s := &spool{label: l, dir: d, params: key.Params(), file: file}
	s.prepare(key, bank, values)
	return s, nil
}

func (s *spool) prepare(key *ckks.Key, bank round.Bank, values []float32) {
	type worker struct {
		*ckks.Encryptor
		buf []byte
	}
	ctx, stop := context.WithCancel(context.Background())
	workers := make(chan worker, runtime.GOMAXPROCS(0))
	for range cap(workers) {
		workers <- worker{}
	}
	for share := range slices.Chunk(values, key.Plan().ValuesPerCiphertext) {
		index := len(s.encrypt)
		s.encrypt = append(s.encrypt, sync.OnceValue(func() (err error) {
			w := <-workers
			defer func() { workers <- w }()
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if w.buf == nil {
				w = worker{key.NewEncryptor(uint64(s.Round), string(bank)), make([]byte, s.params.UploadBytes())}
			}
			if err = w.Encrypt(w.buf, index, share); err == nil {
				s.Fingerprints[index], err = s.params.Check(index, w.buf)
			}
			if err == nil {
				_, err = s.file.WriteAt(w.buf, int64(index)*int64(len(w.buf)))
			}
			return err
		}))
	}
	s.stop = stop
	s.seal = sync.OnceValue(func() error {
		if err := s.ensure(round.Span{Count: len(s.encrypt)}); err != nil {
			return err
		}
		if err := s.file.Sync(); err != nil {
			return err
		}
		return s.dir.write(s.name()+labelSuffix, s.label)
	})
}

// ensure encrypts a run of ciphertexts, on all cores.
func (s *spool) ensure(span round.Span) error {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, encrypt := range s.encrypt[span.First:][:span.Count] {
		g.Go(encrypt)
	}
	return g.Wait()
}

// open opens a sealed spool.
func (s *spool) open(keys []*ckks.Key) (err error) {
	i := slices.IndexFunc(keys, func(k *ckks.Key) bool { return k.ID() == s.Key })
	if i < 0 || len(s.Fingerprints) != keys[i].Params().Ciphertexts() {
		return errors.New("the spool is for another key")
	}
	s.params = keys[i].Params()
	s.file, err = os.Open(s.dir.path(s.name() + ciphertextSuffix))
	return err
}

func (s *spool) upload() remote.Upload {
	return remote.Upload{Round: s.Round, Key: s.Key, ID: s.Upload, Weight: s.Weight, Source: s, Resume: s.seal == nil}
}

func (s *spool) size() int64 { return int64(len(s.Fingerprints)) * int64(s.params.UploadBytes()) }

// Ciphertexts implements remote.Source.
func (s *spool) Ciphertexts(_ context.Context, span round.Span) (data []byte, total residue.Fingerprint, err error) {
	if span.First+span.Count > len(s.Fingerprints) {
		return nil, total, errors.New("the round has more ciphertexts than the key's plan")
	}
	if s.seal != nil {
		s.ahead.Do(func() { go s.seal() })
		if err := s.ensure(span); err != nil {
			return nil, total, err
		}
	}
	for _, f := range s.Fingerprints[span.First:][:span.Count] {
		total = s.params.AddScaled(total, f, 1)
	}
	data = make([]byte, span.Count*s.params.UploadBytes())
	_, err = s.file.ReadAt(data, int64(span.First)*int64(s.params.UploadBytes()))
	return data, total, err
}

// awaitSealed returns once the whole spool is durable.
func (s *spool) awaitSealed() error {
	if s.seal == nil {
		return nil
	}
	return s.seal()
}

// close keeps a sealed spool, and deletes one that is not.
func (s *spool) close() {
	if s.seal != nil {
		if s.stop(); s.seal() != nil {
			os.Remove(s.file.Name())
		}
	}
	s.file.Close()
}
