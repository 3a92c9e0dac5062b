package orders

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// PeersToAsk limits the calls that a node of a large cluster makes when it starts.
const PeersToAsk = 4

// Membership finds out whether this node has been revoked.
type Membership struct {
	Kit *kit.Kit
	// Ledger is the first model's.
	Ledger      *ledger.Ledger
	Revocations *Revocations

	calledRevoked atomic.Pointer[string]
}

// CalledRevoked names the one node that says that this one is revoked, if there is just one.
func (m *Membership) CalledRevoked() *string { return m.calledRevoked.Load() }

// ErrRemoved ends a node that has been drained or revoked. To start it again is of no use.
var ErrRemoved = errors.New("this node is no longer part of the cluster")

// AwaitRevocation ends the node if it hears that the others no longer listen to
// it. Otherwise it would take them for dead.
func (m *Membership) AwaitRevocation(ctx context.Context) error {
	for checked := int64(0); ctx.Err() == nil; {
		state, changed := m.Ledger.Head()
		if state.HeadRevision != checked {
			self := m.Kit.Credentials.Self()
			if err := state.CheckRevoked(string(self.Role), self.Name, self.Serial); err != nil {
				return fmt.Errorf("%w: %w", ErrRemoved, err)
			}
			checked = state.HeadRevision
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// AskWhetherRevoked ends a node that was revoked while it was stopped or cut off. The ledger is closed
// to such a node, so it cannot read of that, and would go on saying that the other voters are missing.
func (m *Membership) AskWhetherRevoked(ctx context.Context, first *view.View) error {
	for ; ctx.Err() == nil; clock.Sleep(ctx, timing.ProbeTimeout) {
		if _, outOfTouch := first.OutOfTouch(); !outOfTouch {
			m.calledRevoked.Store(nil)
			continue
		}
		asked := m.SomePeers()
		var witnesses []string
		var said *refusal.Error
		for i, answer := range peers.Survey(ctx, asked, timing.Handshake, m.refusalOf) {
			if answer != nil && answer.Code == refusal.Forbidden {
				witnesses, said = append(witnesses, string(asked[i].Name)), answer
			}
		}
		// The signed order would be no proof, since a node can keep one that was never carried out.
		if len(witnesses) >= round.VouchersNeeded {
			return fmt.Errorf("%w, according to %s: %w", ErrRemoved, strings.Join(witnesses, " and "), said)
		}
		if len(witnesses) == 0 {
			m.calledRevoked.Store(nil)
		} else {
			m.calledRevoked.Store(&witnesses[0])
		}
	}
	return nil
}

// SomePeers draws a few different nodes from the kit and the view, leaving out any that it knows to be revoked.
func (m *Membership) SomePeers() []round.Node {
	state, _ := m.Ledger.State()
	known := map[round.NodeName]round.Node{}
	for _, a := range m.Kit.Federation.Nodes {
		known[round.NodeName(a.Name)] = round.Node{Name: round.NodeName(a.Name), PeerURL: a.URL}
	}
	for _, node := range state.Nodes {
		known[node.Name] = node
	}
	others := slices.DeleteFunc(slices.Collect(maps.Values(known)), func(node round.Node) bool {
		return string(node.Name) == m.Revocations.self || m.Revocations.HasNode(string(node.Name))
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:min(len(others), PeersToAsk)]
}

// refusalOf returns a node's refusal of a ping, or nil if there was none.
func (m *Membership) refusalOf(ctx context.Context, node round.Node) (*refusal.Error, error) {
	refused, _ := errors.AsType[*refusal.Error](Ping(ctx, m.Kit, string(node.Name), node.PeerURL))
	return refused, nil
}

// Ping uses a connection of its own, on which only the named node can answer.
func Ping(ctx context.Context, k *kit.Kit, name, url string) error {
	conn := api.Dial(url, k.Credentials.ClientTLS(name), nil)
	defer conn.CloseIdle()
	return conn.Call(ctx, http.MethodGet, api.PingPath, nil, nil)
}
