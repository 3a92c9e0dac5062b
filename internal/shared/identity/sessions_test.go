package identity

import (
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
