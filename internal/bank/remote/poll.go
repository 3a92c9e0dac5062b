package remote

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/quorum"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// callsAtOnce is room for the most witnesses, and for the nodes of a silent site.
	callsAtOnce = round.MostWitnesses + 5
	// triesPerPause is how many nodes are tried before backing off, if any one will do.
	triesPerPause = round.Replicas
)

// poll is a [quorum.Poll] of the known nodes, the healthy ones first. It notes which nodes fail, and retries
// by the bank's backoff. Its calls do not overlap unless AtOnce is set.
type poll[T any] struct {
	quorum.Poll[round.NodeName, timed[T]]
	cluster *Cluster
	retry   *backoff
	// failure is what the poll is to blame if it gives up. Each call that fails for now sets it.
	failure error
	// nodes lists those for the next pass.
	nodes func() []round.NodeName
	// mostInPass, if not 0, ends a pass after so many nodes. The next pass goes on with others.
	mostInPass int
	// takesTwo has the refusals that count only from a second node.
	takesTwo []refusal.Code
	// lingers is how long the calls that were not needed go on after the poll.
	lingers time.Duration
	// awaited has the nodes that have been asked and have not answered, and is true of those that are late.
	awaited map[round.NodeName]bool

	calls     context.Context
	tried     map[round.NodeName]bool
	refusedBy map[refusal.Code]round.NodeName
}

type timed[T any] struct {
	value T
	took  time.Duration
}

// newPoll gives take only final outcomes: an answer, or a refusal that another try would not change.
func newPoll[T any](
	c *Cluster, ask func(context.Context, round.NodeName, Node) (T, error),
	take func(from round.NodeName, answer T, refused error), lacking func() int,
) *poll[T] {
	p := &poll[T]{
		cluster: c, retry: c.backoff(), nodes: c.nodes.names, lingers: questionLingers,
		awaited: map[round.NodeName]bool{},
		tried:   map[round.NodeName]bool{}, refusedBy: map[refusal.Code]round.NodeName{},
	}
	p.Lacking, p.Order = lacking, func() iter.Seq[round.NodeName] { return p.order }
	p.Ask = func(_ context.Context, name round.NodeName) (answer timed[T], err error) {
		answer.took, err = c.call(p.calls, name, func(node Node) (err error) {
			answer.value, err = ask(p.calls, name, node)
			return err
		})
		return answer, err
	}
	p.Take = func(from round.NodeName, answer timed[T], err error) error {
		delete(p.awaited, from)
		switch {
		case !isFinal(err):
			p.failure = err
			p.retry.note(from, answer.took, err)
		case refusal.Is(err, p.takesTwo...) && cmp.Or(p.refusedBy[refusal.From(err).Code], from) == from:
			p.refusedBy[refusal.From(err).Code] = from
			p.reject(from, refusal.New(refusal.Unavailable, "only %s says so, and it takes two nodes (%v)", from, err))
		default:
			take(from, answer.value, err)
		}
		return nil
	}
	return p
}

func (p *poll[T]) order(yield func(round.NodeName) bool) {
	names, asked := p.nodes(), 0
	isSpent := func(name round.NodeName) bool { _, isAwaited := p.awaited[name]; return isAwaited || p.tried[name] }
	if p.mostInPass == 0 || !slices.ContainsFunc(names, func(name round.NodeName) bool { return !isSpent(name) }) {
		clear(p.tried)
	}
	for name := range p.cluster.nodes.healthyFirst(slices.DeleteFunc(names, isSpent)) {
		if _, isAwaited := p.awaited[name]; isAwaited {
			continue
		}
		p.tried[name], p.awaited[name] = true, false
		if asked++; !yield(name) || asked == p.mostInPass {
			return
		}
	}
}

// askNow asks a node out of turn, if it is known. A receipt may bear the name of any node.
func (p *poll[T]) askNow(name round.NodeName) {
	if _, isAwaited := p.awaited[name]; !isAwaited && p.cluster.nodes.conn(name) != nil {
		p.awaited[name] = false
		p.AskNow(name)
	}
}

// reject is for an answer that turns out to be of no use. It counts as a call that has failed for now.
func (p *poll[T]) reject(from round.NodeName, why error) {
	p.cluster.nodes.avoid(avoidFor, from)
	p.failure, p.retry.refused = why, why
}

// noteLate is for a call that goes on beside another. Its node is tried last, until it answers.
func (p *poll[T]) noteLate(name round.NodeName) {
	p.cluster.nodes.late(name)
	p.awaited[name], p.failure = true, cmp.Or(p.failure, errLate)
}

