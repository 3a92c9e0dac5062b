package record

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// decoder reads big-endian fields. Past the end of its input it yields zeros
// and remembers the failure, so that callers check once, in finish.
type decoder struct {
	rest  []byte
	short bool
}

// take returns n bytes. The caller bounds n, by its type or through count.
func (d *decoder) take(n int) []byte {
	if n > len(d.rest) {
		d.rest, d.short = nil, true
		return make([]byte, n)
	}
	b := d.rest[:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) uint64() uint64   { return binary.BigEndian.Uint64(d.take(8)) }
func (d *decoder) hash() round.Hash { return round.Hash(d.take(len(round.Hash{}))) }

func (d *decoder) fingerprint() residue.Fingerprint {
	return residue.Fingerprint{d.uint64(), d.uint64()}
}

// count reads the length of a list, and believes it only if the input is long
// enough for that many items.
func (d *decoder) count(minItemBytes int) int {
	n := binary.BigEndian.Uint32(d.take(4))
	if uint64(n) > uint64(len(d.rest)/minItemBytes) {
		d.rest, d.short = nil, true
		return 0
	}
	return int(n)
}

func (d *decoder) finish(what string) error {
	if d.short || len(d.rest) > 0 {
		return fmt.Errorf("%s: wrong length", what)
	}
	return nil
}

func appendFingerprint(b []byte, f residue.Fingerprint) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, f[0]), f[1])
}

func (d *decoder) uint32() int { return int(binary.BigEndian.Uint32(d.take(4)) & math.MaxInt32) }

// appendSection writes data after its length, and section reads that.
func appendSection(b, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(data))), data...)
}

func (d *decoder) section() []byte { return d.take(d.count(1)) }

// uvarint accepts only the shortest encoding, so that one value has one hash.
func (d *decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 || n > 1 && d.rest[n-1] == 0 {
		d.rest, d.short = nil, true
		return 0
	}
	d.take(n)
	return v
}
