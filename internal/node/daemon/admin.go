package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/host"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/status/metrics"
	"github.com/sealedsum/sealedsum/internal/node/status/page"
	"github.com/sealedsum/sealedsum/internal/node/store"
	"github.com/sealedsum/sealedsum/internal/node/voter"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

func (m *machine) adminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", page.New(m.first().watcher.Overview, m.first().manifest))
	mux.HandleFunc("GET /models/{name}/", m.modelPage)
	mux.Handle("GET /models/{name}/metrics", http.RedirectHandler("../../metrics", http.StatusFound))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", m.ready)
	mux.HandleFunc("GET /turn", m.turn)
	mux.Handle("GET /metrics", m.metrics.Handler())
	if m.config.Profiling {
		for path, handler := range map[string]http.HandlerFunc{
			"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace,
		} {
			mux.Handle("GET /debug/pprof/"+path, page.LocalOnly(handler))
		}
	}
	return mux
}

func (md *model) manifest(ctx context.Context, n round.Number) (*record.Manifest, error) {
	manifest, err := md.node.Download.Manifest(ctx, n, 0)
	if err != nil {
		return nil, err
	}
	return manifest.Manifest, nil
}

// timedDisk times the store's writes.
type timedDisk struct {
	*store.Packed
	metrics *metrics.Metrics
	meter   *host.Meter
}

func (d timedDisk) Put(name string, data []byte) error {
	defer d.meter.Writing(pieceBytes(name, data))()
	began := time.Now()
	err := d.Packed.Put(name, data)
	d.metrics.Wrote(time.Since(began), err)
	return err
}

func (d timedDisk) PutAll(names []string, data [][]byte) error {
	defer d.meter.Writing(pieceBytes(names[0], data...))()
	began := time.Now()
	err := d.Packed.PutAll(names, data)
	d.metrics.Wrote(time.Since(began), err)
	return err
}

// pieceBytes is 0 for other files than pieces. Sums come in bursts, and would blur a node's speed.
func pieceBytes(name string, data ...[]byte) (bytes int) {
	if strings.Contains(name, "/"+blobs.PiecesFolder+"/") {
		for _, piece := range data {
			bytes += len(piece)
		}
	}
	return bytes
}

func (m *machine) ready(w http.ResponseWriter, _ *http.Request) {
	if m.isStopping.Load() {
		http.Error(w, "not ready: it is stopping", http.StatusServiceUnavailable)
		return
	}
	state, _ := m.ledger.State()
	health := m.healthForAdministrators()
	unheard := cmp.Or(m.restores.CheckHeard(), m.lackedOrder())
	switch {
	case health.Problem != "":
		http.Error(w, "not ready: "+health.Problem, http.StatusServiceUnavailable)
	case health.AwaitsVote:
		// Whoever restarts nodes in turn would otherwise take the ledger's quorum.
		http.Error(w, "not ready: waiting for its vote in the ledger", http.StatusServiceUnavailable)
	case len(health.NotesInDoubt) > 0:
		http.Error(w, "not ready: its notes are damaged, and two other nodes must make up for them: "+
			strings.Join(health.NotesInDoubt, ", "), http.StatusServiceUnavailable)
	case unheard != nil:
		http.Error(w, "not ready: "+unheard.Error(), http.StatusServiceUnavailable)
	case state.Newest == 0 && !state.Settings.Manual:
		http.Error(w, "not ready: round 1 has not opened", http.StatusServiceUnavailable)
	case !m.hasJoinedAll(state):
		http.Error(w, "not ready: a model is starting", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ready")
	}
}

// health is that of the whole machine.
func (m *machine) health() *api.Health { return m.healthOf(m.first()) }

// healthForAdministrators also counts an expired certificate as a problem. The
// connections that the node has may last, but nobody can open another.
func (m *machine) healthForAdministrators() *api.Health {
	h := m.health()
	if err := m.kit.Credentials.CheckExpiry(); err != nil {
		h.Problem = err.Error()
	}
	return h
}

// healthOf adds to a model's health what its aggregator cannot know: the voter and the process.
// The first model answers at the paths without a name, so its health covers the others.
func (m *machine) healthOf(md *model) *api.Health {
	h := md.node.Status.Health()
	h.Version, h.Formats = version.Program, version.Formats()
	h.LedgerRole, h.Fsyncs = voter.RoleNone, m.disk.Fsyncs()
	h.Throttled, h.BufferBytes = md.admission.Throttled(), md.admission.HeldBytes()
	h.Queue = md.admission.Queue()
	h.Unfinished += md.keeper.Unfinished()
	h.Bases = md.keeper.Health()
	if m.voter != nil {
		status := m.voter.Status()
		h.LedgerRole, h.LedgerTerm, h.LedgerBytes = status.Role, status.Term, status.DBBytes
		h.LedgerVoters, h.Repairs = status.Voters, h.Repairs+status.Repairs
		h.AwaitsVote = m.voter.AwaitsVote()
		if m.voter.LacksCopies() {
			h.Unfinished++
		}
		if other := m.membership.CalledRevoked(); other != nil {
			// To a revoked node the voters only seem to be missing, so the voter's advice would be wrong.
			status.Reason = *other + " says that this node has been revoked: see 'sealedsum log'"
		}
		if h.Problem != "" && status.Reason != "" {
			h.Problem += " (" + status.Reason + "); an operator's 'sealedsum status' gives the next step"
		}
	}
	if err := m.leftBehind.Load(); err != nil {
		h.Problem = (*err).Error()
	}
	if m.ledger.IsOfAnotherFounding() {
		h.Problem = ledger.ErrOtherFounding.Error()
	}
	if md == m.first() {
		m.addModelsHealth(h)
		h.LastRestore = m.restores.Word(m.membership)
	}
	// Where there is no /proc, the figures stay zero.
	if self, err := procfs.Self(); err == nil {
		if stat, err := self.Stat(); err == nil {
			h.CPUSeconds = stat.CPUTime()
		}
		if status, err := self.NewStatus(); err == nil {
			h.RSSBytes, h.PeakRSS = int64(status.VmRSS), int64(status.VmHWM)
		}
	}
	return h
}
