package migrate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const oldMagic, newMagic = "SSM4", "SSM5"

var errManifest = errors.New("it is damaged, or is no manifest of commit 3bbdef7")

// oldManifest has the sections that are still written in the same way, and the list of banks, which is not.
type oldManifest struct {
	*record.Manifest
	hash round.Hash
	list []byte
}

// A section comes after its length.
const lengthBytes = 4

// sections cuts up an old manifest: its statement, results, vouchers, banks and, if it is full, details.
// Each keeps its length in front.
func sections(encoded []byte) (all [][]byte, err error) {
	rest, isOld := bytes.CutPrefix(encoded, []byte(oldMagic))
	for isOld && len(rest) >= lengthBytes {
		size := lengthBytes + uint64(binary.BigEndian.Uint32(rest))
		if size > uint64(len(rest)) {
			break
		}
		all, rest = append(all, rest[:size]), rest[size:]
	}
	if len(rest) > 0 || len(all) < 4 {
		return nil, errManifest
	}
	return all, nil
}

func join(magic string, sections [][]byte) []byte {
	return append([]byte(magic), slices.Concat(sections...)...)
}

func parseManifest(encoded []byte) (*oldManifest, error) {
	all, err := sections(encoded)
	if err != nil {
		return nil, err
	}
	bare, err := record.ParseManifest(join(newMagic, all[:3]))
	if err != nil {
		return nil, err
	}
	list := all[3][lengthBytes:]
	if round.HashOf(list) != bare.List {
		return nil, errManifest
	}
	return &oldManifest{bare, round.HashOf(join(oldMagic, all[:2])), list}, nil
}

// convert returns the manifest as a bank gets it today, but with no vouchers.
func (old *oldManifest) convert(r renaming) (*record.Manifest, error) {
	// Each bank's name, weight and nonce lay together. Now come all the names, all the weights and all the nonces.
	var names, weights, nonces []byte
	rest := old.list
	for range old.BankCount {
		if len(rest) < 2 {
			return nil, errManifest
		}
		name := min(2+int(rest[1]), len(rest))
		_, size := binary.Uvarint(rest[name:])
		weight := name + size
		end := weight + len(round.Nonce{})
		if size <= 0 || end > len(rest) {
			return nil, errManifest
		}
		names, weights = append(names, rest[:name]...), append(weights, rest[name:weight]...)
		nonces, rest = append(nonces, rest[weight:end]...), rest[end:]
	}
	list := slices.Concat(names, weights, nonces, rest) // The rest is any key holders' sums, which still hold.

	m := *old.Manifest
	m.List, m.Vouchers, m.Shortcuts = round.HashOf(list), nil, slices.Clone(m.Shortcuts)
	for _, hash := range []*round.Hash{&m.Federation, &m.PreviousManifest, &m.Orders.Hash, &m.Notices} {
		*hash = r.of(*hash)
	}
	for i, link := range m.Shortcuts {
		m.Shortcuts[i].Manifest = r.of(link.Manifest)
	}
	return record.ParseManifest(append(binary.BigEndian.AppendUint32(m.Bytes(), uint32(len(list))), list...))
}
