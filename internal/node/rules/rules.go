package rules

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/place"
	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Clock is a node's idea of the time. It decides only when a step is tried.
type Clock struct {
	Now time.Time
	// SinceOpening is how long ago the newest round opened. Each node measures
	// that for itself, and passes to Next only an age that a second node has reached.
	SinceOpening time.Duration
	// Overdue has those two nodes' signatures, if that age has reached the open round's deadline.
	Overdue []identity.Signature
	// IsZoneReturning says that a zone has only just begun to work, so that more of its nodes may follow.
	IsZoneReturning bool
	// IsSpread says that this head has already had nothing to spread, which saves a look at every retained shard.
	IsSpread bool
}

// Next returns the step that the cluster should take now, or nil. A round is opened,
// closed, published, retired and at last dropped, in that order, and its shards are
// moved off failed nodes on the way. Any node may take the step, because the ledger
// lets only one attempt through.
//
// An error means that the replicas' sums do not match the receipts. The round
// must not publish, and the error says why.
func (s *State) Next(clock Clock) (*Change, error) {
	if s.Unreadable != nil || s.LacksNewestRound() {
		return nil, nil
	}
	var miscount error
	switch r := s.Current(); {
	case r == nil && s.isOpeningDue(clock):
		c := s.edit()
		if err := s.open(c, clock.Now); err != nil {
			return nil, err
		}
		return c, nil
	case s.Stopped() != nil: // Rounds still open, so that an operator can abandon them.
	case r != nil && r.Phase == round.Open:
		if c := s.closeIfDue(r, clock); c != nil {
			return c, nil
		}
	case r != nil && r.Phase == round.Closed:
		var c *Change
		c, miscount = s.publish(r, clock)
		if c != nil {
			return c, nil
		}
	}
	spread := func() *Change { return s.spread(clock) }
	for _, step := range []func() *Change{s.replace, spread, s.retire, s.expire} {
		if c := step(); c != nil {
			return c, nil
		}
	}
	return nil, miscount
}

func (s *State) isOpeningDue(clock Clock) bool {
	if _, isAwaited := s.AwaitedKey(); isAwaited {
		return false
	}
	return !s.Settings.Manual && !s.awaitsResumption() && (s.Newest == 0 || clock.SinceOpening >= s.Settings.Cadence) &&
		s.banksIn(s.Newest+1) >= s.Settings.Quorum && !s.isLedgerCrowded()
}

// open adds the opening of the next round to c.
func (s *State) open(c *Change, now time.Time) error {
	set := s.Settings
	params, err := residue.New(set.Key.Residue)
	if err != nil {
		return err
	}
	if len(c.Head.Nodes) < round.Replicas {
		return refusal.New(refusal.Unavailable, "no round can open while the ledger lists only %d nodes", len(c.Head.Nodes))
	}
	c.Head.Newest++
	r := &round.Round{
		Number: c.Head.Newest, Phase: round.Open, Key: set.Key, Quorum: set.Quorum,
		LargestPortion: s.Terms.LargestPortion, OpenedAt: now,
		Previous: c.Head.Latest, PreviousManifest: c.Head.LatestManifest, Params: params,
	}
	r.LowBits = set.RoundLowBits()
	r.Shortcuts = record.ShortcutsOf(r.Number, r.Previous, c.Head.LatestLinks)
	r.Groups, r.ResultReplicas = place.GroupsIn(r.Number, withQuietDown(c.Head.Nodes), s.banksIn(r.Number),
		set.GroupBanks, params.Ciphertexts(), params.UploadBytes())
	if r.Small = !set.AlwaysCut && len(r.Groups) == 1 && params.WholeUpdateBytes() <= round.SmallUpdateBytes; r.Small {
		r.Groups[0] = place.OneShard(r.Number, withQuietDown(c.Head.Nodes))
		r.ResultReplicas = slices.Clone(r.Groups[0])
	}
	balanceNewRound(c.Head.Nodes, r)
	s.setSchedule(r)
	c.Rounds = append(c.Rounds, r)
	return nil
}

