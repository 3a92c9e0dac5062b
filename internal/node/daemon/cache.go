package daemon

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// maxCacheConnections bounds the memory that callers of cache_listen can hold, since
// they pass no admission. Each holds one shard at most.
const maxCacheConnections = 32

// feedCache serves published aggregates to a cache of downloads, if node.toml asks for
// that. A caller needs no certificate, but it does need a hash, which only a manifest has.
func (d *daemon) feedCache(ctx context.Context) error {
	if d.config.CacheListen == "" {
		return nil
	}
	listener, err := net.Listen("tcp", d.config.CacheListen)
	if err != nil {
		return fmt.Errorf("cache_listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+api.CachePath+"{hash}", d.serveAggregate)
	server := d.httpServer(mux)
	server.WriteTimeout = timing.Transfer
	server.SetKeepAlivesEnabled(false) // idle connections would use up the few that are allowed
	defer context.AfterFunc(ctx, func() { server.Close() })()
	return served(server.Serve(netutil.LimitListener(listener, maxCacheConnections)))
}

func (d *daemon) serveAggregate(w http.ResponseWriter, r *http.Request) {
	var hash round.Hash
	status := http.StatusNotFound
	if hash.UnmarshalText([]byte(r.PathValue("hash"))) == nil {
		for _, model := range d.models.all() {
			data, err := model.node.Download.AggregateByHash(r.Context(), hash)
			if err == nil {
				w.Header().Set("Content-Type", "application/octet-stream")
				w.Header().Set("Cache-Control", "public, max-age=3600, immutable")
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
				return
			}
			if !refusal.Is(err, refusal.NotPublished) {
				status = http.StatusServiceUnavailable
			}
		}
	}
	w.Header().Set("Cache-Control", "no-store")
	http.Error(w, http.StatusText(status), status)
}
