package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// clockWarning is the error in a bank's clock that is worth mentioning. The protocol
// does not use that clock, but certificates and the bank's own schedule do.
const clockWarning = time.Minute

// checkNodes calls every node that the bank knows of, and reports whether any answered. A bank
// carries on without some of the nodes, so only the loss of all is a failure.
func (c *checker) checkNodes(ctx context.Context) bool {
	nodes := c.cluster.Addresses()
	for _, listed := range c.kit.Federation.Nodes {
		if !strings.HasPrefix(listed.URL, "https://") {
			c.warn("network", "%s at %s: the address must begin with https://", listed.Name, listed.URL)
		}
	}
	errs, offsets := make([]error, len(nodes)), make([]time.Duration, len(nodes))
	var pings sync.WaitGroup
	for i, node := range nodes {
		pings.Go(func() { offsets[i], errs[i] = c.ping(ctx, node) })
	}
	pings.Wait()

	var answered []time.Duration
	for i, err := range errs {
		if err == nil {
			answered = append(answered, offsets[i])
		} else {
			c.warn("network", "%s at %s%s: %s", nodes[i].Name, nodes[i].URL, viaProxy(nodes[i]), c.explainNetworkError(err))
		}
	}
	if len(answered) == 0 {
		c.fail("network", refusal.New(refusal.Unavailable,
			"none of the %d nodes that this bank knows of can be reached", len(nodes)))
		return false
	}
	c.pass("network", "%d of %d nodes answered%s", len(answered), len(nodes), viaProxy(nodes[slices.Index(errs, nil)]))
	// The median is taken because one node's clock may be wrong too.
	slices.Sort(answered)
	if offset := answered[len(answered)/2].Abs(); offset > clockWarning {
		c.warn("clock", "this machine's clock is %s away from the nodes'; set it, or certificates may be refused",
			offset.Round(time.Second))
	} else {
		c.pass("clock", "this machine agrees with the nodes")
	}
	return true
}

// ping returns how far a node's clock is ahead of this machine's. Unlike other calls
// it does not give up on a silent node early, so that it learns why a connection fails.
func (c *checker) ping(ctx context.Context, node api.Address) (offset time.Duration, err error) {
	conn := c.cluster.Conn(node.Name)
	ctx, cancel := context.WithTimeout(ctx, timing.Handshake)
	defer cancel()
	request := transport.Request{Method: http.MethodGet, Path: api.PingPath, Quiet: timing.Handshake}
	err = conn.Conn.Do(ctx, request, func(resp *http.Response) error {
		date, err := http.ParseTime(resp.Header.Get("Date"))
		offset = time.Until(date)
		return err
	})
	return offset, err
}

// viaProxy names the proxy for a node, without its password, or says why it is not used.
func viaProxy(node api.Address) string {
	if address, err := url.Parse(node.URL); err == nil {
		if proxy, _ := transport.ProxyFromEnvironment(address); proxy != nil {
			return " through the proxy " + proxy.Host
		}
		if os.Getenv("HTTPS_PROXY")+os.Getenv("https_proxy") != "" {
			return " without the proxy, which is skipped for this machine's own addresses and for those in NO_PROXY"
		}
	}
	return ""
}

// explainNetworkError says what usually lies behind a failure to reach a node.
func (c *checker) explainNetworkError(err error) string {
	if refused, ok := errors.AsType[*transport.ProxyError](err); ok {
		return refused.Error() + "; " + cmp.Or(map[int]string{
			http.StatusProxyAuthRequired: "put your name and password in HTTPS_PROXY, as in http://name:password@proxy:3128",
			http.StatusForbidden:         "ask whoever runs it to allow CONNECT to this host and port",
		}[refused.StatusCode], "it could not reach the node")
	}
	if bad, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return c.explainCertificate(bad.UnverifiedCertificates[0])
	}
	socket, _ := errors.AsType[*net.OpError](err)
	switch {
	case socket != nil && socket.Op == "proxyconnect":
		return fmt.Sprintf("the proxy cannot be reached (%v); check HTTPS_PROXY", socket.Err)
	case socket != nil && socket.Op == "remote error":
		return fmt.Sprintf("it refused this bank's certificate (%v); check the clocks, or have the certificate renewed",
			socket.Err)
	case errors.As(err, new(*net.DNSError)):
		return "its host name is not known here; if this network needs a proxy, set HTTPS_PROXY"
	case errors.Is(err, context.DeadlineExceeded):
		return "nothing answered; ask for the firewall to allow this host and port, or set HTTPS_PROXY"
	case socket != nil && socket.Op == "dial":
		return fmt.Sprintf("no connection could be made (%v); the node may be down, or a firewall in the way", socket.Err)
	case socket != nil, errors.Is(err, io.EOF):
		return "the connection was closed before the node answered; " +
			"the node may be down, or a load balancer may have no route for its host name"
	}
	return err.Error()
}

func (c *checker) explainCertificate(cert *x509.Certificate) string {
	switch {
	case !c.kit.Credentials.IsOfANode(cert):
		return fmt.Sprintf(
			"the certificate there was issued by %q, not by this federation; if a proxy or firewall inspects TLS, "+
				"have this host exempted, and otherwise check that this is the right kit", cert.Issuer)
	case time.Now().Before(cert.NotBefore) || time.Now().After(cert.NotAfter):
		return fmt.Sprintf("its certificate is valid from %s to %s; if this machine's clock is right, tell the operator",
			cert.NotBefore.Format(time.DateOnly), cert.NotAfter.Format(time.DateOnly))
	}
	return cert.Subject.CommonName +
		" answered instead; a load balancer must route by host name, and never choose among the nodes"
}
