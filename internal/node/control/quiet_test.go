package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// watching is a busy cluster whose nodes all watch each other. Nodes a, d and g are in one zone, b, e and h in
// the next, and so on. The first five vote.
type watching struct {
	*cluster
	// isLost says whether one node's calls to another go unanswered.
	isLost atomic.Pointer[func(from, to round.NodeName) bool]
	// busyFor delays each answer but those to pings.
	busyFor atomic.Int64
	// lag delays those too.
	lag atomic.Int64
	// narrow has the names of the nodes whose links are slow, and echoes counts the trials of any link.
	narrow atomic.Value
	echoes atomic.Int64
	// unseated has the nodes that some juror would not have lead.
	unseated sync.Map
	// queue is what each node says of its line.
	queue atomic.Pointer[api.Queue]
	// steps has the names of the quiet nodes, each time that those changed.
	steps chan string
}

func withWatching(t *testing.T, nodes int, replaceAfter time.Duration, test func(x *watching)) {
	withWatchingAnd(t, nodes, func(s *policy.Settings) { s.ReplaceAfter = replaceAfter }, test)
}

func withWatchingAnd(t *testing.T, nodes int, change func(*policy.Settings), test func(x *watching)) {
	withCluster(t, nodes, change, func(c *cluster) {
		x := &watching{cluster: c, steps: make(chan string, 100)}
		x.lose(nil)
		x.narrow.Store("")
		var voters []string
		var all []*node
		for i, record := range x.State().Nodes {
			n := x.prepare(record.Name, blobstest.New())
			n.View.Self.Zone = zoneOf(record.Name)
			n.Peers, n.Voters = line{x, n.self}, func() []string { return voters }
			n.Unseat = func(name round.NodeName) { x.unseated.Store(name, true) }
			n.failIf(func() string { return x.narrow.Load().(string) })
			if all = append(all, n.join()); i < 5 {
				voters = append(voters, string(n.self))
			}
		}
		for _, n := range all {
			n.RunLoops(n.trackNodes, func(ctx context.Context) {
				for n.View.Ledger.Activity().Note(); clock.Sleep(ctx, time.Second); {
					n.View.Ledger.Activity().Note()
				}
			})
		}
		go func() {
			for last := ""; x.Context().Err() == nil; {
				state, changed := x.Ledger.State()
				if now := marked(state, isQuiet); now != last {
					x.steps <- now
					last = now
				}
				clock.Await(x.Context(), changed, nil, timing.Idle)
			}
		}()
		pass(3*time.Second + time.Millisecond)
		test(x)
	})
}

func zoneOf(name round.NodeName) string { return fmt.Sprint((name[0] - 'a') % 3) }
func isQuiet(n round.Node) bool         { return n.Quiet }
func isMarkedDown(n round.Node) bool    { return n.Down }

func marked(s *rules.State, is func(round.Node) bool) (names string) {
	for _, n := range s.Nodes {
		if is(n) {
			names += string(n.Name)
		}
	}
	return names
}

func (x *watching) lose(isLost func(from, to round.NodeName) bool) {
	if isLost == nil {
		isLost = func(_, _ round.NodeName) bool { return false }
	}
	x.isLost.Store(&isLost)
}

func (x *watching) pause(names string) {
	x.lose(func(from, to round.NodeName) bool { return strings.ContainsAny(string(from+to), names) })
}

func (x *watching) expect(after time.Duration, quiet, down string) {
	x.Helper()
	pass(after)
	if q, d := marked(x.State(), isQuiet), marked(x.State(), isMarkedDown); q != quiet || d != down {
		x.Fatalf("after %v more, %q are quiet and %q down, want %q and %q", after, q, d, quiet, down)
	}
}

func (x *watching) expectSteps(want ...string) {
	x.Helper()
	var got []string
	for len(x.steps) > 0 {
		got = append(got, <-x.steps)
	}
	if !slices.Equal(got, want) {
		x.Errorf("the quiet nodes were %q in turn, want %q", got, want)
	}
}

