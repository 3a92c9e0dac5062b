package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/ingest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The ends of a link that are not nodes.
const (
	theLedger  = "ledger"
	theClients = "clients"
)

// callTimeout bounds how long a connection takes to notice that it is dead.
const callTimeout = 4 * time.Second

var errLost = errors.New("the connection was lost")

// link is one direction between two ends.
type link struct{ from, to string }

func (w *world) loses(l link, d dice) bool { return w.mishap(d) || time.Now().Before(w.cuts[l]) }

// handler is what a node does with a request. It runs without the world's lock.
type handler[T any] func(context.Context, *aggregator.Node) (T, error)

// call sends a request to a node and waits for the answer. Either may be lost,
// and the request may be served after its caller has given up.
func call[T any](ctx context.Context, w *world, from string, to *machine, what string, h handler[T]) (T, error) {
	var value, none T
	err := errLost
	d := w.dice(from, to.name, what)
	callers, callerGone := context.WithCancel(ctx)
	defer callerGone()
	answered := make(chan struct{})
	w.spawn(func() {
		defer close(answered)
		lost := w.loses(link{from, to.name}, d)
		w.sleep(w.ctx, w.latency(d))
		if p := to.process; !lost && p != nil {
			value, err = serve(callers, p, d, h)
			lost = p.dead() || w.loses(link{to.name, from}, d)
		}
		w.sleep(w.ctx, w.latency(d))
		if lost {
			value, err = none, errLost
			w.sleep(callers, d.upTo(pick(d, w.Latency, callTimeout)))
		}
	})
	if !w.wait(ctx, answered, time.Hour) {
		return none, ctx.Err()
	}
	return value, err
}

func serve[T any](caller context.Context, p *process, d dice, h handler[T]) (value T, err error) {
	p.useClock()
	ctx, cancel := context.WithCancel(context.WithValue(p.ctx, processKey{}, p))
	defer cancel()
	if err := p.leg(ctx, opCall, d, d.upTo(time.Millisecond)); err != nil {
		return value, err
	}
	noticed := d.upTo(callTimeout)
	if d.chance(0.5) {
		defer context.AfterFunc(caller, func() { time.AfterFunc(noticed, cancel) })()
	}
	p.w.unlocked(func() { value, err = h(ctx, p.node) })
	if err != nil && !errors.As(err, new(*ingest.DuplicateError)) {
		err = refusal.From(err)
	}
	if died := p.leg(p.ctx, opCall, d, d.upTo(time.Millisecond)); died != nil {
		err = died
	}
	return value, err
}

// peers is aggregator.Peers.
type peers struct{ *process }

func callPeer[T any](ctx context.Context, p peers, kind string, to round.Node, what string, h handler[T]) (T, error) {
	var none T
	d := p.w.dice(p.name, string(to.Name), what)
	if err := p.leg(ctx, kind, d, d.upTo(time.Millisecond)); err != nil {
		return none, err
	}
	value, err := call(ctx, p.w, p.name, p.w.machine(to.Name), what, h)
	if died := p.leg(p.ctx, kind, d, d.upTo(time.Millisecond)); died != nil {
		return none, died
	}
	if err == nil {
		p.heardAt[to.Name] = time.Now()
	}
	if kind != opHealth {
		p.w.note(kind, p.name, fmt.Sprintf("%s to %s: %s", what, to.Name, codeOf(err)))
	}
	return value, err
}

// listeningPeers is a control.Listener too, with which a node finds a silent one within a second.
type listeningPeers struct{ peers }

func (p listeningPeers) RoundTrip() time.Duration { return 2 * p.w.Latency }

func (p listeningPeers) AwaitWord(ctx context.Context, of round.Node, since time.Time) bool {
	defer p.enter()()
	if p.heardAt[of.Name].After(since) {
		return true
	}
	_, err := callPeer(ctx, p.peers, opHealth, of, "ping", func(context.Context, *aggregator.Node) (any, error) {
		return nil, nil
	})
	return err == nil
}

