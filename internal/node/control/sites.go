package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Each node watches the other zones as wholes, so that it can warn banks of a silent one long before that
// is marked down, and can tell the loss of a zone from a cut between two (journal/silent-sites.md).
const (
	// With more than mostSites zones, they are racks or machines, and the watch of neighbours is enough.
	mostSites = 8
	// A zone is silent if none of so many of its nodes answers.
	askedInZone = 4
)

// siteWatch is what the last probes of the other zones found.
type siteWatch struct {
	mu sync.Mutex
	// answers has nil for a zone that is silent.
	answers map[string]*api.Health
}

// watchSites costs one probe for each other zone, as long as all are well.
func (c *Controller) watchSites(ctx context.Context) {
	for ctx.Err() == nil {
		state, changed := c.View.Head()
		zones := c.otherZones(state)
		names, answers := slices.Sorted(maps.Keys(zones)), map[string]*api.Health{}
		ask := func(ctx context.Context, zone string) (*api.Health, error) {
			return c.askZone(ctx, zones[zone], slices.Contains(c.View.SilentZones(), zone)), nil
		}
		for answer := range peers.All(ctx, names, ask) {
			answers[names[answer.Index]] = answer.Value
		}
		c.noteSites(ctx, answers, slices.DeleteFunc(names, func(zone string) bool { return answers[zone] != nil }))
		if len(zones) == 0 {
			clock.Await(ctx, changed, nil, timing.Idle)
		} else {
			c.pauseProbes(ctx, state.Settings.ReplaceAfter)
		}
	}
}

func (c *Controller) noteSites(ctx context.Context, answers map[string]*api.Health, silent []string) {
	c.sites.mu.Lock()
	c.sites.answers = answers
	c.sites.mu.Unlock()
	cuts := map[string]time.Time{}
	for _, zone := range silent {
		if c.isCutFrom(zone) {
			cuts[zone] = cmp.Or(c.View.CutZones()[zone], time.Now())
		}
	}
	c.View.NoteCutZones(cuts)
	if len(silent) > 1 && len(silent) == len(answers) {
		silent = nil // It is this node that is cut off, and it must not draw banks to itself.
	}
	if !slices.Equal(silent, c.View.SilentZones()) && ctx.Err() == nil {
		c.View.NoteSilentZones(silent)
		c.Log.Info("the zones that do not answer have changed", "silent", silent)
	}
}

// otherZones returns the nodes to ask in each. Those that are up come first, in an order that differs between askers.
func (c *Controller) otherZones(s *rules.State) map[string][]round.Node {
	zones := map[string][]round.Node{}
	me, _ := s.IndexOf(c.self)
	for _, down := range []bool{false, true} {
		for _, n := range slices.Concat(s.Nodes[me:], s.Nodes[:me]) {
			isElsewhere := n.Zone != "" && n.Zone != c.View.Self.Zone && !s.Revoked.Has(round.RevocationOfNode(n.Name))
			if isElsewhere && n.Down == down && len(zones[n.Zone]) < askedInZone {
				zones[n.Zone] = append(zones[n.Zone], n)
			}
		}
	}
	if len(zones) >= mostSites {
		return nil
	}
	return zones
}

// askZone returns the first answer of some nodes, or nil. It asks the others only once the first has failed or is late.
// A zone that was silent answers long before it has found the ledger again, so it is back only once a node is fit.
func (c *Controller) askZone(ctx context.Context, nodes []round.Node, wasSilent bool) *api.Health {
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	headStart, endHeadStart := context.WithTimeout(ctx, 2*timing.RoundTrip)
	defer endHeadStart()
	ask := func(ctx context.Context, node round.Node) (*api.Health, error) {
		if node.Name != nodes[0].Name {
			<-headStart.Done()
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return c.Peers.Health(ctx, node)
	}
	for answer := range peers.All(ctx, nodes, ask) {
		if answer.Err == nil && (!wasSilent || answer.Value.Problem == "") {
			cancel()
			return answer.Value
		}
		endHeadStart()
	}
	return nil
}

// isCutFrom reports whether a zone is silent for this node, but not for a fit node of a third zone. Its nodes then
// work, and so do this one's. If each side marked the other down, the third zone would mark both up again.
func (c *Controller) isCutFrom(zone string) bool {
	c.sites.mu.Lock()
	defer c.sites.mu.Unlock()
	if answer, isWatched := c.sites.answers[zone]; !isWatched || answer != nil {
		return false
	}
	for _, third := range c.sites.answers {
		if third != nil && third.Problem == "" && !slices.Contains(third.SilentZones, zone) {
			return true
		}
	}
	return false
}

// withNodesBesideACut adds the nodes of each zone that this node reaches, and another zone does not. Their watchers
// across that cut mark nobody, and those in their own zone may not reach the voters.
func (c *Controller) withNodesBesideACut(s *rules.State, watched []round.Node) []round.Node {
	c.sites.mu.Lock()
	defer c.sites.mu.Unlock()
	isBesideACut := map[string]bool{}
	for _, answer := range c.sites.answers {
		for _, zone := range cmp.Or(answer, &api.Health{}).SilentZones {
			isBesideACut[zone] = c.sites.answers[zone] != nil
		}
	}
	for _, node := range s.Nodes {
		isSame := func(n round.Node) bool { return n.Name == node.Name }
		if isBesideACut[node.Zone] && !node.Down && !slices.ContainsFunc(watched, isSame) {
			watched = append(watched, node)
		}
	}
	return watched
}

// withItsSite returns a node and those that are to be marked together with it. If a zone went down node by node, its
// shards would move to its other silent nodes. If it came up node by node, the first would get the work of all.
func (c *Controller) withItsSite(ctx context.Context, node round.Node, down bool) []round.Node {
	state, _ := c.View.State()
	var mates []round.Node
	for _, n := range state.Nodes {
		isMate := n.Zone == node.Zone && n.Name != node.Name && !state.Revoked.Has(round.RevocationOfNode(n.Name))
		// This node cannot tell whether others reach it.
		if isMate && n.Down != down && n.Name != c.self {
			mates = append(mates, n)
		}
	}
	marked := []round.Node{node}
	if node.Zone == "" || down && !c.View.IsInSilentZone(node) {
		return marked
	}
	if down && len(mates) < askedInZone {
		return append(marked, mates...) // The watch has asked them all.
	}
	answers := peers.Survey(ctx, mates, timing.ProbeTimeout, c.Peers.Health)
	if down && cmp.Or(answers...) == nil {
		return append(marked, mates...)
	}
	for i, health := range answers {
		if !down && health != nil && health.Problem == "" {
			marked = append(marked, mates[i])
		}
	}
	return marked
}
