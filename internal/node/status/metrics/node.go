package metrics

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/voter"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Watch adds the figures that are read from the node at each scrape.
func (m *Metrics) Watch(node *aggregator.Node, health func() *api.Health, credentials *identity.Credentials) {
	m.registry.MustRegister(collector(func(s sink) {
		h := health()
		s.node(h)
		s.counter("failed_reads_total", "Reads of existing files that have failed.", node.Blobs.FailedReads())
		s.lastBackup(node)
		s.gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.",
			float64(credentials.Certificate().NotAfter.Unix()))
		age, stale := node.View.OutOfTouch()
		s.gauge("ledger_in_touch", "1 if the node has lately heard from a majority of the ledger.", oneIf(!stale))
		// A node that is cut off says nothing of the rounds, so that its old view
		// raises no alarm and hides none.
		state, _ := node.View.State()
		if !stale {
			s.gauge("ledger_staleness_seconds", "How long ago its view was known to be up to date.", age.Seconds())
			s.cluster(state)
			s.voters(state, h.LedgerVoters)
			s.round(state, node)
			s.distrust(state, node)
		}
	}))
}

// WatchAuditLog adds the count of its lost lines.
func (m *Metrics) WatchAuditLog(lost func() int64) {
	m.registry.MustRegister(collector(func(s sink) {
		s.counter("audit_lines_lost_total", "Lines of the audit log that could not be written.", lost())
	}))
}

// WatchModel adds the figures of an added model's rounds. They have the same names as
// the first model's, and the model's name as a label.
func (m *Metrics) WatchModel(name string, node *aggregator.Node) {
	m.models.Store(name, node)
	prometheus.WrapRegistererWith(prometheus.Labels{"model": name}, m.registry).MustRegister(collector(func(s sink) {
		found, isWatched := m.models.Load(name)
		if !isWatched {
			return
		}
		node := found.(*aggregator.Node)
		state, _ := node.View.State()
		s.lacking(node.Fold.Lacks(state))
		if _, stale := node.View.OutOfTouch(); !stale {
			s.round(state, node)
			s.distrust(state, node)
		}
	}))
}

// ForgetModel ends that. The collector stays, since one that describes nothing cannot be unregistered.
func (m *Metrics) ForgetModel(name string) { m.models.Delete(name) }

// collector describes nothing in advance, since not every scrape has every figure.
type collector func(sink)

func (collector) Describe(chan<- *prometheus.Desc)      {}
func (c collector) Collect(ch chan<- prometheus.Metric) { c(ch) }

type sink chan<- prometheus.Metric

func (s sink) gauge(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, nil), prometheus.GaugeValue, value)
}

func (s sink) counter(name, help string, value int64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, nil),
		prometheus.CounterValue, float64(value))
}

func (s sink) labelled(name, help, label, labelValue string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, []string{label}, nil),
		prometheus.GaugeValue, value, labelValue)
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (s sink) node(h *api.Health) {
	s.labelled("build_info", "Always 1. The label is the version of the node's executable.", "version", h.Version, 1)
	for format, version := range h.Formats {
		s.labelled("format_version", "The version of the protocol, and of each stored format.",
			"format", format, float64(version))
	}
	s.gauge("fit", "1 if the node is fit to hold shards.", oneIf(h.Problem == ""))
	s.gauge("unfinished_shards",
		"0 only when it has verified all that it must hold, in every model, by reads of any age.", float64(h.Unfinished))
	s.gauge("on_two_disks_seconds",
		"The age of the oldest receipt that is short of its third disk.", h.OnTwoDisks.Seconds())
	s.lacking(h.Lacking)
	for state, notes := range map[string][]string{"in_doubt": h.NotesInDoubt, "recovered": h.NotesRecovered} {
		s.labelled("damaged_notes", "Its own small files that it has found damaged. A recovered one counts for an hour.",
			"state", state, float64(len(notes)))
	}
	s.bases(h.Bases)
	s.gauge("disk_free_bytes", "Room for pieces, above the reserve.", float64(h.FreeBytes))
	s.gauge("buffer_bytes", "Memory that requests under way hold.", float64(h.BufferBytes))
	s.gauge("throttled_banks", "Banks that it has lately slowed down for asking too much. The status names them.",
		float64(len(h.Throttled)))
	queue := cmp.Or(h.Queue, new(api.Queue))
	s.gauge("waiting_banks", "Banks that wait in its queue to begin an upload.", float64(queue.Waiting))
	for _, resource := range api.Resources {
		s.labelled("short_of", "1 for the resource for lack of which banks wait.",
			"resource", string(resource), oneIf(queue.Short == resource))
	}
	s.gauge("expiring_certificates",
		"Banks and operators whose certificates end within three weeks; a lower bound.", float64(len(h.Expiring)))
	s.counter("ingest_bytes_total", "Pieces checked, from banks and from other replicas.", h.IngestBytes)
	s.counter("repairs_total", "Files fetched from other replicas.", h.Repairs)
	s.gauge("ledger_term", "The ledger's election term, on a voter.", float64(h.LedgerTerm))
	s.gauge("ledger_size_bytes", "The size of the ledger's database, on a voter.", float64(h.LedgerBytes))
	for _, role := range []string{
		voter.RoleLeader, voter.RoleVoter, voter.RoleLearner, voter.RoleWaiting, voter.RoleNone,
	} {
		s.labelled("ledger_role", "1 for the node's role in the embedded ledger.", "role", role, oneIf(h.LedgerRole == role))
	}
}

