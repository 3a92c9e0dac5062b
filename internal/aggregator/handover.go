package aggregator

import (
	"context"
	"slices"

	"github.com/sealedsum/sealedsum/internal/round"
)

// Holding says what this node has whole, so that another can be let go.
func (n *Node) Holding() (round.Holding, error) {
	state, err := n.view()
	if err != nil {
		return round.Holding{}, err
	}
	h := round.Holding{Incarnation: n.incarnation.Load(), Shards: map[round.Number][]int{}}
	for _, r := range state.SortedRounds() {
		for _, index := range r.ShardsOf(n.name) {
			s := n.shard(shardID{r.Number, index})
			s.mu.Lock()
			if !s.behind && len(s.rotten) == 0 {
				h.Shards[r.Number] = append(h.Shards[r.Number], index)
			}
			s.mu.Unlock()
		}
	}
	if damaged := n.damagedManifests(state); len(damaged) > 0 {
		h.Unreadable = damaged[0]
		return h, nil // the node that is to go may have the last sound copy
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	h.ArchivedAmong, h.RereadFor = n.wholeAmid, n.rereadFor
	return h, nil
}

// rereadResults verifies every result that this node holds.
func (n *Node) rereadResults(ctx context.Context) {
	var buf []byte
	for _, s := range n.sortedShards() {
		for _, f := range s.files() {
			if f.kind == results && ctx.Err() == nil {
				buf = n.verify(ctx, s, f, buf)
			}
		}
	}
}

// Backup is a source of published rounds that have been checked.
type Backup interface {
	// Manifests calls use with each round's manifest.
	Manifests(use func(n round.Number, manifest []byte) error) error
	// Shard returns the two files of a shard.
	Shard(n round.Number, shard int) (aggregate, sum []byte, err error)
}

// Restore puts a node's share of a backup on its disk, before its first start.
func Restore(disk Disk, name round.NodeName, g round.Genesis, backup Backup) error {
	for _, r := range g.Past.Rounds {
		for _, index := range r.ShardsOf(name) {
			aggregate, sum, err := backup.Shard(r.Number, index)
			for i, f := range (shardID{r.Number, index}).resultFiles(r.Results[index]) {
				if err == nil {
					err = disk.Put(f.name(), [][]byte{aggregate, sum}[i])
				}
			}
			if err != nil {
				return err
			}
		}
	}
	head := round.Head{Nodes: g.Nodes}
	return backup.Manifests(func(n round.Number, manifest []byte) error {
		if !slices.Contains(head.Archivists(n)[:round.Replicas], name) {
			return nil
		}
		return disk.Put(bundle{n, n}.name(), appendRecord(nil, n, manifest))
	})
}
