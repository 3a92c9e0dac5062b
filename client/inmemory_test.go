package client_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/holder"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/httpapi"
	"github.com/sealedsum/sealedsum/internal/node/ingest"
	"github.com/sealedsum/sealedsum/internal/node/keeper"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/postbox"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/status/metrics"
	"github.com/sealedsum/sealedsum/internal/node/status/overview"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// world is a federation in one process: the real nodes, key holders and client, with real kits and
// disks. The ledger and the network are in memory, and the clock jumps whenever everybody waits.
// So a test takes a fraction of a second, and one that waits in vain fails at once.
type world struct {
	// restoredAt is for the nodes that start. Without it they believe the head, so a test can write a restore there.
	restoredAt func() (round.Number, error)
	// pushBytes is for them too. With -1 they leave every third copy to a sum, as busy nodes do.
	pushBytes int64
	// load is what their meters say.
	load *api.Load

	*testing.T
	dir      string
	genesis  policy.Genesis
	store    *ledgertest.Memory
	ledger   *ledger.Ledger // for a test to read, or to forge
	operator *remote.Cluster
	log      *slog.Logger // if set, for the nodes that start from then on

	mu      sync.Mutex
	nodes   map[string]*memoryNode
	running map[string]func() // stops a node or a holder
	tamper  func(*exchange)
}

type memoryNode struct {
	*aggregator.Node
	ctx context.Context
	api http.Handler
	*breakableDisk
	kv     *laggingStore
	keeper *keeper.Keeper
}

// laggingStore is the ledger as one node sees it. A test can have its changes arrive late.
type laggingStore struct {
	ledger.KV
	lag atomic.Int64 // a time.Duration
	// rewrite, if set, changes the node's transactions.
	rewrite atomic.Pointer[func([]ledger.Op) []ledger.Op]
}

func (s *laggingStore) Txn(ctx context.Context, guards []ledger.Guard, ops []ledger.Op) (bool, error) {
	if rewrite := s.rewrite.Load(); rewrite != nil {
		ops = (*rewrite)(ops)
	}
	return s.KV.Txn(ctx, guards, ops)
}

func (s *laggingStore) Watch(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
	return s.KV.Watch(ctx, prefix, after, func(changes []ledger.Entry) error {
		time.Sleep(time.Duration(s.lag.Load()))
		return apply(changes)
	})
}

type breakableDisk struct {
	*store.Store
	isBroken atomic.Bool
	// unreadable, if set, is part of the names of the files whose reads fail.
	unreadable atomic.Pointer[string]
	// slow is the same for writes that take four seconds.
	slow atomic.Pointer[string]
}

func (d *breakableDisk) Get(name string, buf []byte) ([]byte, error) {
	if part := d.unreadable.Load(); part != nil && strings.Contains(name, *part) {
		return nil, errors.New("the disk cannot read")
	}
	return d.Store.Get(name, buf)
}

func (d *breakableDisk) Put(name string, data []byte) error {
	if d.isBroken.Load() {
		return errors.New("the disk is broken")
	}
	if part := d.slow.Load(); part != nil && strings.Contains(name, *part) {
		time.Sleep(4 * time.Second)
	}
	return d.Store.Put(name, data)
}

// exchange is a call and its answer. A tamperer makes the call with deliver, or does not, and may change either.
type exchange struct {
	*http.Request
	from identity.Identity
	body []byte

	deliver func()
	status  int
	header  http.Header
	answer  []byte
}

// wasGivenUp reports whether a call that has been delivered has no answer, since its caller no longer waits.
func (e *exchange) wasGivenUp() bool { return e.status == 0 && e.Context().Err() != nil }

// wait is how long a test waits on the jumping clock.
const wait = 2 * time.Minute

var discard = slog.New(slog.DiscardHandler)

func bankName(i int) string { return fmt.Sprint("bank-", i) }
func nodeName(i int) string { return fmt.Sprint("node-", i) }

// specOf has a quorum of three and a deadline of ten seconds.
func specOf(nodes, banks, holders int) dealer.Spec {
	spec := dealer.Spec{Federation: dealer.Federation{
		Name: "test", Model: model.Flat(100), Profile: plan.Compact, Bound: 8, Quorum: 3, Deadline: 10 * time.Second,
	}}
	for i := range nodes {
		spec.Nodes = append(spec.Nodes, dealer.Node{
			Config: dealer.NewNodeConfig(nodeName(i), nodeName(i), "", 7000, kit.ExternalLedger{}),
		})
	}
	for i := range banks {
		spec.Banks = append(spec.Banks, dealer.Bank{Name: bankName(i), Cap: 10})
	}
	for i := range holders {
		spec.Holders = append(spec.Holders, dealer.Holder{Name: dealer.HolderName(i)})
	}
	return spec
}

