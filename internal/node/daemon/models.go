package daemon

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/node/httpapi"
	"github.com/sealedsum/sealedsum/internal/node/status/page"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// An added model is run by a copy of the daemon, with its own ledger, aggregator and
// API. The copies share the process's ports, connections, voter, disk and memory.

// models lists the daemons of all the models that run here, the first model's first.
type models struct {
	mu   sync.Mutex
	list []*daemon
}

func (m *models) all() []*daemon {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.list
}

func (m *models) add(d *daemon) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.list = append(m.list, d)
}

func (d *daemon) model() string { return d.kit.Credentials.Model() }

// runModels starts each model that an order adds.
func (d *daemon) runModels(ctx context.Context, g *errgroup.Group) error {
	for started := 0; ctx.Err() == nil; {
		state, changed := d.ledger.Head()
		// While a restore is being written, orders come before the head.
		for ; state.HeadRevision != 0 && started < len(state.Models); started++ {
			other, err := d.forModel(state.Models[started])
			if err != nil {
				return fmt.Errorf("starting model %s: %w", state.Models[started].Name, err)
			}
			d.api.AddModel(other.model(), other.api)
			other.runModel(ctx, g)
		}
		clock.Await(ctx, changed, nil, timing.Idle)
	}
	return nil
}

func (d *daemon) forModel(m *round.AddedModel) (*daemon, error) {
	other := *d
	other.first, other.kit, other.log = d, d.kit.ForModel(&m.Origin), d.log.With("model", m.Name)
	policy, err := m.Policy(other.kit.Credentials)
	if err != nil {
		return nil, err
	}
	other.ledger = d.ledger.ForModel(policy, other.log)
	other.admission = d.admission.ForModel(httpapi.TicketSigner{Credentials: other.kit.Credentials}, other.log)
	other.peers = d.peers.ForModel(m.Name, other.health, other.admission)
	other.makeModel()
	d.metrics.WatchModel(m.Name, other.node)
	return &other, nil
}

// modelPage serves an added model's status page, under /models/NAME/.
func (d *daemon) modelPage(w http.ResponseWriter, r *http.Request) {
	all, name := d.models.all(), r.PathValue("name")
	i := slices.IndexFunc(all, func(other *daemon) bool { return other.model() == name })
	if i < 0 {
		http.NotFound(w, r)
		return
	}
	http.StripPrefix("/models/"+name, page.New(all[i].watcher.Overview, all[i].manifest)).ServeHTTP(w, r)
}

// hasJoinedAll reports whether every model that the ledger names is being served.
func (d *daemon) hasJoinedAll(state *round.State) bool {
	all := d.models.all()
	return len(all) > len(state.Models) && !slices.ContainsFunc(all, func(m *daemon) bool { return !m.node.View.Joined() })
}

// addModelsHealth counts the added models' work as the node's. Otherwise an operator could
// take a node for caught up, and restart the next, while it still lacked their files.
func (d *daemon) addModelsHealth(h *api.Health) {
	state, _ := d.ledger.State()
	if state.Models != nil && !d.hasJoinedAll(state) {
		h.Unfinished++
	}
	for _, m := range d.models.all()[1:] {
		its := m.node.Status.Health()
		h.Unfinished, h.IngestBytes, h.Repairs = h.Unfinished+its.Unfinished, h.IngestBytes+its.IngestBytes, h.Repairs+its.Repairs
	}
}
