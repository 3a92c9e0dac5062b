package control

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const deadline, second = 100 * time.Second, time.Second

// timed is a cluster whose nodes tell each other their own ages of a round that has its quorum.
type timed struct {
	*cluster
	opened time.Time
	all    []round.NodeName
	nodes  map[round.NodeName]*node
	stops  map[round.NodeName]func()
	// lies changes the age that a node tells others.
	lies map[round.NodeName]time.Duration
	// tellsAccounts is off in tests of the round's age alone.
	tellsAccounts atomic.Bool
}

// absence takes some nodes away, and returns what brings them back.
type absence func(x *timed, name round.NodeName) (comeBack func())

func killed(x *timed, name round.NodeName) func() {
	paused(x, name)
	return func() { x.run(x.prepare(name, x.nodes[name].Disk)) }
}

func wiped(x *timed, name round.NodeName) func() {
	paused(x, name)
	return func() { x.run(x.prepare(name, blobstest.New())) }
}

func paused(x *timed, name round.NodeName) func() {
	x.stops[name]()
	x.answerFor(name, nil)
	reconnect := cutOff(x, name)
	return func() { reconnect(); x.run(x.nodes[name]) }
}

func cutOff(x *timed, name round.NodeName) func() {
	line := x.nodes[name].Line
	line.IsCut.Store(true)
	return func() { line.IsCut.Store(false) }
}

var absences = map[string]absence{"killed": killed, "paused": paused, "without a ledger": cutOff}

func withTimed(t *testing.T, what string, nodes int, lies map[round.NodeName]time.Duration, test func(x *timed)) {
	t.Run(fmt.Sprintf("%s, %d nodes", what, nodes), func(t *testing.T) {
		withCluster(t, nodes, func(s *policy.Settings) { s.Deadline = deadline }, func(c *cluster) {
			x := startTimed(c, lies)
			x.Receive(0)
			test(x)
		})
	})
}

func startTimed(c *cluster, lies map[round.NodeName]time.Duration) *timed {
	x := &timed{
		cluster: c, opened: time.Now(), lies: lies,
		nodes: map[round.NodeName]*node{}, stops: map[round.NodeName]func(){},
	}
	for _, n := range x.State().Nodes {
		x.all = append(x.all, n.Name)
		x.answerFor(n.Name, nil)
	}
	for _, name := range x.all {
		x.run(x.prepare(name, blobstest.New()))
	}
	return x
}

func (x *timed) run(n *node) {
	if !n.View.Joined() {
		must.Do(n.View.Join(x.Context(), n.Recall))
	}
	x.answers.Store(n.self, func() *api.Health {
		number, age := n.NewestSeen()
		h := &api.Health{Round: number, RoundAge: age + x.lies[n.self], Overdue: n.Overdue()}
		if state, _ := n.View.State(); x.lies[n.self] > 0 {
			h.Overdue = must.Get(state.SignOverdue(n.Signer, number))
		}
		if x.tellsAccounts.Load() {
			h.Account = n.Account()
		}
		return h
	})
	x.nodes[n.self], x.stops[n.self] = n, n.RunLoops(n.timeRounds, n.takeSteps)
}

// away has some nodes absent between two times, which count from the opening.
func (x *timed) away(how absence, from, to time.Duration, names ...round.NodeName) {
	pass(from - time.Since(x.opened))
	var returns []func()
	for _, name := range names {
		returns = append(returns, how(x, name))
	}
	pass(to - from)
	for _, comeBack := range returns {
		comeBack()
	}
}

// expectClose wants the close no sooner than some time, and wants every node to have shown that just before.
// A node may take each outage for a little longer than it was.
func (x *timed) expectClose(at time.Duration, outages int) {
	x.Helper()
	slack := second + time.Duration(outages)*3*second
	pass(at - second/2 - time.Since(x.opened))
	if x.State().Rounds[1].Phase != round.Open {
		x.Fatalf("the round has closed before %v", at)
	}
	shown := map[round.NodeName]time.Duration{}
	for name, n := range x.nodes {
		shown[name] = time.Since(x.opened) + deadline - n.RoundAge(x.State())
	}
	for x.State().Rounds[1].Phase == round.Open && time.Since(x.opened) < at+never {
		pass(second / 10)
	}
	closed := time.Since(x.opened)
	if closed > at+slack {
		x.Errorf("the round closed after %v, want %v", closed, at)
	}
	for name, said := range shown {
		if (said - closed).Abs() > ageSlack+second/2 {
			x.Errorf("%s showed the deadline at %v, and the round closed at %v", name, said, closed)
		}
	}
}

