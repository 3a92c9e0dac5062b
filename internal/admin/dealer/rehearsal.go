package dealer

import (
	"cmp"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// SecondInRehearsal is the operator who approves whatever takes two.
const SecondInRehearsal = "rehearsal-2"

// DealRehearsal writes the kits of some nodes and two operators under out, from an authority that is never saved.
// They can verify what the federation of a real kit has signed, but neither side takes a connection from the other.
func DealRehearsal(out string, real *kit.Kit, g policy.Genesis, nodes []kit.NodeConfig) (*identity.Authority, error) {
	federation := real.Federation
	federation.Name, federation.Nodes, federation.Zones = "rehearsal", nil, nil
	authority, err := identity.NewAuthority(federation.Name)
	if err != nil {
		return nil, err
	}
	authority.Remember(real.Credentials)
	var seeds []kit.LedgerPeer
	for _, config := range nodes {
		federation.AddNode(config)
		seeds = append(seeds, config.Seed())
	}
	issue := func(dir string, s identity.Subject) error {
		return cmp.Or(authority.Issue(dir, s), federation.Write(dir))
	}
	err = issue(OperatorDir(out, DefaultOperator), identity.Subject{Role: identity.Operator, Name: "rehearsal"})
	err = cmp.Or(err,
		issue(OperatorDir(out, SecondInRehearsal), identity.Subject{Role: identity.Operator, Name: SecondInRehearsal}))
	for _, config := range nodes {
		dir := NodeDir(out, config.Name)
		config.Ledger.Seeds = seeds
		err = cmp.Or(err, issue(dir, identity.Subject{Role: identity.Node, Name: config.Name, Hosts: hostsOf(config)}),
			config.Write(dir), kit.WriteGenesis(dir, g))
	}
	return authority, err
}
