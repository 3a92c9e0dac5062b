package aggregator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// maxBundleBytes bounds what is read to find one old manifest.
const maxBundleBytes = 16 << 20

// bundle is a file of the archive, with the manifests of rounds first to last.
// Each manifest starts in a bundle of its own, and a finished run of rounds is
// merged, so that the number of files hardly grows.
//
// A record is the round and the manifest's length, 8 bytes each, its hash, and
// the manifest. The hash is there because the ledger forgets old ones.
type bundle struct{ first, last round.Number }

const recordHeaderBytes = 8 + 8 + len(round.Hash{})

func archiveDir(number round.Number) string {
	return fmt.Sprintf("manifests/%d", number/round.ArchiveRun)
}

func (b bundle) name() string { return fmt.Sprintf("%s/%d-%d", archiveDir(b.first), b.first, b.last) }

func (b bundle) covers(number round.Number) bool { return b.first <= number && number <= b.last }

func appendRecord(records []byte, number round.Number, manifest []byte) []byte {
	hash := round.HashOf(manifest)
	records = binary.BigEndian.AppendUint64(records, uint64(number))
	records = binary.BigEndian.AppendUint64(records, uint64(len(manifest)))
	return append(append(records, hash[:]...), manifest...)
}

// find returns a round's manifest from the bundle's records, or nil if it is absent
// or damaged. It goes by position, since a rotten number may be that of a neighbour.
func (b bundle) find(records []byte, number round.Number) []byte {
	for at := b.first; len(records) >= recordHeaderBytes; at++ {
		header, rest := records[:recordHeaderBytes], records[recordHeaderBytes:]
		size := binary.BigEndian.Uint64(header[8:])
		if size > uint64(len(rest)) {
			return nil
		}
		if at == number && round.Number(binary.BigEndian.Uint64(header)) == number {
			if hash := round.HashOf(rest[:size]); bytes.Equal(hash[:], header[16:]) {
				return bytes.Clone(rest[:size])
			}
		}
		records = rest[size:]
	}
	return nil
}

// bundles lists the files of the run that a round is in, in order.
func (n *Node) bundles(number round.Number) ([]bundle, error) {
	names, err := n.Disk.List(archiveDir(number))
	var bundles []bundle
	for _, name := range names {
		var b bundle
		if _, err := fmt.Sscanf(name, "%d-%d", &b.first, &b.last); err == nil {
			bundles = append(bundles, b)
		}
	}
	slices.SortFunc(bundles, func(a, b bundle) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last)) })
	return bundles, err
}

// durableBundles leaves out the files whose write failed.
func (n *Node) durableBundles(number round.Number) ([]bundle, error) {
	bundles, err := n.bundles(number)
	return slices.DeleteFunc(bundles, func(b bundle) bool { return n.isDoubted(b.name()) }), err
}

// ArchivedManifest reads a manifest from this node's archive.
func (n *Node) ArchivedManifest(number round.Number) ([]byte, error) {
	bundles, _ := n.bundles(number)
	return n.readManifest(bundles, number)
}

// readManifest looks in some bundles, and notes all the damage that it comes across.
func (n *Node) readManifest(bundles []bundle, number round.Number) ([]byte, error) {
	for _, b := range bundles {
		if !b.covers(number) {
			continue
		}
		records, err := n.Disk.Get(b.name(), nil)
		for other := b.first; err == nil && other <= b.last; other++ {
			elsewhere := slices.ContainsFunc(bundles, func(c bundle) bool { return c != b && c.covers(other) })
			if other != number && !elsewhere && b.find(records, other) == nil {
				n.noteDamage(other, true)
			}
		}
		if manifest := b.find(records, number); manifest != nil {
			n.noteDamage(number, false)
			return manifest, nil
		}
	}
	if slices.ContainsFunc(bundles, func(b bundle) bool { return b.covers(number) }) {
		n.noteDamage(number, true)
	}
	return nil, refusal.New(refusal.NotHeld, "%s does not hold the manifest of round %d", n.name, number)
}

// mergeRun merges the single manifests of a finished run. A crash leaves some
// of them beside their bundle, which does no harm.
func (n *Node) mergeRun(first round.Number) error {
	bundles, err := n.durableBundles(first)
	if err != nil {
		return err
	}
	var records []byte
	var singles []bundle
	for _, b := range bundles {
		// A bundle holds every round in its range, so it stops at any that is missing.
		follows := len(singles) > 0 && b.first == singles[len(singles)-1].last+1
		if len(singles) > 0 && (!follows || len(records) > maxBundleBytes) {
			if err := n.merge(singles, records); err != nil {
				return err
			}
			records, singles = nil, nil
		}
		inBundle := slices.ContainsFunc(bundles, func(other bundle) bool { return other != b && other.covers(b.first) })
		if b.first != b.last || inBundle {
			continue
		}
		if manifest, err := n.ArchivedManifest(b.first); err == nil {
			records, singles = appendRecord(records, b.first, manifest), append(singles, b)
		}
	}
	return n.merge(singles, records)
}

func (n *Node) merge(singles []bundle, records []byte) error {
	if len(singles) < 2 {
		return nil
	}
	err := n.put(bundle{singles[0].first, singles[len(singles)-1].last}.name(), records)
	for i := 0; err == nil && i < len(singles); i++ {
		err = n.Disk.Remove(singles[i].name())
	}
	return err
}
