// Package keeper holds a node's snapshot of the base, in a model of differences. Three nodes keep one. A bank gives
// it to one of them, and the others copy it. Nothing about it is in the ledger: a published manifest pins it, and
// if it is lost, the banks give another.
package keeper

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/node/download"
	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/snapshot"
)

// Disk is one model's part of the node's store.
type Disk interface {
	durable.Files
	List(dir string) ([]string, error)
	Remove(name string) error
	Free() int64
}

// Keeper is one model's snapshot at one node.
type Keeper struct {
	Self     round.NodeName
	Disk     Disk
	Verifier round.Verifier
	Rounds   *download.Service
	Dial     func(round.Node) (*api.Conn, error)
	Log      *slog.Logger
	// Federation says how the model began.
	Federation *kit.Federation

	verified, compared check // the snapshot, with its index and with the other nodes'
	// rereadsFor is the last order to drain that has made those checks due.
	rereadsFor atomic.Uint64
	// alone is a snapshot that has no useful one before it, until the other keepers are seen to have it too.
	alone  atomic.Pointer[snapshot.Pin]
	health atomic.Pointer[api.BaseHealth]
	course atomic.Pointer[course]
	// lacksFormer says that another node has a former snapshot, or part of one, that this one has yet to get.
	lacksFormer atomic.Bool
	// lostEverywhere is as in [api.HeldBase].
	lostEverywhere atomic.Uint64
	// settled are the snapshots that every keeper had in the last pass. Only Run uses it.
	settled []*snapshot.Pin

	woken     clock.Signal // see wake
	makeWoken sync.Once

	// turn guards the fields after it. It is no mutex, since it is held across I/O.
	turn     chan struct{}
	makeTurn sync.Once
	// hasRead says that the node knows what it has, and isPinInDoubt that the last attempt to read the pin failed.
	hasRead, isPinInDoubt bool
	// held has been whole. Banks are giving incoming, and copying comes from other nodes.
	held, incoming, copying *kept
	// early awaits the round that may pin it. Nothing is lost with it.
	early *kept
	// former lead to earlier rounds, and hasReadFormer says that the node knows them all. Some may not be whole yet.
	former        []*kept
	hasReadFormer bool
	// relied has the tags of those on which an expiry may have counted, or may yet. Each stays for as long as any round
	// starts from it, even if an older one comes to stand in for it.
	relied map[round.Hash]bool
}

type kept struct {
	pin   *snapshot.Pin
	index *snapshot.Index
	tag   round.Hash
	// lacking has the chunks that have yet to come, or have rotted. It is a queue, so that several givers
	// are asked for different ones.
	lacking []int
}

func (a *kept) isSound() bool { return a != nil && len(a.lacking) == 0 }

// rotten returns the first of the chunks that it lacks.
func (a *kept) rotten() []int {
	rotten := slices.Sorted(slices.Values(a.lacking))
	return rotten[:min(len(rotten), api.MostRotten)]
}

func (k *Keeper) lacking(a *kept) []int {
	defer k.lock()()
	return slices.Sorted(slices.Values(a.lacking))
}

func (k *Keeper) folder() snapshot.Folder { return snapshot.Folder{Files: k.Disk} }

func (k *Keeper) lock() (unlock func()) {
	k.makeTurn.Do(func() { k.turn = make(chan struct{}, 1) })
	k.turn <- struct{}{}
	if !k.hasRead {
		k.readPin()
	}
	k.readFormer()
	return func() { <-k.turn }
}

func (k *Keeper) pinned() *kept {
	defer k.lock()()
	return k.held
}

func keepers(s *rules.State) []round.NodeName {
	ranking := place.Archivists(&s.Head, 0)
	return ranking[:min(len(ranking), round.Replicas)]
}

func (k *Keeper) mustKeep(s *rules.State) bool {
	return hasBase(s) && slices.Contains(keepers(s), k.Self)
}

// Held says what the node has, and whether it wants a newer one.
func (k *Keeper) Held() *api.HeldBase {
	defer k.lock()()
	return k.describe()
}

