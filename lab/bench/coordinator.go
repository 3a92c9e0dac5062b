package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/workload"
)

const (
	// tick is how often progress is looked at, for the faults that wait for it.
	tick = 5 * time.Millisecond
	// patience is how long the cluster may make no progress when nothing in the
	// workload holds it up. It only turns a hang into a failure.
	patience = 2 * time.Minute
	// hopelessPatience is the wait for a round that is not expected to publish.
	hopelessPatience = 5 * time.Second
	// The wait for a round's pieces to be let go before the next opens grows with
	// their size. It is bounded: with a node down, a round may never retire.
	minRetireWait, maxRetireWait = 2 * time.Second, 30 * time.Second
	retireBytesPerSecond         = 100e6
)

// faults is what a fault.Injector does for the run's own cluster, and a lookout
// for any other.
type faults interface {
	BeginRound(n int) error
	Opened()
	Observe(fault.Progress)
	Hold() fault.Hold
	EndRound()
	Report() fault.Report
}

// A coordinator acts as the cluster's operator, and keeps the generators in step.
type coordinator struct {
	*run
	own       *ownCluster // nil with a running cluster
	hub       *hub
	operator  *remote.Cluster
	monitor   *monitor
	faults    faults
	board     *board
	params    *residue.Params
	addresses []kit.Address

	records []*Record
	cluster ClusterRecord
}

func newCoordinator(r *run, own *ownCluster) (*coordinator, error) {
	k, err := kit.Open(dealer.OperatorDir(r.Kits, dealer.DefaultOperator))
	if err != nil {
		return nil, err
	}
	c := &coordinator{run: r, own: own, hub: newHub(r.Share.Of), operator: remote.New(k, nil), board: newBoard(), addresses: k.Federation.Nodes}
	c.monitor = &monitor{operator: c.operator, health: map[round.NodeName]api.Health{}, fsyncs: map[life]int64{}}
	return c, nil
}

func (c *coordinator) coordinate(ctx context.Context) ([]*Record, error) {
	defer c.operator.CloseIdle()
	ctx, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stop()

	first, err := c.join(ctx)
	if err != nil {
		return nil, err
	}
	watchers.Go(func() { every(ctx, statusEvery, func() { c.monitor.look(ctx) }) })
	watchers.Go(func() { every(ctx, time.Second, c.checkGenerators) })
	if c.own != nil {
		c.faults = c.own.injector
		c.own.measure(&c.monitor.measured)
		c.monitor.measured.zero()
		watchers.Go(func() { every(ctx, measureEvery, func() { c.own.measure(&c.monitor.measured) }) })
	} else {
		c.faults = &lookout{coordinator: c, ctx: ctx, first: first}
	}
	c.monitor.reported.zero()
	for n, more := 1, true; more; n++ {
		if more, err = c.round(ctx, n, first+round.Number(n-1)); err != nil {
			return nil, err
		}
	}
	c.conclude()
	if err := c.measureFloor(ctx); err != nil {
		return nil, err
	}
	c.records[0].Cluster = &c.cluster
	return c.records, nil
}

// join waits for the generators and the nodes, and returns the cluster's number
// for the run's first round.
func (c *coordinator) join(ctx context.Context) (round.Number, error) {
	if c.Share.Of > 1 {
		c.logf("waiting at %s for %d more generators", c.Coordinator, c.Share.Of-1)
	}
	hellos, err := collect[Hello](ctx, c.hub, stepJoin, 0)
	if err != nil {
		return 0, err
	}
	for _, hello := range hellos {
		c.records = append(c.records, &Record{Hello: hello})
	}
	if err := checkHellos(c.w, c.records); err != nil {
		return 0, err
	}
	if c.params, err = residue.New(hellos[0].Key.Residue); err != nil {
		return 0, err
	}
	ready := c.monitor.until(ctx, patience, func(s *api.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return !isFit(n) })
	})
	status, err := c.monitor.look(ctx)
	if err != nil {
		return 0, err
	}
	if !ready {
		c.cluster.Notes = append(c.cluster.Notes, "not every node was ready when the run began")
	}
	if status.Phase == round.Open || status.Phase == round.Closed {
		c.logf("abandoning round %d, which an earlier run left unfinished", status.NewestRound)
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err := c.operator.Abandon(ctx, status.NewestRound, "left unfinished by a load test"); err != nil {
			return 0, err
		}
	}
	c.hub.answer(stepJoin, 0, status.NewestRound+1)
	return status.NewestRound + 1, nil
}

func isFit(n api.NodeStatus) bool { return !n.Down && n.Health != nil && n.Health.Problem == "" }

func (c *coordinator) checkGenerators() {
	if index, found := c.hub.silent(maxSilence); found {
		c.fail(fmt.Errorf("generator %d has said nothing for %v: see its output", index, maxSilence))
	}
}

