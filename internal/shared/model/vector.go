package model

// This file is a flat vector that need not be in memory.

import (
	"context"
	"iter"
	"math"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Source gives any range of a flat vector. It is safe for concurrent use.
type Source[T Value] interface {
	// ReadValues fills dst with the values from position first on.
	ReadValues(dst []T, first int) error
}

// Sink takes the ranges of a flat vector, in any order. Calls for ranges that do not overlap may be concurrent.
type Sink[T Value] interface {
	// WriteValues must not keep values.
	WriteValues(values []T, first int) error
}

// Vector gives back what was last written to it.
type Vector[T Value] interface {
	Source[T]
	Sink[T]
	Close() error
}

// Slice is a Vector in memory.
type Slice[T Value] []T

// ReadValues implements Source.
func (s Slice[T]) ReadValues(dst []T, first int) error {
	copy(dst, s[first:first+len(dst)])
	return nil
}

// WriteValues implements Sink.
func (s Slice[T]) WriteValues(values []T, first int) error {
	copy(s[first:first+len(values)], values)
	return nil
}

// Close does nothing.
func (Slice[T]) Close() error { return nil }

// BlockValues is how many values are worth one read. A block fits a core's cache.
const BlockValues = 1 << 18

// blocks yields the start and the length of each block of a vector.
func blocks(length, each int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for first := 0; first < length && yield(first, min(each, length-first)); first += each {
		}
	}
}

// Scan reads a vector once, on all cores, in blocks of each values. Every block goes to look, whose calls are
// concurrent, and then to inOrder, whose calls are not. Either may be nil. It stops at the first error.
func Scan[T Value](s Source[T], length, each int, look, inOrder func(values []T, first int) error) error {
	g, ctx := errgroup.WithContext(context.Background())
	// Beyond this, the cores would only wait for inOrder.
	buffers := make(chan []T, min(runtime.GOMAXPROCS(0), 8))
	for range cap(buffers) {
		buffers <- nil
	}
	turn := make(chan struct{})
	close(turn)
	for first, count := range blocks(length, each) {
		buf := <-buffers
		if ctx.Err() != nil {
			break
		}
		mine, next := turn, make(chan struct{})
		turn = next
		g.Go(func() error {
			if buf == nil {
				buf = make([]T, count)
			}
			defer func() { buffers <- buf }()
			err := s.ReadValues(buf[:count], first)
			if err == nil && look != nil {
				err = look(buf[:count], first)
			}
			if err != nil || inOrder == nil {
				return err
			}
			select {
			case <-mine:
			case <-ctx.Done():
				return nil
			}
			if err := inOrder(buf[:count], first); err != nil {
				return err
			}
			close(next)
			return nil
		})
	}
	return g.Wait()
}

// Norm returns a vector's L2 norm. It has the same bits however many cores there are.
func Norm(s Source[float32], length int) (float64, error) {
	var squares float64
	err := Scan(s, length, BlockValues, nil, func(values []float32, _ int) error {
		sum := squares
		for _, v := range values {
			sum += float64(v) * float64(v)
		}
		squares = sum
		return nil
	})
	return math.Sqrt(squares), err
}

// section is a Source from some position on.
type section[T Value] struct {
	whole Source[T]
	start int
}

func (s section[T]) ReadValues(dst []T, first int) error {
	return s.whole.ReadValues(dst, s.start+first)
}

// Placed yields each shared tensor, after its position in the flat vector.
func (l Layout) Placed() iter.Seq2[int, Tensor] {
	return func(yield func(int, Tensor) bool) {
		first := 0
		for _, t := range l.Shared() {
			if !yield(first, t) {
				return
			}
			first += t.Parameters()
		}
	}
}

// starts returns the position of each shared tensor, by its name.
func (l Layout) starts() map[string]int {
	starts := make(map[string]int, len(l))
	for first, t := range l.Placed() {
		starts[t.Name] = first
	}
	return starts
}

// Locate returns the tensor that has a position of the flat vector, and the index on each of its axes.
func (l Layout) Locate(position int) (Tensor, []int) {
	for first, t := range l.Placed() {
		if position < first+t.Parameters() {
			return t, t.position(position - first)
		}
	}
	return Tensor{}, nil
}