func (k *Keeper) describe() *api.HeldBase {
	s, _ := k.Rounds.View.State()
	answer, held := &api.HeldBase{Keepers: keepers(s), IsDue: true, IsOverdue: true, IsLost: true}, k.held
	answer.IsUnknown, answer.LostEverywhere = k.isPinInDoubt, round.Number(k.lostEverywhere.Load())
	for _, former := range k.former {
		answer.Former = append(answer.Former, former.tag)
		if !former.isSound() {
			if answer.FormerRotten == nil {
				answer.FormerRotten = map[round.Hash][]int{}
			}
			answer.FormerRotten[former.tag] = former.rotten()
		}
	}
	if held == nil {
		return answer
	}
	answer.Tag, answer.Round = held.tag, held.pin.Round
	if !held.isSound() {
		answer.Rotten = held.rotten()
		return answer
	}
	first, latest := s.Rounds[max(held.pin.Round, 1)], s.Rounds[s.Latest]
	answer.IsLost = !k.leadsOn(s, held.pin) && !k.formerLeadsOn(s)
	if s.Reverts.IsDiscarded(held.pin.Round) { // Only the next round can pin a better one.
		answer.IsOverdue = answer.IsLost
		return answer
	}
	// A bank that joins under a new key cannot read what came before.
	if !answer.IsLost && first != nil && latest != nil && first.Key.ID == latest.Key.ID {
		age := int(s.Latest) - int(first.Number)
		answer.IsDue, answer.IsOverdue = 2*age >= s.Settings.RetainRounds, age >= s.Settings.RetainRounds-s.Settings.RetainRounds/4
	}
	return answer
}

func errNotHeld() error {
	return refusal.New(refusal.NotHeld, "this node does not have that snapshot of the base; ask which it has")
}

// Pin returns the index of the snapshot with a tag.
func (k *Keeper) Pin(tag round.Hash) (*snapshot.Pin, error) {
	if held := k.pinned(); held != nil && held.tag == tag {
		return held.pin, nil
	}
	if former := k.formerWith(tag); former != nil {
		return former.pin, nil
	}
	return nil, errNotHeld()
}

// Chunk returns part of it. If that has rotted, the node gets it again. It keeps the rest, which may mend another's.
func (k *Keeper) Chunk(tag round.Hash, chunk int) ([]byte, error) {
	held := k.pinned()
	if held == nil || held.tag != tag {
		held = k.formerWith(tag)
	}
	if held == nil || chunk >= held.index.Chunks() {
		return nil, errNotHeld()
	}
	data, err := k.folder().Chunk(tag, held.index, chunk)
	defer k.lock()()
	if err == nil {
		held.gain(chunk)
		return data, nil
	}
	if durable.IsShortage(err) {
		return nil, refusal.New(refusal.Unavailable, "%s cannot read the base now (%v); ask another node", k.Self, err)
	}
	if (k.held == held || slices.Contains(k.former, held)) && !slices.Contains(held.lacking, chunk) {
		if held.isSound() {
			k.Log.Warn("the snapshot of the base must be mended", "error", err)
			k.verified.doubt() // Rot seldom comes alone.
		}
		held.lacking = append(held.lacking, chunk)
		k.compared.doubt()
	}
	return nil, errNotHeld()
}

func (a *kept) gain(chunk int) {
	a.lacking = slices.DeleteFunc(a.lacking, func(other int) bool { return other == chunk })
}

// Offer begins to take a snapshot, if it is pinned and no older than what the node has or is being given.
func (k *Keeper) Offer(ctx context.Context, p *snapshot.Pin) (*api.WantedChunk, error) {
	s, _ := k.Rounds.View.State()
	if p.IsEarly && p.Round > s.Latest {
		return k.setAside(p)
	}
	p.IsEarly = false
	offered, err := k.check(ctx, p)
	if err != nil {
		return nil, err
	}
	defer k.lock()()
	if k.held.isSound() && k.held.isNewerThan(offered) {
		return new(api.WantedChunk), nil
	}
	if k.held.isNewerThan(offered) || k.incoming.isNewerThan(offered) {
		return nil, refusal.New(refusal.NotHeld, "%s has part of a newer snapshot of the base; give that one", k.Self)
	}
	return k.begin(&k.incoming, offered)
}

func (a *kept) isNewerThan(b *kept) bool { return a != nil && a.pin.Round > b.pin.Round }

func (k *Keeper) check(ctx context.Context, p *snapshot.Pin) (*kept, error) {
	s, _ := k.Rounds.View.State()
	if !s.Settings.Key.Residue.Differences {
		return nil, refusal.New(refusal.BadRequest, "this model is sent as whole weights, so give the nodes no base")
	}
	x, err := p.Check(k.Verifier, func(n round.Number) (*record.Manifest, error) {
		m, err := k.Rounds.Manifest(ctx, n, 0)
		if err != nil {
			return nil, err
		}
		if _, isPinned := m.Manifest.Pinned(); !isPinned && k.courseIn(s).Added(m.Manifest.Base(), n) != nil {
			return nil, refusal.New(refusal.BadRequest, "round %d has no result; give the base of a later one", n)
		}
		return m.Manifest, nil
	})
	return &kept{pin: p, index: x, tag: p.Tag()}, err
}

// all returns the snapshots of which the disk has any part.
func (k *Keeper) all() []*kept {
	return slices.DeleteFunc([]*kept{k.incoming, k.copying, k.held, k.early}, func(a *kept) bool { return a == nil })
}