// line makes one node's calls.
type line struct {
	x    *watching
	from round.NodeName
}

func (l line) RoundTrip() time.Duration { return 0 }

func (l line) AwaitWord(ctx context.Context, of round.Node, since time.Time) bool {
	for of.Name != l.from && (*l.x.isLost.Load())(l.from, of.Name) {
		if !clock.Sleep(ctx, timing.QuickRetry) {
			return false
		}
	}
	if l.isNarrow(of) && !clock.Sleep(ctx, timing.QuickRetry+time.Millisecond) {
		return false
	}
	// Answers come only at each multiple of the lag.
	lag := time.Duration(l.x.lag.Load())
	return lag == 0 || time.Now().Truncate(lag).After(since) || clock.Sleep(ctx, time.Until(time.Now().Truncate(lag).Add(lag)))
}

func (l line) reach(ctx context.Context, of round.Node) (*node, error) {
	if !l.AwaitWord(ctx, of, time.Now()) || !clock.Sleep(ctx, time.Duration(l.x.busyFor.Load())) {
		return nil, ctx.Err()
	}
	n, _ := l.x.nodes.Load(of.Name)
	return n.(*node), nil
}

func (l line) Health(ctx context.Context, of round.Node) (*api.Health, error) {
	n, err := l.reach(ctx, of)
	if err != nil {
		return nil, err
	}
	return &api.Health{Problem: n.Problem(), DiskSilence: n.Controller.Blobs.Silence(), Queue: l.x.queue.Load()}, nil
}

func (l line) Opinion(ctx context.Context, of round.Node, about []round.NodeName) (*api.Opinion, error) {
	n, err := l.reach(ctx, of)
	if err != nil {
		return nil, err
	}
	return n.Controller.Opinion(ctx, about), nil
}

func TestSparesTakeASilentNodesPlacesWithinASecond(t *testing.T) {
	withWatching(t, 6, replaceAfter, func(x *watching) {
		gone := x.State().Current().ResultReplicas[0][0]
		x.pause(string(gone))
		x.expect(time.Second, string(gone), "")
		if r := x.State().Current(); r.Involves(gone) || !slices.Contains(r.Former, gone) {
			t.Errorf("the round is on %v, and its former replicas are %v", r.ResultReplicas, r.Former)
		}
		x.expect(replaceAfter-2*time.Second, string(gone), "")
		x.expect(4*time.Second, string(gone), string(gone))
		x.lose(nil)
		x.expect(2*time.Second, string(gone), "")
		x.expect(3*time.Second, "", "")
	})
}

func TestASiteIsSetAsideMarkedDownAndTakenBackInOneStepEach(t *testing.T) {
	for nodes, site := range map[int]string{5: "be", 9: "adg", 15: "cfilo"} {
		withWatching(t, nodes, replaceAfter, func(x *watching) {
			x.pause(site)
			x.expect(time.Second, site, "")
			for range 3 * replaceAfter / timing.Retry {
				if pass(timing.Retry); countDown(x.State())%len(site) != 0 {
					t.Fatalf("only %q are marked down", marked(x.State(), isMarkedDown))
				}
			}
			x.expect(0, site, site)
			x.lose(nil)
			x.expect(6*time.Second, "", "")
			x.expectSteps(site, "")
		})
	}
}

func TestANodeThatFlapsStaysOut(t *testing.T) {
	for up, want := range map[time.Duration][]string{time.Second: {"c"}, 4 * time.Second: {"c", "", "c"}} {
		withWatching(t, 5, replaceAfter, func(x *watching) {
			for range 20 {
				x.pause("c")
				pass(4 * time.Second)
				x.lose(nil)
				pass(up - timing.QuickRetry)
			}
			x.expectSteps(want...)
		})
	}
}