// inMemory runs a test in a world whose first round is open.
func inMemory(t *testing.T, spec dealer.Spec, test func(w *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &world{
			T:       t,
			dir:     filepath.Join(t.TempDir(), "kits"),
			store:   ledgertest.NewMemory(),
			nodes:   map[string]*memoryNode{},
			running: map[string]func(){},
		}
		must.Get(dealer.Deal(spec, w.dir))
		must.Do(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(dealer.NodeDir(w.dir, nodeName(0)), kit.GenesisFile))),
			&w.genesis))
		operator := must.Get(kit.Open(dealer.OperatorDir(w.dir, dealer.DefaultOperator)))
		w.operator = remote.New(operator, w.networkOf(operator))
		w.ledger = ledger.New(w.store, must.Get(w.genesis.Policy(operator.Credentials)), "", discard)
		must.Do(w.ledger.Create(t.Context(), w.genesis))
		go w.ledger.Run(t.Context())
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for whatever outlives its context
		for i := range spec.Nodes {
			w.start(nodeName(i))
		}
		for _, h := range spec.Holders {
			w.startHolder(h.Name)
		}
		time.Sleep(time.Second)
		test(w)
	})
}

func (w *world) nodeKit(name string) *kit.Kit { return must.Get(kit.Open(dealer.NodeDir(w.dir, name))) }

func (w *world) diskOf(node string) string { return filepath.Join(dealer.NodeDir(w.dir, node), "data") }

// run starts loops, which stop ends.
func (w *world) run(name string, loops ...func(context.Context)) context.Context {
	ctx, cancel := context.WithCancel(w.Context())
	var all sync.WaitGroup
	for _, loop := range loops {
		all.Go(func() { loop(ctx) })
	}
	w.running[name] = func() { cancel(); all.Wait() }
	return ctx
}

func (w *world) stop(names ...string) {
	for _, name := range names {
		w.running[name]()
	}
}

// start wires a node together as package daemon does.
func (w *world) start(name string) {
	k, config, err := kit.OpenNode(dealer.NodeDir(w.dir, name))
	must.Do(err)
	_, ackKey, _ := ed25519.GenerateKey(nil) // it cannot fail
	kv := &laggingStore{KV: w.store}
	view := ledger.New(kv, must.Get(w.genesis.Policy(k.Credentials)), round.NodeName(name), discard)
	peers := memoryPeers{k.Credentials, w.networkOf(k)}
	disk := &breakableDisk{Store: must.Get(store.Open(w.diskOf(name), 0))}
	machine := aggregator.NewMachine(aggregator.MachineConfig{
		Self: config.Record(), AckKey: ackKey, Ledger: view, Peers: peers, Log: discard, RestoredAt: w.restoredAt,
		PushBytes: w.pushBytes,
	})
	n := &memoryNode{breakableDisk: disk, kv: kv, Node: machine.NewNode(aggregator.Config{
		Signer: k.Credentials, Ledger: view, Disk: disk, Peers: peers, Workers: 2, CacheBytes: 1 << 20,
		Log: cmp.Or(w.log, discard),
	})}
	n.keeper = &keeper.Keeper{
		Self: round.NodeName(name), Disk: n.Blobs.WatchedDisk(), Verifier: k.Credentials, Rounds: n.Download, Log: discard,
		Dial: func(to round.Node) (*api.Conn, error) { return peers.to(to), nil }, Federation: &k.Federation,
	}
	supplies, load := admission.NewSupplies(256e6), w.load
	supplies.Load = func() *api.Load { return load }
	n.api = httpapi.New(httpapi.Config{
		Keeper: n.keeper,
		Node:   n.Node, Credentials: k.Credentials, Health: n.Status.Health, Metrics: metrics.New(), Log: discard,
		Postbox: postbox.New(view, k.Credentials, k.Federation.Genesis),
		Watcher: &overview.Watcher{Config: overview.Config{Node: n.Node, Health: n.Status.Health}},
		Admission: admission.New(admission.Config{
			Self: round.NodeName(name), Supplies: supplies,
			Signer: httpapi.TicketSigner{Credentials: k.Credentials}, Log: discard,
		}),
	})
	n.ctx = w.run(name, n.Run, n.keeper.Run, func(ctx context.Context) { view.Run(ctx) })
	w.mu.Lock()
	defer w.mu.Unlock()
	w.nodes[name] = n
}

func (w *world) node(name string) *memoryNode {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.nodes[name]
}

func (w *world) startHolder(name string) {
	k := must.Get(kit.Open(dealer.HolderDir(w.dir, name)))
	h := must.Get(holder.Open(holder.Config{
		Dir: filepath.Join(k.Dir, holder.DataDir), Credentials: k.Credentials, Terms: k.Federation.Terms, Log: discard,
	}))
	network := w.networkOf(k)
	w.run(name, holder.NewServerOver(h, k.Federation.Nodes, func(a kit.Address) holder.Node {
		return api.Dial(a.URL, k.Credentials.ClientTLS(a.Name), network)
	}).Run)
}

