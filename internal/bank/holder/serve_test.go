package holder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// quietNode has no calls. It names the node "new" whenever it is up.
type quietNode struct{ isUp func() bool }

func (quietNode) Answer(context.Context, holders.Answer) error { return nil }
func (quietNode) CloseIdle()                                   {}

func (n quietNode) Poll(ctx context.Context, _ bool) (api.Calls, error) {
	if !clock.Sleep(ctx, api.PollWait) || !n.isUp() {
		return api.Calls{}, errors.New("no answer")
	}
	return api.Calls{Nodes: []api.Address{{Name: "new", URL: "https://new"}}}, nil
}

func TestAHolderOutlivesEveryNodeInItsKit(t *testing.T) {
	p := newPanel(t)
	synctest.Test(t, func(t *testing.T) {
		// reaches runs the holder, and reports whether it reaches a node that comes up after an outage.
		reaches := func(only string, outage time.Duration) bool {
			p.restart(0)
			upAt := time.Now().Add(outage)
			server := NewServerOver(p.holders[0], []kit.Address{{Name: "old", URL: "https://old"}}, func(a kit.Address) Node {
				return quietNode{func() bool { return a.Name == only && time.Now().After(upAt) }}
			})
			ctx, stop := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer stop()
			go server.Run(ctx)
			time.Sleep(outage + time.Minute)
			return server.Reached() == 1
		}
		if reaches("new", 0) || !reaches("old", 0) {
			t.Fatal("at first it should know only the node in its kit")
		}
		if !reaches("new", 2*forgetAfter) {
			t.Error("after a restart and a long outage, it has forgotten the node that it was told of")
		}
	})
}

// scriptedNode answers each poll after a second, with what a function gives.
type scriptedNode struct {
	calls  func() (api.Calls, error)
	answer func() error
}

func (n scriptedNode) Answer(context.Context, holders.Answer) error { return n.answer() }
func (scriptedNode) CloseIdle()                                     {}

func (n scriptedNode) Poll(ctx context.Context, _ bool) (api.Calls, error) {
	if !clock.Sleep(ctx, time.Second) {
		return api.Calls{}, ctx.Err()
	}
	return n.calls()
}

// serve runs a holder whose kit names the nodes "first" and "dead". Only the first answers.
func serve(t *testing.T, files Files, first scriptedNode) (server *Server, log *must.Log, stop func()) {
	dir, log := t.TempDir(), new(must.Log)
	_, _, err := Init(dir, "holder")
	must.Do(err)
	h := must.Get(Open(Config{Dir: dir, Files: files, Terms: round.Terms{Quorum: 1}, Log: log.Logger()}))
	inKit := []kit.Address{{Name: "first", URL: "https://first"}, {Name: "dead", URL: "https://dead"}}
	server = NewServerOver(h, inKit, func(a kit.Address) Node {
		if a == inKit[0] {
			return first
		}
		return quietNode{func() bool { return false }}
	})
	ctx, cancel := context.WithCancel(t.Context())
	go server.Run(ctx)
	return server, log, func() { cancel(); synctest.Wait() }
}

func TestAHolderForgetsOnlyAnAddressThatNoNodeNamesAnyMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var saves atomic.Int64
		files := watchedFiles{before: func(operation, _ string) error {
			if operation == "write" && saves.Add(1) == 1 {
				return errBroken
			}
			return nil
		}}
		namedUntil := time.Now().Add(2 * forgetAfter)
		server, log, stop := serve(t, files, scriptedNode{calls: func() (calls api.Calls, err error) {
			if time.Now().Before(namedUntil) {
				calls.Nodes = []api.Address{
					{Name: "dead", URL: "https://dead"}, {Name: "new", URL: "https://new"}, {Name: "plain", URL: "http://plain"},
				}
			}
			return calls, nil
		}})
		time.Sleep(3*forgetAfter - time.Minute)
		before := len(server.Addresses())
		time.Sleep(3 * time.Minute)
		if after := server.Addresses(); before != 3 || len(after) != 2 {
			t.Errorf("it should poll the kit's two nodes, and for a while the new one: it had %d, then %v", before, after)
		}
		stop()
		if saves.Load() != 2 || log.Count("could not be saved") != 1 || log.Count("lost a node") > 0 {
			t.Errorf("one list, whose first write failed, took %d writes:\n%s", saves.Load(), log)
		}
	})
}

func TestOneNodeCannotHaveAHolderPollWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flood api.Calls
		for i := range 2 * maxLinks {
			flood.Nodes = append(flood.Nodes, api.Address{URL: fmt.Sprint("https://", i)})
		}
		server, _, stop := serve(t, localFiles{}, scriptedNode{calls: func() (api.Calls, error) { return flood, nil }})
		defer stop()
		time.Sleep(1500 * time.Millisecond)
		if got := len(server.Addresses()); got != maxLinks {
			t.Errorf("it polls %d addresses", got)
		}
	})
}

