package main

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/sealedsum/sealedsum/internal/bank/holder"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// adminHandler serves /metrics, and /readyz, which succeeds while the holder reaches some node
// and can take shares.
func adminHandler(h *holder.Holder, server *holder.Server, credentials *identity.Credentials) http.Handler {
	registry := prometheus.NewRegistry()
	counter := func(name, help string, value func() uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "sealedsum_holder_" + name, Help: help},
			func() float64 { return float64(value()) })
	}
	gauge := func(name, help string, value func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "sealedsum_holder_" + name, Help: help}, value)
	}
	registry.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		counter("passed_total", "Uploads that passed the screen.", h.Counts.Passed.Load),
		counter("rejected_total", "Uploads that failed the screen.", h.Counts.Rejected.Load),
		counter("caught_up_total", "Shares that arrived after this holder had been away.", h.Counts.CaughtUp.Load),
		counter("refused_sets_total",
			"Sets of banks that a node should never have asked to unmask.", h.Counts.RefusedSets.Load),
		gauge("unmasked_round", "The last round of the first model that this run helped to unmask.", func() float64 {
			return float64(h.Counts.Unmasked.Load())
		}),
		gauge("nodes_reached", "Nodes that answered their last poll.", func() float64 { return float64(server.Reached()) }),
		gauge("certificate_expiry_timestamp_seconds", "When the certificate expires.", func() float64 {
			return float64(credentials.Certificate().NotAfter.Unix())
		}),
	)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if server.Reached() == 0 {
			http.Error(w, "no node answers", http.StatusServiceUnavailable)
		} else if err := h.Problem(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	return mux
}
