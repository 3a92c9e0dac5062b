// Package receive turns the downloaded shards of a round into its average.
//
// A bank that has the last round's average downloads only the low bits of the new one, and
// rebuilds the rest. The manifest's hash tells it whether it got them right. If not, it downloads the
// high bits too. Either way it ends with the very bytes that the nodes vouched for, so
// a wrong guess costs time and never a wrong value.
package receive

import (
	"errors"
	"fmt"
	"iter"
	"path/filepath"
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

// Places says where a round goes.
type Places struct {
	// Sink is given each shard of the average once. Nobody may see any of it unless Finish succeeds.
	// If it is nil, the round is only checked.
	Sink model.Sink[float32]
	// Totals takes its place in a summed model.
	Totals []int64
	// Decrypt, if set, takes the place of [ckks.Decryptor.Decrypt].
	Decrypt func(d *ckks.Decryptor, values []float32, index int, shrunk []byte) error
	// LateSums, if set, is asked if too few of the manifest's key sums agree.
	LateSums iter.Seq[[]round.KeySum]
	// LastAverage is the folder that has the bank's last average. With none, it always downloads the whole aggregate.
	LastAverage string
	// Shelf is the folder for downloaded ciphertext. With none, that waits in memory.
	Shelf string
	// Settle, if set, is given a function by a Finish that succeeds. Until that is called with true, the download
	// stays on the shelf and the last average stays as it was, so a kill costs none of the download.
	Settle *func(isDelivered bool)
}

// ShelfFolder returns the [Places.Shelf] of a model's state folder.
func ShelfFolder(stateDir string) string { return filepath.Join(stateDir, "downloads") }

// Receiver decrypts one round, on all cores, while it is being downloaded. It implements
// remote.Receiver, which gives it only bytes whose hashes two nodes have vouched for.
type Receiver struct {
	// Whole, if set, is given each shard of the aggregate as the nodes have it, however it was got.
	// It must not keep data.
	Whole func(shard int, data []byte)

	key       *ckks.Key
	manifest  *record.Manifest
	decryptor func() (*ckks.Decryptor, error)
	places    Places
	shelf     *shelf
	memory    *memory
	firstPart api.Part

	// A node sees when a bank reads and when it hangs up. So the download never waits
	// for decryption and never stops for it, or the node would learn about the values.
	work errgroup.Group
	// cores has a scratch for each core that is free.
	cores chan *scratch

	mu sync.Mutex
	// missed has the low bits of each shard in which some value has moved too far.
	missed map[int]shelved
}

// scratch is the memory for working on one shard. Fresh memory for each would cost a page fault every 4 kB.
type scratch struct {
	taken, low, whole, last, next []byte
	values                        []float32
}

func resize[T any](room *[]T, size int) []T {
	*room = slices.Grow((*room)[:0], size)[:size]
	return *room
}

// New returns the receiver of a round.
func New(key *ckks.Key, m *record.Manifest, to Places) *Receiver {
	if to.Decrypt == nil {
		to.Decrypt = (*ckks.Decryptor).Decrypt
	}
	// A shard grows with the model. Each of its values takes about 14 bytes while a core has it.
	const valuesAtOnce = 20 << 20
	cores := min(runtime.GOMAXPROCS(0), max(valuesAtOnce*len(m.Shards)/key.Plan().Parameters, 2))
	r := &Receiver{
		key: key, manifest: m, firstPart: api.Aggregate, places: to, shelf: newShelf(to.Shelf, key.Params(), m),
		cores: make(chan *scratch, cores), missed: map[int]shelved{},
	}
	for range cap(r.cores) {
		r.cores <- new(scratch)
	}
	// Adding up the keys of thousands of banks takes a while, so the download does not wait for that either.
	var decryptor *ckks.Decryptor
	var err error
	isMade := make(chan struct{})
	go func() { defer close(isMade); decryptor, err = newDecryptor(key, m, to.LateSums) }()
	r.decryptor = func() (*ckks.Decryptor, error) { <-isMade; return decryptor, err }
	r.start(func(*ckks.Decryptor, *scratch) error { return nil })
	if to.LastAverage != "" && m.LowBits > 0 && !key.Plan().Summed {
		r.memory = openMemory(to.LastAverage, key, m)
		if r.memory.lastFile != nil && r.memory.last.isWorthGuessingFrom() {
			r.firstPart = api.Low
		}
	}
	return r
}

func newDecryptor(key *ckks.Key, m *record.Manifest, lateSums iter.Seq[[]round.KeySum]) (*ckks.Decryptor, error) {
	use := key.Round(uint64(m.Round))
	decryptor, err := sharing.NewDecryptor(key, use, m)
	if errors.Is(err, sharing.ErrFalseSum) && lateSums != nil {
		decryptor, err = sharing.NewDecryptor(key, use, sharing.WithLateSums(key, m, lateSums))
	}
	if err != nil {
		refused := refusal.New(refusal.VerificationFailed, "%v; do not use round %d, and tell the other banks", err, m.Round)
		return nil, fmt.Errorf("%w%.0w", refused, err) // Callers can tell the cause, whose text the refusal has.
	}
	return decryptor, nil
}

// FirstPart says what to download first.
func (r *Receiver) FirstPart() api.Part { return r.firstPart }

// Take starts on one shard. High bits come only after NeedsHighBits has said so.
func (r *Receiver) Take(part api.Part, shard int, data []byte) error {
	if len(data) != r.manifest.Span(shard).Count*part.BytesEach(r.key.Params(), r.manifest.LowBits) {
		return refusal.New(refusal.VerificationFailed, "shard %d has the wrong length; tell the operator", shard)
	}
	r.take(part, shard, r.shelf.put(part, shard, data))
	return nil
}

// TakeKept starts on the shards that an earlier download has left. It returns the others, and the bytes saved.
func (r *Receiver) TakeKept(part api.Part) (lacking []int, keptBytes int) {
	var room []byte
	kept := make([]shelved, len(r.manifest.Shards))
	for shard := range kept {
		kept[shard] = r.shelf.find(&room, part, shard)
	}
	// Only now, so that the moment of the first request does not depend on decryption.
	for shard, read := range kept {
		if read == nil {
			lacking = append(lacking, shard)
			continue
		}
		keptBytes += r.manifest.Span(shard).Count * part.BytesEach(r.key.Params(), r.manifest.LowBits)
		r.take(part, shard, read)
	}
	return lacking, keptBytes
}

func (r *Receiver) take(part api.Part, shard int, read shelved) {
	r.start(func(d *ckks.Decryptor, s *scratch) error {
		data, err := read(&s.taken)
		switch {
		case err != nil:
			return err
		case part == api.Low:
			return r.restore(d, s, shard, data, read)
		case part == api.High:
			return r.join(d, s, shard, data)
		}
		return r.decrypt(d, s, shard, data)
	})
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
	var once sync.Once
	settle := func(isOver bool) { once.Do(func() { r.close(isOver, err == nil) }) }
	if isComplete && err == nil && r.places.Settle != nil {
		*r.places.Settle = settle
	} else {
		settle(isComplete)
	}
	return err
}

func (r *Receiver) close(isOver, isRight bool) {
	r.shelf.close(isOver)
	if r.memory == nil {
		return
	}
	defer r.memory.close()
	if isOver && isRight {
		decryptor, _ := r.decryptor() // it has decrypted every shard
		r.memory.commit(decryptor, r.firstPart == api.Low, len(r.missed) > 0)
	}
}

func (r *Receiver) restore(d *ckks.Decryptor, s *scratch, shard int, low []byte, again shelved) error {
	span, lowBits := r.manifest.Span(shard), r.manifest.LowBits
	size, lowSize := r.key.Params().ShrunkBytes(), r.key.Params().LowBytes(lowBits)
	whole, isRight := resize(&s.whole, span.Count*size), true
	last := r.memory.read(&s.last, r.valuesIn(span), span.First)
	r.memory.recall(resize(&s.values, r.valuesIn(span)), last)
	for i := range span.Count {
		values := valuesOf(s.values, r.key, i)
		// A wrong sum fails here too. Decrypting the whole shard will then say so.
		if d.Restore(whole[i*size:][:size], values, span.First+i, low[i*lowSize:][:lowSize], lowBits) != nil {
			isRight = false
		}
	}
	if round.HashOf(whole) == r.manifest.Shards[shard].Aggregate && isRight {
		return r.accept(s, shard, whole, last)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed[shard] = again
	return nil
}

func (r *Receiver) join(d *ckks.Decryptor, s *scratch, shard int, high []byte) error {
	r.mu.Lock()
	readLow := r.missed[shard]
	r.mu.Unlock()
	if readLow == nil {
		return nil
	}
	low, err := readLow(&s.low)
	if err != nil {
		return err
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
	span := r.manifest.Span(shard)
	index, values := span.First, resize(&s.values, r.valuesIn(span))
	for ciphertext := range slices.Chunk(whole, r.key.Params().ShrunkBytes()) {
		var err error
		if r.places.Totals != nil {
			err = d.DecryptTotals(valuesOf(r.places.Totals, r.key, index), index, ciphertext)
		} else {
			err = r.places.Decrypt(d, valuesOf(values, r.key, index-span.First), index, ciphertext)
		}
		if err != nil {
			return refusal.New(refusal.VerificationFailed,
				"ciphertext %d of round %d: %v; do not use this round", index, r.manifest.Round, err)
		}
		index++
	}
	return r.accept(s, shard, whole, nil)
}

// accept is called once a shard's values are known to be right.
// last is the shard's part of the last average, if that has been read already.
func (r *Receiver) accept(s *scratch, shard int, whole, last []byte) error {
	if r.Whole != nil {
		r.Whole(shard, whole)
	}
	first := r.manifest.Span(shard).First
	if r.memory != nil {
		if last == nil {
			last = r.memory.read(&s.last, len(s.values), first)
		}
		r.memory.keep(&s.next, s.values, first, last)
	}
	if r.places.Sink == nil {
		return nil
	}
	return r.places.Sink.WriteValues(s.values, first*r.key.Plan().ValuesPerCiphertext)
}

func (r *Receiver) valuesIn(span round.Span) int {
	p := r.key.Plan()
	return min(span.Count*p.ValuesPerCiphertext, p.Parameters-span.First*p.ValuesPerCiphertext)
}

// valuesOf returns the values of one ciphertext.
func valuesOf[T any](values []T, key *ckks.Key, index int) []T {
	each := key.Plan().ValuesPerCiphertext
	return values[index*each : min((index+1)*each, len(values))]
}
