package remote

import (
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// versionRefusals has the nodes that have refused this program's protocol since one last took it.
type versionRefusals struct {
	mu sync.Mutex
	by map[round.NodeName]bool
}

// weighVersionRefusal passes over a node that was left on another protocol, as over one that is down.
// Such a refusal is final only once three nodes, or most of fewer, have given it in a row.
func (c *Cluster) weighVersionRefusal(name round.NodeName, err error) error {
	v := &c.versionRefusals
	v.mu.Lock()
	defer v.mu.Unlock()
	if !refusal.Is(err, refusal.Incompatible) {
		if err == nil || isRefusal(err) {
			v.by = nil
		}
		return err
	}
	if v.by == nil {
		v.by = map[round.NodeName]bool{}
	}
	v.by[name] = true
	if len(v.by) >= min(triesPerPause, len(c.nodes.names())/2+1) {
		return err
	}
	return refusal.New(refusal.Unavailable, "%s has another version: %s", name, refusal.From(err).Message)
}
