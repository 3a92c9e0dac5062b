package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
)

// HandshakeFailure says why a caller got no connection.
type HandshakeFailure string

// The first three mean that one side has the wrong certificate.
const (
	Expired         HandshakeFailure = "expired"
	Untrusted       HandshakeFailure = "untrusted"
	RefusedByCaller HandshakeFailure = "refused_by_caller"
	Unfinished      HandshakeFailure = "unfinished"
	OtherFailure    HandshakeFailure = "other"
)

// HandshakeFailures lists them all.
var HandshakeFailures = []HandshakeFailure{Expired, Untrusted, RefusedByCaller, Unfinished, OtherFailure}

// FailedHandshake is one that net/http would not report, since it gets no *tls.Conn.
type FailedHandshake struct {
	From   net.Addr
	Reason HandshakeFailure
	// Claims is the name in a certificate that was refused.
	Claims string
	Err    error
}

// ReportHandshakes has a listener from Listen call report for each handshake that fails.
func ReportHandshakes(l net.Listener, report func(FailedHandshake)) net.Listener {
	l.(*listener).report = report
	return l
}

func (c *acceptedConn) reportFailure(err error) {
	if err == nil || c.listener.report == nil {
		return
	}
	f := FailedHandshake{From: c.RemoteAddr(), Reason: OtherFailure, Err: err}
	refused, isRefused := errors.AsType[*tls.CertificateVerificationError](err)
	invalid, _ := errors.AsType[x509.CertificateInvalidError](err)
	op, _ := errors.AsType[*net.OpError](err)
	_, isOfNetwork := errors.AsType[net.Error](err)
	switch {
	case invalid.Reason == x509.Expired:
		f.Reason = Expired
	case isRefused:
		f.Reason = Untrusted
	case op != nil && op.Op == "remote error":
		f.Reason = RefusedByCaller
	case op != nil && op.Op == "local error":
	case isOfNetwork, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		f.Reason = Unfinished
	}
	if isRefused && len(refused.UnverifiedCertificates) > 0 {
		f.Claims = refused.UnverifiedCertificates[0].Subject.CommonName
	}
	c.listener.report(f)
}
