package liars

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
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/holder"
	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/httpapi"
	"github.com/sealedsum/sealedsum/internal/node/keeper"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/postbox"
	"github.com/sealedsum/sealedsum/internal/node/status/metrics"
	"github.com/sealedsum/sealedsum/internal/node/status/overview"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

type node struct {
	*aggregator.Node
	api *httpapi.Server
}

// runNode wires a node together as package daemon does, for the first model only.
func (w *world) runNode(p *process, s *store, files map[string][]byte) error {
	k, config, err := kit.OpenNode(p.kit.Dir)
	must.Do(err)
	log, n := w.logger(p), new(node)
	public, ackKey, _ := ed25519.GenerateKey(nil) // it cannot fail
	if p.lies {
		w.liar.pen.keys = append(w.liar.pen.keys, public)
	}
	view := ledger.New(kv{w, p, s}, must.Get(s.genesis.Policy(k.Credentials)), round.NodeName(p.name), log)
	gate := admission.New(admission.Config{
		Self:     round.NodeName(p.name),
		Supplies: admission.NewSupplies(256e6),
		Signer:   httpapi.TicketSigner{Credentials: k.Credentials},
		Log:      log,
	})
	health := func() *api.Health { return n.Status.Health() }
	peers := httpapi.NewConnections(k.Credentials).Peers("", health)
	n.Node = aggregator.NewMachine(aggregator.MachineConfig{
		Self: config.Record(), AckKey: ackKey, Ledger: view, Peers: peers, KitNodes: s.genesis.Nodes, Log: log,
	}).NewNode(aggregator.Config{
		Signer:     k.Credentials,
		Ledger:     view,
		Disk:       disk{w, p, files},
		Peers:      peers,
		Workers:    4,
		CacheBytes: 1 << 20,
		Log:        log,
	})
	snapshots := &keeper.Keeper{
		Self: round.NodeName(p.name), Disk: n.Blobs.WatchedDisk(), Verifier: k.Credentials, Rounds: n.Download,
		Dial: peers.Dial, Log: log, Federation: &k.Federation,
	}
	n.api = httpapi.New(httpapi.Config{
		Keeper:      snapshots,
		Node:        n.Node,
		Credentials: k.Credentials,
		Health:      health,
		Metrics:     metrics.New(),
		Peers:       peers,
		Admission:   gate,
		Log:         log,
		Watcher:     &overview.Watcher{Config: overview.Config{Node: n.Node, Health: health, Ask: peers.Activity}},
		Postbox:     postbox.New(view, k.Credentials, k.Federation.Genesis),
		Voters:      func() []string { return nil },
	})
	p.node = n
	go n.Run(p.ctx)
	go snapshots.Run(p.ctx)
	err = view.Run(p.ctx)
	if p.ctx.Err() == nil {
		w.oracle.nodeGaveUp(p, err)
	}
	return err
}

// runHolder starts a key holder as cmd/sealedsum-holder does.
func (w *world) runHolder(p *process) error {
	k := must.Get(kit.Open(p.kit.Dir))
	h, err := holder.Open(holder.Config{
		Dir:         must.Get(kit.ReadHolderConfig(k.Dir)).DataDir,
		Credentials: k.Credentials,
		Terms:       k.Federation.Terms,
		Log:         w.logger(p),
	})
	if err == nil {
		holder.NewServer(h, k).Run(p.ctx)
	}
	return err
}

// store is an etcd that keeps its history, so that the liar can make a copy of any moment.
type store struct {
	*ledgertest.Memory
	genesis policy.Genesis
	history [][]ledger.Op
	// founded is how much of the history made the first state.
	founded int
}

func newStore(genesis policy.Genesis, k *kit.Kit) *store {
	s := &store{Memory: ledgertest.NewMemory(), genesis: genesis}
	founder := ledger.New(s, must.Get(genesis.Policy(k.Credentials)), "", slog.New(slog.DiscardHandler))
	must.Do(founder.Create(context.Background(), genesis))
	s.founded = len(s.history)
	return s
}

func (s *store) Txn(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
	done, err := s.Memory.Txn(ctx, guards, ops)
	if done && len(ops) > 0 {
		s.history = append(s.history, ops)
	}
	return done, err
}

