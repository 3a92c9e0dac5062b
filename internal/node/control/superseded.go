package control

import (
	"context"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const supersededProblem = "another process has joined as this node; only one machine may run its kit"

// unansweredRejoin is how long a superseded node waits if nobody answers at its address. It may be
// unable to call itself, or it may be the machine that should be off, and must not keep voiding the other's acks.
const unansweredRejoin = 30 * time.Second

// rejoin takes the node's name back from another process, unless that one has the node's address. It is given,
// and returns, since when it has wanted to. The zero time says that it does not.
func (c *Controller) rejoin(ctx context.Context, since time.Time) time.Time {
	if !c.View.IsSuperseded() {
		return time.Time{}
	}
	if since.IsZero() {
		c.Log.Error(supersededProblem)
		since = time.Now()
	}
	probe, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	ask := c.HealthAt
	if ask == nil {
		ask = c.Peers.Health
	}
	switch health, err := ask(probe, c.View.Self); {
	case err == nil && !strings.HasPrefix(health.Problem, supersededProblem): // This process would have said so.
		return time.Now()
	case err != nil && time.Since(since) < unansweredRejoin:
		return since
	}
	rule := func(s *rules.State) (*rules.Change, error) { return s.Join(c.View.Self), nil }
	if change, _ := c.View.Attempt(ctx, "join again", rule); change == nil {
		return since
	}
	c.Log.Warn("joined again")
	return time.Time{}
}
