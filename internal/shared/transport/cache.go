package transport

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// cacheSilence is how long a cache may send nothing. It allows for a miss, in
	// which the cache must first get the file from a node.
	cacheSilence   = timing.ProbeTimeout + timing.DiskSync
	maxCachedBytes = 64 << 20
)

// Cache reads files from an ordinary web server. That is shown no certificate and
// is trusted with nothing, so the caller must check what it gets.
type Cache struct {
	url  string
	pool *http.Transport
}

// NewCache returns the cache at a URL, reached through any proxy that the environment names.
func NewCache(address string) *Cache {
	return &Cache{strings.TrimSuffix(address, "/"), &http.Transport{
		Proxy:               func(r *http.Request) (*url.URL, error) { return ProxyFromEnvironment(r.URL) },
		MaxIdleConnsPerHost: maxIdleConns, IdleConnTimeout: timing.SlowRetry, DisableCompression: true,
	}}
}

// Get reads one file, into buf if it fits. It follows no redirect, and gives up
// on a cache that falls silent or takes longer than a transfer may.
func (c *Cache) Get(ctx context.Context, path string, buf []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Transfer)
	defer cancel()
	silence := time.AfterFunc(cacheSilence, cancel)
	defer silence.Stop()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+path, nil)
	if err != nil {
		return nil, err
	}
	resp, err := c.pool.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK || resp.ContentLength < 0 || resp.ContentLength > maxCachedBytes {
		return nil, fmt.Errorf("the cache answered %q with a length of %d", resp.Status, resp.ContentLength)
	}
	buf = slices.Grow(buf[:0], int(resp.ContentLength))[:resp.ContentLength]
	_, err = io.ReadFull(silenceReader{resp.Body, silence}, buf)
	return buf, err
}

// silenceReader starts a timer anew whenever bytes arrive.
type silenceReader struct {
	io.Reader
	silence *time.Timer
}

func (r silenceReader) Read(p []byte) (int, error) {
	defer r.silence.Reset(cacheSilence)
	return r.Reader.Read(p)
}
