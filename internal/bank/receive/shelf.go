package receive

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// smallDownload is the size up to which a download is over before it would be worth resuming.
const smallDownload = 1 << 20

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// shelf keeps downloaded ciphertext on disk, so that a download neither waits for decryption nor piles up
// in memory, and so that a later one can resume. It syncs nothing and keeps no list: a shard is there if
// its bytes have the manifest's hash. If the disk takes nothing, the shards wait in memory.
type shelf struct {
	params   *residue.Params
	manifest *record.Manifest
	// dir is "" if nothing goes to disk.
	dir   string
	turns durable.Turns

	mu    sync.Mutex
	files map[api.Part]*os.File
}

// newShelf deletes what downloads of other rounds have left. One that is still running has its files open.
func newShelf(dir string, params *residue.Params, m *record.Manifest) *shelf {
	s := &shelf{params: params, manifest: m, files: map[api.Part]*os.File{}}
	if dir != "" && params.WholeAggregateBytes() > smallDownload && os.MkdirAll(dir, 0o700) == nil {
		s.dir = dir
		s.drop(func(n round.Number) bool { return n != m.Round })
	}
	return s
}

func (s *shelf) drop(isUnwanted func(round.Number) bool) {
	files, _ := notes.List(s.dir, ".bin")
	for name, n := range files {
		if isUnwanted(n) {
			durable.Discard(filepath.Join(s.dir, name))
		}
	}
}

// place returns where a shard belongs. The file may be nil, and then refuses every call.
func (s *shelf) place(part api.Part, shard int) (file *os.File, offset int64, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, wasTried := s.files[part]; !wasTried && s.dir != "" {
		path := filepath.Join(s.dir, fmt.Sprintf("%d-%v.bin", s.manifest.Round, part))
		s.files[part], _ = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	}
	span, each := s.manifest.Span(shard), part.BytesEach(s.params, s.manifest.LowBits)
	return s.files[part], int64(span.First) * int64(each), span.Count * each
}

// A shelved shard returns its bytes, for which it may use room.
type shelved func(room *[]byte) ([]byte, error)

// put does not keep data.
func (s *shelf) put(part api.Part, shard int, data []byte) shelved {
	file, offset, _ := s.place(part, shard)
	if _, err := s.turns.WriteAt(file, data, offset); err != nil {
		data = bytes.Clone(data)
		return func(*[]byte) ([]byte, error) { return data, nil }
	}
	return onDisk(file, offset, data)
}

// find returns what an earlier download left of a shard, or nil.
func (s *shelf) find(room *[]byte, part api.Part, shard int) shelved {
	file, offset, size := s.place(part, shard)
	if info, err := file.Stat(); err != nil || info.Size() < offset+int64(size) {
		return nil
	}
	data := resize(room, size)
	if _, err := file.ReadAt(data, offset); err != nil || round.HashOf(data) != part.HashIn(s.manifest.Shards[shard]) {
		return nil
	}
	return onDisk(file, offset, data)
}

func onDisk(file *os.File, offset int64, data []byte) shelved {
	size, checksum := len(data), crc32.Checksum(data, castagnoli)
	return func(room *[]byte) ([]byte, error) {
		again := resize(room, size)
		if _, err := file.ReadAt(again, offset); err != nil || crc32.Checksum(again, castagnoli) != checksum {
			return nil, fmt.Errorf("%s did not give back what was written: check that disk, and try again", file.Name())
		}
		return again, nil
	}
}

// close keeps the shards of a download that was cut short.
func (s *shelf) close(isComplete bool) {
	for _, file := range s.files {
		file.Close()
	}
	if isComplete && s.dir != "" {
		s.drop(func(n round.Number) bool { return n == s.manifest.Round })
	}
}
