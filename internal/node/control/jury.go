package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// No node marks another on its own word, since it may be the one that is cut off. It asks a jury, whose members each
// call the accused for themselves. The jury is the ledger's voters, most of which work whenever a mark can be written.

const (
	// With an external ledger, the jury is so many of the nodes.
	mostJurors = 9
	// A zone may have failed as a whole, so the first question is about so many of its nodes.
	askedInZone = 4
)

// verdict has what a jury has found of a node, and of others in its zone.
type verdict struct {
	// accused begins with that node.
	accused []round.Node
	jurors  []round.Node
	// findings has those of the jurors that have answered, and this node's own.
	findings map[round.NodeName]map[round.NodeName]api.Finding
	// isExternal says that the jurors are no voters, so rounds can go on without most of them.
	isExternal bool
	// mayDoWithoutMost is set once the jurors that do not answer have had ample time to mark this node.
	mayDoWithoutMost bool
}

func isAway(f api.Finding) bool  { return f.IsAway }
func isUnfit(f api.Finding) bool { return f.IsUnfit }
func isFull(f api.Finding) bool  { return f.IsFull }
func isUp(f api.Finding) bool    { return !f.IsUnfit }
func isFit(f api.Finding) bool   { return f == api.Finding{} }

// isSlow counts silence too, which is how a lossy link seems to some of the jurors.
func isSlow(f api.Finding) bool { return f.IsSlow || f.IsAway && f.Why == errSilent.Error() }

// mostFind reports whether most of the jurors have found something of a node. With an external ledger, those that are
// marked and do not answer are left out, and half of the rest will do if none disagrees.
func (v *verdict) mostFind(is func(api.Finding) bool, node round.Node) bool {
	agree, answers, size := 0, 0, 0
	for _, juror := range v.jurors {
		finding, hasAnswered := v.findings[juror.Name][node.Name]
		if hasAnswered && is(finding) {
			agree++
		}
		if hasAnswered {
			answers++
		}
		if hasAnswered || !v.isExternal || juror.Usable() && !juror.Quiet {
			size++
		}
	}
	return 2*agree > size ||
		v.isExternal && agree > 0 && agree == answers && (2*agree == size || v.mayDoWithoutMost && agree > 1)
}

// accusers counts the working nodes that have found another away. It is 0 unless this node has heard most jurors.
func (v *verdict) accusers(s *rules.State, node round.Node) (count int) {
	for name, findings := range v.findings {
		if juror, _ := s.Node(name); findings[node.Name].IsAway && !juror.IsShunned() && name != node.Name {
			count++
		}
	}
	if !v.mostFind(func(api.Finding) bool { return true }, node) {
		return 0
	}
	return count
}

// why is some juror's reason to find the first of the accused away.
func (v *verdict) why() (reason string) {
	for _, findings := range v.findings {
		if f := findings[v.accused[0].Name]; f.IsAway || f.IsSlow {
			reason = max(reason, f.Why)
		}
	}
	return reason
}

// those returns the accused of which something is true, or none unless it is true of the first.
func (v *verdict) those(is func(round.Node) bool) []round.Node {
	if !is(v.accused[0]) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(v.accused), func(n round.Node) bool { return !is(n) })
}

// askJury asks about a node, and about those of its zone that have the same marks. If a zone were marked node by
// node, its shards would move to its other silent nodes. If it were cleared so, the first would get the work of all.
func (c *Controller) askJury(ctx context.Context, node round.Node) *verdict {
	state, _ := c.View.Head()
	accused := []round.Node{node}
	for _, n := range ringAfter(state, node.Name) {
		if node.Zone != "" && n.Zone == node.Zone && n.Down == node.Down && n.Quiet == node.Quiet {
			accused = append(accused, n)
		}
	}
	v := c.poll(ctx, state, accused[:min(len(accused), askedInZone)])
	isFailing := func(n round.Node) bool { return v.accusers(state, n) > 0 || v.mostFind(isSlow, n) }
	isBack := func(n round.Node) bool { return (n.Quiet || n.Down) && v.mostFind(isUp, n) }
	if len(accused) > askedInZone && max(len(v.those(isFailing)), len(v.those(isBack))) == askedInZone {
		return c.poll(ctx, state, accused)
	}
	return v
}

func (c *Controller) poll(ctx context.Context, s *rules.State, accused []round.Node) *verdict {
	v := &verdict{accused: accused, findings: map[round.NodeName]map[round.NodeName]api.Finding{}}
	v.jurors, v.isExternal = c.jurors(s)
	asked := slices.Clone(v.jurors)
	if !slices.ContainsFunc(asked, func(n round.Node) bool { return n.Name == c.self }) {
		asked = append(asked, c.View.Self)
	}
	// A call that is still under way is left to end, since to cut it short would cost its connection.
	const limit = mostPatience + (echoRoundTrips+2)*timing.RoundTrip
	ask := unlessSilent(c, limit, func(ctx context.Context, juror round.Node) (*api.Opinion, error) {
		if juror.Name == c.self {
			return c.Opinion(ctx, namesOf(accused)), nil
		}
		return c.Peers.Opinion(ctx, juror, namesOf(accused))
	})
	for answer := range peers.All(ctx, asked, ask) {
		if answer.Err == nil {
			v.findings[asked[answer.Index].Name] = answer.Value.Findings
		}
		isGone := v.mostFind(isAway, accused[0]) && v.mostFind(isUnfit, accused[0])
		hasFailedTrial := func(f api.Finding) bool { return f.IsSlow }
		if !v.isExternal && (isGone || v.mostFind(hasFailedTrial, accused[0])) {
			break
		}
	}
	return v
}