// bank opens a bank's client afresh, as each run of the command does.
func (w *world) bank(i int) *client.Bank {
	dir := dealer.BankDir(w.dir, bankName(i))
	return client.ConnectThrough(must.Get(client.Open(dir, client.Options{})), w.networkOf(must.Get(kit.Open(dir))))
}

// submit has bank i send the value i, with the weight i+1. The round is added to it in hundredths.
func (w *world) submit(n uint64, banks ...int) {
	w.Helper()
	for _, i := range banks {
		bank := w.bank(i)
		if _, err := bank.Submit(w.Context(), n, uint64(i+1), constant(bank, float32(i)+float32(n)/100)); err != nil {
			w.Fatalf("promise 10, that a fault costs only time: %s has no receipt for round %d: %v", bank.Name(), n, err)
		}
	}
}

// submitTogether is submit for banks that would otherwise miss the deadline, while the first waits for a silent node.
func (w *world) submitTogether(n uint64, banks ...int) {
	var all sync.WaitGroup
	for _, i := range banks {
		all.Go(func() { w.submit(n, i) })
		time.Sleep(100 * time.Millisecond)
	}
	all.Wait()
}

// expect wants the first bank to get the average of just these banks.
func (w *world) expect(n uint64, banks ...int) {
	w.Helper()
	aggregate, err := w.bank(0).Fetch(w.Context(), n, wait)
	if err != nil {
		w.Fatalf("promise 10, that a fault costs only time: round %d cannot be fetched: %v", n, err)
	}
	var sum, weight float64
	for _, i := range banks {
		sum, weight = sum+float64(i+1)*(float64(i)+float64(n)/100), weight+float64(i+1)
	}
	for _, got := range aggregate.Values {
		if !(math.Abs(float64(got)-sum/weight) <= 1e-4) {
			w.Fatalf("promise 6, that the average is right: round %d has %v, not %v", n, got, sum/weight)
		}
	}
}

// play has some banks submit to a round, and the first fetch it.
func (w *world) play(n uint64, banks ...int) {
	w.Helper()
	w.submit(n, banks...)
	w.expect(n, banks...)
}

func (w *world) state() *rules.State { return must.Get(w.ledger.Sync(w.Context())) }

// within fails unless something comes true in time.
func (w *world) within(limit time.Duration, what string, holds func(*rules.State) bool) {
	w.Helper()
	for until := time.Now().Add(limit); !holds(w.state()); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			w.Fatalf("%s: not within %v", what, limit)
		}
	}
}

// intercept has a function stand in the way of every later call, or with nil ends that.
// No node then sends more than the key with its mail, or a shard with a manifest. So a bank asks for the rest, and
// meets what tamper says of that.
func (w *world) intercept(tamper func(*exchange)) {
	if tamper == nil {
		w.interceptOnly(nil)
		return
	}
	w.interceptOnly(func(e *exchange) {
		query := e.URL.Query()
		query.Del("with")
		e.URL.RawQuery = query.Encode()
		tamper(e)
		e.sayOnlyTheKey()
	})
}

func (e *exchange) sayOnlyTheKey() {
	var m api.Mail
	if strings.HasSuffix(e.URL.Path, "/mail") && json.Unmarshal(e.answer, &m) == nil && (m.Retired != nil || m.Info != nil) {
		m.Retired, m.Info = nil, nil
		e.answer = must.Get(json.Marshal(m))
	}
}

func (w *world) interceptOnly(tamper func(*exchange)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tamper = tamper
}

// handshake is what the other end of a connection learns of a kit's owner.
func (w *world) handshake(k *kit.Kit) *tls.ConnectionState {
	roots, leaf := x509.NewCertPool(), k.Credentials.Certificate()
	for _, path := range must.Get(filepath.Glob(filepath.Join(dealer.AuthorityDir(w.dir), "*.pem"))) {
		roots.AppendCertsFromPEM(must.Get(os.ReadFile(path)))
	}
	chains := must.Get(leaf.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}))
	return &tls.ConnectionState{Version: tls.VersionTLS13, PeerCertificates: chains[0][:1], VerifiedChains: chains}
}

func (w *world) networkOf(k *kit.Kit) api.Wrap {
	line := memoryLine{w, k.Credentials.Self(), w.handshake(k)}
	return func(http.RoundTripper) http.RoundTripper { return line }
}

// memoryLine carries one party's calls straight to the nodes' handlers.
type memoryLine struct {
	*world
	from identity.Identity
	tls  *tls.ConnectionState
}