func TestANodeThatKeepsRestartingStaysOut(t *testing.T) {
	withCluster(t, 4, nil, func(x *cluster) {
		for i, want := range []bool{false, false, true} {
			x.Commit(func(s *rules.State) (*rules.Change, error) { return s.MarkQuiet(s.Nodes[:1], time.Now()), nil })
			if x.start("a"); x.State().Nodes[0].Quiet != want {
				t.Errorf("after restart %d, it is quiet: %t", i+1, !want)
			}
		}
	})
}

func TestANodeOnProbationWorksAtOnceIfItIsNeeded(t *testing.T) {
	withWatching(t, 4, replaceAfter, func(x *watching) {
		x.Commit(func(s *rules.State) (*rules.Change, error) {
			change := s.MarkQuiet(s.Nodes[:1], time.Now())
			change.Head.Nodes[0].Lapses = 4
			return change, nil
		})
		x.expect(5*time.Second, "a", "")
		x.pause("b")
		x.expect(3*time.Second, "b", "")
	})
}

func TestNoNodeIsSetAsideForBeingBusyOrOnOneNodesWord(t *testing.T) {
	withWatching(t, 6, replaceAfter, func(x *watching) {
		x.busyFor.Store(int64(3 * time.Second))
		pass(replaceAfter / 2)
		x.busyFor.Store(0)
		x.lose(func(from, _ round.NodeName) bool { return from == "a" })
		x.expect(3*replaceAfter, "", "")
		x.expectSteps()
	})
}

func TestWhereAllAnswersAreSlowOnlyASilentNodeIsSetAside(t *testing.T) {
	withWatching(t, 6, replaceAfter, func(x *watching) {
		x.lag.Store(int64(time.Second))
		x.expect(replaceAfter, "", "")
		x.pause("c")
		x.expect(2*mostPatience, "c", "")
		x.expectSteps("c")
	})
}

func TestWhileCrowdsWaitANodeMayStallForASecond(t *testing.T) {
	withWatching(t, 6, replaceAfter, func(x *watching) {
		x.queue.Store(&api.Queue{Waiting: 30})
		pass(2 * timing.ProbeEvery)
		x.pause("c")
		pass(time.Second)
		x.lose(nil)
		x.expect(replaceAfter, "", "")
		x.pause("d")
		x.expect(mostPatience, "d", "")
		x.expectSteps("d")
	})
}

func TestANodeThatIsOnlyOutOfTouchWithTheLedgerKeepsItsWorkUntilItIsDown(t *testing.T) {
	withWatching(t, 6, replaceAfter, func(x *watching) {
		n, _ := x.nodes.Load(round.NodeName("c"))
		n.(*node).Line.IsCut.Store(true)
		x.expect(replaceAfter, "", "")
		x.expect(replaceAfter, "", "c")
	})
}

func TestOneSideOfACutSitsOutAndNobodyIsMarkedDown(t *testing.T) {
	for _, dead := range []round.NodeName{"a", "b", "d", "e", "g", "h"} {
		cutTwoZones(t, dead)
	}
}

// The zones have a and d, b and e, and c. Without one side, just three nodes are left.
func TestOneSideOfACutAmongFiveSitsOutAndNobodyIsMarkedDown(t *testing.T) {
	withWatching(t, 5, replaceAfter, func(x *watching) {
		x.lose(func(from, to round.NodeName) bool {
			return zoneOf(from) != zoneOf(to) && zoneOf(from) != "2" && zoneOf(to) != "2"
		})
		pass(cutAfter + 3*time.Second)
		side := marked(x.State(), isQuiet)
		if side != "ad" && side != "be" {
			t.Fatalf("%q sit out", side)
		}
		x.expect(2*replaceAfter, side, "")
		x.lose(nil)
		x.expect(replaceAfter, "", "")
	})
}