func (c *Controller) jurors(s *rules.State) (jurors []round.Node, isExternal bool) {
	var voters []string
	if c.Voters != nil {
		voters = c.Voters()
	}
	if len(voters) > 0 {
		isNoVoter := func(n round.Node) bool { return !slices.Contains(voters, string(n.Name)) }
		return slices.DeleteFunc(slices.Clone(s.Nodes), isNoVoter), false
	}
	if me, isListed := s.Node(c.self); isListed {
		jurors = []round.Node{me}
	}
	for _, isMarked := range []bool{false, true} {
		for _, n := range ringAfter(s, c.self) {
			if len(jurors) < mostJurors && isMarked == (n.Down || n.Quiet) {
				jurors = append(jurors, n)
			}
		}
	}
	return jurors, true
}

// Opinion is this node's answer as a juror. One that is unwell speaks only of itself.
func (c *Controller) Opinion(ctx context.Context, about []round.NodeName) *api.Opinion {
	state, _ := c.View.Head()
	nodes := slices.DeleteFunc(slices.Clone(state.Nodes), func(n round.Node) bool {
		return !slices.Contains(about, n.Name)
	})
	opinion := &api.Opinion{Findings: map[round.NodeName]api.Finding{}}
	findings := c.examineWithLinks(ctx, state, nodes)
	for i, node := range nodes {
		if node.Name != c.self && !c.isJudge() {
			continue
		}
		if opinion.Findings[node.Name] = findings[i]; isSlow(findings[i]) && c.Unseat != nil {
			c.Unseat(node.Name)
		}
	}
	return opinion
}

func (c *Controller) examineAsJuror(ctx context.Context, s *rules.State, nodes []round.Node) []api.Finding {
	// A signer gives a silent witness its full time from the first question, so that is asked as soon as one is late.
	if slices.ContainsFunc(nodes, mayBecomeQuiet) {
		defer time.AfterFunc(c.patience()/3, c.callRoll).Stop()
	}
	began := time.Now()
	findings, _ := c.examine(ctx, nodes)
	hearsOthers := sync.OnceValue(func() bool { return c.hearsOthers(ctx, s, namesOf(nodes)) })
	for i, node := range nodes {
		// When load comes suddenly, all seem silent. It tells only if others answer at once, and this one still has not.
		if findings[i].Why == errSilent.Error() && (!hearsOthers() || c.hasSpoken(node, began)) {
			findings[i].IsAway = false
		}
	}
	return findings
}

// callRoll does so only now and then, since a busy cluster has many late answers.
func (c *Controller) callRoll() {
	last := c.rollCalledAt.Load()
	if (last == nil || time.Since(*last) > timing.MaxStaleness) && c.rollCalledAt.CompareAndSwap(last, new(time.Now())) {
		c.Witness.CallRoll()
	}
}

// hearsOthers reports whether half of the unmarked jurors, apart from this node and the accused, answer a ping promptly.
func (c *Controller) hearsOthers(ctx context.Context, s *rules.State, accused []round.NodeName) bool {
	others, _ := c.jurors(s)
	others = slices.DeleteFunc(others, func(n round.Node) bool {
		return n.IsShunned() || n.Name == c.self || slices.Contains(accused, n.Name)
	})
	ping := func(ctx context.Context, n round.Node) (bool, error) {
		return c.isHeard(ctx, c.Peers.(Listener), n, 2), nil
	}
	heard := 0
	for answer := range peers.All(ctx, others, ping) {
		if answer.Value {
			heard++
		}
		if 2*heard >= len(others) {
			break
		}
	}
	return 2*heard >= len(others)
}

// hasSpoken waits for nothing.
func (c *Controller) hasSpoken(node round.Node, since time.Time) bool {
	ended, end := context.WithCancel(context.Background())
	end()
	return c.Peers.(Listener).AwaitWord(ended, node, since)
}

// isJudge is false while this node is out of touch with the ledger or its disk hangs, since that may be so for all.
func (c *Controller) isJudge() bool {
	_, outOfTouch := c.View.OutOfTouch()
	return !outOfTouch && max(c.Blobs.Silence(), c.Blobs.ReadSilence()) < timing.DiskHung/2
}

func namesOf(nodes []round.Node) (names []round.NodeName) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}
