package liars

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// This file is the Python package's loop over the real client, in Go: _rounds.py, under the
// same names, and run in torch.py. When those change what a bank does, change it too.

// patience is how long a client retries, and waitFor how long the loop waits before it raises an error.
const patience, waitFor = 10 * time.Second, 30 * time.Second

// bank is one run of a bank's training program. Any error ends it, and it is then started again.
type bank struct {
	w *world
	*process
	stateDir string
	weight   uint64
	client   *client.Bank
	deadline time.Time

	base, sentTo, refusedBy, published uint64
}

func (w *world) runBank(p *process) error {
	if p.lives == 0 || w.chance(w.Amnesia) {
		p.lives++
		w.note("has no state", p.name, "")
	}
	b := &bank{
		w: w, process: p, stateDir: filepath.Join(p.kit.Dir, fmt.Sprint("state-", p.lives)),
		weight: weightOf(slices.Index(w.having(identity.Bank), p.party)), deadline: time.Now().Add(waitFor),
	}
	base, err := b.latest()
	for trainsOn := false; err == nil && clock.Sleep(p.ctx, w.upTo(w.Training)); {
		lag := w.MaxLag
		if base != nil {
			b.base = base.Manifest.Round
		} else if w.KnownStart {
			lag = 0 // An update that all know would fill a later round's quorum, and hide nobody.
		}
		b.deadline = time.Now().Add(waitFor)
		next, failure := b.exchange(b.train(base, trainsOn), lag)
		// The values of a round that was given up go to no other, so the bank trains on from its last update.
		var refused *client.Error
		trainsOn = errors.As(failure, &refused) && refused.SentTo != 0
		switch {
		case trainsOn:
			b.sentTo = 0
		case w.MaxLag > 0 && w.Repeats && failure == nil && w.chance(0.2):
			// A lockout, a framework's server or an old checkpoint can each keep a program on its base.
			// The client must be safe whichever it was, so the bank does not wait for a lie.
			w.count("a bank does not load the round that it fetched")
		default:
			base, err = next, failure
		}
	}
	return err
}

// train returns the bank's update from a base, or from the initial weights if that is nil.
func (b *bank) train(base *client.Aggregate, trainsOn bool) *update {
	from := "the initial weights"
	if base != nil {
		from = base.Manifest.Hash
	}
	if b.trained[from] == nil || trainsOn || !b.w.Repeats {
		b.trained[from] = b.w.oracle.newUpdate(b.party, base != nil || !b.w.KnownStart)
		b.trained[from].base, b.trained[from].shared = from, map[round.Number][]round.Nonce{}
		if base != nil && b.w.Federation.Differences {
			b.trained[from].from = base.Values
		}
	}
	return b.trained[from]
}

// latest returns nil if no round has published.
func (b *bank) latest() (*client.Aggregate, error) {
	aggregate, err := persist(b, func() (*client.Aggregate, error) { return b.fetchLatest(false) })
	if errors.Is(err, client.ErrNotPublished) {
		return nil, nil
	}
	return aggregate, err
}

func (b *bank) fetchLatest(waits bool) (*client.Aggregate, error) {
	aggregate, err := b.fetch(client.Latest, waits)
	if isAny(err, client.ErrExpired, client.ErrAbandoned) || err == nil && aggregate.Manifest.Round < b.published {
		return nil, client.ErrUnavailable
	}
	return aggregate, err
}

// exchange submits, and returns the aggregate to go on from.
func (b *bank) exchange(u *update, lag uint64) (*client.Aggregate, error) {
	for {
		n, err := b.submit(u, lag)
		if err != nil {
			return nil, err
		}
		aggregate, err := b.fetchOrLatest(n)
		b.sentTo = 0
		if !errors.Is(err, client.ErrAbandoned) || !b.pause() {
			return aggregate, err
		}
		u.givenUp = append(u.givenUp, n)
	}
}

func (b *bank) fetchOrLatest(n uint64) (*client.Aggregate, error) {
	if n != 0 {
		if aggregate, err := b.fetch(n, true); !errors.Is(err, client.ErrExpired) {
			return aggregate, err
		}
		b.published = max(b.published, n)
	}
	return persist(b, func() (*client.Aggregate, error) { return b.fetchLatest(true) })
}