func (p listeningPeers) Echo(ctx context.Context, of round.Node, _ int) error {
	defer p.enter()()
	_, err := callPeer(ctx, p.peers, opHealth, of, "echo", func(context.Context, *aggregator.Node) (any, error) {
		return nil, nil
	})
	return err
}

func codeOf(err error) refusal.Code {
	if err == nil {
		return "ok"
	}
	return refusal.From(err).Code
}

func (p peers) KeepCopy(ctx context.Context, to round.Node, run ingest.Run) (record.Ack, error) {
	defer p.enter()()
	run.Pieces = slices.Clone(run.Pieces)
	for i, piece := range run.Pieces {
		run.Pieces[i].Data = slices.Clone(piece.Data) // the copy may arrive after this call has ended
	}
	answer, err := callPeer(ctx, p, opCall, to, "copy "+run.Pieces[0].Hash.String(),
		func(ctx context.Context, _ *aggregator.Node) (api.Acks, error) {
			return serving(ctx).keepCopy(ctx, run)
		})
	if err != nil {
		return record.Ack{}, err
	}
	return answer.Acks[0], nil
}

func (p peers) File(
	ctx context.Context, from round.Node, number round.Number, shard int, hash round.Hash,
) ([]byte, error) {
	defer p.enter()()
	data, err := callPeer(ctx, p, opCall, from, "file "+hash.String(),
		func(_ context.Context, n *aggregator.Node) ([]byte, error) {
			return n.Blobs.File(number, shard, hash)
		})
	if d := p.w.dice(p.name, hash.String()); err == nil && p.w.mishap(d) {
		data = flipBit(data, d)
	}
	return data, err
}

func (p peers) ArchivedManifest(ctx context.Context, from round.Node, number round.Number) ([]byte, error) {
	defer p.enter()()
	return callPeer(ctx, p, opCall, from,
		fmt.Sprint("manifest ", number), func(_ context.Context, n *aggregator.Node) ([]byte, error) {
			return n.Blobs.ArchivedManifest(number)
		})
}

func (p peers) Consents(ctx context.Context, from round.Node, number round.Number) ([]byte, error) {
	defer p.enter()()
	return callPeer(ctx, p, opCall, from,
		fmt.Sprint("consents ", number), func(_ context.Context, n *aggregator.Node) ([]byte, error) {
			return n.Blobs.Consents(number)
		})
}

func (p peers) Health(ctx context.Context, of round.Node) (*api.Health, error) {
	defer p.enter()()
	return callPeer(ctx, p, opHealth, of, "health", func(_ context.Context, n *aggregator.Node) (*api.Health, error) {
		return n.Status.Health(), nil
	})
}

func (p peers) Opinion(ctx context.Context, of round.Node, about []round.NodeName) (*api.Opinion, error) {
	defer p.enter()()
	return callPeer(ctx, p, opHealth, of, fmt.Sprint("opinion ", about),
		func(ctx context.Context, n *aggregator.Node) (*api.Opinion, error) {
			return n.Control.Opinion(ctx, about), nil
		})
}

func (p peers) HeldResults(
	ctx context.Context, of round.Node, number round.Number, reread *int,
) (held []round.Hash, err error) {
	defer p.enter()()
	what := fmt.Sprint("results ", number)
	if r := p.w.oracle.state.Rounds[number]; reread != nil && r != nil {
		what = fmt.Sprint(what, " reread ", *reread)
		result := r.Results[*reread]
		if p.rereadAt == nil {
			p.rereadAt = map[round.Hash]time.Time{}
		}
		p.rereadAt[result.Sum], p.rereadAt[result.Aggregate] = time.Now(), time.Now()
		defer func() {
			if !slices.Contains(held, result.Sum) || !slices.Contains(held, result.Aggregate) {
				delete(p.rereadAt, result.Sum)
				delete(p.rereadAt, result.Aggregate)
			}
		}()
	}
	return callPeer(ctx, p, opCall, of, what, func(_ context.Context, n *aggregator.Node) ([]round.Hash, error) {
		return n.Blobs.HeldResults(number, reread), nil
	})
}

