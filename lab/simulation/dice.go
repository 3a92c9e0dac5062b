package simulation

import (
	"encoding/binary"
	"hash/fnv"
	"math/rand/v2"
	"time"
)

// dice decide all that is random about one operation or one actor.
type dice struct{ *rand.Rand }

// dice returns the dice of whatever the words name, at this instant.
func (w *world) dice(words ...string) dice {
	h := fnv.New64a()
	for _, word := range words {
		h.Write([]byte(word))
	}
	return newDice(w.Seed, h.Sum64()+uint64(time.Since(w.began)))
}

func newDice(seed, stream uint64) dice {
	// Multiplying by an odd constant moves neighbouring seeds far apart.
	return dice{rand.New(rand.NewPCG(seed*0x9e3779b97f4a7c15, stream))}
}

func (d dice) chance(p float64) bool { return d.Float64() < p }

// upTo returns a positive duration. It is rarely the same twice.
func (d dice) upTo(limit time.Duration) time.Duration {
	return 1 + time.Duration(d.Int64N(int64(limit)))
}

func (d dice) bytes(n int) []byte {
	var b []byte
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, d.Uint64())
	}
	return b[:n]
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// mishap reports whether one operation goes wrong.
func (w *world) mishap(d dice) bool { return d.chance(w.MishapRate) && w.stormy }

// latency is the time of one leg of an operation.
func (w *world) latency(d dice) time.Duration {
	if w.mishap(d) {
		return w.delay(d.upTo(pick(d, 200*time.Millisecond, time.Second, 6*time.Second)))
	}
	return d.upTo(w.Latency)
}

// delay notes that a fault holds an operation up, so that the cluster does not
// count as healed before it is over.
func (w *world) delay(length time.Duration) time.Duration {
	w.extend(&w.healedAt, length)
	return length
}
