package campaign

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/history"
)

const (
	// A probe waits long enough for a paused node to wake and answer from the past.
	probeLimit = 5 * time.Second
	probeEvery = 25 * time.Millisecond
	maxProbes  = 64
)

// probeNodes keeps asking single nodes, with no failover to hide a wrong answer.
// A node that hangs does not slow the questions to the others.
func (l *load) probeNodes(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	slots, random := make(chan struct{}, maxProbes), l.random(0, "probes")
	for clock.Sleep(ctx, probeEvery) {
		nodes := l.nodeNames()
		e, ask := l.drawProbe(random, nodes[random.IntN(len(nodes))])
		select {
		case slots <- struct{}{}:
			probes.Go(func() { l.call(ctx, probeLimit, e, ask); <-slots })
		default:
		}
	}
}

// probeEveryNode asks about round n the moment that one node has shown it
// published, which is when another is likeliest to be behind.
func (l *load) probeEveryNode(ctx context.Context, n round.Number, probes *sync.WaitGroup) {
	for _, node := range l.nodeNames() {
		probes.Go(func() { e, ask := l.askLatest(node); l.call(ctx, probeLimit, e, ask) })
		probes.Go(func() { e, ask := l.askManifest(node, n); l.call(ctx, probeLimit, e, ask) })
	}
}

type question = func(context.Context, *history.Event) error

func (l *load) drawProbe(random *rand.Rand, node string) (history.Event, question) {
	b, current := l.banks[0], round.Number(l.current.Load())
	conn, shard := b.cluster.Conn(round.NodeName(node)), random.IntN(l.shards)
	e := history.Event{Nodes: []string{node}, Round: max(l.terms.First, current-round.Number(random.IntN(2)))}
	if random.IntN(4) == 0 {
		e.Round = l.terms.First + round.Number(random.Uint64N(uint64(current-l.terms.First+1)))
	}
	switch draw := random.IntN(20); {
	case draw < 7:
		return l.askLatest(node)
	case draw < 8:
		return l.askStatus(node)
	case draw < 14:
		return l.askManifest(node, e.Round)
	case draw < 19:
		e.Op, e.Shard = history.Shard, shard
		return e, func(ctx context.Context, e *history.Event) error {
			data, err := conn.Shard(ctx, e.Round, shard, api.Aggregate, nil)
			if err == nil {
				e.Hash = round.HashOf(data)
			}
			return err
		}
	}
	e.Op = history.Pry
	forSum := random.IntN(2) == 0
	return e, func(ctx context.Context, e *history.Event) (err error) {
		if forSum {
			_, err = conn.Shard(ctx, e.Round, shard, api.Sum, nil)
		} else {
			_, err = conn.PeerFile(ctx, e.Round, shard, round.Hash{}, nil)
		}
		return err
	}
}

func (l *load) askLatest(node string) (history.Event, question) {
	return history.Event{Op: history.Latest, Nodes: []string{node}}, func(ctx context.Context, e *history.Event) error {
		info, err := l.banks[0].cluster.Conn(round.NodeName(node)).Round(ctx, 0)
		if err == nil {
			e.Round = info.Round
		}
		return err
	}
}

func (l *load) askManifest(node string, n round.Number) (history.Event, question) {
	b := l.banks[0]
	return history.Event{Op: history.Manifest, Round: n, Nodes: []string{node}}, func(ctx context.Context, e *history.Event) error {
		signed, err := b.cluster.Conn(round.NodeName(node)).Manifest(ctx, n, 0)
		if err != nil {
			return err
		}
		m, err := signed.Verify(b.kit.Credentials, n)
		if err == nil {
			noteManifest(e, m, signed.Bytes)
		}
		return err
	}
}

// askStatus holds the status's latest round to the same promise as any other.
func (l *load) askStatus(node string) (history.Event, question) {
	return history.Event{Op: history.Latest, Nodes: []string{node}}, func(ctx context.Context, e *history.Event) error {
		status, err := l.operator.Conn(round.NodeName(node)).Status(ctx)
		if err == nil {
			e.Round = status.LatestPublished
			l.status.Store(status)
		}
		return err
	}
}

// awaitManifest returns once round n is published or abandoned.
func (l *load) awaitManifest(ctx context.Context, n round.Number) history.Outcome {
	return l.persist(ctx, history.Event{Op: history.Manifest, Round: n}, func(ctx context.Context, e *history.Event) error {
		p, err := l.operator.Await(ctx, n, time.Second)
		if err == nil {
			noteManifest(e, p.Manifest, p.Signed.Bytes)
		}
		return err
	}).Outcome
}

// verify has the operator audit a published round, and two banks fetch it.
func (l *load) verify(ctx context.Context, n round.Number) {
	var readers sync.WaitGroup
	for _, i := range l.random(n, "readers").Perm(len(l.trusted()))[:min(2, len(l.trusted()))] {
		readers.Go(func() {
			l.persist(ctx, history.Event{Op: history.Fetch, Round: n}, func(ctx context.Context, e *history.Event) error {
				// Opened afresh, as by the command, it finds the nodes that its kit has gained.
				reader, err := client.Open(l.banks[i].kit.Dir, client.Options{StateDir: l.banks[i].stateDir})
				if err != nil {
					l.abort(err)
					return err
				}
				aggregate, err := reader.Fetch(ctx, uint64(n), 0)
				if err != nil {
					return err
				}
				m, err := round.ParseManifest(aggregate.Manifest.Encoded)
				if err == nil {
					noteManifest(e, m, aggregate.Manifest.Encoded)
					e.MaxError = l.maxError(m, aggregate.Values)
				}
				return err
			})
		})
	}
	l.persist(ctx, history.Event{Op: history.Audit, Round: n}, l.audit)
	readers.Wait()
}

// audit works out the sum's fingerprint from its bytes, whatever the manifest says.
func (l *load) audit(ctx context.Context, e *history.Event) error {
	p, err := l.operator.Await(ctx, e.Round, 0)
	if err != nil {
		return err
	}
	noteManifest(e, p.Manifest, p.Signed.Bytes)
	var mu sync.Mutex
	err = l.operator.Download(ctx, p, api.Sum, func(shard int, sum []byte) error {
		fingerprint, err := l.key.Params().SumFingerprint(p.Manifest.Span(shard).First, sum)
		mu.Lock()
		defer mu.Unlock()
		e.Sum = l.key.Params().AddScaled(e.Sum, fingerprint, 1)
		return err
	})
	if err != nil {
		return err
	}
	return l.operator.Audit(ctx, p)
}

// maxError compares every value with the float64 weighted average. JSON has no
// NaN, so that, or an update that no bank made, counts as the largest error.
func (l *load) maxError(m *round.Manifest, values []float32) (worst float64) {
	sums, total := make([]float64, len(values)), 0.0
	for _, entry := range m.Banks {
		seed, ok := l.seeds.Load(*updateOf(entry))
		if !ok {
			return math.MaxFloat64
		}
		for i, v := range plaintext(l.key, seed.(uint64)) {
			sums[i] += float64(entry.Weight) * float64(v)
		}
		total += float64(entry.Weight)
	}
	for i, v := range values {
		worst = max(worst, math.Abs(float64(v)-sums[i]/total))
	}
	if !(worst < math.MaxFloat64) {
		return math.MaxFloat64
	}
	return worst
}
