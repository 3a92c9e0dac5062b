package aggregator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const (
	fetchTimeout = 30 * time.Second
	hungMemory   = 5 * time.Minute
	mendPatience = 250 * time.Millisecond
	sweepEvery   = 10 * time.Second
	// The scrub reads about 20 MB/s, and rests between passes.
	scrubBytesPerSecond = 20e6
	scrubRest           = 10 * time.Second
	// scrubYield slows it down while pieces come in faster than it reads.
	scrubYield = 10
)

// file is a piece or a result. Either is named by its hash, and is checked
// against it whenever it is read.
type file struct {
	shardID
	kind string
	hash round.Hash
}

// PiecesFolder holds a round's pieces. It is never listed, and is removed as a whole.
const PiecesFolder = "pieces"

const (
	pieces  = PiecesFolder
	results = "results"
)

func roundDir(n round.Number) string { return fmt.Sprintf("rounds/%d", n) }

func (f file) dir() string  { return fmt.Sprintf("%s/%s/%d", roundDir(f.round), f.kind, f.index) }
func (f file) name() string { return f.dir() + "/" + f.hash.String() }

func (id shardID) resultFiles(r round.Result) []file {
	return []file{{id, results, r.Aggregate}, {id, results, r.Sum}}
}

// put writes durably, and remembers whether the disk works.
func (n *Node) put(name string, data []byte) error {
	err := n.Disk.Put(name, data)
	n.noteWrite(err, len(data))
	n.doubt(name, err != nil)
	if err != nil {
		return refusal.New(refusal.Unavailable, "%s cannot write (%v); try another replica", n.name, err)
	}
	return nil
}

func (n *Node) noteWrite(err error, size int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err != nil && n.diskError == nil {
		n.Log.Error("cannot write", "error", err)
	}
	n.diskError, n.diskProbe = err, size
}

// doubt records whether the last write of a file failed. Such a file may be
// there to list and to read, and yet not outlast a power cut.
func (n *Node) doubt(name string, failed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if failed {
		n.doubted[name] = true
	} else {
		delete(n.doubted, name)
	}
}

func (n *Node) isDoubted(name string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.doubted[name]
}

// remove deletes a folder.
func (n *Node) remove(dir string) error {
	n.mu.Lock()
	maps.DeleteFunc(n.doubted, func(name string, _ bool) bool { return strings.HasPrefix(name, dir+"/") })
	n.mu.Unlock()
	return n.Disk.Remove(dir)
}

// load reads a file from this node's disk.
func (n *Node) load(f file, buf []byte) ([]byte, error) {
	data, err := n.Disk.Get(f.name(), buf)
	if err == nil && round.HashOf(data) != f.hash {
		err = errors.New("its bytes do not match its hash")
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Log.Warn("damaged file", "file", f.name(), "error", err)
	}
	if err != nil {
		n.noteRead(f, 0)
	}
	return data, err
}

// File gives another node a piece or a result that this one holds.
func (n *Node) File(number round.Number, shard int, hash round.Hash) ([]byte, error) {
	for _, kind := range []string{pieces, results} {
		if data, err := n.load(file{shardID{number, shard}, kind, hash}, nil); err == nil {
			return data, nil
		}
	}
	return nil, refusal.New(refusal.NotHeld, "%s does not hold %s", n.name, hash)
}

// fetch gets a file from another replica, present or former. It does not store it.
func (n *Node) fetch(ctx context.Context, f file) ([]byte, error) {
	select {
	case n.fetches <- struct{}{}:
		defer func() { <-n.fetches }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	state, _ := n.Ledger.State()
	r := state.Rounds[f.round]
	if r == nil {
		return nil, fmt.Errorf("round %d is gone", f.round)
	}
	// The hash decides whom to ask first, which shares the work evenly.
	replicas := slices.DeleteFunc(slices.Clone(r.Placement[f.index][:]), func(name round.NodeName) bool { return name == n.name })
	if f.hash[0]%2 == 1 {
		slices.Reverse(replicas)
	}
	for _, name := range n.promptFirst(state, append(replicas, r.Former...)) {
		peer, known := state.Node(name)
		if !known || name == n.name {
			continue
		}
		data, err := n.fetchFrom(ctx, peer, f)
		if err == nil && round.HashOf(data) == f.hash {
			n.repairs.Add(1)
			return data, nil
		}
	}
	return nil, fmt.Errorf("no node that answers holds %s", f.name())
}

func (n *Node) fetchFrom(ctx context.Context, peer round.Node, f file) ([]byte, error) {
	peerCtx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	data, err := n.Peers.File(peerCtx, peer, f.round, f.index, f.hash)
	if peerCtx.Err() != nil && ctx.Err() == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.hungAt[peer.Name] = time.Now()
	}
	return data, err
}

