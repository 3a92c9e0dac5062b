// Package grow does the arithmetic of boosted trees for the Python package: it adds a bank's rows into
// histograms, moves them down a tree, and finds the best splits in the federation's totals.
package grow

import "sync"

// leastRowsPerThread keeps a small table from paying for more histograms than it has rows.
const leastRowsPerThread = 1 << 15

// Table is a bank's rows, with each value replaced by its bin.
type Table struct {
	// Slots has each column's number of bins, including a last one for missing values.
	Slots []int32
	// Bins has the rows one after another.
	Bins    []uint16
	Threads int
}

// Gradient is a row's first and second derivative. They are whole numbers, so that their
// sums do not depend on the order of the rows or on the number of threads.
type Gradient struct{ G, H int32 }

// Sum is the total of some gradients, and the number of rows that have one.
type Sum struct{ G, H, Rows int64 }

// Node says where a row goes next. A node whose Left is not a later node of the tree is a leaf.
type Node struct {
	Left, Column int32
	// Turns is where the node's part of the tree's turns begins. That has a byte for
	// each slot of the column: 0 for the left child, and 1 for the node after it.
	Turns int32
}

// Descent is a table's rows on their way down one tree.
type Descent struct {
	table     *Table
	gradients []Gradient
	// Places has each row's node.
	Places []int32
}

// Begin puts every row at the root. The gradients are needed only for histograms.
func (t *Table) Begin(gradients []Gradient) *Descent {
	return &Descent{t, gradients, make([]int32, len(t.Bins)/len(t.Slots))}
}

// Descend moves each row on from its place to a leaf.
func (d *Descent) Descend(nodes []Node, turns []byte) {
	bins, columns := d.table.Bins, len(d.table.Slots)
	d.inParts(func(_, from, to int) {
		for i := from; i < to; i++ {
			at := d.Places[i]
			for n := nodes[at]; n.Left > at && int(n.Left) < len(nodes); n = nodes[at] {
				at = n.Left + int32(turns[int(n.Turns)+int(bins[i*columns+int(n.Column)])])
			}
			d.Places[i] = at
		}
	})
}

// Histograms adds up the gradients in some of a tree's nodes. For each such node, the result
// has the slots of the given columns in order, and then the node's total.
func (d *Descent) Histograms(nodes int, asked, columns []int32) []Sum {
	type column struct{ number, first int32 }
	chosen, width := make([]column, len(columns)), 0
	for i, number := range columns {
		chosen[i] = column{number, int32(width)}
		width += int(d.table.Slots[number])
	}
	width++
	parts, stride := make([][]Sum, d.parts()), len(d.table.Slots)
	d.inParts(func(part, from, to int) {
		parts[part] = make([]Sum, len(asked)*width)
		ofNode := make([][]Sum, nodes)
		for i, node := range asked {
			ofNode[node] = parts[part][i*width:][:width]
		}
		for i := from; i < to; i++ {
			sums, own := ofNode[d.Places[i]], d.gradients[i]
			if sums == nil || own == (Gradient{}) {
				continue
			}
			row, one := d.table.Bins[i*stride:][:stride], Sum{int64(own.G), int64(own.H), 1}
			for _, c := range chosen {
				sums[int(c.first)+int(row[c.number])].add(one)
			}
			sums[width-1].add(one)
		}
	})
	for _, part := range parts[1:] {
		for i, sum := range part {
			parts[0][i].add(sum)
		}
	}
	return parts[0]
}

func (s *Sum) add(more Sum) {
	s.G += more.G
	s.H += more.H
	s.Rows += more.Rows
}

func (d *Descent) parts() int { return max(1, min(d.table.Threads, len(d.Places)/leastRowsPerThread)) }

// inParts shares the rows among the threads.
func (d *Descent) inParts(work func(part, from, to int)) {
	var wg sync.WaitGroup
	parts, rows := d.parts(), len(d.Places)
	for part := 1; part < parts; part++ {
		wg.Go(func() { work(part, part*rows/parts, (part+1)*rows/parts) })
	}
	work(0, 0, rows/parts)
	wg.Wait()
}