// begin goes on with a snapshot if the node has part of it. Otherwise that replaces the one in a place.
func (k *Keeper) begin(place **kept, offered *kept) (*api.WantedChunk, error) {
	for _, known := range k.all() {
		if known.tag == offered.tag && known.pin.Round == offered.pin.Round && (known != k.early || place == &k.early) {
			return k.next(known)
		}
	}
	if s, _ := k.Rounds.View.State(); !k.hasRead && !k.leadsOn(s, offered.pin) {
		return nil, refusal.New(refusal.NotHeld,
			"%s cannot read which snapshot of the base it has, and that may be a better one; try again", k.Self)
	}
	*place = offered
	k.removeOthers()
	x := offered.index
	for chunk := range x.Chunks() {
		if _, err := k.folder().Chunk(offered.tag, x, chunk); err != nil {
			offered.lacking = append(offered.lacking, chunk)
		}
	}
	// The rounds need the disk more.
	if needed := int64(len(offered.lacking)) * int64(x.ChunkSize(0)); 2*needed > k.Disk.Free() {
		*place = nil
		k.Log.Warn("the disk is too full for a snapshot of the base", "bytes", x.Bytes)
		return nil, refusal.New(refusal.NotHeld, "%s has no room for a snapshot of the base; tell the operator", k.Self)
	}
	return k.next(offered)
}

// Put stores a chunk of a snapshot that the node is taking or mending. It wants no more only once it
// has that snapshot, or a newer one.
func (k *Keeper) Put(tag round.Hash, chunk int, data []byte) (*api.WantedChunk, error) {
	in, isLacking := k.find(tag, chunk)
	if in == nil {
		return nil, errNotHeld()
	}
	if !in.index.Has(chunk, data) {
		return nil, refusal.New(refusal.BadUpdate, "chunk %d is not the one that the snapshot names; send it again", chunk)
	}
	var err error
	if isLacking { // Givers do not wait for each other's writes.
		err = k.folder().PutChunk(tag, chunk, data)
	}
	defer k.lock()()
	if !slices.Contains(k.all(), in) {
		k.removeOthers()
		return nil, errNotHeld()
	}
	if err != nil {
		return nil, err
	}
	if isLacking {
		in.gain(chunk)
	}
	return k.next(in)
}

func (k *Keeper) find(tag round.Hash, chunk int) (_ *kept, lacksChunk bool) {
	defer k.lock()()
	for _, known := range k.all() {
		if known.tag == tag {
			return known, slices.Contains(known.lacking, chunk)
		}
	}
	return nil, false
}

// next names a chunk that a snapshot lacks. With none, that takes the place of the old one.
func (k *Keeper) next(in *kept) (*api.WantedChunk, error) {
	// The keepers may have told the operator already that this node has nothing that they lack.
	s, _ := k.Rounds.View.State()
	if self, _ := s.Node(k.Self); self.Draining && !k.mustKeep(s) {
		return nil, refusal.New(refusal.NotHeld, "%s is draining; give the snapshot to another node", k.Self)
	}
	if len(in.lacking) > 0 {
		chunk := in.lacking[0]
		in.lacking = append(in.lacking[1:], chunk)
		return &api.WantedChunk{Chunk: &chunk}, nil
	}
	if in == k.held || in == k.early || k.held.isSound() && k.held.isNewerThan(in) {
		return new(api.WantedChunk), nil
	}
	// A crash before this leaves the old snapshot whole, and chunks that the next offer uses or deletes.
	if err := k.retire(in); err != nil {
		return nil, err
	}
	if err := k.folder().PutPin(in.pin); err != nil {
		return nil, err
	}
	if in == k.incoming && k.describe().IsLost {
		k.alone.Store(in.pin)
	}
	k.held, k.hasRead, k.isPinInDoubt = in, true, false
	if !k.incoming.isNewerThan(in) {
		k.incoming = nil
	}
	if !k.copying.isNewerThan(in) {
		k.copying = nil
	}
	k.thinFormer(s)
	k.removeOthers()
	return new(api.WantedChunk), nil
}

// removeOthers may fail, which costs only space until the next call.
func (k *Keeper) removeOthers() {
	if !k.hasRead || !k.hasReadFormer {
		return
	}
	var wanted []string
	if k.held != nil {
		wanted = append(wanted, snapshot.PinName)
	}
	for _, known := range append(k.all(), k.former...) {
		wanted = append(wanted, known.tag.String())
	}
	names, _ := k.Disk.List(snapshot.FolderName)
	for _, name := range names {
		if !slices.Contains(wanted, name) {
			_ = k.Disk.Remove(snapshot.FolderName + "/" + name)
		}
	}
}