// round runs round n, which the cluster knows as number, and reports whether another follows.
func (c *coordinator) round(ctx context.Context, n int, number round.Number) (more bool, err error) {
	if _, err := collect[any](ctx, c.hub, stepReady, n); err != nil {
		return false, err
	}
	if err := c.settle(ctx, number); err != nil {
		return false, err
	}
	if err := c.faults.BeginRound(n); err != nil {
		return false, err
	}
	before := c.monitor.usage()
	r := &ClusterRound{Number: number}
	defer func() { c.cluster.Rounds = append(c.cluster.Rounds, *r) }()
	c.hub.direct(func(o *orders) { o.Round, o.Hold = n, c.faults.Hold() })
	r.OpenedAt = c.open(ctx, number)
	c.hub.answer(stepReady, n, r.OpenedAt)
	if r.OpenedAt.IsZero() {
		c.faults.EndRound()
		r.Doomed = c.doomed(nil)
		return false, ctx.Err()
	}
	c.faults.Opened()
	c.logf("round %d: open", n)

	played, publication, err := c.follow(ctx, n, r)
	c.faults.EndRound()
	if err != nil {
		return false, err
	}
	c.hub.answer(stepPlayed, n, outcome{Published: publication != nil, Second: secondVersions(played)})
	if publication != nil {
		r.Audit = c.audit(ctx, publication)
	}
	accuracies, err := collect[Accuracy](ctx, c.hub, stepChecked, n)
	if err != nil {
		return false, err
	}
	for i, record := range c.records {
		played[i].Accuracy = accuracies[i]
		record.Rounds = append(record.Rounds, played[i])
	}
	c.monitor.look(ctx)
	r.Usage, r.Doomed = c.monitor.usage().since(before), c.doomed(r.Placement)
	more = n < c.w.Rounds && publication != nil && r.Audit.Problem == ""
	c.hub.answer(stepChecked, n, more)
	return more, nil
}

// settle gives the last round time to retire, so that the disks do not hold two.
func (c *coordinator) settle(ctx context.Context, number round.Number) error {
	var newest round.Number
	stored := workload.Seconds(transfer(int64(c.w.Federation.Banks)*c.params.WholeUpdateBytes(), retireBytesPerSecond))
	c.monitor.until(ctx, min(minRetireWait+stored.Duration(), maxRetireWait), func(s *api.Status) bool {
		newest = s.NewestRound
		return newest >= number || s.Phase != round.Published
	})
	if newest >= number {
		return fmt.Errorf("round %d was opened by someone else: deal the cluster with 'sealedsum bench deal', and run one load test at a time", number)
	}
	return nil
}

// open returns the last moment at which the round was known not to be open, or
// zero if it could not be opened. A request that failed may have opened the round
// all the same, so starting the clock at the retry would shorten every round time.
func (c *coordinator) open(ctx context.Context, number round.Number) (openedAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, patience+c.longestFault())
	defer cancel()
	err := c.operator.Any(ctx, func(conn *api.Conn) error {
		now := time.Now()
		if openedAt.IsZero() {
			openedAt = now
		} else if _, err := conn.Round(ctx, number); refusal.Is(err, refusal.RoundNotOpen, refusal.NotPublished) {
			openedAt = now
		} else {
			return err
		}
		_, err := conn.Order(ctx, c.operator.Credentials(), round.Instruction{Open: number})
		return err
	})
	if err != nil {
		c.logf("round %d did not open: %v", number, err)
		return time.Time{}
	}
	return openedAt
}

func (c *coordinator) longestFault() (longest time.Duration) {
	for _, f := range c.w.Faults {
		if f.For != nil {
			longest = max(longest, f.For.Duration())
		}
	}
	return longest
}

// follow stays with a round until every generator has played it.
func (c *coordinator) follow(ctx context.Context, n int, r *ClusterRound) ([]RoundRecord, *remote.Publication, error) {
	stopwatch := stopwatch{r.OpenedAt}
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	var publication *remote.Publication
	awaited := make(chan struct{})
	go func() {
		defer close(awaited)
		if info, err := c.operator.Round(waiting, r.Number); err == nil {
			r.Placement = info.Placement
		}
		if p, err := c.operator.Await(waiting, r.Number, forever); err == nil {
			publication, r.Manifest, r.ManifestAt = p, p.Signed.Bytes, stopwatch.seconds()
		}
	}()
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if c.watch(waiting, n, stopwatch, awaited) {
			c.logf("round %d: giving up after %.0f s", n, stopwatch.seconds())
			c.hub.direct(func(o *orders) { o.GivenUp = n })
			stopWaiting()
		}
	})
	played, err := collect[RoundRecord](ctx, c.hub, stepPlayed, n)
	r.EndedAt = stopwatch.seconds()
	<-awaited
	stopWaiting()
	watcher.Wait()
	c.observe(n)
	if publication != nil {
		c.logf("round %d: published after %.2f s with %d banks; over after %.2f s", n, r.ManifestAt, len(publication.Manifest.Banks), r.EndedAt)
	}
	return played, publication, err
}

