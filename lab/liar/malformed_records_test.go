package liar

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// If the honest nodes cannot run, no operator can revoke the node that did it.
func TestHonestNodesOutliveAnyRecordInTheLedger(t *testing.T) {
	t.Parallel()
	put := func(f *forger, key string, value []byte) {
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		// The answer may be lost with the node that gives it.
		_, _ = f.kv.Txn(ctx, nil, []ledger.Op{
			{Key: "sealedsum/v1/state/" + key, Value: value}, {Key: "sealedsum/v1/state/tick", Value: []byte("ordinary")},
		})
	}
	putRound := func(f *forger, edit func(*round.Round)) {
		r := new(*f.state().Rounds[1])
		edit(r)
		put(f, "round/00000000000000000001", must.Get(json.Marshal(r)))
	}
	for name, forge := range map[string]func(f *forger){
		"a key of no known kind": func(f *forger) { put(f, "x", []byte("x")) },
		"a published round with no results": func(f *forger) {
			putRound(f, func(r *round.Round) { r.Phase = round.Retired })
		},
		"a node whose address has no TLS": func(f *forger) {
			plain := httptest.NewServer(http.NotFoundHandler())
			f.t.Cleanup(plain.Close)
			head := f.state().Head
			head.Nodes = append(slices.Clone(head.Nodes),
				round.Node{Name: "node-9", LedgerPeerURL: plain.URL, LedgerClientURL: plain.URL})
			put(f, "head", must.Get(json.Marshal(head)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := newVictim(t, nil)
			forge(v.forger())
			for start := range 2 {
				time.Sleep(6 * time.Second)
				for _, node := range v.Nodes()[1:] {
					if node.Pid() == 0 {
						t.Errorf("%s has stopped, after %d restarts", node.Name, start)
					}
				}
				must.Do(v.Kill())
				must.Do(v.Launch())
			}
		})
	}
}

// The forger may stop the service. But nodes that cannot stay up serve no backup and take no revocation.
func TestOneForgedRecordCrashesNoHonestNode(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	for name, forge := range map[string]func(f *forger){
		"a published round without results": func(f *forger) {
			f.editRound(1, func(r *round.Round) { r.Results = nil })
		},
		"a group without shards": func(f *forger) {
			f.editRound(2, func(r *round.Round) { r.Groups = [][]round.ReplicaSet{{}} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := newVictim(t, nil)
			v.play(1)
			f := v.forger()
			f.awaitRetired(1)
			forge(f)
			time.Sleep(5 * time.Second)
			must.Do(v.Launch()) // as a service manager would
			time.Sleep(10 * time.Second)
			for _, node := range v.Nodes()[1:] {
				if node.Pid() == 0 {
					t.Errorf("%s is down, also after a restart", node.Name)
				}
			}
		})
	}
}

// The check for panics comes at the end of the test, from the nodes' logs.
func TestAMalformedRecordMakesNoNodePanic(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*rules.State, *rules.Change){
		"a group with no shards": func(s *rules.State, c *rules.Change) {
			c.Rounds = []*round.Round{new(*s.Current())}
			c.Rounds[0].Groups = [][]round.ReplicaSet{nil}
		},
		"a head with two nodes": func(s *rules.State, c *rules.Change) {
			c.Head.Nodes, c.Drop = s.Nodes[1:], []round.Number{s.Newest}
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := newVictim(t, nil)
			v.play(1)
			f := v.forger()
			f.state()
			ctx, cancel := context.WithTimeout(v.ctx, 10*time.Second)
			defer cancel()
			// The nodes may be dead before one of them has answered.
			_, _ = f.ledger.Update(ctx, func(s *rules.State) (*rules.Change, error) {
				c := &rules.Change{Head: new(s.Head)}
				forge(s, c)
				return c, nil
			})
			time.Sleep(3 * time.Second)
		})
	}
}
