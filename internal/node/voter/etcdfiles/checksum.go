package etcdfiles

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
)

// ErrDamaged marks bytes that were read and are wrong. Any other error means
// that they could not be read, and says nothing about what the disk holds.
var ErrDamaged = recovery.ErrDamaged

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// headerKey is where the header is kept in the database's meta bucket.
var headerKey = []byte("sealedsum-header")

// Header describes a database completely. It is written in the same bbolt
// transaction as the records that it counts, so a database that disagrees with
// its header is damaged. etcd's own notes of the position, the members and
// the alarms have no checksum, so they are never read back.
type Header struct {
	recovery.Membership                   // as of the last entry that could have changed a record
	Removed             []uint64          `json:",omitempty"` // the most recently removed members
	Alarms              [][]byte          `json:",omitempty"`
	Version             string            `json:",omitempty"` // the etcd version that the cluster runs at
	Seals               []string          `json:",omitempty"` // see SealKey
	Sealed              *SealedState      `json:",omitempty"`
	Takings             map[uint64]Taking `json:",omitempty"` // the last for each member
	Compacted           int64
	Records             digest
}

// digest changes if a record is lost, or if an old one comes back.
type digest struct{ Count, Sum uint64 }

func (d *digest) add(checksum uint32)    { d.Count, d.Sum = d.Count+1, d.Sum+uint64(checksum) }
func (d *digest) remove(checksum uint32) { d.Count, d.Sum = d.Count-1, d.Sum-uint64(checksum) }

// withMembers returns the header with other members, and remembers those that left.
func (h Header) withMembers(next recovery.Members) Header {
	const remembered = 16
	for _, old := range h.Members {
		if next.Index(old.ID) < 0 {
			h.Removed = append([]uint64{old.ID}, h.Removed[:min(len(h.Removed), remembered-1)]...)
		}
	}
	h.Membership = h.With(next)
	return h
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A record's checksum follows it as protobuf field 15, which etcd does not use,
// so etcd can still parse the record. It covers the bbolt key too, which holds
// the revision and says whether the record is a deletion.
const (
	checksumTag  = 15<<3 | 5
	checksumSize = 5
)

func recordChecksum(key, record []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, record)
}

func appendChecksum(key, record []byte) (stored []byte, checksum uint32) {
	checksum = recordChecksum(key, record)
	return binary.LittleEndian.AppendUint32(append(record[:len(record):len(record)], checksumTag), checksum), checksum
}

// checkRecord returns a stored record without its checksum.
func checkRecord(key, stored []byte) (record []byte, checksum uint32, err error) {
	if n := len(stored) - checksumSize; n >= 0 && stored[n] == checksumTag {
		checksum = recordChecksum(key, stored[:n])
		if checksum == binary.LittleEndian.Uint32(stored[n+1:]) {
			return stored[:n], checksum, nil
		}
	}
	return nil, 0, damaged("a record fails its checksum")
}

// encodeChecked returns a record, which is one line.
func encodeChecked(value any) []byte {
	data, err := durable.EncodeRecord(value)
	if err != nil {
		panic(err) // only plain data is ever passed
	}
	return data
}

func decodeChecked(what string, line []byte, value any) error {
	if !durable.DecodeRecord(line, value) {
		return damaged("%s fails its checksum", what)
	}
	return nil
}
