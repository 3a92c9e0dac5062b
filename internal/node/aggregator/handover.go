package aggregator

import (
	"context"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Holding says what this node has whole, so that another can be let go.
func (n *Node) Holding() (round.Holding, error) {
	state, err := n.view()
	if err != nil {
		return round.Holding{}, err
	}
	h := round.Holding{Incarnation: n.incarnation.Load(), Shards: map[round.Number][]int{}, Receipts: map[round.Number]int{}}
	for _, r := range state.SortedRounds() {
		h.Receipts[r.Number] = state.Receipts[r.Number].Len()
		for _, index := range r.ShardsOf(n.name) {
			if unread, behind := n.shard(shardID{r.Number, index}).unread(state); !behind && len(unread) == 0 {
				h.Shards[r.Number] = append(h.Shards[r.Number], index)
			}
		}
	}
	if damaged := n.damagedManifests(state); len(damaged) > 0 {
		h.Unreadable = damaged[0]
		return h, nil // the node that is to go may have the last sound copy
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	h.ArchivedAmong, h.RereadFor = n.wholeAmid, min(n.rereadFor, state.LastDrain())
	return h, nil
}

// reread verifies the files of the rounds that a draining node had a part in,
// since that node may have the last copy of one that has rotted here. While the
// drain lasts, it goes back for those that come later or could not be replaced.
func (n *Node) reread(ctx context.Context) {
	for ctx.Err() == nil {
		state, _ := n.Ledger.State()
		if state.LastDrain() == 0 {
			n.awaitHead(ctx, state, time.Minute)
			continue
		}
		for _, s := range n.sortedShards() {
			now, _ := n.Ledger.State()
			n.rereadShard(ctx, now, s)
		}
		n.awaitHead(ctx, state, lackingPause)
	}
}

func (n *Node) rereadShard(ctx context.Context, state *round.State, s *shard) {
	isDraining := func(name round.NodeName) bool { node, _ := state.Node(name); return node.Draining }
	if r := state.Rounds[s.round]; r == nil || !slices.ContainsFunc(r.Former, isDraining) {
		return
	}
	files, behind := s.unread(state)
	if behind {
		return // its replica is still fetching
	}
	var buf []byte
	for _, f := range files {
		var sound bool
		if buf, sound = n.verify(ctx, f, buf); !sound || ctx.Err() != nil {
			return
		}
		n.noteRead(f, state.LastDrain())
	}
}

// unread lists what the shard must have, and has not found sound since the last
// drain began: its result, and until that is published its receipted pieces.
func (s *shard) unread(state *round.State) (files []file, behind bool) {
	r, drain := state.Rounds[s.round], state.LastDrain()
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.IsPublished() {
		files = s.resultFiles(r.Results[s.index])
	} else {
		if s.result != nil {
			files = s.resultFiles(*s.result)
		}
		for _, receipt := range state.Receipts[s.round].All() {
			files = append(files, s.piece(receipt.Pieces[s.index]))
		}
	}
	return slices.DeleteFunc(files, func(f file) bool { return s.readFor[f] >= drain }), s.behind
}

// noteRead records that a file was found sound since an order to drain. With 0
// it takes that back.
func (n *Node) noteRead(f file, drain uint64) {
	n.mu.Lock()
	s := n.shards[f.shardID]
	n.mu.Unlock()
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if drain == 0 {
		delete(s.readFor, f)
	} else {
		s.readFor[f] = drain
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