// submit returns the round that has the update, or 0 if it is left out.
func (b *bank) submit(u *update, lag uint64) (uint64, error) {
	for more := true; more; more = b.pause() {
		if b.sentTo == 0 {
			status, err := b.status()
			if err != nil {
				return 0, err
			}
			if status.LatestPublished > b.base+lag {
				b.refusedBy, b.published = 0, max(b.published, b.base+lag+1)
				return 0, nil
			}
			if status.OpenRound <= b.base {
				continue
			}
			if isIn, err := b.mayBeIn(b.refusedBy); isIn || err != nil {
				b.refusedBy, b.published = 0, max(b.published, b.refusedBy)
				return 0, err
			}
			b.sentTo, b.refusedBy = status.OpenRound, 0
		}
		b.w.oracle.sends(u, b.sentTo)
		b.sending = u
		send := func(ctx context.Context) (*client.Submission, error) {
			if err := b.giveFirstBase(ctx); err != nil {
				return nil, err
			}
			s := submission{b.kit.Federation, b.sentTo, b.base, lag, b.weight}
			for b.lies && b.w.liar.uses(misleadClient) && b.w.chance(0.8) {
				b.w.liar.misleadClient(ctx, b, s, u)
			}
			if b.w.IsOn {
				return b.sendCarelessly(ctx, s, u)
			}
			return s.send(ctx, b.client, u, b.w.Step)
		}
		_, err := callClient(b, fmt.Sprint("submit to ", b.sentTo), send, client.ErrRoundNotOpen)
		if err == nil || errors.Is(err, client.ErrDuplicate) {
			b.w.oracle.checkSaved(b.party, b.sentTo)
			return b.sentTo, nil
		}
		if !isAny(err, client.ErrRoundClosed, client.ErrAbandoned, client.ErrExpired, client.ErrStale) {
			return 0, err
		}
		b.sentTo, b.refusedBy = 0, b.sentTo
		if errors.Is(err, client.ErrStale) {
			lag = 0
		}
	}
	return 0, client.ErrNotPublished
}

// submission is all that goes into an upload, apart from its values.
type submission struct {
	Kit                       kit.Federation
	Round, After, Lag, Weight uint64
}

func (s submission) send(ctx context.Context, c *client.Bank, u *update, step float32) (*client.Submission, error) {
	return c.SubmitLate(ctx, s.Round, s.After, s.Lag, s.Weight, u.values(c.Parameters(), step))
}

func (b *bank) mayBeIn(n uint64) (bool, error) {
	if n == 0 {
		return false, nil
	}
	aggregate, err := b.fetch(n, true)
	if isAny(err, client.ErrAbandoned, client.ErrExpired) {
		return errors.Is(err, client.ErrExpired), nil
	}
	isOwn := func(c client.Contribution) bool { return c.Bank == b.name }
	return err == nil && (slices.ContainsFunc(aggregate.Manifest.Banks, isOwn) || aggregate.Manifest.Previous > b.base), err
}

func (b *bank) status() (*client.Status, error) {
	return callClient(b, "status", func(ctx context.Context) (*client.Status, error) { return b.client.Status(ctx) })
}

// fetch shows the oracle whatever the client accepts.
func (b *bank) fetch(n uint64, waits bool) (*client.Aggregate, error) {
	var wait time.Duration
	var expected []error
	if waits {
		wait, expected = max(time.Until(b.deadline), 0), []error{client.ErrNotPublished}
	}
	return callClient(b, fmt.Sprint("fetch ", n), func(ctx context.Context) (*client.Aggregate, error) {
		aggregate, err := b.client.Fetch(ctx, n, wait)
		if err == nil {
			b.w.oracle.checkAccepted(b.party, b.stateDir, n, aggregate)
		}
		return aggregate, err
	}, expected...)
}

// callClient stands for one run of the command, repeated as persist says.
func callClient[T any](b *bank, what string, call func(context.Context) (T, error), expected ...error) (T, error) {
	return persist(b, func() (result T, err error) {
		if b.client == nil {
			b.client, err = client.Open(b.kit.Dir, client.Options{StateDir: b.stateDir, Patience: patience})
			if err != nil {
				return result, err
			}
		}
		b.w.oracle.watch(b.process, what, func(ctx context.Context) error {
			result, err = call(ctx)
			return err
		})
		if b.w.chance(b.w.Reopens) {
			b.client.Close()
			b.client = nil
		}
		return result, err
	}, expected...)
}

// persist repeats a call until the deadline, for as long as it meets an outage or an expected error.
func persist[T any](b *bank, call func() (T, error), expected ...error) (T, error) {
	passing := append(expected, client.ErrUnavailable, client.ErrOverloaded, client.ErrMissingAcks, client.ErrNotHeld)
	for {
		if result, err := call(); !isAny(err, passing...) || !b.pause() {
			return result, err
		}
	}
}

// pause reports whether there is time left.
func (b *bank) pause() bool {
	return time.Now().Before(b.deadline) && clock.Sleep(b.ctx, 100*time.Millisecond+b.w.upTo(500*time.Millisecond))
}

func isAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