// publish needs two replicas of every shard to hold the same result and vouch
// for it, and the results to match the receipts. No reader gets a result that is not on enough disks.
func (s *State) publish(r *round.Round, clock Clock) (*Change, error) {
	if s.Stage(r) != AwaitingPublication {
		return nil, nil
	}
	results := s.agreedResults(r)
	c := s.edit()
	published := c.editRound(r)
	published.Phase, published.PublishedAt, published.Results = round.Published, clock.Now, results
	published.Overdue = nil
	m := s.ManifestOf(published)
	if err := cmp.Or(m.Check(), m.CheckFingerprints(r.Params)); err != nil {
		return nil, err
	}
	if _, _, isUnsafe := s.UnsafeResult(r); isUnsafe {
		return nil, nil
	}
	vouchers, lack := s.vouchersFor(r, m, clock.Now)
	if lack != nil {
		return nil, nil // More may come. The status shows what is lacking.
	}
	published.Vouchers = record.EncodeVouchers(vouchers, results)
	published.Manifest, published.BanksIn, published.TotalWeight = m.Hash(), len(m.Banks), m.TotalWeight
	published.List, published.Details = m.List, m.Details
	c.Head.Latest, c.Head.LatestManifest, c.Head.LatestLinks = r.Number, published.Manifest, m.Links()
	c.Head.Stop = nil // it no longer holds
	if s.isOpeningDue(clock) {
		// In the same step, so that whoever has read round r finds r+1 open.
		if err := s.open(c, clock.Now); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Agreement returns the result of a shard that most of its replicas report,
// and how many do.
func (s *State) Agreement(r *round.Round, shard int) (best round.Result, agreeing int) {
	votes := map[round.Result]int{}
	for _, name := range r.ResultReplicas[shard] {
		if result, ok := s.CurrentReport(r.Number, name).Results[shard]; ok {
			votes[result]++
			if votes[result] > agreeing {
				best, agreeing = result, votes[result]
			}
		}
	}
	return best, agreeing
}

// CurrentReport returns a node's report, or an empty one if the node has
// restarted since, for then its disk may have changed.
func (s *State) CurrentReport(n round.Number, name round.NodeName) Report {
	report := s.Reports[n][name]
	if report == nil || !s.IsSameRun(name, report.Incarnation) {
		return Report{}
	}
	return *report
}

// replace moves the shards of one round off nodes that are down or draining, starting
// with the newest round. Until a round retires, its shards also move off slow nodes.
// The old replica keeps its files until the new one has copied them.
func (s *State) replace() *Change {
	for _, r := range slices.Backward(s.SortedRounds()) {
		head := s.headFor(r)
		if !slices.ContainsFunc(head.Nodes, func(n round.Node) bool { return !n.TakesWork() }) {
			continue
		}
		isFit := round.Node.TakesWork
		if r.Phase == round.Retired {
			isFit = round.Node.KeepsResults
		}
		groups, groupsChanged := place.ReplaceUnfit(head, isFit, r.Groups...)
		results, resultsChanged := place.ReplaceUnfit(head, isFit, r.ResultReplicas)
		if groupsChanged || resultsChanged {
			c := s.edit()
			edited := c.editRound(r)
			edited.Groups, edited.ResultReplicas, edited.Former = groups, results[0], slices.Clone(r.Former)
			for _, n := range head.Nodes {
				if !isFit(n) && r.Involves(n.Name) && !slices.Contains(r.Former, n.Name) {
					edited.Former = append(edited.Former, n.Name)
				}
			}
			return c
		}
	}
	return nil
}

// retire lets a round's pieces and receipts go, once three replicas hold each
// published result and each group's signatures, and three nodes hold the manifest.
//
// Two are enough if they are safe, and the receipts would fill the ledger otherwise. Nodes count the copies
// themselves before they or the banks delete anything, so that takes nothing off any disk.
func (s *State) retire() *Change {
	isCrowded := s.isLedgerCrowded()
	for _, r := range s.SortedRounds() {
		if r.Phase != round.Published {
			continue
		}
		outlook := custody.OnThree
		if isCrowded {
			outlook = s.Outlook(r)
		}
		areSafe := func(holders []round.NodeName) bool { return custody.Of(outlook, holders...).AreSafe() }
		whole := areSafe(s.reporters(r, hasManifest))
		for shard := 0; whole && shard < len(r.Results); shard++ {
			whole = areSafe(s.holdersOfResult(r, shard, r.Results[shard]))
		}
		for group := 0; whole && group < len(r.Groups); group++ {
			whole = areSafe(s.reporters(r, func(name round.NodeName, report Report) bool {
				return slices.Contains(report.Consents, group) && slices.Contains(r.GroupsOf(name), group)
			}))
		}
		if whole {
			c := s.edit()
			retired := c.editRound(r)
			retired.Phase, retired.KeySums = round.Retired, nil
			c.Retire = []round.Number{r.Number}
			return c
		}
	}
	return nil
}

// reporters names the nodes whose current report of a round says something.
func (s *State) reporters(r *round.Round, says func(round.NodeName, Report) bool) (names []round.NodeName) {
	for name := range s.Reports[r.Number] {
		if says(name, s.CurrentReport(r.Number, name)) {
			names = append(names, name)
		}
	}
	return names
}

func hasManifest(_ round.NodeName, report Report) bool { return report.HasManifest }

// Report records what a node holds of a closed round. It does nothing if the
// ledger has it already or has no more use for it.
func (s *State) Report(report Report) *Change {
	r, known := s.Rounds[report.Round], s.CurrentReport(report.Round, report.Node)
	if node, _ := s.Node(report.Node); node.Incarnation != report.Incarnation {
		return nil
	}
	if r == nil || (r.Phase != round.Closed && r.Phase != round.Published) {
		return nil
	}
	if known.HasManifest == report.HasManifest && maps.Equal(known.Results, report.Results) &&
		slices.Equal(known.Consents, report.Consents) &&
		(report.Signature.Value == nil || bytes.Equal(known.Signature.Value, report.Signature.Value)) {
		return nil
	}
	if previous := s.Reports[report.Round][report.Node]; previous != nil {
		report.Revision = previous.Revision
	}
	return &Change{Report: &report}
}

// WithReports returns a copy of the state with those reports of the closed round that it is just about to get.
func (s *State) WithReports(reports []*Report) *State {
	r := s.Current()
	if r == nil || r.Phase != round.Closed {
		return s
	}
	next, all := *s, clone(s.Reports[r.Number])
	for _, report := range reports {
		if last := cmp.Or(all[report.Node], new(Report)); report.Round == r.Number && report.Revision == last.Revision {
			all[report.Node] = report
		}
	}
	next.Reports = clone(s.Reports)
	next.Reports[r.Number] = all
	return &next
}

// Join starts a new incarnation of a node, which voids its earlier acks and
// reports. The node's ack key tells a repeated attempt from a new start. The new record
// replaces the old one, so the node is no longer down or slow. Only a drain carries over, and the mark of one that flaps.
func (s *State) Join(node round.Node) *Change {
	if s.Revoked.Has(round.RevocationOfNode(node.Name)) {
		return nil
	}
	node.Zone = round.SpellZone(node.Zone, s.Nodes)
	c := s.edit()
	i, known := s.IndexOf(node.Name)
	if !known {
		c.Head.Nodes = slices.Insert(c.Head.Nodes, i, round.Node{})
	}
	before := c.Head.Nodes[i]
	if slices.Equal(before.AckKey, node.AckKey) {
		return nil
	}
	node.Incarnation, node.Draining, node.DrainOrder = before.Incarnation+1, before.Draining, before.DrainOrder
	node.Speed = before.Speed
	node.Quiet, node.QuietAt, node.Lapses = before.Quiet && before.Lapses > lapsesForgiven, before.QuietAt, before.Lapses
	if c.Head.Nodes[i] = node; before.Quiet && !node.Quiet {
		s.giveBack(c)
	}
	return c
}

// Readable refuses to read round n unless it was published.
func (s *State) Readable(n round.Number) error {
	if gap, ok := s.Gap(n); ok {
		return refusal.New(refusal.Abandoned, "round %d will never publish (%s); use a later round", n, gap.Reason)
	}
	if n == 0 || n > s.Latest {
		return refusal.New(refusal.NotPublished, "round %d is not published yet; wait for it", n)
	}
	return nil
}

// CheckEnrolled refuses a bank that is not on the roster.
func (s *State) CheckEnrolled(bank round.Bank) error {
	if _, enrolled := s.Members[bank]; enrolled {
		return nil
	}
	where := "this federation"
	if s.Model != "" {
		where = "model " + s.Model
	} else if len(s.Models) > 0 {
		where = "the first model"
	}
	return refusal.New(refusal.Forbidden, "%q is not enrolled in %s; ask the operator", bank, where)
}