// watch tells the faults how the round is going, and returns true if it is time to give up.
func (c *coordinator) watch(ctx context.Context, n int, stopwatch stopwatch, awaited <-chan struct{}) bool {
	ideal := idealOf(c.w, n, c.params.WholeUpdateBytes())
	limit := patience + c.longestFault()
	if math.IsInf(ideal.close, 1) {
		limit = hopelessPatience
	}
	var last int64
	for movedAt := workload.Seconds(ideal.lastEvent).Duration(); clock.Sleep(ctx, tick); {
		now, p := stopwatch.elapsed(), c.observe(n)
		// Bytes that are sent again and again are no progress.
		if done := p.Receipts + p.Acked + p.Downloaded; done != last {
			last, movedAt = done, max(movedAt, now)
		}
		due := movedAt + limit
		select {
		case <-awaited:
		default:
			if c.w.GiveUp > 0 {
				due = c.w.GiveUp.Duration()
			}
		}
		if now > due {
			return true
		}
	}
	return false
}

func (c *coordinator) observe(n int) Progress {
	p, banks := c.hub.total(n), float64(c.w.Federation.Banks)
	download := float64(p.Downloaded) / banks / float64(c.params.WholeAggregateBytes())
	if p.Held > 0 && float64(p.Downloaded+p.Held) >= banks*float64(c.params.WholeAggregateBytes()) {
		download = 1 // only the requests that wait for the faults are left
	}
	c.faults.Observe(fault.Progress{
		Receipts: float64(p.Receipts) / banks,
		Bytes:    float64(p.Sent) / banks / float64(c.params.WholeUpdateBytes()),
		Download: download, Awaited: p.Awaited,
	})
	c.hub.direct(func(o *orders) { o.Hold = c.faults.Hold() })
	return p
}

func secondVersions(played []RoundRecord) (banks []int) {
	for _, r := range played {
		for _, b := range r.Banks {
			if len(b.Receipts) > 0 && b.Receipts[0].Version == 1 {
				banks = append(banks, b.Bank)
			}
		}
	}
	return banks
}

// audit reads the unshrunk sum, fingerprints it and shrinks it, trusting nothing
// that the manifest says of it but its hashes.
func (c *coordinator) audit(ctx context.Context, p *remote.Publication) Audit {
	ctx, cancel := context.WithTimeout(ctx, patience+c.longestFault())
	defer cancel()
	var mu sync.Mutex
	var a Audit
	hashes := make([]round.Hash, len(p.Manifest.Shards))
	err := c.operator.Download(ctx, p, api.Sum, func(shard int, sum []byte) error {
		fingerprint, err := c.params.SumFingerprint(p.Manifest.Span(shard).First, sum)
		if err != nil {
			return err
		}
		shrunk, err := c.params.Shrink(sum, p.Manifest.TotalWeight)
		hashes[shard] = round.HashOf(shrunk)
		mu.Lock()
		defer mu.Unlock()
		a.Fingerprint = c.params.AddScaled(a.Fingerprint, fingerprint, 1)
		return err
	})
	if err != nil {
		return Audit{Problem: err.Error()}
	}
	a.Aggregate = round.Digest(hashes)
	return a
}

// conclude writes down what concerns the run as a whole.
func (c *coordinator) conclude() {
	report := c.faults.Report()
	c.cluster.Faults, c.cluster.Violations = report.Strikes, report.Failures
	for _, s := range report.Strikes {
		if s.Unread {
			c.cluster.Notes = append(c.cluster.Notes, fmt.Sprintf("round %d: %q struck %v, from which no reader wanted any bytes", s.Round, s.Fault, s.Nodes))
		}
	}
	if c.own != nil {
		c.own.measure(&c.monitor.measured)
		c.cluster.Violations = append(c.cluster.Violations, c.own.crashes(c.w)...)
		if inMemory(c.own.Dir) {
			c.cluster.Notes = append(c.cluster.Notes, "the nodes' data was in memory, where fsync costs nothing: give --dir a folder on a disk")
		}
	}
	c.cluster.Throttled = c.monitor.everThrottled()
	for _, m := range []*meter{&c.monitor.reported, &c.monitor.measured} {
		cpuS, peakRSS := m.read()
		c.cluster.NodeCPUS, c.cluster.PeakRSSBytes = max(c.cluster.NodeCPUS, cpuS), max(c.cluster.PeakRSSBytes, peakRSS)
	}
}
