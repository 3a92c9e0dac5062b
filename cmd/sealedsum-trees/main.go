// Command sealedsum-trees serves package grow to one call of Python's sealedsum.trees.train, which starts it.
// It reads requests until its standard input ends, and opens no file and no connection.
//
// A request or an answer is a list of arrays: their number and the bytes of each, as uint64, and then their
// contents. Both programs come in one wheel and run on one machine, so the arrays are as they lie in memory.
// python/src/sealedsum/trees/_kernel.py is the other side.
package main

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"unsafe"

	"github.com/sealedsum/sealedsum/internal/bank/grow"
)

// The first array of a request has one of these, the number of a table or a descent, and one more number.
const (
	load = iota
	begin
	descend
	histograms
	splits
)

type server struct {
	tables   map[int64]*grow.Table
	descents map[int64]*grow.Descent
}

func main() {
	if len(os.Args) > 1 {
		fmt.Fprintln(os.Stderr, "sealedsum-trees is a part of the Python package: call sealedsum.trees.train")
		os.Exit(2)
	}
	s := server{map[int64]*grow.Table{}, map[int64]*grow.Descent{}}
	in, out := bufio.NewReader(os.Stdin), bufio.NewWriter(os.Stdout)
	for {
		request, err := read(in)
		if err == nil {
			err = write(out, s.answer(request))
		}
		if errors.Is(err, io.EOF) {
			return
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "sealedsum-trees:", err)
			os.Exit(1)
		}
	}
}

func (s server) answer(request [][]byte) [][]byte {
	head, arrays := as[int64](request[0]), request[1:]
	switch id, number := head[1], head[2]; head[0] {
	case load:
		threads := cmp.Or(int(number), runtime.GOMAXPROCS(0))
		s.tables[id] = &grow.Table{Slots: as[int32](arrays[0]), Bins: as[uint16](arrays[1]), Threads: threads}
	case begin:
		s.descents[id] = s.tables[number].Begin(as[grow.Gradient](arrays[0]))
	case descend:
		s.descents[id].Descend(as[grow.Node](arrays[0]), arrays[1])
		return [][]byte{as[byte](s.descents[id].Places)}
	case histograms:
		return [][]byte{as[byte](s.descents[id].Histograms(int(number), as[int32](arrays[0]), as[int32](arrays[1])))}
	case splits:
		search := grow.Search{Rules: as[grow.Rules](arrays[0])[0], Columns: as[grow.Column](arrays[1])}
		return bestSplits(&search, as[grow.Leaf](arrays[2]), as[grow.Total](arrays[3]), arrays[4])
	}
	return nil
}

// bestSplits returns a split for each node, and the turns of those that have a gain.
func bestSplits(search *grow.Search, leaves []grow.Leaf, totals []grow.Total, allowed []byte) [][]byte {
	found, width := make([]grow.Split, len(leaves)), len(totals)/len(leaves)
	var all, turns []byte
	for i, leaf := range leaves {
		found[i], turns = search.Best(totals[i*width:][:width], leaf, allowed[i*len(search.Columns):])
		all = append(all, turns...)
	}
	return [][]byte{as[byte](found), all}
}

func read(in io.Reader) ([][]byte, error) {
	var count uint64
	if err := binary.Read(in, binary.NativeEndian, &count); err != nil {
		return nil, err
	}
	sizes, arrays := make([]uint64, count), make([][]byte, count)
	if err := binary.Read(in, binary.NativeEndian, sizes); err != nil {
		return nil, err
	}
	for i, size := range sizes {
		arrays[i] = as[byte](make([]uint64, (size+7)/8))[:size] // aligned for any type
		if _, err := io.ReadFull(in, arrays[i]); err != nil {
			return nil, err
		}
	}
	return arrays, nil
}

func write(out *bufio.Writer, arrays [][]byte) error {
	head := []uint64{uint64(len(arrays))}
	for _, array := range arrays {
		head = append(head, uint64(len(array)))
	}
	for _, array := range append([][]byte{as[byte](head)}, arrays...) {
		_, _ = out.Write(array) // Flush returns its error.
	}
	return out.Flush()
}

// as gives the same memory another type. Neither type may have pointers or padding.
func as[To, From any](array []From) []To {
	var from From
	var to To
	count := uintptr(len(array)) * unsafe.Sizeof(from) / unsafe.Sizeof(to)
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(&array[0])), count)
}