// overlap has all the nodes that are lacking asked at once, and another beside each call that is late.
func (p *poll[T]) overlap(limit time.Duration) *poll[T] {
	c := p.cluster
	p.AtOnce = callsAtOnce
	p.TimeLeft = func(name round.NodeName, waited time.Duration) time.Duration {
		left := limit + c.allowance(callRoundTrips, c.nodes.conn(name).RoundTrip()) - waited
		if left <= 0 {
			p.noteLate(name)
			limit = min(4*limit, timing.Transfer) // If several are late, the cause is probably load.
		}
		return left
	}
	return p
}

// run is Run, but may leave the calls that were not needed to end by themselves.
func (p *poll[T]) run(ctx context.Context) error {
	if p.calls = ctx; p.AtOnce < 2 {
		return p.Run(ctx)
	}
	var cancel context.CancelFunc
	p.calls, cancel = context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, cancel)
	err := p.Run(ctx)
	if stop(); err == nil && len(p.awaited) > 0 && p.lingers > 0 {
		p.cluster.leave(cancel, p.lingers)
	} else {
		cancel()
	}
	return err
}

// runAndRetry makes one pass after another, until no answer is lacking or the backoff gives up.
// beforePause, if set, may end it with an error.
func (p *poll[T]) runAndRetry(ctx context.Context, beforePause func(context.Context) error) error {
	if len(p.cluster.nodes.names()) == 0 {
		return errNoNodes()
	}
	pause := func(ctx context.Context, otherwise error) error {
		for _, name := range slices.Compact(slices.Sorted(maps.Values(p.refusedBy))) {
			p.cluster.askForOthers(ctx, name)
		}
		if beforePause != nil {
			if err := beforePause(ctx); err != nil {
				return err
			}
		}
		return p.retry.wait(ctx, cmp.Or(p.failure, p.retry.refused, otherwise))
	}
	p.Pause = func(ctx context.Context) error { return pause(ctx, errLate) }
	err := p.run(ctx)
	if err != nil && err == ctx.Err() {
		return pause(ctx, err)
	}
	return err
}

// question is one that any node can answer.
type question[T any] struct {
	ask func(context.Context, Node) (T, error)
	// within, if not 0, is how long a call may take, apart from its round trips, before a second begins beside it.
	// That one gets as long as it needs: if two are slow, the cause is probably load.
	within time.Duration
	// pace, if set, learns how long the answers take.
	pace *callPace
	// takesTwo is as in a poll.
	takesTwo []refusal.Code
	// nodes, if set, are the replicas of a file that is to be moved. Each is asked only once, and the first answer
	// ends the other call.
	nodes []round.NodeName
}

// first returns the first final answer, and who gave it.
func (q question[T]) first(ctx context.Context, c *Cluster) (answer T, from round.NodeName, refused error) {
	ask := func(ctx context.Context, _ round.NodeName, node Node) (T, error) {
		return measure(c, q.pace, func() (T, error) { return q.ask(ctx, node) })
	}
	lacking, late, began := 1, round.NodeName(""), c.env.Now()
	p := newPoll(c, ask, func(name round.NodeName, value T, err error) {
		answer, from, refused, lacking = value, name, err, 0
	}, func() int { return lacking })
	p.takesTwo, p.mostInPass = q.takesTwo, triesPerPause
	if q.within != 0 {
		timeLeft := p.overlap(q.within).TimeLeft
		p.AtOnce, p.TimeLeft = 2, func(name round.NodeName, waited time.Duration) time.Duration {
			if late != "" {
				return timing.Idle
			}
			left := timeLeft(name, waited)
			if left <= 0 {
				late = name
			}
			return left
		}
	}
	var err error
	if len(q.nodes) == 0 {
		err = p.runAndRetry(ctx, nil)
	} else {
		p.nodes, p.lingers = func() []round.NodeName { return slices.Clone(q.nodes) }, 0
		if err = p.run(ctx); err == quorum.ErrTooFew {
			err = cmp.Or(p.failure, err)
		}
	}
	if late != "" && err == nil {
		c.nodes.prefer(func(name round.NodeName) bool { return name == from })
		if from == late && q.pace != nil { // The second call was in vain, so the link or the whole cluster is slow.
			q.pace.usual.Store(int64(c.env.Now().Sub(began)))
		}
	}
	return answer, from, cmp.Or(err, refused)
}

// of returns the first final answer.
func (q question[T]) of(ctx context.Context, c *Cluster) (T, error) {
	answer, _, err := q.first(ctx, c)
	return answer, err
}
