// Package receive turns the downloaded shards of a round into its average.
//
// A bank that has the last round's average downloads only the low bits of the new one, and
// rebuilds the rest. The manifest's hash tells it whether it got them right. If not, it downloads the
// high bits too. Either way it ends with the very bytes that the nodes vouched for, so
// a wrong guess costs time and never a wrong value.
package receive

import (
	"bytes"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Receiver decrypts one round, on all cores, while it is being downloaded. It implements
// remote.Receiver, which gives it only bytes whose hashes two nodes have vouched for.
type Receiver struct {
	// Values has the average, or Totals the exact sum, once Finish has succeeded.
	Values []float32
	Totals []int64
	// Whole, if set, is given each shard of the aggregate as the nodes have it, however it was got.
	// It must not keep data.
	Whole func(shard int, data []byte)

	key       *ckks.Key
	manifest  *record.Manifest
	decryptor func() (*ckks.Decryptor, error)
	memory    *memory
	firstPart api.Part

	// A node sees when a bank reads and when it hangs up. So the download never waits
	// for decryption and never stops for it, or the node would learn about the values.
	work errgroup.Group
	// cores has a scratch for each core that is free.
	cores chan *scratch

	mu sync.Mutex
	// missed has the low bits of each shard in which some value has moved too far.
	missed map[int][]byte
}

// scratch is the memory for working on one shard. Fresh memory for each would cost a page fault every 4 kB.
type scratch struct{ whole, last, next []byte }

func resize(room *[]byte, size int) []byte {
	*room = slices.Grow((*room)[:0], size)[:size]
	return *room
}

// New returns the receiver of a round. dir is where the bank keeps its last average. If it
// is "", the bank keeps none, and always downloads the whole aggregate.
func New(key *ckks.Key, m *record.Manifest, dir string) *Receiver {
	r := &Receiver{
		key: key, manifest: m, firstPart: api.Aggregate,
		cores: make(chan *scratch, runtime.GOMAXPROCS(0)), missed: map[int][]byte{},
	}
	for range cap(r.cores) {
		r.cores <- new(scratch)
	}
	// Adding up the keys of thousands of banks takes a while, so the download does not wait for that either.
	r.decryptor = sync.OnceValues(func() (*ckks.Decryptor, error) {
		decryptor, err := sharing.NewDecryptor(key, key.Round(uint64(m.Round)), m)
		if err != nil {
			return nil, refusal.New(refusal.VerificationFailed,
				"%v; do not use round %d, and tell the other banks", err, m.Round)
		}
		return decryptor, nil
	})
	r.start(func(*ckks.Decryptor, *scratch) error { return nil })
	if key.Plan().Summed {
		r.Totals = make([]int64, key.Plan().Parameters)
		return r
	}
	r.Values = model.NewVector[float32](key.Plan().Parameters)
	if dir != "" && m.LowBits > 0 {
		r.memory = openMemory(dir, key, m)
		if r.memory.isWorthGuessingFrom() {
			r.firstPart = api.Low
		}
	}
	return r
}

// FirstPart says what to download first.
func (r *Receiver) FirstPart() api.Part { return r.firstPart }

// Take starts on one shard. High bits come only after NeedsHighBits has said so.
func (r *Receiver) Take(part api.Part, shard int, data []byte) error {
	if len(data) != r.manifest.Span(shard).Count*part.BytesEach(r.key.Params(), r.manifest.LowBits) {
		return refusal.New(refusal.VerificationFailed, "shard %d has the wrong length; tell the operator", shard)
	}
	data = bytes.Clone(data)
	r.start(func(d *ckks.Decryptor, s *scratch) error {
		switch part {
		case api.Low:
			r.restore(d, s, shard, data)
			return nil
		case api.High:
			return r.join(d, s, shard, data)
		}
		return r.decrypt(d, s, shard, data)
	})
	return nil
}

func (r *Receiver) start(work func(*ckks.Decryptor, *scratch) error) {
	r.work.Go(func() error {
		decryptor, err := r.decryptor()
		if err != nil {
			return err
		}
		s := <-r.cores
		defer func() { r.cores <- s }()
		return work(decryptor, s)
	})
}

// NeedsHighBits waits until every shard has been tried, so that not even the moment
// of the next request shows which of them was too far from the last average.
func (r *Receiver) NeedsHighBits() bool {
	_ = r.work.Wait() // Finish reports it
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.missed) > 0
}

