package aggregator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ingest"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// boundedDisk is a disk in memory that has so many bytes above its reserve.
type boundedDisk struct {
	mu       sync.Mutex
	files    map[string][]byte
	capacity int64
	// writeTime is how long a write takes, and sumTime how much longer that of a partial sum does.
	writeTime, sumTime time.Duration
	// slowdown is how many nanoseconds longer each write of a piece or a sum has come to take.
	// sumSlowdown is the same for sums alone.
	slowdown, sumSlowdown atomic.Int64
	// readTime is how long it takes to read a piece.
	readTime time.Duration
	// lacksLinks is true of some file systems.
	lacksLinks bool
	// fails, if set, may refuse a read or a write of a name.
	fails func(write bool, name string) error
}

func newBoundedDisk(capacity int64) *boundedDisk {
	return &boundedDisk{files: map[string][]byte{}, capacity: capacity}
}

func (d *boundedDisk) failWith(fails func(write bool, name string) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fails = fails
}

func (d *boundedDisk) Free() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	free, counted := d.capacity, make(map[*byte]bool, len(d.files))
	for _, data := range d.files {
		if len(data) > 0 && !counted[&data[0]] { // a file may have two names
			free, counted[&data[0]] = free-int64(len(data)), true
		}
	}
	return max(free, 0)
}