func (l memoryLine) RoundTrip(r *http.Request) (*http.Response, error) {
	e := &exchange{Request: r, from: l.from}
	if r.Body != nil {
		e.body, _ = io.ReadAll(r.Body) // it is in memory
	}
	e.deliver = func() { l.serve(e) }
	time.Sleep(time.Millisecond)
	l.mu.Lock()
	tamper := l.tamper
	l.mu.Unlock()
	if tamper == nil {
		tamper = func(e *exchange) { e.deliver() }
	}
	tamper(e)
	if e.status == 0 {
		return nil, cmp.Or(r.Context().Err(), errors.New("the connection was lost"))
	}
	return &http.Response{
		StatusCode: e.status, Header: e.header, Request: r,
		ContentLength: int64(len(e.answer)), Body: io.NopCloser(bytes.NewReader(e.answer)),
	}, nil
}

func (l memoryLine) serve(e *exchange) {
	n := l.node(e.URL.Hostname())
	if n == nil || n.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	defer context.AfterFunc(e.Context(), cancel)()
	r := must.Get(http.NewRequestWithContext(ctx, e.Method, e.URL.String(), bytes.NewReader(e.body)))
	r.Header, r.TLS = e.Header.Clone(), l.tls
	answer := pulseRecorder{httptest.NewRecorder(), httptrace.ContextClientTrace(e.Context())}
	n.api.ServeHTTP(answer, r)
	if ctx.Err() == nil {
		e.status, e.header, e.answer = answer.Code, answer.Header(), answer.Body.Bytes()
	}
}

// pulseRecorder passes on the interim answers with which a node shows a waiting reader that it lives.
type pulseRecorder struct {
	*httptest.ResponseRecorder
	trace *httptrace.ClientTrace
}

func (r pulseRecorder) WriteHeader(status int) {
	if status >= http.StatusOK {
		r.ResponseRecorder.WriteHeader(status)
	} else if r.trace != nil && r.trace.Got1xxResponse != nil {
		r.trace.Got1xxResponse(status, textproto.MIMEHeader(r.Header().Clone()))
	}
}

// memoryPeers is httpapi.Peers over a memoryLine.
type memoryPeers struct {
	*identity.Credentials
	network api.Wrap
}

func (p memoryPeers) to(n round.Node) *api.Conn {
	return api.Dial(n.PeerURL, p.ClientTLS(string(n.Name)), p.network)
}

func (p memoryPeers) KeepCopy(ctx context.Context, n round.Node, run ingest.Run) (record.Ack, error) {
	answer, err := p.to(n).CopyRun(ctx, run.Round, run.QueuePlace, run.ToSend())
	if err != nil {
		return record.Ack{}, err
	}
	return answer.Acks[0], nil
}

func (p memoryPeers) File(
	ctx context.Context, n round.Node, number round.Number, shard int, hash round.Hash,
) ([]byte, error) {
	return p.to(n).PeerFile(ctx, number, shard, hash, nil)
}

func (p memoryPeers) ArchivedManifest(ctx context.Context, n round.Node, number round.Number) ([]byte, error) {
	return p.to(n).PeerManifest(ctx, number)
}

func (p memoryPeers) Consents(ctx context.Context, n round.Node, number round.Number) ([]byte, error) {
	return p.to(n).Consents(ctx, number)
}

func (p memoryPeers) Health(ctx context.Context, n round.Node) (*api.Health, error) {
	return p.to(n).Health(ctx)
}

func (p memoryPeers) Opinion(ctx context.Context, n round.Node, about []round.NodeName) (*api.Opinion, error) {
	return p.to(n).Opinion(ctx, about)
}

func (p memoryPeers) Sketch(
	ctx context.Context, n round.Node, number round.Number, shard int, piece round.Hash, r api.SketchRequest,
) ([]uint64, error) {
	return p.to(n).Sketch(ctx, number, shard, piece, r)
}

func (memoryPeers) Trial(context.Context, round.Node, int) error { return nil }

func (p memoryPeers) HeldResults(
	ctx context.Context, n round.Node, number round.Number, reread *int,
) ([]round.Hash, error) {
	return p.to(n).HeldResults(ctx, number, reread)
}

func (p memoryPeers) Held(
	ctx context.Context, n round.Node, r round.Number, q []api.CopiesQuestion,
) (*api.Held, error) {
	return p.to(n).Held(ctx, r, q)
}

func (p memoryPeers) FinalSums(ctx context.Context, n round.Node, r round.Number, i int) (map[int]round.Hash, error) {
	return p.to(n).FinalSums(ctx, r, i)
}

func (p memoryPeers) Testimony(ctx context.Context, n round.Node, q *api.Inquiry) (*api.Testimony, error) {
	return p.to(n).Testimony(ctx, q)
}
