// Package quorum asks nodes until enough of them agree. Banks and nodes use the same routine.
//
// Suspicion only chooses whom to ask first. A late call is not cancelled: another begins beside it, and
// whichever answers counts. So time decides when to ask, and never what is true.
package quorum

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"
)

// ErrTooFew ends a poll without a Pause, once every node has answered and that was not enough.
var ErrTooFew = errors.New("too few nodes agree")

// Poll is one question to some nodes. N names a node, and T is an answer.
//
// Only Ask runs in other goroutines. The other functions are called one at a time, and need no lock for the
// caller's tally. A Poll uses no random source and ranges over no map, so a seeded simulation replays it.
type Poll[N comparable, T any] struct {
	// Order lists the nodes for one pass, the most promising first. A node is drawn only when it is about to be
	// asked, so the rest of the order can heed what has failed. One whose call is still under way is passed over.
	Order func() iter.Seq[N]
	// Ask makes one call. It must return soon after its context ends.
	Ask func(context.Context, N) (T, error)
	// Take is given the outcome of each call. An error ends the poll.
	Take func(from N, answer T, err error) error
	// Lacking is how many more answers are needed at least. The poll keeps so many calls under way
	// that are not late, and succeeds when it is 0.
	Lacking func() int

	// AtOnce is the most calls under way, with the late ones. If it is below 2, Ask runs in the caller's goroutine.
	AtOnce int
	// TimeLeft says how soon to look at a call again. Once that is not positive, the call is late for good.
	// If it is nil, no call is ever late.
	TimeLeft func(of N, waited time.Duration) time.Duration
	// Spare is how many more calls are kept under way while any is late. The next node may be in the same silent site.
	Spare int
	// Pause comes before each further pass, when only late calls are under way, if any. It should wait for a while,
	// or end the poll with an error. If a late call returns, its context ends and its error is ignored.
	// If it is nil, there is one pass.
	Pause func(context.Context) error

	ctx      context.Context
	underWay []call[N]
	answers  chan answer[N, T]
}

type call[N any] struct {
	node   N
	began  time.Time
	isLate bool
}

type answer[N, T any] struct {
	from  N
	value T
	err   error
}

// Run returns nil once no answer is lacking, and the context's error as soon as that has ended.
// It cancels the calls that are still under way, and does not wait for them. It may be called once.
func (p *Poll[N, T]) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.ctx, p.answers = ctx, make(chan answer[N, T])
	for p.Lacking() > 0 {
		if err := p.pass(); err != nil || p.Lacking() <= 0 {
			return err
		}
		if p.Pause == nil {
			return ErrTooFew
		}
		if err := p.pause(); err != nil {
			return err
		}
	}
	return nil
}

// AskNow is for Take, in a poll whose calls overlap. It asks a node out of turn and beyond AtOnce,
// unless a call to it is under way.
func (p *Poll[N, T]) AskNow(node N) {
	if p.indexOf(node) >= 0 {
		return
	}
	p.underWay = append(p.underWay, call[N]{node: node, began: time.Now()})
	go func() {
		value, err := p.Ask(p.ctx, node)
		select {
		case p.answers <- answer[N, T]{node, value, err}:
		case <-p.ctx.Done():
		}
	}()
}

func (p *Poll[N, T]) indexOf(node N) int {
	return slices.IndexFunc(p.underWay, func(c call[N]) bool { return c.node == node })
}

// pass goes through the order once, and returns when there is nothing more to wait for in it.
func (p *Poll[N, T]) pass() (err error) {
	next, stop := iter.Pull(p.Order())
	defer stop()
	for isDrawn := false; err == nil && p.Lacking() > 0; {
		if p.ctx.Err() != nil {
			return p.ctx.Err()
		}
		timely, lookIn := p.look()
		wanted := p.Lacking()
		if wanted <= 0 { // A caller may stop waiting for a call that has turned late.
			break
		}
		if timely < len(p.underWay) {
			wanted += p.Spare
		}
		switch {
		case !isDrawn && timely < wanted && len(p.underWay) < max(p.AtOnce, 1):
			node, ok := next()
			isDrawn = !ok
			if ok && p.AtOnce > 1 {
				p.AskNow(node)
			} else if ok {
				value, failure := p.Ask(p.ctx, node)
				err = p.Take(node, value, failure)
			}
		// A node that hangs must not keep those that have failed from being asked again.
		case len(p.underWay) == 0, timely == 0 && p.Pause != nil:
			return nil
		default:
			err = p.await(lookIn)
		}
	}
	return err
}

// look counts the calls that are not late, and says how soon one of them may be. That is 0 if none can.
func (p *Poll[N, T]) look() (timely int, lookIn time.Duration) {
	for i := range p.underWay {
		c := &p.underWay[i]
		if !c.isLate && p.TimeLeft != nil {
			left := p.TimeLeft(c.node, time.Since(c.began))
			c.isLate = left <= 0
			if left > 0 && (lookIn == 0 || left < lookIn) {
				lookIn = left
			}
		}
		if !c.isLate {
			timely++
		}
	}
	return timely, lookIn
}

func (p *Poll[N, T]) await(lookIn time.Duration) error {
	var look <-chan time.Time
	if lookIn > 0 {
		look = time.After(lookIn)
	}
	select {
	case a := <-p.answers:
		return p.take(a)
	case <-look:
	case <-p.ctx.Done():
	}
	return nil
}

func (p *Poll[N, T]) take(a answer[N, T]) error {
	i := p.indexOf(a.from)
	p.underWay = slices.Delete(p.underWay, i, i+1)
	return p.Take(a.from, a.value, a.err)
}

// pause goes on listening to the late calls.
func (p *Poll[N, T]) pause() error {
	for p.Lacking() > 0 {
		ctx, cancel := context.WithCancel(p.ctx)
		came := make(chan answer[N, T], 1)
		go func() {
			defer close(came)
			defer cancel()
			select {
			case a := <-p.answers:
				came <- a
			case <-ctx.Done():
			}
		}()
		err := p.Pause(ctx)
		cancel()
		a, hasCome := <-came
		if !hasCome {
			return err
		}
		if err := p.take(a); err != nil {
			return err
		}
	}
	return nil
}
