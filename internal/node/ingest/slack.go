package ingest

import (
	"context"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A receipt in the ledger is counted, and no deadline can leave it out. But its bank takes it only once
// the update is within 10 s of a third disk. That wait moves no bytes, and holds no place in a queue.

// slackWait is how long one request waits. Within it a late checkpoint shows at every node of the group,
// so that the bank can ask another next.
const slackWait = 8 * time.Second

// Slack says whether a bank may now take the receipt that it has in a round.
func (s *Service) Slack(number round.Number, bank round.Bank) api.Slack {
	state, _ := s.View.State()
	r := state.Rounds[number]
	if s.ThirdDiskIn == nil || number <= state.Newest && (r == nil || r.Phase == round.Retired) {
		return api.SlackTimely
	}
	if _, isOut := s.View.OutOfTouch(); isOut || r == nil || !state.Follows(state.GroupOf(r, bank).Group) {
		return api.SlackUnknown
	}
	isUnpaced := r.Phase != round.Open || s.spareTime(state, r) <= leastSpareToRefuse+timing.CheckpointAfter
	if s.ThirdDiskIn(state, r, bank, isUnpaced) > timing.Slack {
		return api.SlackLate
	}
	return api.SlackTimely
}

// AwaitSlack is Slack after a wait for a better answer than "late". A node that cannot tell names some that can.
func (s *Service) AwaitSlack(ctx context.Context, number round.Number, bank round.Bank) (api.Slack, error) {
	for until := time.Now().Add(slackWait); ctx.Err() == nil && time.Now().Before(until); {
		s.View.Ledger.Activity().Note() // An idle node's view may be too old.
		state, headChanged := s.View.Head()
		switch s.Slack(number, bank) {
		case api.SlackTimely:
			return api.SlackTimely, nil
		case api.SlackUnknown:
			return api.SlackUnknown, s.referToGroup(state, number, bank)
		}
		clock.Await(ctx, headChanged, nil, clock.UntilTick(timing.Retry))
	}
	if state, _ := s.View.State(); !state.IsReceiptInView(number, bank) {
		return api.SlackTimely, ctx.Err() // If the ledger has lost it, the bank must keep it as proof.
	}
	return api.SlackLate, nil
}

func (s *Service) referToGroup(state *rules.State, number round.Number, bank round.Bank) error {
	refused := refusal.New(refusal.Unavailable, "%s does not see the sums of %s's group; ask another node", s.self, bank)
	if r := state.Rounds[number]; r != nil && len(r.Groups) > 0 {
		for _, name := range state.ReplicasFor(r, bank)[0] {
			if node, known := state.Node(name); known && name != s.self {
				refused.Others = append(refused.Others, refusal.Node{Name: string(name), URL: node.URL})
			}
		}
	}
	return refused
}
