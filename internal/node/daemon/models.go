package daemon

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/httpapi"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/status/metrics"
	"github.com/sealedsum/sealedsum/internal/node/status/overview"
	"github.com/sealedsum/sealedsum/internal/node/status/page"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// model has the parts that each model has for itself. All models share the machine's
// ports, connections, voter, disk and memory.
type model struct {
	// credentials sign for this model only.
	credentials *identity.Credentials
	log         *slog.Logger
	ledger      *ledger.Ledger
	admission   *admission.Controller
	peers       *httpapi.Peers
	// health is what the node answers when it is asked about this model.
	health func() *api.Health

	node    *aggregator.Node
	watcher *overview.Watcher
	api     *httpapi.Server
}

// name is "" for the first model.
func (md *model) name() string { return md.credentials.Model() }

// start starts the model's loops.
func (md *model) start(ctx context.Context, g *errgroup.Group, timer *metrics.Metrics) {
	g.Go(func() error { return md.ledger.Run(ctx) })
	g.Go(func() error { md.node.Run(ctx); return nil })
	g.Go(func() error { md.watcher.Run(ctx); return nil })
	g.Go(func() error { timer.TimeRounds(ctx, md.ledger); return nil })
}

// modelList has the models that run here, in the order in which they were added.
type modelList struct {
	mu   sync.Mutex
	list []*model
}

func (l *modelList) all() []*model {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.list
}

func (l *modelList) add(md *model) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.list = append(l.list, md)
}

// first returns the model that the federation was founded with. It runs like any other, but
// the protocol gives it what concerns them all: the list of nodes, and the paths without a name.
func (m *machine) first() *model { return m.models.all()[0] }

func (m *machine) bufferBytes() int { return cmp.Or(m.config.BufferMB, defaultBufferMB) * 1e6 }

func (m *machine) makeFirstModel() {
	md := &model{credentials: m.kit.Credentials, log: m.log, ledger: m.ledger, health: m.health}
	md.admission = admission.New(admission.Config{
		Self: round.NodeName(m.config.Name), BufferBytes: m.bufferBytes(),
		Signer: httpapi.TicketSigner{Credentials: md.credentials}, Log: md.log,
	})
	md.peers = httpapi.NewPeers(md.credentials, md.health, md.admission)
	m.addModel(md, nil, m.bufferBytes())
	m.metrics.Watch(md.node, md.health, md.credentials)
}

// makeAddedModel makes a model whose ledger, admission and peers use the first model's
// connections and memory.
func (m *machine) makeAddedModel(added *policy.AddedModel) (*model, error) {
	md := &model{credentials: m.kit.ForModel(&added.Origin).Credentials, log: m.log.With("model", added.Name)}
	md.health = func() *api.Health { return m.healthOf(md) }
	policy, err := added.Policy(md.credentials)
	if err != nil {
		return nil, err
	}
	first := m.first()
	md.ledger = first.ledger.ForModel(policy, md.log)
	md.admission = first.admission.ForModel(httpapi.TicketSigner{Credentials: md.credentials}, md.log)
	md.peers = first.peers.ForModel(added.Name, md.health, md.admission)
	// The cache only saves reading the disk, so added models get less, which bounds the memory of many.
	m.addModel(md, first.node, m.bufferBytes()/4)
	m.metrics.WatchModel(added.Name, md.node)
	first.api.AddModel(added.Name, md.api)
	return md, nil
}

// addModel makes the parts that are the same for every model, and lists it.
func (m *machine) addModel(md *model, first *aggregator.Node, cacheBytes int) {
	md.node = aggregator.New(aggregator.Config{
		Self: m.config.Record(), AckKey: m.ackKey, Signer: md.credentials, Ledger: md.ledger, Peers: md.peers,
		RetiredAuthorities: md.credentials.RetiredAuthorities(), FirstModel: first, Log: md.log,
		Disk:     blobs.ModelDisk(m.files, md.name()),
		MayStore: func(bytes, free int64) bool { return m.mayStore(md, bytes, free) },
		Workers:  min(max(runtime.GOMAXPROCS(0), minWorkers), maxWorkers), CacheBytes: cacheBytes,
	})
	md.watcher = &overview.Watcher{Config: overview.Config{Node: md.node, Health: md.health, Ask: md.peers.Activity}}
	md.api = httpapi.New(httpapi.Config{
		Node: md.node, Credentials: md.credentials, Health: md.health, Watcher: md.watcher, Log: md.log,
		Peers: md.peers, Admission: md.admission,
		Metrics: m.metrics, Voters: m.voters, Postbox: m.postbox, ScratchDir: m.config.DataDir,
	})
	m.models.add(md)
}

// startAddedModels starts each model that an order adds.
func (m *machine) startAddedModels(ctx context.Context, g *errgroup.Group) error {
	for started := 0; ctx.Err() == nil; {
		state, changed := m.ledger.Head()
		// While a restore is being written, orders come before the head.
		for ; state.HeadRevision != 0 && started < len(state.Models); started++ {
			md, err := m.makeAddedModel(state.Models[started])
			if err != nil {
				return fmt.Errorf("starting model %s: %w", state.Models[started].Name, err)
			}
			md.start(ctx, g, m.metrics)
		}
		clock.Await(ctx, changed, nil, timing.Idle)
	}
	return nil
}

// modelPage serves an added model's status page, under /models/NAME/.
func (m *machine) modelPage(w http.ResponseWriter, r *http.Request) {
	all, name := m.models.all(), r.PathValue("name")
	i := slices.IndexFunc(all, func(md *model) bool { return md.name() == name })
	if i < 0 {
		http.NotFound(w, r)
		return
	}
	http.StripPrefix("/models/"+name, page.New(all[i].watcher.Overview, all[i].manifest)).ServeHTTP(w, r)
}

// hasJoinedAll reports whether every model that the ledger names is being served.
func (m *machine) hasJoinedAll(state *rules.State) bool {
	all := m.models.all()
	return len(all) > len(state.Models) &&
		!slices.ContainsFunc(all, func(md *model) bool { return !md.node.View.Joined() })
}

// addModelsHealth counts the added models' work as the node's. Otherwise an operator could
// take a node for caught up, and restart the next, while it still lacked their files.
func (m *machine) addModelsHealth(h *api.Health) {
	state, _ := m.ledger.State()
	if state.Models != nil && !m.hasJoinedAll(state) {
		h.Unfinished++
	}
	for _, md := range m.models.all()[1:] {
		its := md.node.Status.Health()
		h.Unfinished += its.Unfinished
		h.IngestBytes += its.IngestBytes
		h.Repairs += its.Repairs
	}
}
