// Package page is the read-only page on a node's admin port. Its files
// are in the binary, and its policy forbids the browser any other request.
package page

import (
	"compress/gzip"
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

//go:embed assets
var embedded embed.FS

const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// New returns the page. Its links are relative, so a proxy may put it under any path.
func New(
	overview func() *api.Overview, manifest func(context.Context, round.Number) (*record.Manifest, error),
) http.Handler {
	assets, _ := fs.Sub(embedded, "assets") // fails only for a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(assets))
	mux.HandleFunc("GET /overview.json", func(w http.ResponseWriter, r *http.Request) { sendJSON(w, r, overview()) })
	mux.HandleFunc("GET /manifests/{round}", func(w http.ResponseWriter, r *http.Request) {
		n, err := strconv.ParseUint(r.PathValue("round"), 10, 63)
		if err != nil {
			http.NotFound(w, r)
			return
		}
		m, err := manifest(r.Context(), round.Number(n))
		if err != nil {
			http.Error(w, err.Error(), refusal.From(err).Code.Kind().Status)
			return
		}
		sendJSON(w, r, m)
	})
	return LocalOnly(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	}))
}

// LocalOnly serves only callers on this machine, since the admin port has no authentication.
// It also refuses a request under any name but localhost or an IP address, which is how a
// web site would read the page through an operator's browser and tunnel.
func LocalOnly(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, _ := netip.ParseAddrPort(r.RemoteAddr) // a malformed address is not loopback
		switch host := (&url.URL{Host: r.Host}).Hostname(); {
		case !caller.Addr().IsLoopback():
			http.Error(w, "this is served only over loopback: use a tunnel, or 'sealedsum status' with an operator's kit",
				http.StatusForbidden)
		case host != "localhost" && net.ParseIP(host) == nil:
			http.Error(w, "this answers only to localhost or an IP address; a proxy must set the Host header to one",
				http.StatusForbidden)
		default:
			h.ServeHTTP(w, r)
		}
	})
}

// sendJSON compresses, since the page is often at the end of a tunnel. It can
// fail only if the viewer has gone.
func sendJSON(w http.ResponseWriter, r *http.Request, v any) {
	w.Header().Set("Content-Type", "application/json")
	if !strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		_ = json.NewEncoder(w).Encode(v)
		return
	}
	w.Header().Set("Content-Encoding", "gzip")
	compressed, _ := gzip.NewWriterLevel(w, gzip.BestSpeed)
	defer compressed.Close()
	_ = json.NewEncoder(compressed).Encode(v)
}
