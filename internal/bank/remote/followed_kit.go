package remote

import (
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// followedKit lets a bank's program that keeps running find a cluster that was restored onto other addresses.
type followedKit struct {
	dir string

	mu       sync.Mutex
	modified change
	nodes    []kit.Address
}

// change has the size too, since two writes may fall into one tick of the disk's clock.
type change struct{ nanoseconds, bytes int64 }

func follow(k *kit.Kit) *followedKit {
	f := &followedKit{dir: k.Dir, nodes: k.Federation.Nodes}
	f.modified = f.lastChange()
	return f
}

func (f *followedKit) lastChange() change {
	info, err := os.Stat(filepath.Join(f.dir, kit.FederationFile))
	if err != nil {
		return change{}
	}
	return change{info.ModTime().UnixNano(), info.Size()}
}

// newAddresses returns those that the kit has gained. If it cannot be read, the next retry looks again.
func (f *followedKit) newAddresses() (gained []api.Address) {
	modified := f.lastChange()
	f.mu.Lock()
	isKnown := modified == f.modified
	f.mu.Unlock()
	if isKnown {
		return nil
	}
	federation, err := kit.ReadFederation(f.dir)
	if err != nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range federation.Nodes {
		if !slices.Contains(f.nodes, n) {
			gained = append(gained, addressIn(federation, n))
		}
	}
	f.modified, f.nodes = modified, federation.Nodes
	return gained
}

func (c *Cluster) learnFromKit() {
	if c.followed != nil {
		c.nodes.learn(c.followed.newAddresses())
	}
}

func addressIn(federation kit.Federation, n kit.Address) api.Address {
	return api.Address{Name: round.NodeName(n.Name), URL: n.URL, Zone: federation.Zones[n.Name]}
}
