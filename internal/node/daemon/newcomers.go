package daemon

// A spare or an added node is in no operator's kit, and in no ledger until it has joined. If the ledger has stopped or
// is lost, it cannot join until an operator has reached it. So it gives its address to the nodes that its kit names.

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// introduceItself goes on until the node has been part of a cluster, since the others forget it when they restart.
func (m *machine) introduceItself(ctx context.Context) {
	var calls sync.WaitGroup
	for _, other := range m.kit.Federation.Nodes {
		if other.Name == m.config.Name {
			continue
		}
		calls.Go(func() {
			conn := api.Dial(other.URL, m.kit.Credentials.ClientTLS(other.Name), nil)
			defer conn.CloseIdle()
			for clock.Sleep(ctx, timing.SlowRetry) && m.isNewcomer() {
				calling, cancel := context.WithTimeout(ctx, timing.Handshake)
				_ = conn.Introduce(calling, m.config.URL) // That node may be gone for good.
				cancel()
			}
		})
	}
	calls.Wait()
}

func (m *machine) isNewcomer() bool {
	state, _ := m.ledger.State()
	return state.HeadRevision == 0 && hasOnlyWaited(m.config.DataDir)
}

// newcomers are the nodes that have introduced themselves since this one started.
type newcomers struct {
	mu   sync.Mutex
	urls map[round.NodeName]string
}

func (n *newcomers) NoteNewcomer(a round.Address) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.urls == nil || len(n.urls) >= api.MaxNodes { // Those that still wait call again.
		n.urls = map[round.NodeName]string{}
	}
	n.urls[a.Name] = a.URL
}

func (n *newcomers) addresses() (all []round.Address) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(n.urls)) {
		all = append(all, round.Address{Name: name, URL: n.urls[name]})
	}
	return all
}