func cutTwoZones(t *testing.T, dead round.NodeName) {
	withWatching(t, 9, replaceAfter, func(x *watching) {
		isCut := func(from, to round.NodeName) bool {
			return zoneOf(from) != zoneOf(to) && zoneOf(from) != "2" && zoneOf(to) != "2"
		}
		x.lose(isCut)
		pass(cutAfter + 3*time.Second)
		side := marked(x.State(), isQuiet)
		if side != "adg" && side != "beh" {
			t.Fatalf("%q sit out", side)
		}
		x.expect(2*replaceAfter, side, "")
		// A node that dies beside the cut is marked all the same.
		x.lose(func(from, to round.NodeName) bool { return isCut(from, to) || from == dead || to == dead })
		if pass(2 * replaceAfter); marked(x.State(), isMarkedDown) != string(dead) {
			t.Errorf("%s is dead, and %q are marked down", dead, marked(x.State(), isMarkedDown))
		}
		x.lose(nil)
		x.expect(replaceAfter, "", "")
	})
}

func TestNodesThatNobodyCanCallDoNotClearEachOthersMarks(t *testing.T) {
	withWatching(t, 5, replaceAfter, func(x *watching) {
		x.lose(func(from, to round.NodeName) bool { return to <= "b" && from > "b" })
		x.expect(2*replaceAfter, "ab", "ab")
		for len(x.steps) > 0 {
			<-x.steps
		}
		for range 3 * replaceAfter / timing.Retry {
			x.expect(timing.Retry, "ab", "ab")
		}
		x.lose(nil)
		x.expect(2*quietProbeEvery, "", "")
	})
}

func TestANodeWhoseDiskAloneStallsIsSetAside(t *testing.T) {
	for stalled, want := range map[string]string{"c": "c", "abcde": ""} {
		withWatching(t, 5, replaceAfter, func(x *watching) {
			for _, name := range stalled {
				n, _ := x.nodes.Load(round.NodeName(name))
				n.(*node).hang(blobstest.Put, time.Minute)
			}
			x.expect(diskStall+timing.ProbeEvery+timing.Retry, want, "")
		})
	}
}

func TestALongReplaceAfterHoldsOnlyWhileNothingWaitsForTheNode(t *testing.T) {
	withWatching(t, 3, time.Minute, func(x *watching) {
		x.pause("b")
		if x.expect(longestHoldUp-time.Second, "b", ""); x.State().Outlook(x.State().Current()) != custody.OnThree {
			t.Error("promise 11: a quiet node lets two disks do")
		}
		x.expect(3*time.Second, "b", "b")
	})
	withWatching(t, 4, time.Minute, func(x *watching) {
		x.pause("b")
		x.expect(time.Minute-time.Second, "b", "")
		x.expect(3*time.Second, "b", "b")
	})
	withWatching(t, 5, time.Minute, func(x *watching) {
		x.pause("b")
		x.expect(2*longestHoldUp, "b", "")
		x.Commit(func(s *rules.State) (*rules.Change, error) {
			change := s.MarkAll(s.Nodes[:1], true)
			change.Head.Nodes[0].Down, change.Head.Nodes[0].Draining = false, true
			return change, nil
		})
		x.expect(2*timing.ProbeEvery, "b", "b")
	})
}

func TestNodesThatAreAllMarkedClearTheirMarks(t *testing.T) {
	withWatching(t, 3, replaceAfter, func(x *watching) {
		n, _ := x.nodes.Load(round.NodeName("a"))
		a := n.(*node)
		a.Disk.Fail(blobstest.Put, "", errBroken)
		a.Controller.Blobs.Notes().Put("note", []byte{1})
		x.Commit(func(s *rules.State) (*rules.Change, error) { return s.MarkQuiet(s.Nodes, time.Now()), nil })
		x.Commit(func(s *rules.State) (*rules.Change, error) { return s.MarkAll(s.Nodes, true), nil })
		x.expect(replaceAfter, "a", "a")
		a.Disk.Intercept(nil)
		x.expect(2*timing.ProbeEvery, "", "")
	})
}
