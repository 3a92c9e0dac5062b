package daemon_test

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func publishRenewal(t *testing.T, c *devcluster.Cluster) {
	file := filepath.Join(t.TempDir(), "renewal.mail")
	cover := must.Get(must.Get(dealer.Open(c.AuthorityDir())).Renew(file, time.Now().Add(20_000*time.Hour)))
	bundle := must.Get(mail.ParseBundle(must.Get(os.ReadFile(file))))
	must.Do(operate.PostMail(clustertest.Context(t), clustertest.Operator(t, c), bundle, cover.Edition))
}

// expire gives the kit in dir a certificate that has expired, and returns the one that it had.
func expire(c *devcluster.Cluster, dir string) []byte {
	path, authority := filepath.Join(dir, identity.CertFile), must.Get(identity.LoadAuthority(c.AuthorityDir()))
	was := must.Get(os.ReadFile(path))
	must.Do(os.WriteFile(path, must.Get(authority.Renew(was, time.Now().Add(-time.Minute), 0)), 0o644))
	return was
}

// A node with a read-only kit keeps its renewed certificate in its data folder.
func TestANodeWithAReadOnlyKitCatchesUpFromAnEmptyDisk(t *testing.T) {
	t.Parallel()
	catchUpFromAnEmptyDisk(t, func(node devcluster.Node) {
		must.Do(os.Chmod(node.Dir, 0o500)) // which does not stop root
		t.Cleanup(func() { os.Chmod(node.Dir, 0o700) })
	})
}

func catchUpFromAnEmptyDisk(t *testing.T, makeReadOnly func(devcluster.Node)) devcluster.Node {
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	node := c.Nodes()[0]
	must.Do(c.Kill(node.Name))
	publishRenewal(t, c)
	spare := filepath.Join(node.DataDir, kit.SpareDir)
	must.Do(os.MkdirAll(spare, 0o700))
	must.Do(os.WriteFile(filepath.Join(spare, identity.CertFile), expire(c, node.Dir), 0o644))
	if _, _, err := kit.OpenNode(node.Dir); err != nil {
		t.Fatalf("with its own disk: %v", err)
	}

	must.Do(os.RemoveAll(node.DataDir))
	must.Do(os.Mkdir(node.DataDir, 0o700))
	makeReadOnly(node)
	// A node that the others do not answer in time exits, and its supervisor starts it again.
	for err := c.Start(ctx, node.Name); err != nil; err = c.Start(ctx, node.Name) {
		if ctx.Err() != nil || !strings.Contains(err.Error(), "gave no renewal") {
			t.Fatalf("with an empty disk: %v", err)
		}
		time.Sleep(time.Second)
	}
	return node
}

// Whoever finds a lost machine holds the same bytes as its node would, so a fix needs an operator's word for the node.
func TestTheKeyOfALostMachineFetchesNoRenewal(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "the rest of bug 101", "the finder has a valid certificate") {
		return
	}
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	lost, server := c.Nodes()[0], c.Nodes()[1]
	must.Do(c.Kill(lost.Name))
	expire(c, lost.Dir)
	publishRenewal(t, c)
	finder := api.Dial(server.URL, must.Get(identity.Load(lost.Dir)).LapsedClientTLS(server.Name), nil)
	defer finder.CloseIdle()
	for ; ; time.Sleep(100 * time.Millisecond) {
		switch err := finder.Call(ctx, http.MethodGet, "/v1/peer/renewal", nil, new(mail.Signed)); {
		case err == nil:
			t.Fatal("the finder has a valid certificate")
		case refusal.Is(err, refusal.Forbidden):
			return
		case ctx.Err() != nil:
			t.Fatal(err)
		}
	}
}

func TestAnExpiredCertificateGetsNothingButItsOwnRenewal(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	node, server := c.Nodes()[0], c.Nodes()[1]
	must.Do(c.Kill(node.Name))
	expired := func(dir string) *identity.Credentials {
		expire(c, dir)
		return must.Get(identity.Load(dir))
	}
	call := func(config *tls.Config, path string, answer any) error {
		conn := api.Dial(server.URL, config, nil)
		defer conn.CloseIdle()
		return conn.Call(ctx, http.MethodGet, path, nil, answer)
	}
	// ask repeats a call until the node has given its verdict.
	ask := func(as *identity.Credentials, path string, answer any) error {
		for ; ; time.Sleep(100 * time.Millisecond) {
			err := call(as.LapsedClientTLS(server.Name), path, answer)
			if err == nil || ctx.Err() != nil || refusal.Is(err, refusal.Forbidden, refusal.NotHeld) {
				return err
			}
		}
	}
	const renewal = "/v1/peer/renewal"
	want := func(code refusal.Code, as *identity.Credentials, path, when string) {
		t.Helper()
		if err := ask(as, path, nil); !refusal.Is(err, code) {
			t.Errorf("%s, %s gives %v, want %s", when, path, err, code)
		}
	}
	own := expired(node.Dir)
	want(refusal.NotHeld, own, renewal, "before any renewal")
	publishRenewal(t, c)
	var signed mail.Signed
	must.Do(ask(own, renewal, &signed))
	if to := must.Get(signed.Peek()).To(); to != own.Self() {
		t.Errorf("%v got the letter of %v", own.Self(), to)
	}
	for _, path := range []string{api.PingPath, "/v1/peer/health", "/v1/peer/holding", "/v1/models/m/peer/health"} {
		want(refusal.Forbidden, own, path, "with an expired certificate")
	}

	authority := must.Get(identity.LoadAuthority(c.AuthorityDir()))
	issue := func(role identity.Role) *identity.Credentials {
		dir := t.TempDir()
		must.Do(authority.Issue(dir, identity.Subject{Role: role, Name: node.Name}))
		return expired(dir)
	}
	want(refusal.NotHeld, issue(identity.Node), renewal, "with another key of the same node")
	forged := own.LapsedClientTLS(server.Name)
	stranger, foreign := t.TempDir(), must.Get(identity.NewAuthority("another"))
	must.Do(foreign.Issue(stranger, identity.Subject{Role: identity.Node, Name: node.Name}))
	forged.GetClientCertificate = must.Get(identity.Load(stranger)).ClientTLS("").GetClientCertificate
	for who, config := range map[string]*tls.Config{
		"an expired node, in the usual way": own.ClientTLS(server.Name),
		"an expired bank":                   issue(identity.Bank).LapsedClientTLS(server.Name),
		"another federation's node":         forged,
	} {
		if err := call(config, renewal, nil); err == nil || refusal.Is(err, refusal.Forbidden, refusal.NotHeld) {
			t.Errorf("%s got past the handshake: %v", who, err)
		}
	}

	must.Get(operate.Revoke(ctx, clustertest.Operator(t, c), round.Revocation{Serial: own.Self().Serial}))
	want(refusal.Forbidden, own, renewal, "once the key is revoked")

	// A drain ends in the same revocation.
	other := issue(identity.Node)
	must.Get(operate.Revoke(ctx, clustertest.Operator(t, c), round.RevocationOfNode(round.NodeName(node.Name))))
	want(refusal.Forbidden, other, renewal, "once the node's name is revoked")
}
