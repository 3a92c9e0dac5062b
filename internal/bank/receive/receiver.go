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
	Whole func(shard int, data []byte)

	key       *ckks.Key
	manifest  *round.Manifest
	decryptor func() (*ckks.Decryptor, error)
	memory    *memory
	firstPart api.Part

	// A node sees when a bank reads and when it hangs up. So the download never waits
	// for decryption and never stops for it, or the node would learn about the values.
	work  errgroup.Group
	cores chan struct{}

	mu sync.Mutex
	// missed has the low bits of each shard in which some value has moved too far.
	missed map[int][]byte
}

// New returns the receiver of a round. dir is where the bank keeps its last average. If it
// is "", the bank keeps none, and always downloads the whole aggregate.
func New(key *ckks.Key, m *round.Manifest, dir string) *Receiver {
	r := &Receiver{
		key: key, manifest: m, firstPart: api.Aggregate,
		cores: make(chan struct{}, runtime.GOMAXPROCS(0)), missed: map[int][]byte{},
	}
	// Adding up the keys of thousands of banks takes a while, so the download does not wait for that either.
	r.decryptor = sync.OnceValues(func() (*ckks.Decryptor, error) {
		decryptor, err := sharing.NewDecryptor(key, key.Round(uint64(m.Round)), m)
		if err != nil {
			return nil, refusal.New(refusal.VerificationFailed, "%v; do not use round %d, and tell the other banks", err, m.Round)
		}
		return decryptor, nil
	})
	r.start(func(*ckks.Decryptor) error { return nil })
	if key.Plan().Summed {
		r.Totals = make([]int64, key.Plan().Parameters)
		return r
	}
	r.Values = make([]float32, key.Plan().Parameters)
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
	r.start(func(d *ckks.Decryptor) error {
		switch part {
		case api.Low:
			r.restore(d, shard, data)
			return nil
		case api.High:
			return r.join(d, shard, data)
		}
		return r.decrypt(d, shard, data)
	})
	return nil
}

func (r *Receiver) start(work func(*ckks.Decryptor) error) {
	r.work.Go(func() error {
		decryptor, err := r.decryptor()
		if err != nil {
			return err
		}
		r.cores <- struct{}{}
		defer func() { <-r.cores }()
		return work(decryptor)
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

func (r *Receiver) restore(d *ckks.Decryptor, shard int, low []byte) {
	span, lowBits := r.manifest.Span(shard), r.manifest.LowBits
	size, lowSize := r.key.Params().ShrunkBytes(), r.key.Params().LowBytes(lowBits)
	whole, isRight := make([]byte, span.Count*size), true
	for i := range span.Count {
		values := share(r.Values, r.key, span.First+i)
		r.memory.recall(values, span.First+i)
		// A wrong sum fails here too. Decrypting the whole shard will then say so.
		if d.Restore(whole[i*size:][:size], values, span.First+i, low[i*lowSize:][:lowSize], lowBits) != nil {
			isRight = false
		}
	}
	if round.HashOf(whole) == r.manifest.Shards[shard].Aggregate && isRight {
		r.accept(shard, whole)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed[shard] = low
}

func (r *Receiver) join(d *ckks.Decryptor, shard int, high []byte) error {
	r.mu.Lock()
	low := r.missed[shard]
	r.mu.Unlock()
	if low == nil {
		return nil
	}
	whole, err := r.key.Params().Join(low, high, r.manifest.LowBits)
	if err != nil || round.HashOf(whole) != r.manifest.Shards[shard].Aggregate {
		return refusal.New(refusal.VerificationFailed,
			"the low and high bits of shard %d of round %d do not make its aggregate; tell the operator", shard, r.manifest.Round)
	}
	return r.decrypt(d, shard, whole)
}

func (r *Receiver) decrypt(d *ckks.Decryptor, shard int, whole []byte) error {
	index := r.manifest.Span(shard).First
	for ciphertext := range slices.Chunk(whole, r.key.Params().ShrunkBytes()) {
		var err error
		if r.Totals != nil {
			err = d.DecryptTotals(share(r.Totals, r.key, index), index, ciphertext)
		} else {
			err = d.Decrypt(share(r.Values, r.key, index), index, ciphertext)
		}
		if err != nil {
			return refusal.New(refusal.VerificationFailed, "ciphertext %d of round %d: %v; do not use this round", index, r.manifest.Round, err)
		}
		index++
	}
	r.accept(shard, whole)
	return nil
}

// accept is called once a shard's values are known to be right.
func (r *Receiver) accept(shard int, whole []byte) {
	if r.Whole != nil {
		r.Whole(shard, whole)
	}
	if r.memory == nil {
		return
	}
	span := r.manifest.Span(shard)
	for index := span.First; index < span.First+span.Count; index++ {
		r.memory.keep(share(r.Values, r.key, index), index)
	}
}

// share returns the values of one ciphertext.
func share[T any](values []T, key *ckks.Key, index int) []T {
	each := key.Plan().ValuesPerCiphertext
	return values[index*each : min((index+1)*each, len(values))]
}
