package identity

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func issue(t *testing.T, a *Authority, s Subject) *Credentials {
	t.Helper()
	dir := t.TempDir()
	if err := a.Issue(dir, s); err != nil {
		t.Fatal(err)
	}
	return must.Get(Load(dir))
}

// connect runs a handshake over loopback and returns the server's view of it.
func connect(t *testing.T, server, client *tls.Config) (*tls.ConnectionState, error) {
	t.Helper()
	listener := must.Get(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	dialled := make(chan error)
	go func() {
		conn := tls.Client(must.Get(net.Dial("tcp", listener.Addr().String())), client)
		_, err := conn.Read(make([]byte, 1)) // also receives the session ticket
		conn.Close()
		dialled <- err
	}()
	conn := must.Get(listener.Accept()).(*tls.Conn)
	defer conn.Close()
	_, err := conn.Write([]byte{0})
	state := conn.ConnectionState()
	return &state, errors.Join(err, <-dialled)
}

func TestWhoGetsIn(t *testing.T) {
	ours, theirs := must.Get(NewAuthority("ours")), must.Get(NewAuthority("theirs"))
	node := issue(t, ours, Subject{Role: Node, Name: "node-1"})
	for _, role := range []Role{Bank, Node, Operator} {
		client := issue(t, ours, Subject{Role: role, Name: "caller"})
		state := must.Get(connect(t, node.ServerTLS(), client.ClientTLS("node-1")))
		if peer := must.Get(node.Peer(state)); peer != client.Self() || peer.Role != role {
			t.Errorf("the node saw %v, not %v", peer, client.Self())
		}
	}

	trusting := func(c *Credentials) *tls.Config {
		return &tls.Config{InsecureSkipVerify: true, GetClientCertificate: c.ClientTLS("").GetClientCertificate}
	}
	old := node.ClientTLS("node-1")
	old.MinVersion, old.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for name, client := range map[string]*tls.Config{
		"no certificate":     {InsecureSkipVerify: true},
		"another federation": trusting(issue(t, theirs, Subject{Role: Bank, Name: "bank-1"})),
		"expired": trusting(issue(t, ours, Subject{
			Role: Bank, Name: "bank-1", NotAfter: time.Now().Add(-time.Minute),
		})),
		"TLS 1.2": old,
	} {
		if _, err := connect(t, node.ServerTLS(), client); err == nil {
			t.Errorf("%s: got in", name)
		}
	}
}

func TestClientAcceptsOnlyTheNamedNode(t *testing.T) {
	ours, theirs := must.Get(NewAuthority("ours")), must.Get(NewAuthority("theirs"))
	bank := issue(t, ours, Subject{Role: Bank, Name: "bank-1"})
	for name, server := range map[string]*Credentials{
		"another node":                issue(t, ours, Subject{Role: Node, Name: "node-2"}),
		"a node whose host is node-1": issue(t, ours, Subject{Role: Node, Name: "node-2", Hosts: []string{"node-1"}}),
		"a bank called node-1":        issue(t, ours, Subject{Role: Bank, Name: "node-1"}),
		"another federation's node-1": issue(t, theirs, Subject{Role: Node, Name: "node-1"}),
	} {
		config := server.ServerTLS()
		config.ClientAuth = tls.NoClientCert
		if _, err := connect(t, config, bank.ClientTLS("node-1")); err == nil {
			t.Errorf("%s passed as node-1", name)
		}
	}
}

func TestMemberAuthorityCannotMakeANode(t *testing.T) {
	a := must.Get(NewAuthority("ours"))
	node := issue(t, a, Subject{Role: Node, Name: "node-1"})
	forged := issue(t, &Authority{trust: trust{nodes: a.members, members: a.members}, keys: a.keys},
		Subject{Role: Node, Name: "node-2"})

	client := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{forged.current().cert}}
	if peer, err := node.Peer(must.Get(connect(t, node.ServerTLS(), client))); err == nil {
		t.Errorf("accepted as %v", peer)
	}
	if by, err := node.VerifyNode("ack", nil, must.Get(forged.Sign("ack", nil))); err == nil {
		t.Errorf("signature accepted as that of %v", by)
	}
}

func TestPeerNoticesExpiryAfterTheHandshake(t *testing.T) {
	a := must.Get(NewAuthority("ours"))
	node := issue(t, a, Subject{Role: Node, Name: "node-1"})
	bank := issue(t, a, Subject{Role: Bank, Name: "bank-1", NotAfter: time.Now().Add(-time.Minute)})
	server := node.ServerTLS()
	server.Time = func() time.Time { return time.Now().Add(-2 * time.Minute) }
	state := must.Get(connect(t, server, bank.ClientTLS("node-1")))
	if _, err := node.Peer(state); !errors.Is(err, ErrExpired) {
		t.Errorf("got %v", err)
	}
}

