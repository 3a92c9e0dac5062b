package client

import (
	"os"
	"path/filepath"
)

// Most banks run one command for each step. With the TLS sessions of the command before, a node
// checks no certificate and makes no signature for their handshakes (journal/cheaper-receipts.md).
// A file that is missing, torn or of another certificate costs only those, so no failure is reported.

func (b *Bank) recallSessions() {
	b.sessionsFile = filepath.Join(string(b.state), "tls-sessions")
	if sealed, err := os.ReadFile(b.sessionsFile); err == nil {
		_ = b.kit.Credentials.OpenSessions(sealed)
	}
}

func (b *Bank) keepSessions() {
	if sealed, _ := b.kit.Credentials.SealSessions(); sealed != nil {
		_ = os.WriteFile(b.sessionsFile, sealed, 0o600)
	}
}
