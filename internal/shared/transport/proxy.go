package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpproxy"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// ProxyFromEnvironment returns the proxy that HTTPS_PROXY and NO_PROXY name for a
// node's address, or nil. Loopback addresses never use one.
// A proxy lets a bank connect from a network with no direct way out. No gain was measured. There is none unless
// HTTPS_PROXY is set, and a tunnel loses a direct connection's batched writes, at a cost that was not measured either.
// Set it only on such a network. See journal/corporate-networks.md.
func ProxyFromEnvironment(address *url.URL) (*url.URL, error) {
	return httpproxy.FromEnvironment().ProxyFunc()(address)
}

// ProxyError is a proxy's refusal to open a tunnel.
type ProxyError struct {
	StatusCode int
}

func (e *ProxyError) Error() string {
	return fmt.Sprintf("the proxy answered %d %s", e.StatusCode, http.StatusText(e.StatusCode))
}

// tunnelThrough makes a pool reach its node through a proxy. TLS still runs from end
// to end, so the proxy sees only which node is called and how much is sent.
func tunnelThrough(proxy *url.URL, pool *http.Transport, config *tls.Config) {
	pool.Proxy, pool.TLSClientConfig, pool.TLSHandshakeTimeout = http.ProxyURL(proxy), config, timing.Handshake
	// These reach the proxy itself. One with an https address is verified against the
	// system's authorities, and is not shown the bank's certificate.
	dialer := watchfulDialer(nil)
	pool.DialContext = counted(dialer.DialContext)
	pool.DialTLSContext = counted((&tls.Dialer{NetDialer: dialer}).DialContext)
	pool.OnProxyConnectResponse = func(_ context.Context, _ *url.URL, _ *http.Request, resp *http.Response) error {
		if resp.StatusCode != http.StatusOK {
			return &ProxyError{resp.StatusCode}
		}
		return nil
	}
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// counted makes connections whose reads a watchdog can see.
func counted(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &batchingSocket{Conn: conn}, nil
	}
}
