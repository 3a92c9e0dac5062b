package daemon

// This file logs what goes wrong around a request, where no handler can.

import (
	"fmt"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"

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
		log := m.log.Debug
		if f.Claims != "" && warnings.Allow() {
			log = m.log.Warn
		}
		log("a TLS handshake failed", "from", f.From.String(), "reason", f.Reason,
			"claims_to_be", fmt.Sprintf("%.64s", f.Claims), "error", fmt.Sprintf("%.300s", f.Err))
	}
}