func TestALongOutageDoesNotCountTowardsTheDeadline(t *testing.T) {
	for what, how := range absences {
		for _, nodes := range []int{3, 7} {
			withTimed(t, what+" once", nodes, nil, func(x *timed) {
				x.away(how, 20*second, 36*second, x.all...)
				x.expectClose(deadline+16*second, 1)
			})
			withTimed(t, what+" twice, and once briefly", nodes, nil, func(x *timed) {
				x.away(how, 10*second, 40*second, x.all...)
				x.away(how, 45*second, 55*second, x.all...)
				x.away(how, 60*second, 80*second, x.all...)
				x.expectClose(deadline+50*second, 2)
			})
			withTimed(t, what+" across the deadline", nodes, nil, func(x *timed) {
				x.away(how, deadline-3*second, deadline+2*time.Minute, x.all...)
				x.expectClose(deadline+2*time.Minute+3*second, 1)
			})
			withTimed(t, what+", and one node for longer", nodes, nil, func(x *timed) {
				pass(5 * second)
				comeBack := how(x, "a")
				x.away(how, 30*second, 60*second, x.all[1:]...)
				pass(30 * second)
				comeBack()
				x.expectClose(deadline+30*second, 1)
			})
		}
	}
}

func TestAReadThatWaitsForItsEndDoesNotSplitAnOutage(t *testing.T) {
	for length := 16 * second; length < 30*second; length += second {
		withTimed(t, length.String(), 3, nil, func(x *timed) {
			for _, n := range x.nodes {
				n.Line.IsPatient.Store(true)
			}
			x.away(cutOff, 20*second, 20*second+length, x.all...)
			x.expectClose(deadline+length, 1)
		})
	}
}

func TestNothingButALongOutageMovesTheDeadline(t *testing.T) {
	for what, how := range absences {
		withTimed(t, what+" briefly", 3, nil, func(x *timed) {
			x.away(how, 20*second, 31*second, x.all...)
			x.expectClose(deadline, 0)
		})
		withTimed(t, what+" briefly, across the deadline", 3, nil, func(x *timed) {
			x.away(how, deadline-2*second, deadline+8*second, x.all...)
			if pass(second); x.State().Rounds[1].Phase == round.Open {
				x.Error("the round is still open")
			}
		})
	}
	for what, how := range map[string]absence{"killed": killed, "wiped": wiped, "paused": paused, "cut off": cutOff} {
		withTimed(t, what+" one by one", 3, nil, func(x *timed) {
			for i, name := range x.all {
				from := time.Duration(5+i*25) * second
				x.away(how, from, from+20*second, name)
			}
			x.expectClose(deadline, 0)
		})
	}
}

func TestOneNodeNeitherShortensARoundNorExtendsIt(t *testing.T) {
	for _, lie := range []time.Duration{-time.Hour, time.Hour} {
		lies := map[round.NodeName]time.Duration{"b": lie}
		withTimed(t, fmt.Sprint("an outage and a lie of ", lie), 3, lies, func(x *timed) {
			x.away(killed, 20*second, 50*second, x.all...)
			x.expectClose(deadline+30*second, 1)
		})
		withTimed(t, fmt.Sprint("restarts and a lie of ", lie), 5, lies, func(x *timed) {
			x.away(killed, 10*second, 40*second, "a")
			x.away(killed, 45*second, 75*second, "c", "d")
			x.expectClose(deadline, 0)
		})
	}
	withTimed(t, "a clock that has run fast", 3, nil, func(x *timed) {
		pass(10 * second)
		comeBack := killed(x, "a")
		must.Do(x.nodes["a"].openingNote().Write(reading{Round: 1, At: time.Now(), Age: deadline + time.Hour}))
		comeBack()
		// The others' clocks pass the deadline in the first seconds of the outage, before they know of it.
		x.away(cutOff, deadline-2*second, deadline+30*second, x.all...)
		pass(second)
		if x.State().Rounds[1].Phase != round.Open {
			x.Error("it closed the round as soon as the ledger was back")
		}
	})
	withTimed(t, "a clock that is ahead", 3, nil, func(x *timed) {
		pass(10 * second)
		comeBack := killed(x, "a")
		must.Do(x.nodes["a"].openingNote().Write(reading{Round: 1, At: time.Now(), Age: 50 * second}))
		comeBack()
		x.expectClose(deadline, 0)
	})
}

func TestAnOutageAfterTheDeadlineDoesNotOpenADelayedRoundForLonger(t *testing.T) {
	withTimed(t, "killed", 3, nil, func(x *timed) {
		x.Forge(func(r *round.Round) { r.Quorum = 2 })
		x.away(killed, deadline+5*second, deadline+2*time.Minute, x.all...)
		x.Receive(1)
		if pass(second); x.State().Rounds[1].Phase == round.Open {
			x.Error("the round is still open")
		}
	})
}
