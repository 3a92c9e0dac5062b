package campaign

import (
	"cmp"
	"context"
	"encoding/binary"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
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
	var probes errgroup.Group
	defer probes.Wait()
	probes.SetLimit(maxProbes)
	for random := l.draws(0, "probes"); clock.Sleep(ctx, probeEvery); {
		nodes, current := l.nodeNames(), round.Number(l.current.Load())
		node := nodes[random.IntN(len(nodes))]
		place := random.Float64()
		n := max(l.terms.First, current-round.Number(random.IntN(2)))
		if random.IntN(4) == 0 {
			played := l.numbering.place(current) - l.terms.First + 1
			n = l.numbering.at(l.terms.First + round.Number(random.Uint64N(uint64(played))))
		}
		draw, shard := random.IntN(40), 0
		if shards, known := l.shards.Load(n); known {
			shard = int(place * float64(shards.(int)))
		}
		probes.TryGo(func() error { l.probe(ctx, draw, node, n, shard); return nil })
	}
}

// probe asks one of several questions, chosen by a draw below 40.
func (l *load) probe(ctx context.Context, draw int, node string, n round.Number, shard int) {
	b := l.banks[0]
	conn := b.Cluster.Conn(round.NodeName(node))
	switch {
	case draw < 14:
		b.AskLatest(ctx, l.Recorder, probeLimit, node)
	case draw < 16:
		// The status's latest round is held to the same promise as any other.
		l.Call(ctx, probeLimit,
			history.Event{Op: history.Latest, Nodes: []string{node}}, func(ctx context.Context, e *history.Event) error {
				published := l.published.Load()
				status, err := l.Operator.Conn(round.NodeName(node)).Status(ctx)
				// The excuse ends once a round has been seen to publish after the restore.
				if err == nil && status.LatestUnknown && published < l.restoredAt.Load() {
					return refusal.New(refusal.Unavailable, "a restored cluster does not know its latest round")
				}
				if err == nil {
					e.Round = status.LatestPublished
					l.status.Store(status)
				}
				return err
			})
	case draw < 28:
		b.AskManifest(ctx, l.Recorder, probeLimit, node, n)
	case draw < 38:
		read := history.Event{Op: history.Shard, Nodes: []string{node}, Round: n, Shard: shard}
		if l.training != nil && l.key.Plan().Residue.LowBitsFor(0) > 0 {
			read.What = []string{history.Whole, history.Low, history.High}[draw%3]
		}
		l.Call(ctx, probeLimit, read, func(ctx context.Context, e *history.Event) error {
			data, err := conn.Shard(ctx, n, shard, cmp.Or(api.Part(e.What), api.Aggregate), nil)
			if err == nil {
				e.Hash = round.HashOf(data)
			}
			return err
		})
	default:
		e, ask := b.Pry(n, shard, []*round.Hash{nil, {}}[draw%2])
		e.Nodes = []string{node}
		l.Call(ctx, probeLimit, e, func(ctx context.Context, _ *history.Event) error { return ask(ctx, conn) })
	}
}

// probeEveryNode asks about round n the moment that one node has shown it
// published, which is when another is likeliest to be behind.
func (l *load) probeEveryNode(ctx context.Context, n round.Number, probes *sync.WaitGroup) {
	for _, node := range l.nodeNames() {
		probes.Go(func() { l.banks[0].AskLatest(ctx, l.Recorder, probeLimit, node) })
		probes.Go(func() { l.banks[0].AskManifest(ctx, l.Recorder, probeLimit, node, n) })
	}
}

// verify has the operator audit a published round, and some banks fetch it with
// package client.
func (l *load) verify(ctx context.Context, n round.Number) {
	var readers sync.WaitGroup
	for _, i := range l.readersOf(n) {
		readers.Go(func() {
			l.Persist(ctx, history.Event{Op: history.Fetch, Round: n, Bank: l.banks[i].Name},
				func(ctx context.Context, e *history.Event) error { return l.fetch(ctx, l.banks[i], e) })
		})
	}
	l.Audit(ctx, n, l.key.Params())
	readers.Wait()
}

func (l *load) readerOptions(b *actor.Bank) client.Options {
	return client.Options{Model: l.Operator.Model(), StateDir: filepath.Join(l.scratch, string(b.Name))}
}

func (l *load) fetch(ctx context.Context, b *actor.Bank, e *history.Event) error {
	// Opened afresh, as by the command, it finds the nodes that its kit has gained.
	options, firstBytes := l.readerOptions(b), int64(0)
	options.Progress = func(_, total int64) { firstBytes = cmp.Or(firstBytes, total) }
	reader, err := client.Open(b.Kit.Dir, options)
	if err != nil {
		l.abort(err)
		return err
	}
	defer reader.Close()
	aggregate, err := reader.Fetch(ctx, uint64(e.Round), 0)
	if err != nil {
		return err
	}
	manifest, err := record.ParseManifest(aggregate.Manifest.Encoded)
	if err != nil {
		return refusal.New(refusal.VerificationFailed, "%v", err)
	}
	var plaintexts []actor.Plaintext
	for _, entry := range manifest.Banks {
		values, sent := l.plaintexts.Load(history.Update{Bank: entry.Bank, Weight: entry.Weight, Nonce: entry.Nonce})
		if !sent {
			return refusal.New(refusal.VerificationFailed, "%s made no such update as the manifest lists", entry.Bank)
		}
		plaintexts = append(plaintexts, actor.Plaintext{Values: values.(workload.Update), Weight: entry.Weight})
	}
	var values any = aggregate.Values
	e.MaxError = actor.WorstError(plaintexts, aggregate.Values, 0)
	if l.terms.Summed {
		values, e.MaxError = aggregate.Totals, actor.WorstTotal(plaintexts, aggregate.Totals, int64(l.key.Plan().Bound))
	}
	if got := len(aggregate.Values) + len(aggregate.Totals); got != l.key.Plan().Parameters {
		return refusal.New(refusal.VerificationFailed, "the aggregate has %d values", got)
	}
	switch whole := l.key.Params().WholeDownloadBytes(); {
	case aggregate.Bytes < whole:
		e.What = history.Low
	case firstBytes < whole:
		e.What = history.LowAndHigh
	}
	encoded, err := binary.Append(nil, binary.LittleEndian, values)
	e.Hash, e.Values = manifest.Hash(), round.HashOf(encoded)
	return err
}
