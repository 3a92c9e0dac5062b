package client

// An update is read twice. The first time, the bank checks it and learns its digest, by which it knows values that
// it has sent before. The second time, it encrypts. What is encrypted must be what was checked, so the first reading
// leaves a checksum for each ciphertext. If one differs, the spool is never sealed, and so no claim is signed.

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"hash/maphash"
	"reflect"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/narrow"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// plaintext is a model's flat vector: floats if the model is averaged, and integers if it is summed.
type plaintext interface {
	// check returns the refusal BadUpdate, or why the values could not be read. The rest go by the last check.
	check(l model.Layout, bound float64, p plan.Plan) error
	// mayFitAnotherShape is false if no layout or bound would make a difference.
	mayFitAnotherShape() bool
	digest() round.Hash
	// encrypt fills dst with count ciphertexts, from index first on.
	encrypt(e *ckks.Encryptor, dst []byte, first, count int) error
}

// reading is a source that is held to what it gave the first time.
type reading[T model.Value] struct {
	source model.Source[T]
	length int

	each      int // values in a ciphertext
	seed      maphash.Seed
	checksums []uint64
	hash      round.Hash
	buffers   sync.Pool
}

func (r *reading[T]) digest() round.Hash { return r.hash }

// scan is the first reading. The calls of look are concurrent, and each begins with a ciphertext's first value.
func (r *reading[T]) scan(p plan.Plan, look func(values []T, first int) error) error {
	r.each, r.seed = p.ValuesPerCiphertext, maphash.MakeSeed()
	r.checksums = make([]uint64, (r.length+r.each-1)/r.each)
	hasher := round.NewHasher()
	err := model.Scan(r.source, r.length, max(model.BlockValues/r.each, 1)*r.each,
		func(values []T, first int) error {
			index := first / r.each
			for part := range slices.Chunk(values, r.each) {
				r.checksums[index] = maphash.Bytes(r.seed, model.Memory(part))
				index++
			}
			return look(values, first)
		},
		func(values []T, _ int) error { hasher.Add(model.Memory(values)); return nil })
	r.hash = hasher.Sum()
	return err
}

// reread is the second. It gives encrypt each ciphertext's part of dst, and its values.
func (r *reading[T]) reread(dst []byte, first, count int, encrypt func(dst []byte, index int, values []T) error) error {
	buf, _ := r.buffers.Get().(*[]T)
	if buf == nil {
		buf = new([]T)
	}
	defer r.buffers.Put(buf)
	length := min(count*r.each, r.length-first*r.each)
	*buf = slices.Grow((*buf)[:0], length)[:length]
	if err := r.source.ReadValues(*buf, first*r.each); err != nil {
		return err
	}
	index, size := first, len(dst)/count
	for part := range slices.Chunk(*buf, r.each) {
		if maphash.Bytes(r.seed, model.Memory(part)) != r.checksums[index] {
			return refusal.New(refusal.BadUpdate, "the update changed while it was being read, so it has no receipt: "+
				"let training or saving finish, and submit it again")
		}
		if err := encrypt(dst[(index-first)*size:][:size], index, part); err != nil {
			return err
		}
		index++
	}
	return nil
}

type floats struct {
	reading[float32]
	// extremes is nil until the values have been read by layout.
	extremes *model.Extremes
	layout   model.Layout
	unread   error
	// misfit is what was found of the ties and the statement under the layout comparedWith.
	misfit       error
	comparedWith model.Layout
	statement    []byte

	clipsMoves bool
}

func newFloats(source model.Source[float32], length int) *floats {
	return &floats{reading: reading[float32]{source: source, length: length}}
}

func floatsOf(values []float32) *floats { return newFloats(model.Slice[float32](values), len(values)) }

func (v *floats) check(l model.Layout, bound float64, p plan.Plan) error {
	if err := l.CheckVector(v.length, false); err != nil {
		return badUpdate(err)
	}
	if p.Differences { // Moves are checked against their base.
		return v.compare(l, p)
	}
	if v.extremes == nil || v.each != p.ValuesPerCiphertext || !reflect.DeepEqual(v.layout, l) {
		v.extremes, v.layout = l.NewExtremes(), l
		v.unread = v.scan(p, func(values []float32, first int) error {
			_, largest := narrow.Magnitudes(values)
			v.extremes.AddUpTo(largest, values, first)
			return nil
		})
	}
	if v.unread != nil {
		return v.unread
	}
	if err := cmp.Or(v.extremes.Check(bound), v.extremes.CheckSigns(p.ErrorBound, p.HalfError)); err != nil {
		return badUpdate(err)
	}
	return v.compare(l, p)
}

// compare holds the update to the founder's ties and context.
func (v *floats) compare(l model.Layout, p plan.Plan) error {
	noise := 2 * p.ErrorBound
	if p.Differences || !p.HalfError { // Moves have flags for ties that were only proposed, and a coarse plan makes none.
		noise = 0
	}
	if !reflect.DeepEqual(v.comparedWith, l) {
		untied, unread := l.CheckTies(v.source, noise)
		v.comparedWith, v.misfit = l, cmp.Or(unread, checkStatement(l, p, v.statement), badUpdate(untied))
	}
	return v.misfit
}

func checkStatement(l model.Layout, p plan.Plan, statement []byte) error {
	if statement == nil {
		return nil
	}
	s, err := model.ParseStatement(statement)
	if err == nil {
		err = l.Context().Check(s.Context(l), !p.Differences && !p.Summed)
	}
	return badUpdate(err)
}

// unrecorded is called once the statement has been checked.
func (v *floats) unrecorded() [len(model.Comparable)]string {
	s, _ := model.ParseStatement(v.statement)
	return s.Unrecorded(v.layout)
}

func (v *floats) mayFitAnotherShape() bool {
	return v.extremes == nil || v.unread == nil && v.extremes.AreFinite()
}

func (v *floats) encrypt(e *ckks.Encryptor, dst []byte, first, count int) error {
	return v.reread(dst, first, count, e.Encrypt)
}

func (v *floats) norm() (float64, error) { return model.Norm(v.source, v.length) }

type integers struct {
	reading[int64]
	values []int64
}

func integersOf(values []int64) *integers {
	return &integers{reading[int64]{source: model.Slice[int64](values), length: len(values)}, values}
}

func (v *integers) check(l model.Layout, bound float64, p plan.Plan) error {
	if err := v.scan(p, func([]int64, int) error { return nil }); err != nil {
		return err
	}
	return badUpdate(l.CheckIntegers(v.values, bound))
}

func (*integers) mayFitAnotherShape() bool { return true }

func (v *integers) encrypt(e *ckks.Encryptor, dst []byte, first, count int) error {
	return v.reread(dst, first, count, e.EncryptIntegers)
}

// badUpdate keeps nil.
func badUpdate(err error) error {
	if err == nil {
		return nil
	}
	return refusal.New(refusal.BadUpdate, "%v", err)
}

// plaintextTag lets a second Submit tell whether it has the same values as an earlier one, given their digest.
// It is a keyed hash, so that someone who reads the state folder cannot test guesses of the values.
func plaintextTag(key *ckks.Key, digest round.Hash) round.Hash {
	mac := hmac.New(sha256.New, key.Marshal())
	mac.Write(digest[:])
	return round.Hash(mac.Sum(nil))
}