// promptFirst puts last the nodes that may take the whole timeout: those that are
// down, and those that lately did. A disk may hang only for reads, or not for long.
func (n *Node) promptFirst(state *round.State, names []round.NodeName) []round.NodeName {
	n.mu.Lock()
	defer n.mu.Unlock()
	var prompt, tardy []round.NodeName
	for _, name := range names {
		if peer, _ := state.Node(name); peer.Down || time.Since(n.hungAt[name]) < hungMemory {
			tardy = append(tardy, name)
		} else {
			prompt = append(prompt, name)
		}
	}
	return append(prompt, tardy...)
}

// find returns a file from the disk or else from a peer, and whether the disk
// needs it written.
func (n *Node) find(ctx context.Context, f file, buf []byte) (data []byte, mend bool, err error) {
	if data, err = n.load(f, buf); err == nil {
		return data, n.isDoubted(f.name()), nil
	}
	data, err = n.fetch(ctx, f)
	return data, err == nil, err
}

// obtain finds a file for a reader, and mends the disk. A disk that fails, is
// busy or hangs costs the reader no more than mendPatience.
func (n *Node) obtain(ctx context.Context, f file) ([]byte, error) {
	data, mend, err := n.find(ctx, f, nil)
	if mend {
		select {
		case <-n.building.DoChan("mend "+f.name(), func() (any, error) { return nil, n.put(f.name(), data) }):
		case <-time.After(mendPatience):
		}
	}
	return data, err
}

// sweep deletes what nothing can need: the pieces of retired rounds, and
// everything of rounds that have expired or were abandoned. A node deletes
// nothing because it was replaced, so it can always feed its successor.
func (n *Node) sweep(ctx context.Context) {
	for ctx.Err() == nil {
		state, _ := n.Ledger.State()
		names, err := n.Disk.List("rounds")
		for _, name := range names {
			parsed, _ := strconv.ParseUint(name, 10, 64)
			number := round.Number(parsed)
			switch r := state.Rounds[number]; {
			case r == nil && number <= state.Newest:
				err = errors.Join(err, n.remove(roundDir(number)))
			case r != nil && r.Phase == round.Retired:
				err = errors.Join(err, n.remove(roundDir(number)+"/"+pieces))
			}
		}
		if err != nil {
			n.Log.Warn("cannot delete old files", "error", err)
		}
		n.awaitHead(ctx, state, sweepEvery)
	}
}

// scrub reads everything that the node is meant to hold, slowly and for ever,
// and replaces what has rotted.
func (n *Node) scrub(ctx context.Context) {
	var buf []byte
	for clock.Sleep(ctx, scrubRest); ctx.Err() == nil; clock.Sleep(ctx, scrubRest) {
		for _, s := range n.sortedShards() {
			for _, f := range s.files() {
				state, _ := n.Ledger.State()
				if r := state.Rounds[f.round]; ctx.Err() != nil || r == nil || (f.kind == pieces && r.IsPublished()) {
					continue
				}
				data, _ := n.verify(ctx, f, buf) // the next pass tries again
				if cap(data) > cap(buf) {
					buf = data
				}
				n.scrubPause(ctx, len(data))
			}
		}
		n.scrubArchive(ctx)
	}
}

// verify reads a file, replaces it if it has rotted, and reports whether it is sound now.
func (n *Node) verify(ctx context.Context, f file, buf []byte) (data []byte, sound bool) {
	data, mend, err := n.find(ctx, f, buf)
	if mend {
		err = n.put(f.name(), data)
	}
	if err != nil {
		n.Log.Error("cannot repair a file", "error", err)
	}
	return data, err == nil
}

func (n *Node) scrubPause(ctx context.Context, bytesRead int) {
	pause, before := time.Duration(float64(bytesRead)/scrubBytesPerSecond*float64(time.Second)), n.ingestBytes.Load()
	if clock.Sleep(ctx, pause); n.ingestBytes.Load()-before > int64(bytesRead) {
		clock.Sleep(ctx, scrubYield*pause)
	}
}