func TestAnAnswerIsSentAgainOnlyIfThatMayHelp(t *testing.T) {
	for failure, want := range map[error]int64{nil: 1, errBroken: 3, refusal.New(refusal.Forbidden, "no"): 1} {
		synctest.Test(t, func(t *testing.T) {
			var polls, sent atomic.Int64
			_, log, stop := serve(t, localFiles{}, scriptedNode{
				calls: func() (api.Calls, error) {
					if polls.Add(1) > 1 {
						return api.Calls{}, errBroken
					}
					return api.Calls{Calls: make([]holders.Call, 1)}, nil
				},
				answer: func() error { sent.Add(1); return failure },
			})
			defer stop()
			time.Sleep(time.Minute)
			if sent.Load() != want || log.Count("connected") != 1 || log.Count("lost a node") != 1 {
				t.Errorf("after %v it was sent %d times, want %d:\n%s", failure, sent.Load(), want, log)
			}
		})
	}
}

func TestOneNodeCannotTakeAnotherOffAHoldersDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var polls atomic.Int64
		server, _, stop := serve(t, localFiles{}, scriptedNode{calls: func() (api.Calls, error) {
			if polls.Add(1) == 1 {
				return api.Calls{Nodes: []api.Address{{Name: "honest", URL: "https://honest"}}}, nil
			}
			return api.Calls{Nodes: []api.Address{{Name: "first", URL: "https://first"}}}, nil
		}})
		time.Sleep(time.Minute)
		stop()
		saved := server.holder.disk.readNodes()
		if !slices.Contains(saved, kit.Address{Name: "honest", URL: "https://honest"}) {
			t.Errorf("after a restart it would know only of %v", saved)
		}
	})
}

// A node can name any address under its own name, and another node's address in many spellings.
func TestARevokedNodesFalseAddressesKeepNoNewNodeFromAHolder(t *testing.T) {
	for _, name := range []string{"liar", "honest"} {
		t.Run(name, func(t *testing.T) {
			h := newPanelWithLimit(t, 0).holders[0]
			synctest.Test(t, func(t *testing.T) { floodAndRevoke(t, h, round.NodeName(name)) })
		})
	}
}

func floodAndRevoke(t *testing.T, h *Holder, falseName round.NodeName) {
	inKit := []kit.Address{{Name: "liar", URL: "https://liar"}, {Name: "honest", URL: "https://honest"}}
	flood, truth := api.Calls{}, api.Calls{Nodes: []api.Address{{Name: "honest", URL: "https://honest"}}}
	for i := range maxLinks {
		flood.Nodes = append(flood.Nodes, api.Address{Name: falseName, URL: fmt.Sprint("https://", falseName, "/", i)})
	}
	run := func(length time.Duration) {
		server := NewServerOver(h, inKit, func(a kit.Address) Node {
			if a == inKit[0] {
				return slowNode(flood)
			}
			return slowNode(truth)
		})
		ctx, stop := context.WithCancel(t.Context())
		go server.Run(ctx)
		time.Sleep(length)
		stop()
		synctest.Wait()
	}
	run(slowPoll * 5 / 2) // The list is saved by the second poll at the latest.
	h.orders.revoked = round.Revocations{round.RevocationOfNode("liar"): {}}
	truth.Nodes = append(truth.Nodes, api.Address{Name: "new", URL: "https://new"})
	run(forgetAfter + 4*slowPoll)
	if saved := h.disk.readNodes(); !slices.Contains(saved, kit.Address{Name: "new", URL: "https://new"}) {
		t.Errorf("after the revocation and a restart it has %d addresses, and not the new node's", len(saved))
	}
}

const slowPoll = 4 * time.Minute

// slowNode gives the same answer to each poll, after slowPoll.
type slowNode api.Calls

func (slowNode) Answer(context.Context, holders.Answer) error { return nil }
func (slowNode) CloseIdle()                                   {}

func (n slowNode) Poll(ctx context.Context, _ bool) (api.Calls, error) {
	if !clock.Sleep(ctx, slowPoll) {
		return api.Calls{}, ctx.Err()
	}
	return api.Calls(n), nil
}

func TestANodeCannotFillAHoldersDiskWithLongAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		long := strings.Repeat("x", 1<<16)
		server, _, stop := serve(t, localFiles{}, scriptedNode{calls: func() (api.Calls, error) {
			named := []api.Address{{URL: "https://" + long}, {Name: round.NodeName(long), URL: "https://x"}}
			return api.Calls{Nodes: named}, nil
		}})
		time.Sleep(time.Minute)
		stop()
		if saved := server.holder.disk.readNodes(); len(saved) != 2 {
			t.Errorf("it has saved %d addresses, and its kit has two", len(saved))
		}
	})
}
