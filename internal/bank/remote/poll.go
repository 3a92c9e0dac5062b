package remote

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/quorum"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// callsAtOnce is room for the most witnesses, and for the nodes of a silent site.
const callsAtOnce = round.MostWitnesses + 5

// poll is a [quorum.Poll] of the known nodes, the healthy ones first. It notes which nodes fail, and retries
// by the bank's backoff. Its calls do not overlap unless overlap is called.
type poll[T any] struct {
	quorum.Poll[round.NodeName, timed[T]]
	cluster *Cluster
	retry   *backoff
	// failure is what the poll is to blame if it gives up. Each call that fails for now sets it.
	failure error
	// skip, if set, leaves nodes out of the next pass.
	skip func(round.NodeName) bool
}

type timed[T any] struct {
	value T
	took  time.Duration
}

// newPoll gives take only final outcomes: an answer, or a refusal that another try would not change.
func newPoll[T any](
	c *Cluster, ask func(context.Context, Node) (T, error), take func(from round.NodeName, answer T, refused error),
	lacking func() int,
) *poll[T] {
	p := &poll[T]{cluster: c, retry: c.backoff(), skip: func(round.NodeName) bool { return false }}
	p.Lacking = lacking
	p.Order = func() iter.Seq[round.NodeName] {
		return c.nodes.healthyFirst(slices.DeleteFunc(c.nodes.names(), p.skip))
	}
	p.Ask = func(ctx context.Context, name round.NodeName) (answer timed[T], err error) {
		if p.AtOnce > 1 { // A node whose call never ended could not be asked again.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timing.Stall)
			defer cancel()
		}
		answer.took, err = c.call(ctx, name, func(node Node) (err error) {
			answer.value, err = ask(ctx, node)
			return err
		})
		return answer, err
	}
	p.Take = func(from round.NodeName, answer timed[T], err error) error {
		if isFinal(err) {
			take(from, answer.value, err)
		} else {
			p.failure = err
			p.retry.note(from, answer.took, err)
		}
		return nil
	}
	return p
}

// overlap has all the nodes that are lacking asked at once, and another beside each call that is late.
func (p *poll[T]) overlap() *poll[T] {
	c, limit := p.cluster, askAnotherAfter
	p.AtOnce = callsAtOnce
	p.TimeLeft = func(name round.NodeName, waited time.Duration) time.Duration {
		conn := c.nodes.conn(name)
		left := limit + c.allowance(callRoundTrips, conn.RoundTrip()) - waited
		if left <= 0 {
			c.nodes.failed(name, conn, true)
			p.failure = cmp.Or(p.failure, errLate)
			limit = min(4*limit, timing.Transfer) // If several are late, the cause is probably load.
		}
		return left
	}
	return p
}

// runAndRetry makes one pass after another, until no answer is lacking or the backoff gives up.
// beforePause may end it with an error.
func (p *poll[T]) runAndRetry(ctx context.Context, beforePause func(context.Context) error) error {
	if len(p.cluster.nodes.names()) == 0 {
		return errNoNodes()
	}
	p.Pause = func(ctx context.Context) error {
		if err := beforePause(ctx); err != nil {
			return err
		}
		return p.retry.wait(ctx, cmp.Or(p.failure, p.retry.refused))
	}
	err := p.Run(ctx)
	if err != nil && err == ctx.Err() {
		return cmp.Or(beforePause(ctx), p.retry.wait(ctx, cmp.Or(p.failure, err)))
	}
	return err
}
