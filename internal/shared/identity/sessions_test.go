package identity

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestOnlyTheSameKeyAndCertificateResumeASealedSession(t *testing.T) {
	a, subject := must.Get(NewAuthority("ours")), Subject{Role: Bank, Name: "bank-1"}
	node, bank := issue(t, a, Subject{Role: Node, Name: "node-1"}), issue(t, a, subject)
	server := node.ServerTLS()
	must.Get(connect(t, server, bank.ClientTLS("node-1")))
	sealed := must.Get(bank.SealSessions())
	if again := must.Get(bank.SealSessions()); again != nil {
		t.Error("the same sessions would be written again")
	}
	expect := func(what string, later *Credentials, sealed []byte, resumes bool) {
		err := later.OpenSessions(sealed)
		state := must.Get(connect(t, server, later.ClientTLS("node-1")))
		if peer := must.Get(node.Peer(state)); state.DidResume != resumes || (err == nil) != resumes || peer != later.Self() {
			t.Errorf("%s: resumed %t (%v), as %+v", what, state.DidResume, err, peer)
		}
	}
	expect("the next command", must.Get(Load(bank.dir)), sealed, true)
	expect("a torn file", must.Get(Load(bank.dir)), sealed[:len(sealed)/2], false)
	expect("an empty file", must.Get(Load(bank.dir)), nil, false)
	expect("another key", issue(t, a, subject), sealed, false)

	subject.NotAfter = time.Now().Add(time.Hour)
	renewed := must.Get(a.certify(subject, must.Get(publicKey(bank.pair.key.Public()))))
	must.Do(os.WriteFile(filepath.Join(bank.dir, CertFile), renewed, 0o600))
	expect("another certificate", must.Get(Load(bank.dir)), sealed, false)
}

// The ticket of a handshake comes after its certificate was sent, and the kit may have got new keys in between.
func TestASessionOfTheOldKeyIsNotKeptForTheNewOne(t *testing.T) {
	a, subject := must.Get(NewAuthority("ours")), Subject{Role: Bank, Name: "bank-1"}
	node, bank := issue(t, a, Subject{Role: Node, Name: "node-1"}), issue(t, a, subject)
	cert := must.Get(a.SignRequest(must.Get(NewRequest(bank.dir, "bank-1")), subject))
	server, client := node.ServerTLS(), bank.ClientTLS("node-1")
	usual := client.GetClientCertificate
	client.GetClientCertificate = func(r *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		defer func() { must.Get(Install(bank.dir, cert)) }()
		return usual(r)
	}
	must.Get(connect(t, server, client))

	later := must.Get(Load(bank.dir))
	_ = later.OpenSessions(must.Get(bank.SealSessions())) // There may be none.
	for who, c := range map[string]*Credentials{"the same process": bank, "the next command": later} {
		if got := must.Get(node.Peer(must.Get(connect(t, server, c.ClientTLS("node-1"))))); got != later.Self() {
			t.Errorf("%s shows the certificate %s, and its kit has %s", who, got.Serial, later.Self().Serial)
		}
	}
}
