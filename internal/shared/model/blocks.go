package model

import (
	"iter"
	"sort"
)

const (
	// leastBlock is the fewest values in a block, unless its tensor ends first.
	leastBlock = 512
	// vectorRow is the length that counts as a row in a tensor with fewer than two axes.
	vectorRow = 64
)

// Rows cuts the flat vector into blocks, each of whole rows of one tensor. In a model of differences a bank flags
// the blocks that it has moved. Rows is immutable.
type Rows struct{ tensors []rowsOfTensor }

type rowsOfTensor struct {
	first, end, row, block int
	name                   string
	isSensitive            bool
}

// NewRows returns the rows of a layout. They lie along a tensor's first axis that is longer than 1.
func NewRows(l Layout) *Rows {
	r, first, isCopied := new(Rows), 0, map[string]bool{}
	for _, t := range l {
		isCopied[t.TiedTo] = t.TiedTo != ""
	}
	for _, t := range l.Shared() {
		n, row := t.Parameters(), vectorRow
		if n < 1 {
			continue
		}
		for _, extent := range t.Shape {
			if extent > 1 && extent < n {
				row = n / extent
				break
			}
		}
		block := (leastBlock + row - 1) / row * row
		isSensitive := t.hasFlags() || isCopied[t.Name]
		r.tensors = append(r.tensors, rowsOfTensor{first, first + n, row, block, t.Name, isSensitive})
		first += n
	}
	return r
}

// Parameters is the length of the flat vector.
func (r *Rows) Parameters() int {
	if len(r.tensors) == 0 {
		return 0
	}
	return r.tensors[len(r.tensors)-1].end
}

// Block is as much of a block as lies in a range of the flat vector. It counts from that range's start.
type Block struct {
	From, To   int
	start, row int // start is where the whole block begins, which may be before the range
}

// within returns the tensors that count values from first on touch.
func (r *Rows) within(first, count int) []rowsOfTensor {
	from := sort.Search(len(r.tensors), func(i int) bool { return r.tensors[i].end > first })
	to := sort.Search(len(r.tensors), func(i int) bool { return r.tensors[i].first >= first+count })
	return r.tensors[from:to]
}

// Sensitive names those of them that are taken for a variance, or are tied.
func (r *Rows) Sensitive(first, count int) (names []string) {
	for _, t := range r.within(first, count) {
		if t.isSensitive {
			names = append(names, t.name)
		}
	}
	return names
}

// Blocks yields the blocks of count values from first on.
func (r *Rows) Blocks(first, count int) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		for _, t := range r.within(first, count) {
			start, end := t.first+max(first-t.first, 0)/t.block*t.block-first, min(t.end-first, count)
			for ; start < end; start += t.block {
				if !yield(Block{max(start, 0), min(start+t.block, end), start, t.row}) {
					return
				}
			}
		}
	}
}

// Rows yields where each of the block's rows begins and ends.
func (b Block) Rows(yield func(from, to int) bool) {
	for at := b.From - (b.From-b.start)%b.row; at < b.To; at += b.row {
		if !yield(max(at, b.From), min(at+b.row, b.To)) {
			return
		}
	}
}

// MostBlocks is the most blocks that any run of count values touches.
func (r *Rows) MostBlocks(count int) int {
	return r.mostParts(count, func(t rowsOfTensor) int { return t.block })
}

// MostRows is the most rows that any run of count values touches, if each [Rows.Sensitive] tensor adds so many.
func (r *Rows) MostRows(count, forSensitive int) int {
	wholeIfSensitive := func(t rowsOfTensor) int {
		if t.isSensitive {
			return t.end - t.first
		}
		return 0
	}
	rows := r.mostParts(count, func(t rowsOfTensor) int { return t.row })
	return rows + forSensitive*r.mostParts(count, wholeIfSensitive)
}

// mostParts cuts each tensor into parts of some size, or passes over it if that is 0.
func (r *Rows) mostParts(count int, sizeIn func(rowsOfTensor) int) (most int) {
	var ends []int // of the parts that a run can touch together with the newest
	at := 0
	for _, t := range r.tensors {
		n, size := t.end-t.first, sizeIn(t)
		if size == 0 {
			at += n
			continue
		}
		// A long tensor's middle has nothing new, so whole parts of it are left out.
		n -= max(n/size-count/size-3, 0) * size
		for ; n > 0; n -= size {
			for len(ends) > 0 && at-ends[0]+2 > count {
				ends = ends[1:]
			}
			at += min(n, size)
			ends = append(ends, at)
			most = max(most, len(ends))
		}
	}
	return most
}