func TestSignatures(t *testing.T) {
	a := must.Get(NewAuthority("ours"))
	node := issue(t, a, Subject{Role: Node, Name: "node-1", NotAfter: time.Now().Add(-time.Minute)})
	bank := issue(t, a, Subject{Role: Bank, Name: "bank-1"})
	stranger := issue(t, must.Get(NewAuthority("theirs")), Subject{Role: Node, Name: "node-1"})
	message := []byte("round 7")
	good := must.Get(node.Sign("manifest", message))
	want := node.Self()
	want.Authority = a.nodes.active[0].SerialNumber.Text(16)
	if by := must.Get(bank.VerifyNode("manifest", message, good)); by != want {
		t.Errorf("signed by %v", by)
	}
	for name, s := range map[string]Signature{
		"another purpose":    must.Get(node.Sign("receipt", message)),
		"another message":    must.Get(node.Sign("manifest", []byte("round 8"))),
		"a bank's":           must.Get(bank.Sign("manifest", message)),
		"another federation": must.Get(stranger.Sign("manifest", message)),
		"cut short":          {good.Certificate, good.Value[1:]},
		"empty":              {},
	} {
		if _, err := bank.VerifyNode("manifest", message, s); err == nil {
			t.Errorf("%s: verified", name)
		}
	}
}

func TestRenewalReachesOpenConfigurations(t *testing.T) {
	saved := t.TempDir()
	if err := must.Get(NewAuthority("ours")).Save(saved); err != nil {
		t.Fatal(err)
	}
	a := must.Get(LoadAuthority(saved))
	subject := Subject{Role: Bank, Name: "bank-1"}
	node, bank := issue(t, a, Subject{Role: Node, Name: "node-1"}), issue(t, a, subject)
	server, client := node.ServerTLS(), bank.ClientTLS("node-1")
	must.Get(connect(t, server, client))
	state := must.Get(connect(t, server, client))
	before := must.Get(node.Peer(state))
	if !state.DidResume {
		t.Error("the second connection did not resume the first's session")
	}

	request := must.Get(NewRequest(bank.dir, "bank-1"))
	must.Get(NewRequest(bank.dir, "bank-1")) // must not orphan the first
	if _, err := a.SignRequest(request, Subject{Role: Bank, Name: "bank-2"}); err == nil {
		t.Error("signed a request in another name")
	}
	for name, cert := range map[string][]byte{
		"another role":       must.Get(a.SignRequest(request, Subject{Role: Operator, Name: "bank-1"})),
		"another federation": must.Get(must.Get(NewAuthority("theirs")).SignRequest(request, subject)),
		"another key":        must.Get(a.SignRequest(must.Get(NewRequest(t.TempDir(), "bank-1")), subject)),
	} {
		if _, err := Install(bank.dir, cert); err == nil {
			t.Errorf("installed a certificate for %s", name)
		}
	}

	// Halfway through an installation, the old pair still serves.
	cert := must.Get(a.SignRequest(request, subject))
	if err := os.WriteFile(filepath.Join(bank.dir, CertFile), cert, 0o644); err != nil {
		t.Fatal(err)
	}
	if got := must.Get(node.Peer(must.Get(connect(t, server, client)))); got != before {
		t.Errorf("halfway, the node saw %+v", got)
	}
	after := must.Get(Install(bank.dir, cert))
	if got := must.Get(node.Peer(must.Get(connect(t, server, client)))); got != after || got == before {
		t.Errorf("after renewal the node saw %+v, want %+v", got, after)
	}
}

func TestNames(t *testing.T) {
	for name, valid := range map[string]bool{
		"bank-0001": true, strings.Repeat("a", 48): true,
		"": false, strings.Repeat("a", 49): false, "Bank": false, "a/b": false, "..": false, "é": false,
	} {
		if err := CheckName(name); (err == nil) != valid {
			t.Errorf("%q: %v", name, err)
		}
	}
}

func TestASignatureCountsInOnlyOneModel(t *testing.T) {
	bank := issue(t, must.Get(NewAuthority("test")), Subject{Role: Bank, Name: "alder"})
	for _, signedIn := range []string{"", "cards"} {
		signature := must.Get(bank.ForModel(signedIn).Sign("claim", nil))
		for _, shownIn := range []string{"", "cards", "loans"} {
			if _, err := bank.ForModel(shownIn).Verify(Bank, "claim", nil, signature); (err == nil) != (shownIn == signedIn) {
				t.Errorf("promise 12, that an update enters only the sum that it was signed for: from %q to %q: %v",
					signedIn, shownIn, err)
			}
		}
	}
}
