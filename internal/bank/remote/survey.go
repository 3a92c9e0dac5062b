package remote

import (
	"context"
	"reflect"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Banks that are too few to be a crowd ask all the nodes for a round's key. They then go by the quickest answers,
// wait for no silent node, and have the connections for their pieces.
//
// An answer from a read of the ledger takes up to three round trips. One from the node's view takes one, but may be
// old. Such answers count only if every node gives the same. An order is confirmed by at least two nodes that have it
// in their views, so one of those answers is then an honest witness's, and was given during this call.

// maySurvey is false in a crowd.
func (c *Cluster) maySurvey(q *mailQuery) bool {
	areFew := c.dealtBanks > 0 && max(c.dealtBanks, c.Terms.Quorum) <= fewBanks
	return areFew && q.isForUpload && len(c.nodes.names()) <= mailNodes
}

// survey returns false if the nodes are busy, or do not agree.
func (c *Cluster) survey(ctx context.Context, q *mailQuery) (round.KeyID, bool) {
	isAway := func(a api.Address) bool { return !c.nodes.isHealthy(a.Name) }
	if !slices.ContainsFunc(c.lastPlaced().Nodes, isAway) {
		if key, isAgreed := c.surveyOnce(ctx, q, true); isAgreed {
			return key, true
		}
	}
	return c.surveyOnce(ctx, q, false)
}

func (c *Cluster) surveyOnce(ctx context.Context, q *mailQuery, fromViews bool) (key round.KeyID, isAgreed bool) {
	ctx, cancel := context.WithTimeout(ctx, q.limit)
	defer cancel()
	names, count, after, n := c.unrevoked(), c.newKeyCount(q), q.after, q.n
	// Reads need only the witnesses, and a question to a slow node would fill the link that the signers need.
	healthy := slices.DeleteFunc(slices.Clone(names), func(name round.NodeName) bool { return !c.nodes.isHealthy(name) })
	if !fromViews && len(healthy) > round.MostWitnesses {
		names = healthy
	}
	ask := func(ctx context.Context, _ round.NodeName, node Node) (*api.Mail, error) {
		m, err := node.(*api.Conn).MailAtOnce(ctx, after, n, fromViews)
		if refusal.Is(err, refusal.Overloaded) {
			return nil, nil // That is no fault of the node's.
		}
		return m, err
	}
	var p *poll[*api.Mail]
	var awaitRest func()
	var listed []round.NodeName
	isBusy, hasWitnesses := false, false
	p = newPoll(c, ask, func(from round.NodeName, m *api.Mail, refused error) {
		if isBusy = isBusy || m == nil; m == nil || refused != nil {
			return
		}
		if listed = append(listed, m.Others...); count.add(from, m) {
			hasWitnesses = true
			awaitRest()
		}
		isUnanimous := len(count.votes) == 1 && !slices.ContainsFunc(listed, func(name round.NodeName) bool {
			return count.mails[name] == nil
		})
		key, isAgreed = m.Key, count.votes[m.Key].lacking() == 0 && (!fromViews || isUnanimous)
	}, func() int {
		if isAgreed || isBusy || fromViews && hasWitnesses && p.timelyCalls() == 0 {
			return 0
		}
		return len(names)
	})
	p.nodes = func() []round.NodeName { return slices.Clone(names) }
	if awaitRest = p.awaitStragglers(func(round.NodeName) bool { return true }); !fromViews {
		awaitRest = func() {}
	}
	if _ = p.run(ctx); !isAgreed {
		return key, false
	}
	// One node's word on the placement would do, but a liar that answers first should not decide it in every round.
	var infos []*api.RoundInfo
	for _, name := range count.votes[key].names() {
		info := count.mails[name].Info
		if info != nil && slices.ContainsFunc(infos, func(other *api.RoundInfo) bool { return reflect.DeepEqual(info, other) }) {
			count.info, count.infoFrom = info, name
		}
		infos = append(infos, info)
	}
	count.settle(ctx, key)
	return key, true
}
