package dealer

import (
	"fmt"
	"os"

	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// Refound deals founders' kits for the nodes of spec under the authority that
// is already in out, for a cluster that is to be restored from a backup. Their
// genesis says so, and they cannot start again from round 1.
func Refound(spec Spec, out string) error {
	if err := spec.check(); err != nil {
		return err
	}
	d, err := Open(AuthorityDir(out))
	if err != nil {
		return err
	}
	if _, err := os.Lstat(NodeDir(out, "")); err == nil {
		return fmt.Errorf("%s holds the old nodes' kits: move it away", NodeDir(out, ""))
	}
	federation, err := kit.ReadFederation(AuthorityDir(out))
	if err != nil {
		return err
	}
	federation.Nodes = spec.public().Nodes
	d.federationJSON, err = federation.Encode()
	if err != nil {
		return err
	}
	d.notAfter = spec.Federation.notAfter()
	genesis := d.genesis
	genesis.Nodes, genesis.Refounded = spec.founders(), true
	for _, node := range spec.Nodes {
		if err := d.writeFounderKit(out, node, spec.seeds(), genesis); err != nil {
			os.RemoveAll(NodeDir(out, ""))
			return err
		}
	}
	return kit.SetNodes(AuthorityDir(out), federation.Nodes)
}

func (d *Dealer) writeFounderKit(out string, node Node, seeds []kit.LedgerPeer, genesis policy.Genesis) error {
	node.Config.Ledger.Seeds = seeds
	return d.nodeKit(NodeDir(out, node.Config.Name), node, genesis)
}
