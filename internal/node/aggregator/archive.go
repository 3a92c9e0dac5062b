package aggregator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const cachedManifests = 4

// Manifest is a published round's manifest, with its bytes and their hash.
type Manifest struct {
	*round.Manifest
	Encoded []byte
	Hash    round.Hash
}

// manifest returns the manifest of a round that s shows as published. Until
// the round retires it follows from the ledger. After that it is in the archive.
func (n *Node) manifest(ctx context.Context, s *round.State, number round.Number) (*Manifest, error) {
	if m := n.cachedManifest(number); m != nil {
		return m, nil
	}
	m, err, _ := n.building.Do(strconv.FormatUint(uint64(number), 10), func() (any, error) {
		m, err := n.findManifest(context.WithoutCancel(ctx), s, number)
		if err == nil {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.manifests = append(n.manifests[max(len(n.manifests)+1-cachedManifests, 0):], m)
		}
		return m, err
	})
	return m.(*Manifest), err
}

func (n *Node) cachedManifest(number round.Number) *Manifest {
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.IndexFunc(n.manifests, func(m *Manifest) bool { return m.Round == number }); i >= 0 {
		return n.manifests[i]
	}
	return nil
}

func (n *Node) findManifest(ctx context.Context, s *round.State, number round.Number) (*Manifest, error) {
	r := s.Rounds[number]
	if r != nil && r.Phase == round.Published {
		return checkManifest(s.ManifestOf(r).Bytes(), number, r)
	}
	for _, name := range slices.Insert(s.Archivists(number), 0, n.name) {
		var data []byte
		var err error
		if peer, _ := s.Node(name); name == n.name {
			data, err = n.ArchivedManifest(number)
		} else {
			peerCtx, cancel := context.WithTimeout(ctx, fetchTimeout)
			data, err = n.Peers.ArchivedManifest(peerCtx, peer, number)
			cancel()
		}
		if err != nil {
			continue
		}
		if m, err := checkManifest(data, number, r); err == nil {
			return m, nil
		}
	}
	return nil, refusal.New(refusal.Unavailable, "no node that answers holds the manifest of round %d; try again", number)
}

// checkManifest compares a manifest with the ledger's record, if there still is one.
func checkManifest(data []byte, number round.Number, r *round.Round) (*Manifest, error) {
	parsed, err := round.ParseManifest(data)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Manifest: parsed, Encoded: data, Hash: round.HashOf(data)}
	if m.Round != number || (r != nil && m.Hash != r.Manifest) {
		return nil, fmt.Errorf("the manifest of round %d is not the one that was published", number)
	}
	return m, nil
}

func (n *Node) archive(ctx context.Context, s *round.State, number round.Number) error {
	m, err := n.manifest(ctx, s, number)
	if err != nil {
		return err
	}
	if err = n.put(bundle{number, number}.name(), appendRecord(nil, number, m.Encoded)); err == nil {
		n.noteDamage(number, false)
	}
	return err
}

// noteDamage records whether this node's copy of a manifest could not be read.
func (n *Node) noteDamage(number round.Number, damaged bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if damaged {
		n.damaged[number] = true
	} else {
		delete(n.damaged, number)
	}
}

// damagedManifests returns those that this node must keep, and knows that it cannot read.
func (n *Node) damagedManifests(s *round.State) []round.Number {
	n.mu.Lock()
	numbers := slices.Sorted(maps.Keys(n.damaged))
	n.mu.Unlock()
	return slices.DeleteFunc(numbers, func(number round.Number) bool { return !n.isArchivist(s, number) })
}

// keepArchive makes this node hold every manifest that it is an archivist of.
// It never deletes one. When a drain begins it reads them all again: the
// node that is to go may have the last copy of what has rotted.
func (n *Node) keepArchive(ctx context.Context) {
	// upTo has, for each run of rounds, the last round known to be complete here.
	upTo := map[round.Number]round.Number{}
	var drain uint64
	for ctx.Err() == nil {
		state, _ := n.Ledger.State()
		owed := n.archiveUnretired(ctx, state)
		if state.LastDrain() > drain {
			drain = state.LastDrain()
			clear(upTo)
		}
		for first := round.Number(0); first <= state.Latest; first += round.ArchiveRun {
			last := min(first+round.ArchiveRun-1, state.Latest)
			if upTo[first] >= last || !n.isArchivist(state, first) {
				continue
			}
			if err := n.archiveRun(ctx, state, max(first, upTo[first]+1), last); err != nil {
				n.Log.Warn("the archive is incomplete", "error", err)
				owed++
			} else {
				upTo[first] = last
			}
		}
		n.mu.Lock()
		if n.owed, n.wholeAmid, n.rereadFor = owed, nil, drain; owed == 0 {
			n.wholeAmid = state.UsableNodes()
		}
		n.mu.Unlock()
		pause := time.Minute
		if owed > 0 {
			pause = lackingPause
		}
		n.awaitHead(ctx, state, pause)
	}
}

func (n *Node) isArchivist(s *round.State, number round.Number) bool {
	ranking := s.Archivists(number)
	return slices.Contains(ranking[:min(round.Replicas, len(ranking))], n.name)
}

// archiveUnretired writes the manifests whose receipts are waiting to be
// deleted. It believes only its own writes: a deletion depends on its report.
func (n *Node) archiveUnretired(ctx context.Context, s *round.State) (owed int) {
	archived := map[round.Number]bool{}
	for _, r := range s.SortedRounds() {
		n.mu.Lock()
		done := n.archived[r.Number]
		n.mu.Unlock()
		if r.Phase != round.Published || !(done || n.isArchivist(s, r.Number)) {
			continue
		}
		if done || n.archive(ctx, s, r.Number) == nil {
			archived[r.Number] = true
		} else {
			owed++
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.archived = archived
	n.reportDue.raise()
	return owed
}

func (n *Node) archiveRun(ctx context.Context, s *round.State, first, last round.Number) error {
	bundles, err := n.durableBundles(first)
	// Names are not enough: a draining node is let go on this one's word.
	sound := map[round.Number]bool{}
	for _, b := range slices.DeleteFunc(bundles, func(b bundle) bool { return b.last < first }) {
		records, _ := n.Disk.Get(b.name(), nil)
		for number := max(b.first, first); number <= min(b.last, last); number++ {
			sound[number] = sound[number] || b.find(records, number) != nil
		}
	}
	for number := first; number <= last && ctx.Err() == nil; number++ {
		if s.Readable(number) == nil && !sound[number] {
			err = errors.Join(err, n.archive(ctx, s, number))
		}
	}
	if err = errors.Join(err, ctx.Err()); err == nil && (last+1)%round.ArchiveRun == 0 {
		return n.mergeRun(first)
	}
	return err
}

// scrubArchive checks the manifests that are known to be damaged, and a few
// others at each call, and so all of them in time.
func (n *Node) scrubArchive(ctx context.Context) {
	const perPass = 32
	state, _ := n.Ledger.State()
	numbers := n.damagedManifests(state)
	for range min(perPass, state.Latest) {
		n.scrubbed = n.scrubbed%state.Latest + 1
		numbers = append(numbers, n.scrubbed)
	}
	for _, number := range numbers {
		if state.Readable(number) != nil || !n.isArchivist(state, number) {
			continue
		}
		if !n.hasDurableManifest(number) && n.archive(ctx, state, number) == nil {
			n.repairs.Add(1)
		}
	}
}

func (n *Node) hasDurableManifest(number round.Number) bool {
	bundles, _ := n.durableBundles(number)
	_, err := n.readManifest(bundles, number)
	return err == nil
}
