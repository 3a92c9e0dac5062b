// Package metrics is what a node tells Prometheus. docs/metrics.md lists it.
//
// Every label takes its values from a list in the code or from the few models, never from a bank, a
// round or a shard. Requests and writes are counted once each, when they end;
// everything else is read when somebody scrapes.
package metrics

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

const prefix = "sealedsum_"

// buckets run from 1 ms to about two minutes.
var buckets = prometheus.ExponentialBuckets(0.001, 2, 18)

// Metrics are those of one node.
type Metrics struct {
	registry               *prometheus.Registry
	models                 sync.Map // has the *aggregator.Node of each added model
	requests               *prometheus.HistogramVec
	received, sent         *prometheus.CounterVec
	refusals, handshakes   *prometheus.CounterVec
	refusalTimes           *prometheus.SummaryVec
	writes, closeToPublish prometheus.Histogram
	failedWrites           prometheus.Counter
}

// New returns metrics that are all zero.
func New() *Metrics {
	m := &Metrics{registry: prometheus.NewRegistry()}
	with := promauto.With(m.registry)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: prefix + name, Help: help}
	}
	histogram := func(name, help string) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets}
	}
	route := []string{"route"}
	m.requests = with.NewHistogramVec(histogram("request_seconds", "Time taken by requests that succeeded."), route)
	m.received = with.NewCounterVec(counter("received_bytes_total", "Bodies of requests that succeeded."), route)
	m.sent = with.NewCounterVec(counter("sent_bytes_total", "Bodies of the answers to them."), route)
	m.refusals = with.NewCounterVec(counter("refusals_total", "Requests refused."), []string{"code"})
	m.refusalTimes = with.NewSummaryVec(
		prometheus.SummaryOpts{Name: prefix + "refusal_seconds", Help: "Time taken by requests that failed."}, route)
	m.handshakes = with.NewCounterVec(counter("handshake_failures_total", "TLS handshakes that failed at the API's port."),
		[]string{"reason"})
	m.writes = with.NewHistogram(histogram("fsync_seconds",
		"Time to make a file durable: its write, its fsync and its folder's."))
	m.failedWrites = with.NewCounter(counter("failed_writes_total", "Files that could not be made durable."))
	m.closeToPublish = with.NewHistogram(histogram("close_to_publish_seconds",
		"Time from a round's close to its publication. Every node counts every round."))
	// A series that first appears at 1 shows no increase.
	for _, kind := range refusal.Kinds {
		m.refusals.WithLabelValues(string(kind.Code))
	}
	for _, reason := range transport.HandshakeFailures {
		m.handshakes.WithLabelValues(string(reason))
	}
	return m
}

// Handler serves the metrics, and with them the runtime's and the embedded etcd's.
func (m *Metrics) Handler() http.Handler {
	return promhttp.HandlerFor(prometheus.Gatherers{m.registry, prometheus.DefaultGatherer}, promhttp.HandlerOpts{})
}

// Route returns the function that counts one endpoint's successes.
func (m *Metrics) Route(pattern string) func(took time.Duration, receivedBytes, sentBytes int64) {
	requests := m.requests.WithLabelValues(pattern)
	received := m.received.WithLabelValues(pattern)
	sent := m.sent.WithLabelValues(pattern)
	return func(took time.Duration, receivedBytes, sentBytes int64) {
		requests.Observe(took.Seconds())
		received.Add(float64(receivedBytes))
		sent.Add(float64(sentBytes))
	}
}

// Refused counts a refusal. Its code may have come from a peer, so it goes
// through the list.
func (m *Metrics) Refused(code refusal.Code) {
	m.refusals.WithLabelValues(string(code.Kind().Code)).Inc()
}

// FailuresOf returns the function that times one endpoint's failures.
func (m *Metrics) FailuresOf(pattern string) func(took time.Duration) {
	times := m.refusalTimes.WithLabelValues(pattern)
	return func(took time.Duration) { times.Observe(took.Seconds()) }
}

// HandshakeFailed counts one.
func (m *Metrics) HandshakeFailed(reason transport.HandshakeFailure) {
	m.handshakes.WithLabelValues(string(reason)).Inc()
}

// Wrote counts an attempt to make a file durable.
func (m *Metrics) Wrote(took time.Duration, err error) {
	m.writes.Observe(took.Seconds())
	if err != nil {
		m.failedWrites.Inc()
	}
}

// TimeRounds times the rounds that publish from now until ctx ends.
func (m *Metrics) TimeRounds(ctx context.Context, l *ledger.Ledger) {
	started := time.Now()
	seen, _ := l.State()
	for l.Activity().Sleep(ctx, timing.ProbeEvery, timing.Idle) {
		state, _ := l.State()
		for _, r := range state.Rounds {
			if r.Number > seen.Latest && r.PublishedAt.After(started) {
				m.closeToPublish.Observe(max(r.PublishedAt.Sub(r.ClosedAt), 0).Seconds())
			}
		}
		seen = state
	}
}