func (p peers) Held(
	ctx context.Context, by round.Node, number round.Number, q []api.CopiesQuestion,
) (*api.Held, error) {
	defer p.enter()()
	return callPeer(ctx, p, opCall, by,
		fmt.Sprint("held ", number, q[0].Bank, len(q)), func(ctx context.Context, n *aggregator.Node) (*api.Held, error) {
			held, err := n.Copies.Held(ctx, number, q)
			defer p.enter()()
			if err == nil && !serving(ctx).dead() {
				p.w.oracle.checkHeld(number, q, held)
			}
			return held, err
		})
}

func (p peers) FinalSums(ctx context.Context, of round.Node, r round.Number, shard int) (map[int]round.Hash, error) {
	defer p.enter()()
	return callPeer(ctx, p, opCall, of,
		fmt.Sprint("finals ", r), func(_ context.Context, n *aggregator.Node) (map[int]round.Hash, error) {
			return n.Blobs.FinalSums(r, shard), nil
		})
}

func (p peers) Testimony(ctx context.Context, of round.Node, q *api.Inquiry) (*api.Testimony, error) {
	defer p.enter()()
	return callPeer(ctx, p, opCall, of, "testimony", func(_ context.Context, n *aggregator.Node) (*api.Testimony, error) {
		return n.Witness.Testify(round.NodeName(p.name), q)
	})
}

// Trial has no padding, since simulated links have no speed. A slow disk fails it.
func (p peers) Trial(ctx context.Context, of round.Node, _ int) error {
	defer p.enter()()
	_, err := callPeer(ctx, p, opCall, of, "trial", func(_ context.Context, n *aggregator.Node) (any, error) {
		return nil, n.Blobs.Trial([]byte("trial"))
	})
	return err
}

func flipBit(data []byte, d dice) []byte {
	data = slices.Clone(data)
	if len(data) > 0 {
		data[d.IntN(len(data))] ^= 1 << d.IntN(8)
	}
	return data
}

// client is a bank, a reader or an operator.
type client struct {
	w    *world
	name string
	dice
}

func (w *world) newClient(name string) client { return client{w, name, w.dice(name)} }

func (c client) anyNode() *machine { return c.oneOf(c.w.machines) }

// oneOf picks a node. Like the real client, it avoids one that has just hung.
func (c client) oneOf(machines []*machine) *machine {
	for {
		if m := pick(c.dice, machines...); m != c.w.hung[c.name] || c.chance(0.1) {
			return m
		}
	}
}

// rest waits before another attempt, and reports whether the world goes on.
func (c client) rest() bool { return c.w.sleep(c.w.ctx, c.upTo(500*time.Millisecond)) }

// ask makes one request of a node.
func ask[T any](c client, to *machine, what string, h handler[T]) (T, error) {
	return askUntil(c.w.ctx, c, to, what, h)
}

func askUntil[T any](ctx context.Context, c client, to *machine, what string, h handler[T]) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout+c.upTo(callTimeout))
	defer cancel()
	value, err := call(ctx, c.w, theClients, to, c.name+what, h)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		c.w.hung[c.name] = to
	}
	c.w.note("request", c.name, fmt.Sprintf("%s at %s: %s", what, to.name, codeOf(err)))
	return value, err
}

func (p peers) Sketch(
	ctx context.Context, from round.Node, n round.Number, shard int, hash round.Hash, r api.SketchRequest,
) ([]uint64, error) {
	defer p.enter()()
	return callPeer(ctx, p, opCall, from, "sketch "+hash.String(),
		func(_ context.Context, node *aggregator.Node) ([]uint64, error) {
			return node.Ingest.Sketch(n, shard, hash, r.Challenge, nil)
		})
}