func (s sink) cluster(state *rules.State) {
	nodes := map[string]float64{"up": 0, "down": 0, "draining": 0}
	for _, node := range state.Nodes {
		s.labelled("slow_node", "1 if the labelled node is marked as much slower than the others.",
			"peer", string(node.Name), oneIf(node.Slow))
		s.labelled("quiet_node", "1 if the labelled node sits out the rounds, since it is or has lately been away.",
			"peer", string(node.Name), oneIf(node.Quiet))
		s.labelled("node_speed", "The speed by which the labelled node gets its share; 1 is the mean.",
			"peer", string(node.Name), node.RelativeSpeed())
		switch {
		case node.Draining:
			nodes["draining"]++
		case node.Down:
			nodes["down"]++
		default:
			nodes["up"]++
		}
	}
	for label, count := range nodes {
		s.labelled("nodes", "Nodes, as the ledger has them.", "state", label, count)
	}
}

func (s sink) lacking(lacks []api.Lack) {
	s.gauge("lacking_pieces", "Receipted pieces that it can get from nowhere; a lower bound.", float64(len(lacks)))
}

func (s sink) distrust(state *rules.State, node *aggregator.Node) {
	s.gauge("ledger_tampered", "1 if the ledger holds something that no honest node would have written.",
		oneIf(node.Status.Tampering(state) != ""))
	complaints := 0
	for n := range state.Rounds {
		complaints += len(state.ComplaintsAbout(n))
	}
	s.gauge("complaints", "Banks' signed reports that a retained round failed verification; a lower bound.",
		float64(complaints))
	s.gauge("declining_banks", "Banks that will not train from the round that is the base now.",
		float64(state.Declines(state.Base())))
}

// round describes the round under way. Between rounds its figures are zero.
func (s sink) round(state *rules.State, node *aggregator.Node) {
	r := state.Current()
	var left, closedFor time.Duration
	switch {
	case r == nil:
		r = &round.Round{}
	case r.Phase == round.Open:
		left = r.Deadline - node.Control.RoundAge(state)
	default:
		closedFor = time.Since(r.ClosedAt)
	}
	s.progress(state, node)
	degraded, pendingBytes := loadOf(state, r, node.View.Self.Name)
	receipts := state.ReceiptCount(r)
	s.gauge("round_newest", "The highest round opened.", float64(state.Newest))
	s.gauge("round_latest_published", "The highest round published.", float64(state.Latest))
	s.gauge("round_open", "1 while a round takes uploads.", oneIf(r.Phase == round.Open))
	s.gauge("round_receipts", "Receipts in the round under way.", float64(receipts))
	s.gauge("round_quorum", "Receipts that it needs.", float64(r.Quorum))
	s.gauge("round_banks", "Banks that may take part in it.", float64(r.Banks))
	s.gauge("round_deadline_seconds", "Time from its opening to its planned close.", r.Deadline.Seconds())
	s.gauge("round_remaining_seconds", "Time to the open round's planned close; negative after it.", left.Seconds())
	s.gauge("round_closed_seconds", "How long a closed round has waited to publish.", closedFor.Seconds())
	s.gauge("round_miscounted", "1 if the closed round's sum does not match its receipts.",
		oneIf(node.Control.Miscount() != nil))
	s.gauge("round_degraded_shards", "Its shards with a replica on a node that is down.", float64(degraded))
	s.gauge("round_pending_bytes", "What this node must still store if every bank uploads.",
		pendingBytes)
}

// loadOf counts the shards of a round that have a replica down, in any group or among
// the result replicas, and the bytes of the pieces that one node has yet to be sent.
func loadOf(state *rules.State, r *round.Round, self round.NodeName) (degraded int, pendingBytes float64) {
	isDown := func(name round.NodeName) bool { n, _ := state.Node(name); return n.Down }
	for shard, replicas := range r.ResultReplicas {
		if slices.ContainsFunc(replicas[:], isDown) ||
			slices.ContainsFunc(r.Groups, func(g []round.ReplicaSet) bool { return slices.ContainsFunc(g[shard][:], isDown) }) {
			degraded++
		}
	}
	for _, id := range r.GroupShardsOf(self) {
		receipts, _ := state.ReceiptsOf(id.GroupID) // a node follows the groups that it is a replica in
		pendingBytes += float64(r.PieceBytes(id.Shard)) * float64(max(r.GroupBanks[id.Group]-len(receipts), 0))
	}
	return degraded, pendingBytes
}
