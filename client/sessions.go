package client

import (
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

// Most banks run one command for each step. With the TLS sessions of the command before, a node
// checks no certificate and makes no signature for their handshakes (journal/cheaper-receipts.md).
// A file that is missing, torn or of another certificate costs only those, so no failure is reported.

func sessionsIn(stateDir string) string { return filepath.Join(stateDir, "tls-sessions") }

func recallSessions(k *kit.Kit, stateDir string) {
	if sealed, err := os.ReadFile(sessionsIn(stateDir)); err == nil {
		_ = k.Credentials.OpenSessions(sealed)
	}
}

func (b *Bank) keepSessions() {
	if sealed, _ := b.kit.Credentials.SealSessions(); sealed != nil {
		_ = os.WriteFile(b.sessionsFile, sealed, 0o600)
	}
}
