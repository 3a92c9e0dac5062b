package inbox_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Bug 191. A machine that is kept for a restore asks in the kit that it has.
func TestAKeptNodeTakesTheNewFoundersFromItsAnswer(t *testing.T) {
	t.Run("to a new request", func(t *testing.T) { testNewFounders(t, false) })
	t.Run("to a request that was answered before", func(t *testing.T) { testNewFounders(t, true) })
}

func testNewFounders(t *testing.T, wasAnswered bool) {
	f := found(t, t.TempDir())
	must.Do(os.Rename(dealer.NodeDir(f.out, "node-0"), f.kit("node-0")))
	must.Do(os.RemoveAll(dealer.NodeDir(f.out, "")))
	settings := must.Get(os.ReadFile(filepath.Join(f.kit("node-0"), kit.NodeFile)))
	f.spec.Nodes[0].Request = must.Get(inbox.NewRequest(f.kit("node-0"), "node-0"))
	if wasAnswered {
		must.Get(dealer.Add(f.spec, f.out, "node-0"))
		f.join("node-0")
	}
	f.spec.Nodes[2].Config = dealer.NewNodeConfig("node-3", "127.0.0.1", "127.0.0.1", 7500, kit.ExternalLedger{})
	must.Do(dealer.Refound(f.spec, f.out))
	f.join("node-0")

	k, config, err := kit.OpenNode(f.kit("node-0"))
	must.Do(err)
	genesis := must.Get(k.Genesis())
	if !genesis.Refounded || genesis.Nodes[2].Name != "node-3" || config.Ledger.Seeds[2].Name != "node-3" ||
		k.Federation.Nodes[2].Name != "node-3" {
		t.Fatalf("the kit still has the old founders: %v, %v", config.Ledger.Seeds, k.Federation.Nodes)
	}
	if kept, _ := os.ReadFile(filepath.Join(k.Dir, kit.NodeFile+".old")); !bytes.Equal(kept, settings) {
		t.Error("the node's former settings are lost")
	}
}
