package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// A segment is a file that only grows, by whole records. A record is a header,
// the bytes of the data that do not fill a block, padding to a whole block, and
// then the data's whole blocks, which can so be written from where they lie.
const (
	headerBytes  = 256
	tagBytes     = 26
	maxNameBytes = headerBytes - tagBytes - 29
)

var (
	recordMagic = [4]byte{'S', 'S', 'L', '3'}
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
)

// header is the start of a record, big-endian.
type header struct {
	Magic [4]byte
	// Segment is the name of the file. That is random, and nobody outside the node
	// hears of a segment that is still written to, so no data can pass for a header.
	Segment [tagBytes]byte
	// Sequence rises through a pack. Of two records with one name, the later counts.
	Sequence uint64
	Size     int64
	// Replaces says that an earlier record may have the same name. Only then is there a
	// DataCRC, since a torn record must not hide a sound one. Otherwise it is like a
	// rotten one, which its reader will notice, and a pass over every piece is saved.
	Replaces bool
	DataCRC  uint32
	Name     [maxNameBytes]byte
	CRC      uint32 // of the fields above
}

func tagOf(segment string) (tag [tagBytes]byte) {
	copy(tag[:], filepath.Base(segment))
	return tag
}

// record is where a record lies.
type record struct {
	path     string
	offset   int64
	size     int64
	sequence uint64
}

func (r record) bodyBytes() int64 { return r.size / blockBytes * blockBytes }

func (r record) headBytes() int64 {
	return (headerBytes + r.size%blockBytes + blockBytes - 1) / blockBytes * blockBytes
}

func (r record) end() int64 { return r.offset + r.headBytes() + r.bodyBytes() }

// headBuffer returns an aligned buffer for a record's head.
func (r record) headBuffer() []byte {
	buf := make([]byte, r.headBytes()+blockBytes)
	return buf[(blockBytes-misalignment(buf))%blockBytes:][:r.headBytes()]
}

// write writes the record and syncs it, and returns whether it got as far as the sync.
func (r record) write(name string, data []byte, replaces bool) (synced bool, err error) {
	h := header{Magic: recordMagic, Segment: tagOf(r.path), Sequence: r.sequence, Size: r.size, Replaces: replaces}
	if replaces {
		h.DataCRC = crc32.Checksum(data, castagnoli)
	}
	copy(h.Name[:], name)
	head := r.headBuffer()
	if _, err := binary.Encode(head, binary.BigEndian, &h); err != nil {
		return false, err
	}
	binary.BigEndian.PutUint32(head[headerBytes-4:], crc32.Checksum(head[:headerBytes-4], castagnoli))
	copy(head[headerBytes:], data[r.bodyBytes():])

	// The file is opened each time, so a segment that was deleted takes no record.
	f, err := os.OpenFile(r.path, os.O_WRONLY, 0)
	if err != nil {
		return false, err
	}
	defer f.Close()
	if err := r.transfer(f, head, data, unix.Pwritev); err != nil {
		return false, err
	}
	return true, f.Sync()
}

func (r record) read(buf []byte) ([]byte, error) {
	f, err := os.Open(r.path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if int64(cap(buf)) < r.size {
		buf = make([]byte, r.size)
	}
	head, data := r.headBuffer(), buf[:r.size]
	if err := r.transfer(f, head, data, unix.Preadv); err != nil {
		return nil, err
	}
	copy(data[r.bodyBytes():], head[headerBytes:])
	return data, nil
}

// transfer moves the record's head and the whole blocks of data in one call,
// around the page cache if it can.
func (r record) transfer(f *os.File, head, data []byte, call func(int, [][]byte, int64) (int, error)) error {
	direct := (r.bodyBytes() == 0 || misalignment(data) == 0) && setDirect(f, true) == nil
	for {
		n, err := call(int(f.Fd()), [][]byte{head, data[:r.bodyBytes()]}, r.offset)
		switch {
		case errors.Is(err, syscall.EINTR):
		case errors.Is(err, syscall.EINVAL) && direct:
			direct = false
			if err := setDirect(f, false); err != nil {
				return err
			}
		case err == nil && int64(n) != r.end()-r.offset:
			return io.ErrUnexpectedEOF
		default:
			return err
		}
	}
}

// readHeader returns the header at offset, if there is a sound one.
func readHeader(f *os.File, offset int64) (h header, ok bool, err error) {
	raw := make([]byte, headerBytes)
	if _, err := f.ReadAt(raw, offset); err == io.EOF {
		return h, false, nil
	} else if err != nil {
		return h, false, err
	}
	_, err = binary.Decode(raw, binary.BigEndian, &h)
	return h, err == nil && h.Magic == recordMagic && h.Segment == tagOf(f.Name()) &&
		h.CRC == crc32.Checksum(raw[:headerBytes-4], castagnoli), nil
}

// scan calls found for each record of a segment. A header that is rotten or
// unreadable costs only its own record: the next one begins on some later block.
// A failed read is returned at the end, so that the caller can scan again later.
func scan(path string, found func(name string, r record)) (unreadable error) {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	// A process that was killed may have written a record and not synced it.
	info, err := f.Stat()
	if err = errors.Join(err, f.Sync()); err != nil {
		return err
	}
	for offset := int64(0); offset < info.Size(); {
		h, ok, err := readHeader(f, offset)
		unreadable = cmp.Or(unreadable, err)
		if !ok || h.Size < 0 || h.Size > info.Size() {
			offset += blockBytes
			continue
		}
		r := record{path, offset, h.Size, h.Sequence}
		// A record is written only once the one before is durable, so only the
		// last can be torn. It must not hide an earlier record of its name.
		if offset = r.end(); offset >= info.Size() {
			if offset > info.Size() {
				return unreadable
			}
			if data, err := r.read(nil); err != nil || h.Replaces && crc32.Checksum(data, castagnoli) != h.DataCRC {
				return cmp.Or(unreadable, err)
			}
		}
		found(string(bytes.TrimRight(h.Name[:], "\x00")), r)
	}
	return unreadable
}
