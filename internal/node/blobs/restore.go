package blobs

import (
	"errors"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Backup is a source of published rounds that have been checked.
type Backup interface {
	// Manifests calls use with each round's manifest.
	Manifests(use func(n round.Number, manifest []byte) error) error
	// Shard returns the two files of a shard, or nil if the cluster had lost that round's results.
	Shard(n round.Number, shard int) (aggregate, sum []byte, err error)
	// Consents returns the banks' signatures of a round, as far as the backup has them.
	Consents(n round.Number) (record.Consents, error)
}

// Restore puts a node's part of a backup on its disk, before its first start.
func Restore(disk Disk, name round.NodeName, g policy.Genesis, backup Backup) error {
	put := func(f File, data []byte) error { return disk.Put(f.name(), f.encode(data)) }
	for _, r := range g.Past.Rounds {
		signatures, err := backup.Consents(r.Number)
		if err == nil {
			err = put(consentsFile(round.GroupID{Round: r.Number}), signatures.Bytes()) // a restored round has one group
		}
		if err != nil {
			return err
		}
		for _, index := range r.ShardsOf(name) {
			id, want := Shard{r.Number, index}, r.Results[index]
			aggregate, sum, err := backup.Shard(r.Number, index)
			if err == nil && sum != nil {
				err = errors.Join(put(id.Result(want.Aggregate), aggregate), put(id.Result(want.Sum), sum))
			}
			if err != nil {
				return err
			}
		}
	}
	head := round.Head{Nodes: g.Nodes}
	return backup.Manifests(func(n round.Number, data []byte) error {
		if !slices.Contains(place.Archivists(&head, n)[:round.Replicas], name) {
			return nil
		}
		return put(manifestFile(n), data)
	})
}