func (s *store) write(ops []ledger.Op) { must.Get(s.Txn(context.Background(), nil, ops)) }

func (s *store) entries(prefix string) []ledger.Entry {
	return must.Get(s.List(context.Background(), prefix))
}

// fork returns a store that has the first so many transactions of this one.
func (s *store) fork(transactions int) *store {
	other := &store{Memory: ledgertest.NewMemory(), genesis: s.genesis, founded: s.founded}
	for _, ops := range s.history[:transactions] {
		other.write(ops)
	}
	return other
}

var errDead = errors.New("the process is dead")

// kv is one process's ledger.KV.
type kv struct {
	w *world
	p *process
	*store
}

// travel takes a message to the ledger or back.
func (k kv) travel(ctx context.Context) error {
	if !clock.Sleep(ctx, k.w.upTo(latency)) || k.p.ctx.Err() != nil {
		return errDead
	}
	return nil
}

func (k kv) Revision(ctx context.Context, key string) (int64, error) {
	if err := k.travel(ctx); err != nil {
		return 0, err
	}
	return k.store.Revision(ctx, key)
}

func (k kv) List(ctx context.Context, prefix string) ([]ledger.Entry, error) {
	if err := k.travel(ctx); err != nil {
		return nil, err
	}
	return k.store.List(ctx, prefix)
}

func (k kv) Txn(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
	if err := k.travel(ctx); err != nil {
		return false, err
	}
	if k.p.lies {
		ops = k.w.liar.changeOwnWrite(ops)
	}
	done, _ := k.store.Txn(ctx, guards, ops)
	if done && k.store == k.w.ledger && len(ops) > 0 {
		k.w.note("ledger txn", k.p.name, ops[0].Key)
		k.w.oracle.checkWritten(ops)
		if !k.p.lies {
			k.w.oracle.noteOwnWrite(ops)
		}
	}
	return done, k.travel(ctx)
}

func (k kv) Watch(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
	return k.store.Watch(ctx, prefix, after, func(entries []ledger.Entry) error {
		if err := k.travel(ctx); err != nil {
			return err
		}
		return apply(entries)
	})
}

// disk is a blobs.Disk that never fails.
type disk struct {
	w     *world
	p     *process
	files map[string][]byte
}

func (d disk) wait() error {
	if !clock.Sleep(d.p.ctx, d.w.upTo(latency)) {
		return errDead
	}
	return nil
}

func (d disk) Put(name string, data []byte) error { return d.PutAll([]string{name}, [][]byte{data}) }

func (d disk) PutAll(names []string, data [][]byte) error {
	isSlow := d.w.SlowResults > 0 && d.p.name == fmt.Sprint("node-", d.w.Nodes) && !d.p.lies
	if isSlow && strings.Contains(names[0], "/results/") {
		clock.Sleep(d.p.ctx, d.w.upTo(d.w.SlowResults))
	}
	err := d.wait()
	for i := 0; err == nil && i < len(names); i++ {
		d.files[names[i]] = slices.Clone(data[i])
		d.p.notePin(names[i])
	}
	return err
}

func (d disk) Get(name string, buf []byte) ([]byte, error) {
	data, exists := d.files[name]
	if !exists {
		return nil, fs.ErrNotExist
	}
	return append(buf[:0], data...), d.wait()
}

func (d disk) List(dir string) (names []string, err error) {
	for name := range d.files {
		if rest, inside := strings.CutPrefix(name, dir+"/"); inside || dir == "" || dir == "." {
			first, _, _ := strings.Cut(rest, "/")
			names = append(names, first)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), d.wait()
}

func (d disk) RemoveAll(names []string) (err error) {
	for i := 0; err == nil && i < len(names); i++ {
		err = d.Remove(names[i])
	}
	return err
}

func (d disk) Remove(path string) error {
	err := d.wait()
	if err != nil {
		return err
	}
	var removed []string
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		if strings.HasPrefix(name+"/", path+"/") {
			removed = append(removed, name)
			delete(d.files, name)
		}
	}
	d.w.oracle.checkRemoved(d.p, removed)
	return nil
}

func (disk) Free() int64            { return 1 << 40 }
func (disk) Silence() time.Duration { return 0 }
