package daemon

import (
	"crypto/x509"
	"strings"
	"testing"
)

// Bug 432.
func TestEachOfTheLedgersHostsMustBeInTheCertificate(t *testing.T) {
	cert := &x509.Certificate{DNSNames: []string{"old.example"}}
	if err := checkLedgerHosts(cert, "https://old.example:1", "https://old.example:2"); err != nil {
		t.Error(err)
	}
	err := checkLedgerHosts(cert, "https://old.example:1", "https://new.example:2")
	if err == nil || !strings.Contains(err.Error(), "new.example:2") {
		t.Errorf("a host that the certificate lacks was answered with %v", err)
	}
}
