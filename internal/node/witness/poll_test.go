package witness

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const roundTrip = 20 * time.Millisecond

// distantPeers answer after a round trip, unless they are silent.
type distantPeers struct {
	Peers
	silent []round.NodeName
}

func (p distantPeers) Testimony(ctx context.Context, of round.Node, q *api.Inquiry) (*api.Testimony, error) {
	if slices.Contains(p.silent, of.Name) {
		return silentPeers{}.Testimony(ctx, of, q)
	}
	clock.Sleep(ctx, roundTrip)
	return p.Peers.Testimony(ctx, of, q)
}

func TestACloseWaitsInFullForANodeUnlessThatWasSilentAlready(t *testing.T) {
	type names = []round.NodeName
	for what, c := range map[string]struct {
		before []names // who missed each of the questions before, which went to all unless there are several
		now    names
		want   time.Duration
	}{
		"one falls silent":                {nil, names{"b"}, timing.ProbeTimeout},
		"one stays silent":                {[]names{{"b"}}, names{"b"}, 2 * roundTrip},
		"a site stays silent":             {[]names{{"b", "c"}}, names{"b", "c"}, 2 * roundTrip},
		"a second falls silent":           {[]names{{"b"}}, names{"b", "c"}, timing.ProbeTimeout},
		"this node may have been cut off": {[]names{{"b"}, {"c"}}, names{"b", "c"}, timing.ProbeTimeout},
	} {
		withFive(t, func(x *cluster, a, _, _, _ *node) {
			for _, silent := range c.before {
				a.Peers = distantPeers{a, silent}
				isSpared := func(n round.Node) bool { return len(c.before) > 1 && n.Name != silent[0] }
				a.survey(x.Context(), slices.DeleteFunc(a.toAsk(), isSpared), api.Lists{}, round.Position{})
			}
			a.Peers = distantPeers{a, c.now}
			x.Receive(0)
			x.Step()
			a.RunLoops(a.report)
			a.StoreResults(nil, 0, 1)
			x.ExpectAfter(c.want, what, a.vouches)
		})
	}
}

func TestACloseWaitsForASilentNodeOnlyUntilAnEarlierQuestionHasHadItsTime(t *testing.T) {
	withFive(t, func(x *cluster, a, _, _, _ *node) {
		a.Peers = distantPeers{a, []round.NodeName{"b"}}
		go a.survey(x.Context(), a.toAsk(), api.Lists{}, round.Position{})
		pass(timing.ProbeTimeout / 2)
		x.Receive(0)
		x.Step()
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(timing.ProbeTimeout/2+roundTrip, "a voucher", a.vouches)
	})
}

func TestOneNodesDoubtStartsEverySignersTime(t *testing.T) {
	withFive(t, func(x *cluster, a, _, c, _ *node) {
		for _, n := range []*node{a, c} {
			n.Peers = distantPeers{n, []round.NodeName{"b"}}
			n.RunLoops(n.callRolls)
		}
		c.CallRollAtAll()
		pass(timing.ProbeTimeout/2 + roundTrip)
		x.Receive(0)
		x.Step()
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(timing.ProbeTimeout/2+roundTrip, "a voucher", a.vouches)
	})
}

func TestAVoucherReachesThePublisherWithoutTheLedger(t *testing.T) {
	withFive(t, func(x *cluster, a, b, _, _ *node) {
		x.Receive(0)
		x.Step()
		a.Leader = func() round.NodeName { return b.self }
		a.Line.IsFull.Store(true)
		stop := a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		pass(0)
		stop()
		isCounted := func() bool {
			return x.State().WithReports(b.Forwarded()).CurrentReport(1, a.self).Signature.Value != nil
		}
		if a.vouches(x.State()) || !isCounted() {
			t.Fatal("the publisher lacks the voucher, or the ledger has it")
		}
		x.Commit(func(s *rules.State) (*rules.Change, error) {
			return s.Report(rules.Report{Round: 1, Node: a.self, Incarnation: a.View.Incarnation(), HasManifest: true}), nil
		})
		if isCounted() {
			t.Error("promise 2: the voucher still counts, although its node has since reported that it has no result")
		}
	})
}
