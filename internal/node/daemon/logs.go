package daemon

// This file logs what goes wrong around a request, where no handler can.

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/sealedsum/sealedsum/internal/node/auditlog"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// httpLog gives each of net/http's lines a level.
type httpLog struct{ *slog.Logger }

func (l httpLog) Write(p []byte) (int, error) {
	switch line := strings.TrimSpace(string(p)); {
	case strings.HasPrefix(line, "http: panic"):
		l.Error(line)
	case strings.HasPrefix(line, "http: Accept error"):
		l.Warn(line)
	default:
		l.Debug(line)
	}
	return len(p), nil
}

// handshakeReporter counts every failure. Anybody can cause one, so few get a warning.
func (m *machine) handshakeReporter() func(transport.FailedHandshake) {
	warnings := rate.NewLimiter(rate.Every(10*time.Second), 5)
	return func(f transport.FailedHandshake) {
		m.metrics.HandshakeFailed(f.Reason)
		if f.Reason != transport.Unfinished { // as a load balancer's probe is
			m.audit.RecordRefusal(auditlog.Line{
				Address: f.From.String(), Action: "handshake", Outcome: string(f.Reason),
				Detail: fmt.Sprintf("claims to be %.64q: %v", f.Claims, f.Err),
			})
		}
		log := m.log.Debug
		if f.Claims != "" && warnings.Allow() {
			log = m.log.Warn
		}
		log("a TLS handshake failed", "from", f.From.String(), "reason", f.Reason,
			"claims_to_be", fmt.Sprintf("%.64s", f.Claims), "error", fmt.Sprintf("%.300s", f.Err))
	}
}

// runAuditLog returns the function that ends it. That waits for the last lines, but not for a disk that hangs.
func (m *machine) runAuditLog() (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() { m.audit.Run(ctx); close(ended) }()
	return func() {
		cancel()
		clock.Await(context.Background(), ended, nil, timing.DiskSync)
	}
}
