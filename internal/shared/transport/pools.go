package transport

import (
	"crypto/tls"
	"errors"
	"net/http"
	"sync/atomic"
)

var errOldCertificate = errors.New("the call was refused, and the caller's certificate has been replaced meanwhile")

// pools has the connections to one node. A connection shows for ever the certificate with which it was
// made, and a busy one never closes. So if that certificate is replaced and then revoked, the pool must go too.
type pools struct {
	config  *tls.Config
	open    func(*tls.Config) *http.Transport
	current atomic.Pointer[pool]
}

type pool struct {
	*http.Transport
	oldest *tls.Certificate // the caller's when the pool was made
}

func newPools(config *tls.Config, open func(*tls.Config) *http.Transport) *pools {
	p := &pools{config: config, open: open}
	p.current.Store(&pool{open(config), p.certificate()})
	return p
}

func (p *pools) RoundTrip(r *http.Request) (*http.Response, error) {
	return withTLSState{p.current.Load().Transport}.RoundTrip(r)
}

// certificate returns the one that a new connection would show. It is the same pointer until the kit's files change.
func (p *pools) certificate() *tls.Certificate {
	if p.config.GetClientCertificate == nil {
		return nil
	}
	certificate, _ := p.config.GetClientCertificate(new(tls.CertificateRequestInfo)) // A handshake reports the error.
	return certificate
}

// replaceIfOld reports whether a pool may have connections with a former certificate, and if so takes it out of use.
// It looks at the disk, so it is called only after a refusal.
func (p *pools) replaceIfOld(used *pool) bool {
	certificate := p.certificate()
	if certificate == used.oldest {
		return false
	}
	// A resumed session keeps its certificate too, and the old pool may yet add one to the cache.
	config := p.config.Clone()
	config.ClientSessionCache = nil
	p.current.CompareAndSwap(used, &pool{p.open(config), certificate})
	used.CloseIdleConnections()
	return true
}
