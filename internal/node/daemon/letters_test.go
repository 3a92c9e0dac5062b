package daemon_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// awaitFile waits until a file in each node's data folder has some text.
func awaitFile(ctx context.Context, t *testing.T, nodes []devcluster.Node, name, text string) {
	t.Helper()
	for _, node := range nodes {
		for ; ; time.Sleep(20 * time.Millisecond) {
			if data, _ := os.ReadFile(filepath.Join(node.DataDir, name)); strings.Contains(string(data), text) {
				break
			} else if ctx.Err() != nil {
				t.Fatalf("%s has no %q in its file %s", node.Name, text, name)
			}
		}
	}
}

// Bug 205. The expired certificate in the kit stands for a read-only kit whose renewal was on the lost disk.
func TestNodesThatLostTheirRenewalsComeBackAfterAFullStop(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodes, lost int }{{3, 1}, {5, 2}} {
		t.Run(fmt.Sprintf("%d of %d", size.lost, size.nodes), func(t *testing.T) {
			spec := clustertest.Small()
			spec.Nodes = size.nodes
			ctx, c := clustertest.Context(t), clustertest.Up(t, spec)
			publishRenewal(t, c)
			awaitFile(ctx, t, c.Nodes(), "letters", "certificate")
			must.Do(c.Kill())
			for _, node := range c.Nodes()[:size.lost] {
				must.Do(os.RemoveAll(node.DataDir))
				must.Do(os.Mkdir(node.DataDir, 0o700))
				must.Do(os.RemoveAll(filepath.Join(node.Dir, kit.EditionFile)))
				expire(c, node.Dir)
			}
			// A node that gets no renewal exits, and its supervisor starts it again.
			for err := c.Start(ctx); err != nil; err = c.Start(ctx) {
				if !strings.Contains(err.Error(), "gave no renewal") || !clock.Sleep(ctx, time.Second) {
					t.Fatalf("promise 10: after a full stop: %v", err)
				}
			}
		})
	}
}

func TestARevokedNodeGetsNoRenewalFromANodeWithAnOldDiskAndNoLedger(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	revoked, old, current := c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]
	publishRenewal(t, c)
	awaitFile(ctx, t, c.Nodes(), "letters", "certificate")
	must.Do(c.Kill(old.Name))
	snapshot := filepath.Join(t.TempDir(), "data")
	must.Do(os.CopyFS(snapshot, os.DirFS(old.DataDir)))
	must.Do(c.Start(ctx, old.Name))
	must.Get(operate.Revoke(ctx, clustertest.Operator(t, c), round.RevocationOfNode(round.NodeName(revoked.Name))))
	awaitFile(ctx, t, []devcluster.Node{current}, filepath.Join("orders", policy.FirstModel, "0"), "revoke")
	must.Do(c.Kill())
	must.Do(os.RemoveAll(old.DataDir))
	must.Do(os.CopyFS(old.DataDir, os.DirFS(snapshot)))
	expire(c, revoked.Dir)

	conn := api.Dial(old.URL, must.Get(identity.Load(revoked.Dir)).LapsedClientTLS(old.Name), nil)
	defer conn.CloseIdle()
	askUntil := func(isVerdict func(error) bool) {
		t.Helper()
		for {
			err := conn.Call(ctx, http.MethodGet, "/v1/peer/renewal", nil, nil)
			if err == nil {
				t.Fatal("a revoked node got its renewal")
			} else if isVerdict(err) {
				return
			} else if !clock.Sleep(ctx, 50*time.Millisecond) {
				t.Fatal(err)
			}
		}
	}
	must.Do(c.Launch(old.Name))
	askUntil(func(err error) bool { return strings.Contains(err.Error(), "until these answer: "+current.Name) })
	must.Do(c.Launch(current.Name))
	askUntil(func(err error) bool { return refusal.Is(err, refusal.Forbidden) })
}

// A node that is back may have carried out a revocation since it asked for its renewal.
func TestANodeThatIsBackWithItsRenewalIsAskedWhoIsRevoked(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	caller, keeper, back := c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]
	publishRenewal(t, c)
	awaitFile(ctx, t, c.Nodes(), "letters", "certificate")
	askUntilItWaitsFor := func(silent, asking devcluster.Node) {
		t.Helper()
		conn := api.Dial(keeper.URL, must.Get(identity.Load(asking.Dir)).LapsedClientTLS(keeper.Name), nil)
		defer conn.CloseIdle()
		for {
			err := conn.Call(ctx, http.MethodGet, "/v1/peer/renewal", nil, nil)
			if err == nil {
				t.Fatalf("%s got its renewal while %s was silent", asking.Name, silent.Name)
			} else if strings.Contains(err.Error(), "until these answer: "+silent.Name) {
				return
			} else if !clock.Sleep(ctx, 50*time.Millisecond) {
				t.Fatal(err)
			}
		}
	}
	must.Do(c.Kill())
	must.Do(c.Launch(keeper.Name))
	askUntilItWaitsFor(caller, back)
	must.Do(c.Start(ctx))
	must.Do(c.Kill(caller.Name, back.Name))
	askUntilItWaitsFor(back, caller)
}

// One operator can announce any edition, and the highest that was announced never falls.
func TestLettersAreStillSavedAfterAFarEditionWasAnnounced(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	announce := func() { must.Get(operate.Order(ctx, clustertest.Operator(t, c), policy.Instruction{Mail: 1 << 62})) }
	renew := func() { publishRenewal(t, c) }
	for _, step := range []func(){renew, announce, renew} {
		step()
		awaitFile(ctx, t, c.Nodes(), "letters", "certificate")
		for _, node := range c.Nodes() {
			must.Do(os.Remove(filepath.Join(node.DataDir, "letters")))
		}
	}
}
