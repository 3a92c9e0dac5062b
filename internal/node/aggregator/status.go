package aggregator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const healthTimeout = time.Second

// Health is the node's account of itself, as far as this package knows it.
func (n *Node) Health() *api.Health {
	state, _ := n.Ledger.State()
	h := &api.Health{
		Problem: n.problem(), Revision: state.Revision, FreeBytes: n.Disk.Free(),
		IngestBytes: n.ingestBytes.Load(), Repairs: n.repairs.Load(),
	}
	for _, r := range state.SortedRounds() {
		for _, index := range r.ShardsOf(n.name) {
			s := n.shard(shardID{r.Number, index})
			s.mu.Lock()
			if s.behind {
				h.Unfinished++
			}
			h.Lacking = append(h.Lacking, s.lacking...)
			s.mu.Unlock()
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	h.Unfinished += n.owed
	if n.opening.Round > 0 {
		h.Round, h.RoundAge = n.opening.Round, time.Since(n.opening.At)
	}
	return h
}

// Status describes the cluster. Its round numbers are linearizable.
func (n *Node) Status(ctx context.Context) (*api.Status, error) {
	state, err := n.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	return n.Describe(state, n.survey(ctx, state)), nil
}

// StatusForBanks is Status with no survey. So it names no bank, says no more of
// a node than an upload would learn, and costs the other nodes nothing.
func (n *Node) StatusForBanks(ctx context.Context) (*api.Status, error) {
	state, err := n.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	nodes := Unsurveyed(state.Nodes)
	for i, node := range nodes {
		nodes[i] = api.NodeStatus{Address: node.Address}
	}
	return n.Describe(state, nodes), nil
}

// OutOfTouch returns the age of the node's view, and whether it is too old to believe.
func (n *Node) OutOfTouch() (time.Duration, bool) {
	age := n.Ledger.Staleness()
	return age, !n.Joined() || age > maxStaleness
}

// Miscount returns why the closed round must not publish, or nil.
func (n *Node) Miscount() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.miscount
}

// Unsurveyed describes nodes from their records alone.
func Unsurveyed(records []round.Node) []api.NodeStatus {
	nodes := make([]api.NodeStatus, len(records))
	for i, node := range records {
		nodes[i] = api.NodeStatus{
			Address: api.Address{Name: node.Name, URL: node.URL, Down: node.Down},
			Zone:    node.Zone, Draining: node.Draining, Incarnation: node.Incarnation,
		}
	}
	return nodes
}

// Describe makes a status of a view, however old, and of what is known of the nodes.
func (n *Node) Describe(state *round.State, nodes []api.NodeStatus) *api.Status {
	status := &api.Status{LatestPublished: state.Latest, NewestRound: state.Newest, Nodes: nodes}
	for _, r := range state.SortedRounds() {
		status.Rounds = append(status.Rounds, api.RoundSummary{
			Round: r.Number, Phase: r.Phase, OpenedAt: r.OpenedAt, ClosedAt: r.ClosedAt, PublishedAt: r.PublishedAt,
			BanksIn: max(r.BanksIn, state.Receipts[r.Number].Len()), TotalWeight: r.TotalWeight, Manifest: r.Manifest,
		})
	}
	// Until the node has recalled when the round opened, Clock would start it anew.
	if !n.Joined() {
		return status
	}
	if r := state.Rounds[state.Newest]; r != nil {
		status.Phase, status.Quorum, status.Banks = r.Phase, r.Quorum, r.Banks
		status.Receipts = max(r.BanksIn, state.Receipts[r.Number].Len())
		status.DeadlineInS = (r.Deadline - n.Clock(state).SinceOpening).Seconds()
		if r.Phase == round.Open {
			status.OpenRound = r.Number
		}
	}
	status.Why = cmp.Or(state.Shortfall(), n.obstacle(state.Current(), nodes))
	if status.Blocked = status.Why != ""; !status.Blocked {
		status.Why = n.why(state, status)
	}
	if state.Latest < state.RestoredAt {
		status.LatestPublished = 0
		status.Why += " The cluster was restored from a backup, and has no latest round until a new one publishes."
	}
	return status
}

// survey asks every node how it is. Concurrent callers share one survey.
func (n *Node) survey(ctx context.Context, s *round.State) []api.NodeStatus {
	nodes, _, _ := n.building.Do("survey", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), healthTimeout)
		defer cancel()
		nodes := Unsurveyed(s.Nodes)
		var wg sync.WaitGroup
		for i, node := range s.Nodes {
			wg.Go(func() {
				if health, err := n.Peers.Health(ctx, node); err == nil {
					nodes[i].Health = health
				}
			})
		}
		wg.Wait()
		return nodes, nil
	})
	return nodes.([]api.NodeStatus)
}

