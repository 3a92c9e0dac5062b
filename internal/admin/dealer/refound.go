package dealer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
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
	if err := d.checkNoneIsStruckOff(spec.Nodes); err != nil {
		return err
	}
	if err := d.noteFormerNodes(); err != nil {
		return err
	}
	if d.awaitsRenewal() {
		d.authority = d.authority.CertifyingAsFormer()
	}
	d.dealt.Nodes = spec.public().Nodes
	d.notAfter = spec.Federation.notAfter()
	genesis := d.genesis
	genesis.Nodes, genesis.Refounded = spec.founders(), true
	// The kits appear last and all at once, so that a run that was cut short can be repeated.
	draft := filepath.Join(out, draftDir)
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	for _, node := range spec.Nodes {
		if err := d.writeFounderKit(draft, node, spec.seeds(), genesis); err != nil {
			return err
		}
	}
	for _, node := range spec.Spares {
		if err := d.writeSpareKit(draft, node, spec.seeds()); err != nil {
			return err
		}
	}
	if err := kit.SetNodes(AuthorityDir(out), d.dealt.Nodes); err != nil {
		return err
	}
	if err := durable.Rename(NodeDir(draft, ""), NodeDir(out, "")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil // Every node has sent a request.
}

func (d *Dealer) writeFounderKit(out string, node Node, seeds []kit.LedgerPeer, genesis policy.Genesis) error {
	node.Config.Ledger.Seeds = seeds
	return d.nodeKit(NodeDir(out, node.Config.Name), node, genesis)
}