func (d *boundedDisk) Put(name string, data []byte) error {
	time.Sleep(d.writeTime)
	if strings.Contains(name, "partials") {
		time.Sleep(d.sumTime + time.Duration(d.sumSlowdown.Load()))
	}
	if strings.Contains(name, "partials") || strings.Contains(name, "pieces") {
		time.Sleep(time.Duration(d.slowdown.Load()))
	}
	if int64(len(data)) > d.Free() {
		return errors.New("the disk is full")
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fails != nil {
		if err := d.fails(true, name); err != nil {
			return err
		}
	}
	d.files[name] = slices.Clone(data)
	return nil
}

// Link lets the two names share their rot too.
func (d *boundedDisk) Link(name, existing string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lacksLinks {
		return errors.ErrUnsupported
	}
	if d.files[existing] == nil {
		return fs.ErrNotExist
	}
	d.files[name] = d.files[existing]
	return nil
}

func (d *boundedDisk) PutAll(names []string, data [][]byte) (err error) {
	for i := 0; err == nil && i < len(names); i++ {
		err = d.Put(names[i], data[i])
	}
	return err
}

func (d *boundedDisk) Get(name string, _ []byte) ([]byte, error) {
	if strings.Contains(name, "pieces") {
		time.Sleep(d.readTime)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fails != nil {
		if err := d.fails(false, name); err != nil {
			return nil, err
		}
	}
	if data, ok := d.files[name]; ok {
		return slices.Clone(data), nil
	}
	return nil, fs.ErrNotExist
}

func (d *boundedDisk) List(dir string) (names []string, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name := range d.files {
		if rest, ok := strings.CutPrefix(name, dir+"/"); ok {
			first, _, _ := strings.Cut(rest, "/")
			names = append(names, first)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (d *boundedDisk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.files, func(other string, _ []byte) bool {
		return other == name || strings.HasPrefix(other, name+"/")
	})
	return nil
}

func (d *boundedDisk) RemoveAll(names []string) (err error) {
	for i := 0; err == nil && i < len(names); i++ {
		err = d.Remove(names[i])
	}
	return err
}

func (d *boundedDisk) Silence() time.Duration { return 0 }

// rot damages every file whose name has some text in it.
func (d *boundedDisk) rot(text string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, data := range d.files {
		if strings.Contains(name, text) {
			data[len(data)/2]++
		}
	}
}

// wholeNodes is a cluster of whole nodes with all their loops running, on a fake clock, with a ledger that never fails.
type wholeNodes struct {
	*testing.T
	kits    *roundtest.Federation
	genesis policy.Genesis
	kv      ledger.KV
	ledger  *ledger.Ledger // the operator's
	disks   map[round.NodeName]*boundedDisk
	signers map[round.NodeName]round.Signer
	zones   map[round.NodeName]string
	// sendTime is how many nanoseconds a node takes to answer another that asks for a file.
	sendTime atomic.Int64
	// thirdLinkTime is how many nanoseconds longer a piece or a sum takes to get to node-3.
	thirdLinkTime atomic.Int64
	// commitAt is the earliest time at which a bank commits.
	commitAt time.Time
	// sumBytes is as in MachineConfig. With 1, every round is huge.
	sumBytes int
	// pushBytes is as in MachineConfig.
	pushBytes int64
	// awaitLogs is as in MachineConfig.
	awaitLogs func(context.Context, int64) bool
	// isThirdMute keeps node-3 from saying which results it holds.
	isThirdMute atomic.Bool
	// isCut, if set, says whether one node's calls to another fail.
	isCut atomic.Pointer[func(from, to round.NodeName) bool]

	mu      sync.Mutex
	running map[round.NodeName]*Node
	stops   map[round.NodeName]func()
}

const (
	ampleDisk = 1 << 40
	// mendingTime is on the fake clock, and is far longer than any of the nodes' timeouts.
	mendingTime = 10 * time.Minute
)

var quiet = slog.New(slog.DiscardHandler)

func nodeName(i int) round.NodeName { return round.NodeName(fmt.Sprint("node-", i+1)) }
func bankName(i int) round.Bank     { return round.Bank(fmt.Sprintf("bank-%03d", i)) }

type clusterShape struct {
	nodes, banks, quorum, groupBanks int
	diskBytes                        int64
	// before may change the cluster before its nodes start.
	before func(*wholeNodes)
}

// asBusy leaves every third copy to a sum.
func asBusy(x *wholeNodes) { x.pushBytes = -1 }

// updateBytes is about the size of an update in these tests.
const updateBytes = 3 * 4096 * 10

func withWholeNodes(t *testing.T, shape clusterShape, test func(x *wholeNodes)) {
	synctest.Test(t, func(t *testing.T) {
		x := &wholeNodes{
			T: t, kits: roundtest.New(), kv: ledgertest.NewMemory(), disks: map[round.NodeName]*boundedDisk{},
			signers: map[round.NodeName]round.Signer{}, running: map[round.NodeName]*Node{}, stops: map[round.NodeName]func(){},
		}
		x.genesis.Settings = policy.Settings{
			AlwaysCut: true,
			Quorum:    shape.quorum, Deadline: time.Minute, GroupBanks: shape.groupBanks,
			Key: round.Key{Residue: residue.Literal{
				Degree: 4096, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 3, MaxWeight: 1000,
			}},
		}
		for i := range shape.banks {
			x.genesis.Members = append(x.genesis.Members, policy.Member{Bank: bankName(i), Cap: 1})
		}
		for i := range shape.nodes {
			x.genesis.Nodes = append(x.genesis.Nodes, round.Node{Name: nodeName(i)})
			x.disks[nodeName(i)], x.signers[nodeName(i)] = newBoundedDisk(shape.diskBytes), x.kits.Node(nodeName(i))
		}
		if shape.before != nil {
			shape.before(x)
		}
		x.ledger = ledger.New(x.kv, x.kits.Policy(x.genesis), "", quiet)
		go x.ledger.Run(t.Context())
		must.Do(x.ledger.Create(t.Context(), x.genesis))
		x.start(x.all()...)
		defer time.Sleep(time.Minute) // for the calls that outlast a node
		defer func() { x.stop(x.all()...) }()
		test(x)
	})
}

func (x *wholeNodes) all() []round.NodeName { return slices.Sorted(maps.Keys(x.disks)) }

func (x *wholeNodes) start(names ...round.NodeName) {
	for _, name := range names {
		ctx, cancel := context.WithCancel(x.Context())
		l := ledger.New(x.kv, x.kits.Policy(x.genesis), name, quiet)
		_, ackKey, _ := ed25519.GenerateKey(nil)
		machine := NewMachine(MachineConfig{
			Self: round.Node{Name: name, Zone: x.zones[name]}, AckKey: ackKey, Ledger: l, Peers: directPeers{x, name},
			Log: quiet, SumBytes: x.sumBytes, PushBytes: x.pushBytes, AwaitLogs: x.awaitLogs,
		})
		n := machine.NewNode(Config{
			Signer: x.signers[name], Ledger: l,
			Disk: x.disks[name], Peers: directPeers{x, name}, Workers: 2, Log: quiet,
		})
		// The tests set the pace of the commits, and wait for the third disk only where they say so.
		n.Ingest.AwaitSaved = func(context.Context, *record.Receipt) *rules.State { s, _ := n.View.State(); return s }
		var wg sync.WaitGroup
		wg.Go(func() { l.Run(ctx) })
		wg.Go(func() { n.Run(ctx) })
		x.mu.Lock()
		x.running[name], x.stops[name] = n, func() { cancel(); wg.Wait() }
		x.mu.Unlock()
	}
	time.Sleep(2 * time.Second)
}

func (x *wholeNodes) stop(names ...round.NodeName) {
	for _, name := range names {
		x.mu.Lock()
		stop := x.stops[name]
		delete(x.running, name)
		delete(x.stops, name)
		x.mu.Unlock()
		if stop != nil {
			stop()
		}
	}
}

func (x *wholeNodes) wipe(names ...round.NodeName) {
	x.stop(names...)
	for _, name := range names {
		x.disks[name] = newBoundedDisk(x.disks[name].capacity)
	}
}

func (x *wholeNodes) node(name round.NodeName) (*Node, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if n := x.running[name]; n != nil {
		return n, nil
	}
	return nil, errors.New("no answer")
}

func (x *wholeNodes) state() *rules.State { return must.Get(x.ledger.Sync(x.Context())) }

func (x *wholeNodes) order(what policy.Instruction) {
	x.state()
	must.Get(x.ledger.Update(x.Context(), rulestest.Order(x.kits, "operator", what, rules.Handover{})))
}

// within reports whether something comes true in time.
func (x *wholeNodes) within(d time.Duration, isTrue func() bool) bool {
	for until := time.Now().Add(d); !isTrue(); time.Sleep(time.Second) {
		if time.Now().After(until) {
			return false
		}
	}
	return true
}

// submit tries once to have an update counted, as a client does: it begins, sends each piece and commits.
func (x *wholeNodes) submit(n round.Number, i int) error {
	s, bank := x.state(), bankName(i)
	r := s.Rounds[n]
	if r == nil {
		return errors.New("the round is not open")
	}
	onAny := func(names round.ReplicaSet, call func(*Node) error) (failures error) {
		for _, name := range names {
			node, err := x.node(name)
			if err == nil {
				if err = call(node); err == nil {
					return nil
				}
			}
			failures = errors.Join(failures, err)
		}
		return failures
	}
	placement, claim := s.ReplicasFor(r, bank), record.Claim{Key: r.Key.ID, Weight: 1}
	err := onAny(placement[0], func(node *Node) error {
		_, err := node.Ingest.Begin(x.Context(), n, bank, api.Begin{Key: r.Key.ID, Weight: 1})
		if _, isDuplicate := errors.AsType[*ingest.DuplicateError](err); isDuplicate {
			return nil // The pieces are offered again, and the commit is refused.
		}
		return err
	})
	for shard := 0; err == nil && shard < len(placement); shard++ {
		h := record.Header{Key: r.Key.ID, Round: n, Bank: bank, Weight: 1, Shard: shard, Span: r.Span(shard)}
		body := make([]byte, r.Params.UploadBytes())
		row := slices.Repeat([]uint64{uint64(1000*int(n) + 10*i + shard)}, r.Key.Residue.Degree)
		r.Params.PackUpload(body, [][]uint64{row, row})
		body = slices.Repeat(body, h.Count)
		h.Fingerprint = must.Get(r.Params.Check(h.First, body))
		data := append(h.Bytes(), body...)
		piece := record.PieceClaim{Hash: round.HashOf(data), Fingerprint: h.Fingerprint}
		err = onAny(placement[shard], func(node *Node) (err error) {
			run := ingest.Run{Round: n, Pieces: []ingest.Piece{{Hash: piece.Hash, Data: data}}}
			piece.Acks, err = node.Ingest.Accept(x.Context(), bank, run, func() {})
			return err
		})
		claim.Pieces = append(claim.Pieces, piece)
	}
	if err != nil {
		return err
	}
	time.Sleep(time.Until(x.commitAt))
	must.Do(claim.Sign(x.kits.Bank(bank), s.Genesis, n, s.Terms))
	return onAny(placement[0], func(node *Node) error {
		_, err := node.Ingest.Commit(x.Context(), n, bank, claim)
		if _, isPending := errors.AsType[*ingest.PendingError](err); isPending {
			return nil
		}
		return err
	})
}

// mustSubmit is submit with a client's retries.
func (x *wholeNodes) mustSubmit(n round.Number, banks ...int) {
	x.Helper()
	for _, i := range banks {
		var err error
		if !x.within(mendingTime, func() bool { err = x.submit(n, i); return err == nil }) {
			x.Fatalf("%s gets no receipt in round %d: %v", bankName(i), n, err)
		}
	}
}

// read reports why some shard of a round's aggregate can be had from no node, or returns nil.
func (x *wholeNodes) read(n round.Number) error {
	s := x.state()
	if err := s.Readable(n); err != nil {
		return err
	}
	for shard, result := range s.Rounds[n].Results {
		var failures error
		if !slices.ContainsFunc(s.Rounds[n].ResultReplicas[shard][:], func(name round.NodeName) bool {
			node, err := x.node(name)
			var data []byte
			if err == nil {
				data, err = node.Download.Shard(x.Context(), n, shard, api.Aggregate)
			}
			failures = errors.Join(failures, err)
			return err == nil && round.HashOf(data) == result.Aggregate
		}) {
			return fmt.Errorf("shard %d: %w", shard, failures)
		}
	}
	return nil
}

func (x *wholeNodes) mustRead(n round.Number) {
	x.Helper()
	var err error
	if !x.within(mendingTime, func() bool { err = x.read(n); return err == nil }) {
		x.Fatalf("round %d cannot be read after %s: %v\n%s", n, mendingTime, err, x.describe())
	}
}

func (x *wholeNodes) describe() (text string) {
	for _, name := range x.all() {
		if node, err := x.node(name); err == nil {
			if status, err := node.Status.Status(x.Context()); err == nil && text == "" {
				text = "the status says: " + status.Why
			}
			h := node.Status.Health()
			text += fmt.Sprintf("\n%s: %d bytes free, %d unfinished, problem %q", name, h.FreeBytes, h.Unfinished, h.Problem)
		}
	}
	return text
}

// isSettled reports whether every running node is fit, and has verified all that it must hold.
func (x *wholeNodes) isSettled() bool {
	return !slices.ContainsFunc(x.all(), func(name round.NodeName) bool {
		node, err := x.node(name)
		me, _ := x.state().Node(name)
		return err == nil && (me.Down || node.Status.Health().Unfinished > 0)
	})
}

func (x *wholeNodes) mustSettle() {
	x.Helper()
	if !x.within(mendingTime, x.isSettled) {
		x.Fatalf("the cluster does not settle\n%s", x.describe())
	}
}

// directPeers calls the other nodes' parts, with no network.
type directPeers struct {
	x    *wholeNodes
	self round.NodeName
}

func onNode[T any](p directPeers, to round.Node, call func(*Node) (T, error)) (none T, _ error) {
	time.Sleep(time.Millisecond)
	if isCut := p.x.isCut.Load(); isCut != nil && to.Name != p.self && (*isCut)(p.self, to.Name) {
		return none, errors.New("no answer")
	}
	n, err := p.x.node(to.Name)
	if err != nil {
		return none, err
	}
	return call(n)
}

func (p directPeers) carryTo(name round.NodeName) {
	if name == "node-3" {
		time.Sleep(time.Duration(p.x.thirdLinkTime.Load()))
	}
}

func (p directPeers) File(
	ctx context.Context, to round.Node, r round.Number, shard int, hash round.Hash,
) ([]byte, error) {
	time.Sleep(time.Duration(p.x.sendTime.Load()))
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return nil, ctx.Err()
	}
	defer p.carryTo(p.self)
	return onNode(p, to, func(n *Node) ([]byte, error) { return n.Blobs.File(r, shard, hash) })
}

func (p directPeers) ArchivedManifest(_ context.Context, to round.Node, r round.Number) ([]byte, error) {
	return onNode(p, to, func(n *Node) ([]byte, error) { return n.Blobs.ArchivedManifest(r) })
}

func (p directPeers) Consents(_ context.Context, to round.Node, r round.Number) ([]byte, error) {
	return onNode(p, to, func(n *Node) ([]byte, error) { return n.Blobs.Consents(r) })
}

func (p directPeers) KeepCopy(ctx context.Context, to round.Node, run ingest.Run) (record.Ack, error) {
	p.carryTo(to.Name)
	return onNode(p, to, func(n *Node) (record.Ack, error) { return n.Ingest.KeepCopy(ctx, run) })
}

func (p directPeers) Health(_ context.Context, to round.Node) (*api.Health, error) {
	return onNode(p, to, func(n *Node) (*api.Health, error) { return n.Status.Health(), nil })
}

func (p directPeers) Opinion(ctx context.Context, to round.Node, about []round.NodeName) (*api.Opinion, error) {
	return onNode(p, to, func(n *Node) (*api.Opinion, error) { return n.Control.Opinion(ctx, about), nil })
}

func (p directPeers) HeldResults(_ context.Context, to round.Node, r round.Number, reread *int) ([]round.Hash, error) {
	if p.x.isThirdMute.Load() && to.Name == "node-3" {
		return nil, errors.New("no answer")
	}
	return onNode(p, to, func(n *Node) ([]round.Hash, error) { return n.Blobs.HeldResults(r, reread), nil })
}

func (p directPeers) Held(
	ctx context.Context, to round.Node, r round.Number, q []api.CopiesQuestion,
) (*api.Held, error) {
	return onNode(p, to, func(n *Node) (*api.Held, error) { return n.Copies.Held(ctx, r, q) })
}

func (p directPeers) FinalSums(_ context.Context, to round.Node, r round.Number, i int) (map[int]round.Hash, error) {
	return onNode(p, to, func(n *Node) (map[int]round.Hash, error) { return n.Blobs.FinalSums(r, i), nil })
}

func (p directPeers) Testimony(_ context.Context, to round.Node, q *api.Inquiry) (*api.Testimony, error) {
	return onNode(p, to, func(n *Node) (*api.Testimony, error) { return n.Witness.Testify(p.self, q) })
}

func (p directPeers) Trial(context.Context, round.Node, int) error { return nil }

func (p directPeers) Sketch(
	context.Context, round.Node, round.Number, int, round.Hash, api.SketchRequest,
) ([]uint64, error) {
	return nil, errors.ErrUnsupported
}