// obstacle says what keeps a round from ever publishing by itself, or returns "".
func (n *Node) obstacle(r *round.Round, nodes []api.NodeStatus) string {
	if r == nil {
		return ""
	}
	if miscount := n.Miscount(); miscount != nil {
		return fmt.Sprintf("Round %d will not publish: %v. Restart the nodes to fold it again, or abandon it.", r.Number, miscount)
	}
	return lostPieces(r, nodes)
}

// why says what the cluster is waiting for.
func (n *Node) why(s *round.State, status *api.Status) string {
	switch r := s.Current(); {
	case r == nil && s.Settings.Manual:
		return fmt.Sprintf("Round %d opens when an operator opens it.", s.Newest+1)
	case r == nil:
		return fmt.Sprintf("Round %d opens in %s.", s.Newest+1, max(s.Settings.Cadence-n.Clock(s).SinceOpening, 0).Round(time.Second))
	case r.Phase == round.Closed:
		return whyUnpublished(s, r)
	case status.Receipts >= r.Quorum:
		return fmt.Sprintf("Round %d has its quorum, and closes at its deadline or when the last %d banks are in.", r.Number, r.Banks-status.Receipts)
	case status.DeadlineInS < 0:
		return fmt.Sprintf("Round %d is delayed: it has %d receipts and needs %d. It takes uploads until it has them.", r.Number, status.Receipts, r.Quorum)
	default:
		return fmt.Sprintf("Round %d is open, and needs %d more receipts for its quorum.", r.Number, r.Quorum-status.Receipts)
	}
}

// lostPieces describes a receipted piece that no replica can get, if there is one.
func lostPieces(r *round.Round, nodes []api.NodeStatus) string {
	// Two replicas that each lack a piece hold up their shard, even if the pieces differ.
	stuck, silent := map[int]int{}, map[round.NodeName]bool{}
	var lacks []api.Lack
	for _, node := range nodes {
		if silent[node.Name] = node.Health == nil; node.Health != nil {
			counted := map[int]bool{}
			for _, lack := range node.Health.Lacking {
				if lack.Round == r.Number && !counted[lack.Shard] {
					stuck[lack.Shard]++
					lacks, counted[lack.Shard] = append(lacks, lack), true
				}
			}
		}
	}
	for _, lack := range lacks {
		if stuck[lack.Shard] < round.AcksNeeded {
			continue
		}
		var hopes []string
		for _, name := range slices.Concat(r.Placement[lack.Shard][:], r.Former) {
			if silent[name] {
				hopes = append(hopes, string(name))
			}
		}
		what := "every copy is gone"
		if hopes != nil {
			what = "no copy can be reached, unless " + strings.Join(hopes, " or ") + " comes back"
		}
		return fmt.Sprintf("Round %d cannot publish: %s has a receipt, but of its piece for shard %d %s. The bank can submit the same update again, or an operator can abandon the round.",
			r.Number, lack.Bank, lack.Shard, what)
	}
	return ""
}

func whyUnpublished(s *round.State, r *round.Round) string {
	for shard, replicas := range r.Placement {
		if _, holders := s.Agreement(r, shard); holders < round.AcksNeeded {
			return fmt.Sprintf("Round %d is closed. Shard %d needs the same result from %d of %s, %s and %s, and has it from %d.",
				r.Number, shard, round.AcksNeeded, replicas[0], replicas[1], replicas[2], holders)
		}
	}
	return fmt.Sprintf("Round %d is closed, and about to publish.", r.Number)
}
