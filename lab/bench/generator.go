package bench

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// A generator plays one share of the banks.
type generator struct {
	*run
	meeting meeting
	banks   []*bank
	// key is the federation's, and foreignKey that of another like it.
	key, foreignKey *ckks.Key

	// published is the highest round that any of its banks has read.
	published atomic.Uint64
	playing   atomic.Pointer[stage]
}

// A stage is what a generator's banks share during one round.
type stage struct {
	*generator
	n         int // within the run
	number    round.Number
	stopwatch stopwatch
	deadline  time.Duration
	tally     tally
	result    result
	giveUp    context.CancelFunc
	holdBack  *holdBack

	uploading, stalled atomic.Int64
	// waits and transfers have a place for each bank that this process has the
	// sockets for. shortOfFiles is set if its limit on those held a bank up.
	waits, transfers *semaphore.Weighted
	shortOfFiles     atomic.Bool
	// lasting ends with the round, and so does all that is lingering.
	lasting   context.Context
	lingering sync.WaitGroup
}

// tally is the live form of Progress.
type tally struct{ receipts, sent, acked, downloaded, shardBytes atomic.Int64 }

func newGenerator(r *run, m meeting) (*generator, error) {
	g := &generator{run: r, meeting: m}
	weights := r.w.BankWeights()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := r.Share.Index; i < len(weights); i += r.Share.Of {
		b := &bank{index: i, name: round.Bank(devcluster.BankName(i)), limit: weights[i]}
		g.banks = append(g.banks, b)
		group.Go(func() (err error) {
			b.kit, err = kit.Open(dealer.BankDir(r.Kits, string(b.name)))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return g, g.loadKeys()
}

func (g *generator) loadKeys() error {
	files, err := g.banks[0].kit.SecretKeys()
	if err != nil {
		return err
	}
	if g.key, err = ckks.ParseKey(files[0]); err != nil {
		return err
	}
	p, f := g.key.Plan(), g.w.Federation
	if len(files) > 1 || p.Parameters != f.Parameters || string(p.Profile) != f.Profile || p.Bound != f.Bound || p.Tolerance != f.Tolerance {
		return fmt.Errorf("the kits in %s were not dealt for this workload's parameters, profile, bound and tolerance: deal them with 'sealedsum bench deal'", g.Kits)
	}
	g.foreignKey, err = ckks.GenerateKey(p)
	return err
}

func (g *generator) sawPublished(n round.Number) {
	for known := g.published.Load(); uint64(n) > known && !g.published.CompareAndSwap(known, uint64(n)); {
		known = g.published.Load()
	}
}

// victimOf returns another of this generator's banks that has an update, or nil.
func (g *generator) victimOf(b *bank) *bank {
	start := slices.Index(g.banks, b)
	for step := 1; step < len(g.banks); step++ {
		if other := g.banks[(start+step)%len(g.banks)]; other.first != nil {
			return other
		}
	}
	return nil
}

// generate plays the whole run, in step with the coordinator.
func (g *generator) generate(ctx context.Context) (*Record, error) {
	defer func() {
		for _, b := range g.banks {
			b.first.free()
			b.second.free()
		}
	}()
	ctx, stop := context.WithCancel(ctx)
	var heart sync.WaitGroup
	defer heart.Wait()
	defer stop()

	record := &Record{Hello: Hello{g.Share, digestOf(g.w), round.Key{ID: g.key.ID(), Residue: g.key.Plan().Residue}}}
	var first round.Number
	if err := meet(ctx, g.meeting, stepJoin, 0, record.Hello, &first); err != nil {
		return nil, err
	}
	heart.Go(func() { every(ctx, g.meeting.pulse(), func() { g.beat(ctx) }) })
	for n, more := 1, true; more; n++ {
		r := RoundRecord{Number: first + round.Number(n-1), Cores: runtime.GOMAXPROCS(0)}
		var err error
		if more, err = g.round(ctx, n, &r); err != nil {
			return nil, err
		}
		if r.Banks != nil {
			record.Rounds = append(record.Rounds, r)
		}
	}
	return record, g.playFloor(ctx)
}

// round fills in r, and reports whether another round follows.
func (g *generator) round(ctx context.Context, n int, r *RoundRecord) (more bool, err error) {
	parts := g.w.Parts(n)
	if err := g.prepare(ctx, n, parts, r); err != nil {
		return false, err
	}
	var opened time.Time
	if err := meet(ctx, g.meeting, stepReady, n, nil, &opened); err != nil || opened.IsZero() {
		return false, err
	}
	s := &stage{generator: g, n: n, number: r.Number, stopwatch: stopwatchFrom(opened), deadline: g.w.Federation.Deadline.Duration()}
	s.holdBack = newHoldBack(fault.Hold{All: slices.ContainsFunc(g.w.Faults, func(f workload.Fault) bool {
		return f.At.Kind == workload.AtDownload && f.Rounds.Has(n)
	})})
	s.play(ctx, parts, r)
	g.beat(ctx)
	var o outcome
	if err := meet(ctx, g.meeting, stepPlayed, n, r, &o); err != nil {
		return false, err
	}
	if o.Published {
		r.Accuracy = s.result.compare(ctx, g.key, g.w, n, o.Second, g.Share)
	}
	err = meet(ctx, g.meeting, stepChecked, n, r.Accuracy, &more)
	return more, err
}

// prepare encrypts what the banks will send in round n.
func (g *generator) prepare(ctx context.Context, n int, parts []workload.Part, r *RoundRecord) (err error) {
	var jobs []sealing
	add := func(b *bank, into **sealed, key *ckks.Key, back, version int) {
		if *into == nil && err == nil {
			*into, err = newSealed(key.Params())
		}
		jobs = append(jobs, sealing{*into, key, r.Number - round.Number(back), b.name, b.weight, g.w.Update(n-back, b.index, version), version})
	}
	weights := g.w.WeightsIn(n)
	for _, b := range g.banks {
		b.weight = weights[b.index]
		switch parts[b.index].Behaviour {
		case workload.Absent:
		case workload.WrongKey:
			add(b, &b.first, g.foreignKey, 0, 0)
		case workload.Replay:
			// A bank that encrypted nothing for the last round does so now.
			if b.first == nil || b.first.number != r.Number-1 {
				add(b, &b.first, g.key, 1, 0)
			}
		case workload.Restart, workload.Flood:
			add(b, &b.first, g.key, 0, 0)
			add(b, &b.second, g.key, 0, 0)
		case workload.Equivocate:
			add(b, &b.first, g.key, 0, 0)
			add(b, &b.second, g.key, 0, 1)
		default:
			add(b, &b.first, g.key, 0, 0)
		}
	}
	if err != nil {
		return err
	}
	start := time.Now()
	cpu, err := seal(ctx, jobs)
	r.Encrypted, r.EncryptCoreS = len(jobs), cpu.Seconds()
	g.logf("round %d: encrypted %d updates in %.1f s, before the clock starts", n, len(jobs), time.Since(start).Seconds())
	return err
}

// play runs the banks' turns until each is over or the round is given up.
func (s *stage) play(ctx context.Context, parts []workload.Part, r *RoundRecord) {
	ctx, s.giveUp = context.WithCancel(ctx)
	s.lasting = ctx
	s.waits, s.transfers = socketsFor(int64(len(s.banks)))
	s.uploading.Store(int64(len(s.banks)))
	s.playing.Store(s)
	cpuBefore := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)

	turns := make([]*turn, len(s.banks))
	var banks sync.WaitGroup
	for i, b := range s.banks {
		turns[i] = newTurn(b, s, parts[b.index])
		banks.Go(func() { turns[i].play(ctx) })
	}
	s.lingering.Go(func() { r.Stalled = s.addStalled(turns, round.SpanOf(s.Share.Index, s.Share.Of, s.Stalled).Count) })
	banks.Wait()
	r.BusyCores = (cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) - cpuBefore).Seconds() / s.stopwatch.seconds()
	s.giveUp()
	s.lingering.Wait()

	for _, t := range turns {
		r.Banks = append(r.Banks, t.finish())
	}
	r.Aggregate, r.ShortOfFiles = s.result.digest(), s.shortOfFiles.Load()
}

// socketsFor keeps thousands of banks from each getting some of the sockets that
// they need, and none finishing. A waiting bank takes one, and one for a ping.
func socketsFor(banks int64) (waits, transfers *semaphore.Weighted) {
	const perWait, perTransfer, fewest = 2, 18, 8
	limit := unix.Rlimit{Cur: math.MaxInt32}
	unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	files := int64(min(limit.Cur, math.MaxInt32))
	waiting := max(min(banks, files/(perWait+perTransfer)), fewest)
	return semaphore.NewWeighted(waiting), semaphore.NewWeighted(max((files-perWait*waiting)/perTransfer, fewest))
}

// beat tells the coordinator how far the banks are, and hears when to give up.
func (g *generator) beat(ctx context.Context) {
	var p Progress
	s := g.playing.Load()
	if s != nil {
		p = Progress{s.n, s.tally.receipts.Load(), s.tally.sent.Load(), s.tally.acked.Load(), s.tally.downloaded.Load(), s.holdBack.nodes(), 0}
		p.Held = int64(len(p.Awaited)) * s.tally.shardBytes.Load()
	}
	o, err := g.meeting.beat(ctx, p)
	if err != nil && ctx.Err() == nil {
		g.fail(err)
	} else if s != nil && o.GivenUp == s.n {
		s.giveUp()
	} else if s != nil && o.Round == s.n {
		s.holdBack.update(o.Hold)
	}
}
