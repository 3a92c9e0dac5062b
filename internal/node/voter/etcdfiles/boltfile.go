package etcdfiles

import (
	"encoding/binary"
	"errors"
	"hash/fnv"
	"io"
	"os"
)

// boltFile reads a bbolt file that may be damaged. bbolt itself trusts its pages:
// one flipped bit in a page number can send it round a loop until memory runs
// out, at every start. It also maps the file, so it cannot tell a failed read
// from wrong bytes.
type boltFile struct {
	io.ReaderAt
	pageSize, pages, root uint64
}

// The layout of a bbolt file, in bytes.
const (
	pageHeaderSize   = 16 // number (8), flags (2), elements (2), overflow pages (4)
	elementSize      = 16
	bucketHeaderSize = 16 // root page (8), sequence (8)
	metaPageSize     = 80
	branchPageFlag   = 1
	deepestTree      = 32
)

var native = binary.NativeEndian

// openBolt uses the newer of the two meta pages that is intact, as bbolt does.
func openBolt(r io.ReaderAt) (*boltFile, error) {
	f := &boltFile{ReaderAt: r, pageSize: uint64(os.Getpagesize())}
	var newest uint64
	for id := range uint64(2) {
		meta, err := f.read(id, metaPageSize)
		if err != nil {
			return nil, err
		}
		sum := fnv.New64a()
		sum.Write(meta[pageHeaderSize:72])
		if transaction := native.Uint64(meta[64:]); sum.Sum64() == native.Uint64(meta[72:]) && transaction >= newest {
			newest = transaction
			f.pageSize = uint64(native.Uint32(meta[24:]))
			f.root = native.Uint64(meta[32:])
			f.pages = native.Uint64(meta[56:])
		}
	}
	return f, nil
}

func (f *boltFile) read(page, size uint64) ([]byte, error) {
	data := make([]byte, size)
	_, err := f.ReadAt(data, int64(page*f.pageSize))
	if errors.Is(err, io.EOF) {
		return nil, damaged("the database is cut short")
	}
	return data, err
}

// forEach visits the keys of a bucket in the order in which they are stored.
func (f *boltFile) forEach(bucket []byte, visit func(key, value []byte) error) error {
	return f.walk(f.root, 0, func(name, header []byte) error {
		switch {
		case string(name) != string(bucket):
			return nil
		case len(header) < bucketHeaderSize:
			return damaged("a bucket has no header")
		case native.Uint64(header) == 0: // A small bucket's only page follows its header.
			return f.walkElements(header[bucketHeaderSize:], 0, visit)
		}
		return f.walk(native.Uint64(header), 0, visit)
	})
}

func (f *boltFile) walk(id uint64, depth int, visit func(key, value []byte) error) error {
	if id >= f.pages || depth > deepestTree {
		return damaged("a page number leads nowhere")
	}
	page, err := f.read(id, f.pageSize)
	if err != nil {
		return err
	}
	if overflow := uint64(native.Uint32(page[12:])); id+overflow >= f.pages {
		return damaged("a page is longer than the file")
	} else if overflow > 0 {
		page, err = f.read(id, (1+overflow)*f.pageSize)
		if err != nil {
			return err
		}
	}
	return f.walkElements(page, depth, visit)
}

func (f *boltFile) walkElements(page []byte, depth int, visit func(key, value []byte) error) (err error) {
	if len(page) < pageHeaderSize || len(page) < pageHeaderSize+elementSize*int(native.Uint16(page[10:])) {
		return damaged("a page is too short for its elements")
	}
	for i := 0; err == nil && i < int(native.Uint16(page[10:])); i++ {
		element := page[pageHeaderSize+i*elementSize:]
		key := uint64(native.Uint32(element[4:]))
		value := key + uint64(native.Uint32(element[8:]))
		switch end := value + uint64(native.Uint32(element[12:])); {
		case native.Uint16(page[8:]) == branchPageFlag:
			err = f.walk(native.Uint64(element[8:]), depth+1, visit)
		case end > uint64(len(element)):
			err = damaged("an element lies outside its page")
		default:
			err = visit(element[key:value], element[value:end])
		}
	}
	return err
}