// Finish waits for the shards that were taken, and says if any could not be decrypted.
// If the download was complete, it also keeps the average for the next round.
func (r *Receiver) Finish(isComplete bool) error {
	err := r.work.Wait()
	if r.memory != nil {
		defer r.memory.close()
	}
	if r.memory != nil && isComplete && err == nil {
		decryptor, _ := r.decryptor() // it has decrypted every shard
		r.memory.commit(decryptor, r.firstPart == api.Low, len(r.missed) > 0)
	}
	return err
}

func (r *Receiver) restore(d *ckks.Decryptor, s *scratch, shard int, low []byte) {
	span, lowBits := r.manifest.Span(shard), r.manifest.LowBits
	size, lowSize := r.key.Params().ShrunkBytes(), r.key.Params().LowBytes(lowBits)
	whole, isRight := resize(&s.whole, span.Count*size), true
	last := r.memory.read(&s.last, len(r.valuesOf(span)), span.First)
	for i := range span.Count {
		values := valuesOf(r.Values, r.key, span.First+i)
		r.memory.recall(values, last[2*i*r.key.Plan().ValuesPerCiphertext:])
		// A wrong sum fails here too. Decrypting the whole shard will then say so.
		if d.Restore(whole[i*size:][:size], values, span.First+i, low[i*lowSize:][:lowSize], lowBits) != nil {
			isRight = false
		}
	}
	if round.HashOf(whole) == r.manifest.Shards[shard].Aggregate && isRight {
		r.accept(s, shard, whole, last)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed[shard] = low
}

func (r *Receiver) join(d *ckks.Decryptor, s *scratch, shard int, high []byte) error {
	r.mu.Lock()
	low := r.missed[shard]
	r.mu.Unlock()
	if low == nil {
		return nil
	}
	whole, err := r.key.Params().Join(low, high, r.manifest.LowBits)
	if err != nil || round.HashOf(whole) != r.manifest.Shards[shard].Aggregate {
		return refusal.New(refusal.VerificationFailed,
			"the low and high bits of shard %d of round %d do not make its aggregate; tell the operator",
			shard, r.manifest.Round)
	}
	return r.decrypt(d, s, shard, whole)
}

func (r *Receiver) decrypt(d *ckks.Decryptor, s *scratch, shard int, whole []byte) error {
	index := r.manifest.Span(shard).First
	for ciphertext := range slices.Chunk(whole, r.key.Params().ShrunkBytes()) {
		var err error
		if r.Totals != nil {
			err = d.DecryptTotals(valuesOf(r.Totals, r.key, index), index, ciphertext)
		} else {
			err = d.Decrypt(valuesOf(r.Values, r.key, index), index, ciphertext)
		}
		if err != nil {
			return refusal.New(refusal.VerificationFailed,
				"ciphertext %d of round %d: %v; do not use this round", index, r.manifest.Round, err)
		}
		index++
	}
	r.accept(s, shard, whole, nil)
	return nil
}

// accept is called once a shard's values are known to be right.
// last is the shard's part of the last average, if that has been read already.
func (r *Receiver) accept(s *scratch, shard int, whole, last []byte) {
	if r.Whole != nil {
		r.Whole(shard, whole)
	}
	if r.memory == nil {
		return
	}
	span := r.manifest.Span(shard)
	values := r.valuesOf(span)
	if last == nil {
		last = r.memory.read(&s.last, len(values), span.First)
	}
	r.memory.keep(&s.next, values, span.First, last)
}

func (r *Receiver) valuesOf(span round.Span) []float32 {
	each := r.key.Plan().ValuesPerCiphertext
	return r.Values[span.First*each : min((span.First+span.Count)*each, len(r.Values))]
}

// valuesOf returns the values of one ciphertext.
func valuesOf[T any](values []T, key *ckks.Key, index int) []T {
	each := key.Plan().ValuesPerCiphertext
	return values[index*each : min((index+1)*each, len(values))]
}
