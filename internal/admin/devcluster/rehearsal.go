package devcluster

import (
	"fmt"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// CreateRehearsal deals three nodes with empty disks, as [dealer.DealRehearsal] does. dir must be absolute.
func CreateRehearsal(dir string, real *kit.Kit, g policy.Genesis) (*Cluster, *identity.Authority, error) {
	c := &Cluster{Dir: dir}
	var nodes []kit.NodeConfig
	for i := range round.Replicas {
		config, err := c.newConfig(fmt.Sprint("rehearsal-", i+1), "", kit.ExternalLedger{})
		if err != nil {
			return nil, nil, err
		}
		nodes = append(nodes, config)
	}
	authority, err := dealer.DealRehearsal(dir, real, g, nodes)
	if err != nil {
		return nil, nil, err
	}
	return c, authority, c.readNodes()
}
