package dealer

import (
	"os"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func TestNewFoundersHaveTheOldAuthoritiesUntilTheRenewal(t *testing.T) {
	out, spec := t.TempDir(), must.Get(ReadClusterFile(save(t, must.Get(os.ReadFile("../../../deploy/cluster.toml")))))
	must.Get(Deal(spec, out))
	bank := must.Get(identity.Load(BankDir(out, spec.Banks[0].Name)))
	isKnownToBank := func() bool {
		must.Do(os.RemoveAll(NodeDir(out, "")))
		must.Do(Refound(spec, out))
		return bank.IsOfANode(must.Get(identity.Load(NodeDir(out, spec.Nodes[0].Config.Name))).Certificate())
	}
	must.Get(must.Get(Open(AuthorityDir(out))).ChangeAuthorities(t.TempDir(), (*identity.Authority).Rotate))
	if !isKnownToBank() {
		t.Error("a bank that has not heard of the new authorities cannot reach the restored cluster")
	}
	must.Get(must.Get(Open(AuthorityDir(out))).Renew(t.TempDir()+"/renewal.mail", time.Now().AddDate(2, 0, 0)))
	if isKnownToBank() {
		t.Error("after the renewal, the old authorities have certified a node")
	}
}
