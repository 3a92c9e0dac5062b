package remote

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	// pollFor is how long one node is asked to hold a request for a manifest.
	// Meanwhile it sends pulses, so a node that has stopped is noticed much sooner.
	pollFor = api.MaxWait * 3 / 5
	// A bank in a crowd asks for so many times [timing.Crowding], which a node grants while the round is open.
	crowdingsInPoll = 24
	// WaitThatMends is long enough to see a round closed in two polls, and then to send a piece again.
	WaitThatMends = 3 * pollFor
	// pulseGrace is how late a pulse may be, apart from the network's delay.
	// journal/round-trips.md has the added waits with it, when a node stops at the close.
	pulseGrace = 500 * time.Millisecond
	// placementWithin is as long as a node gets for its first pulse, which needs no disk either.
	// At 1.5 s, it set the slowest bank's wait at a paused close (journal/paused-at-the-close.md).
	placementWithin = 2 * pulseGrace
	// connectEvery keeps the connections for a download from being closed as idle.
	connectEvery = timing.Stall / 3
	// connectWithin is how long a working node takes to accept one, apart from the network's delay.
	connectWithin = 250 * time.Millisecond
	// Thousands of banks that go from node to node keep a slow cluster from catching up (journal/a-crowd-that-waits.md).
	// So from its second failure in a row, one among many pauses before each wait.
	longestPauseAmongMany = 8 * time.Second
	// Such a bank asks whether its pieces are lost only once a round has been closed for a while, or open for long.
	closedAmongMany, openAmongMany = timing.Stall, 5 * timing.Idle
)

// Publication is a published round whose manifest has been verified.
type Publication struct {
	Manifest *record.Manifest
	Encoded  []byte
	info     *api.RoundInfo
	// shard is what came with a manifest as a part of the aggregate. It has not been checked.
	shard []byte
}

// Await returns round n once it is published, or the refusal NotPublished if
// that takes longer than wait. Either is the word of two nodes. Round 0 is the latest published.
func (c *Cluster) Await(ctx context.Context, n round.Number, wait time.Duration) (*Publication, error) {
	return c.AwaitAndMend(ctx, n, wait, "", nil)
}

// AwaitAndMend is Await for a bank that still has its update. Disks that are lost can take a piece with them,
// and the round then stays closed.
// In that case it calls resend, which should pass the update to [Cluster.Mend]. That runs beside the wait, and its
// context ends with it. first, unless it is "", is the part that the bank will probably download first. If that
// is small, it comes with the manifest.
func (c *Cluster) AwaitAndMend(
	ctx context.Context, n round.Number, wait time.Duration, first api.Part, resend func(context.Context, Need),
) (*Publication, error) {
	askedAt, closedAt := c.env.Now(), time.Time{}
	w := &waiter{Cluster: c, first: first, until: askedAt.Add(wait)}
	mending, stopMending := context.WithCancel(ctx)
	var mender errgroup.Group
	mender.SetLimit(1)
	defer func() { stopMending(); _ = mender.Wait() }()
	mend := func() error {
		if need := c.NeedOfUpdate(mending, n, timing.LedgerRequest); need.IsLacking() {
			resend(mending, need)
		}
		return nil
	}
	for until, denials := w.until, c.backoff(); ; {
		began := c.env.Now()
		err := w.poll(ctx, n)
		isOver := !c.env.Now().Before(until)
		isDenied := isOver && refusal.Is(err, refusal.NotPublished) && w.source != ""
		// Two nodes have named the latest round, and so have said that it has published.
		if err == nil && n != 0 && w.shownBy < round.VouchersNeeded || isDenied {
			said := err
			err = c.confirmPublication(ctx, w.asked, w.source, said)
			if err == nil && said != nil { // Another node will have the manifest.
				if err := denials.wait(ctx, said); err != nil {
					return nil, err
				}
				continue
			}
		}
		if err == nil {
			if !w.HasRetired() {
				c.past.notePublished(w.Publication.Manifest.Round, c.env.Now())
			}
			return &w.Publication, nil
		}
		if !refusal.Is(err, refusal.NotPublished) || isOver {
			return nil, err
		}
		// A question about the latest round is answered at once, and so is any by a node that lies.
		if pause := min(timing.Retry-c.env.Now().Sub(began), until.Sub(c.env.Now())); pause > 0 {
			c.env.Sleep(ctx, pause)
		}
		// Nearly every round publishes within one poll of its close, and then this costs nothing.
		// That the round is still open is one node's word, so the bank also asks now and then.
		if resend != nil && n != 0 && w.isTimeToAsk(askedAt, closedAt) {
			mender.TryGo(mend)
			askedAt = c.env.Now()
		}
		if !refusal.From(err).Closed {
			closedAt = time.Time{}
		} else if closedAt.IsZero() {
			closedAt = c.env.Now()
		}
	}
}

// isTimeToAsk is about lost pieces. closedAt is since when the answers have called the round closed, if they do.
func (w *waiter) isTimeToAsk(askedAt, closedAt time.Time) bool {
	now, whileClosed, whileOpen := w.env.Now(), time.Duration(0), timing.Idle
	if w.isAmongMany() && w.until.Sub(now) > closedAmongMany { // A wait that ends soon cannot put it off.
		whileClosed, whileOpen = closedAmongMany, openAmongMany
	}
	isClosedForLong := !closedAt.IsZero() && min(now.Sub(closedAt), now.Sub(askedAt)) >= whileClosed
	return isClosedForLong || now.Sub(askedAt) >= whileOpen
}

// waiter is one wait for a manifest.
type waiter struct {
	*Cluster
	Publication
	first api.Part
	until time.Time
	// source is the node whose word on round asked the last poll has returned, or "" if it asked none.
	source round.NodeName
	asked  round.Number
	// shownBy is how many nodes have shown a manifest in that poll.
	shownBy int
	// moves counts the nodes that were left for being late, since one last answered.
	moves atomic.Int64

	mu          sync.Mutex
	connectedAt time.Time
	wasOverdue  bool
	avoid       []round.NodeName // as the last pulse had it
	// placedAround is what avoid was when the placement was last asked for.
	placedAround []round.NodeName
}

// poll fills in the publication if round n is published soon, and before the wait ends.
func (w *waiter) poll(ctx context.Context, n round.Number) (err error) {
	w.source = ""
	// The placement of a small update serves for its result, if that follows at once.
	if last := w.lastPlaced(); w.info == nil && n != 0 && last.Round == n && last.Phase == round.Open &&
		isOneSmallShard(&last.RoundInfo) && w.env.Now().Sub(last.at) < timing.LedgerRequest {
		w.info = &last.RoundInfo
	}
	if n == 0 {
		w.info, err = w.Latest(ctx)
		if err != nil {
			return err
		}
		n = w.info.Round
	} else if w.info == nil || w.shardsHaveMoved() {
		// Learning the placement now saves a round trip after the publication. If the
		// round has none, the request for its manifest will say why. An old placement costs
		// only time, because a download asks again once a shard's replicas have all failed.
		placement := func(ctx context.Context, node Node) (*api.RoundInfo, error) { return node.Placement(ctx, n) }
		w.info, err = w.roundInfo(ctx, n, placementWithin, placement)
		if refusal.Is(err, refusal.Unavailable) {
			return err
		}
	}
	left, hold := w.until.Sub(w.env.Now()), pollFor
	if left > api.MaxOpenWait+closedAmongMany+WaitThatMends { // Otherwise it must soon look for lost pieces.
		hold = max(pollFor, crowdingsInPoll*w.crowding())
	}
	return w.fetchManifest(ctx, n, w.Detail, min(left, hold))
}

// shardsHaveMoved reports, once for each change, that the placement names a node that should be avoided.
func (w *waiter) shardsHaveMoved() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	isNews := !slices.Equal(w.avoid, w.placedAround)
	w.placedAround = w.avoid
	return isNews && slices.ContainsFunc(w.avoid, w.info.Uses)
}

// shown is a node's answer to a wait.
type shown struct {
	manifest, shard []byte
	wasOutage       bool
}

// fetchManifest waits at one node. A bank that is one of a few waits at three, in as many zones. The first two that
// show a manifest are then the two words that the round has published, so it need not notice that a node has stopped.
func (w *waiter) fetchManifest(ctx context.Context, n round.Number, detail record.Detail, wait time.Duration) error {
	info, width, until := w.info, 1, w.env.Now().Add(wait)
	if info != nil && areFew(info) && wait > 0 {
		width = round.Replicas
	}
	var carrier round.NodeName // is asked for the result too
	for name := range w.Nodes() {
		if w.first != "" && info != nil && isOneSmallShard(info) && info.PieceReplicas[0].Has(name) {
			carrier = name
			w.nodes.prefer(func(other round.NodeName) bool { return other == name })
			break
		}
	}
	ask := func(ctx context.Context, name round.NodeName, node Node) (shown, error) {
		q := manifestQuestion{n: n, detail: detail, info: info}
		if name == carrier {
			q.part = w.first
		}
		w.pauseAmongMany(ctx)
		q.wait = max(until.Sub(w.env.Now()), 0) // A node that takes over from another gets only what is left.
		return w.askAndNoteOutage(ctx, node, q)
	}
	var p *poll[shown]
	var awaitRest func()
	var outcome error
	forged, denials, isSettled := 0, 0, false
	w.asked, w.shownBy = n, 0
	take := func(from round.NodeName, answer shown, err error) {
		if err == nil && w.shownBy == 0 {
			w.Publication.Manifest, err = w.verify(ctx, w.nodes.conn(from), answer.manifest, n, detail)
			if _, isForged := errors.AsType[forgery](err); isForged {
				if forged++; forged < maxDamaged {
					err = refusal.New(refusal.Unavailable, "a node sent a bad manifest of round %d: %v", n, err)
				} else {
					err = refusal.New(refusal.VerificationFailed, "%v; do not use round %d, and tell the operator", err, n)
				}
			}
		}
		switch {
		case !isFinal(err):
			p.reject(from, err)
		case err == nil:
			if w.shownBy++; w.shownBy == 1 {
				w.Encoded, w.source, outcome = answer.manifest, from, nil
				awaitRest()
			}
			if from == carrier {
				w.shard, p.lingers = answer.shard, questionLingers
			}
		case w.shownBy == 0:
			if answer.wasOutage && denials == 0 && refusal.Is(err, refusal.NotPublished) {
				w.AfterOutage(ctx, n)
			}
			w.source, outcome, denials = from, err, denials+1
			isSettled = denials == round.VouchersNeeded || !refusal.Is(err, refusal.NotPublished)
		}
	}
	p = newPoll(w.Cluster, ask, take, func() int {
		switch {
		case isSettled, w.shownBy >= round.VouchersNeeded && !p.isTimely(carrier):
			return 0
		case w.shownBy+denials > 0:
			return min(p.timelyCalls(), 1)
		}
		return width
	})
	p.takesTwo, p.mostInPass = []refusal.Code{refusal.Expired, refusal.Abandoned}, triesPerPause
	if awaitRest = func() {}; width > 1 {
		awaitRest = p.awaitStragglers(w.nodes.isHealthy)
		p.nodes = func() []round.NodeName { return w.nodes.spread(w.nodes.names()) }
	}
	if carrier != "" {
		p.lingers = fileLingers
	}
	if err := p.runAndRetry(ctx, nil); err != nil && w.shownBy == 0 {
		return err
	}
	return outcome
}

func (w *waiter) pauseAmongMany(ctx context.Context) {
	if failed := w.failedWaits.Load(); failed > 1 && w.isAmongMany() {
		half := min(timing.SlowRetry<<min(failed-2, 8), longestPauseAmongMany) / 2
		w.env.Sleep(ctx, min(half+time.Duration(w.env.IntN(int(half))), w.until.Sub(w.env.Now())))
	}
}

// manifestQuestion is what one node is asked in a wait. info may be nil, and part "".
type manifestQuestion struct {
	n      round.Number
	detail record.Detail
	part   api.Part
	wait   time.Duration
	info   *api.RoundInfo
}

// resultSender is a [Node] that can send a small result with its manifest.
type resultSender interface {
	AwaitResult(
		ctx context.Context, n round.Number, detail record.Detail, part api.Part, wait time.Duration, heard func(api.Pulse),
	) (encoded, shard []byte, err error)
}

// askAndNoteOutage is askForManifest. After an outage it does not wait, since the ledger may have gone back.
func (w *waiter) askAndNoteOutage(ctx context.Context, node Node, q manifestQuestion) (shown, error) {
	wasOutage := w.AfterOutage != nil && w.failedWaits.Load() > 1
	if wasOutage {
		q.wait = 0
	}
	answer, err := w.askForManifest(ctx, node, q)
	if err != nil && refusal.From(err).Code == refusal.Unavailable && ctx.Err() != context.Canceled {
		w.failedWaits.Add(1)
	} else if ctx.Err() == nil {
		w.failedWaits.Store(0)
	}
	if refusal.Is(err, refusal.Unavailable) && refusal.From(err).InDoubt {
		w.showReceipt(ctx, node, q.n)
	}
	answer.wasOutage = wasOutage
	return answer, err
}

// askForManifest waits at one node for as long as its pulses come on time. The grace
// doubles with each move, so that banks do not chase round an overloaded cluster.
func (w *waiter) askForManifest(ctx context.Context, node Node, q manifestQuestion) (answer shown, err error) {
	var mu sync.Mutex
	grace := pulseGrace << min(w.moves.Load(), 6)
	due, roundTrips := w.env.Now().Add(pulseGrace), time.Duration(callRoundTrips)
	// An honest node answers when the wait is over, so pulses cannot hold a bank for much longer than that.
	lastPulse := w.env.Now().Add(q.wait + timing.Stall)
	heard := func(p api.Pulse) {
		mu.Lock()
		if now := w.env.Now(); now.Before(lastPulse) {
			due, roundTrips = now.Add(p.Next), lossRoundTrips
		}
		mu.Unlock()
		w.heed(ctx, p, q.info)
	}
	timeLeft := func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		return min(due.Add(grace+w.allowance(roundTrips, node.RoundTrip())).Sub(w.env.Now()), pulseGrace)
	}
	err = w.unlessLate(ctx, timeLeft, func(ctx context.Context) (err error) {
		if sender, canSend := node.(resultSender); canSend {
			answer.manifest, answer.shard, err = sender.AwaitResult(ctx, q.n, q.detail, q.part, q.wait, heard)
		} else {
			answer.manifest, err = node.AwaitManifest(ctx, q.n, q.detail, q.wait, heard)
		}
		return err
	})
	w.moves.Add(1)
	if err != errLate {
		w.moves.Store(0)
		// The next poll stays with a node that has answered, and needs no new connection.
		name := w.nodes.nameOf(node)
		if refusal.Is(err, refusal.NotPublished) {
			w.nodes.prefer(func(other round.NodeName) bool { return other == name })
		}
	}
	return answer, err
}

// heed acts on a node's advice. That is not signed, and bad advice costs only time.
func (w *waiter) heed(ctx context.Context, p api.Pulse, info *api.RoundInfo) {
	w.nodes.avoid(p.Next+avoidFor, p.Avoid...)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.avoid = p.Avoid
	// A small result comes with its manifest, and the wait of a short round is at the replicas already.
	if !p.Connect || info == nil || isShort(info) || isOneSmallShard(info) && w.first != "" {
		return
	}
	// A bank that is near usually saves too little to be worth the nodes' memory. But if the
	// round is overdue, any bank should use the wait to find out whether a node has stopped.
	if p.Overdue && !w.wasOverdue || w.isFar() && w.env.Now().Sub(w.connectedAt) > connectEvery {
		w.connectedAt, w.wasOverdue = w.env.Now(), w.wasOverdue || p.Overdue
		go w.connectFor(context.WithoutCancel(ctx), info)
	}
}

func (c *Cluster) isAmongMany() bool {
	return max(c.dealtBanks, c.lastPlaced().Banks) >= timing.ManyBanks
}

func (c *Cluster) isFar() bool { return c.nodes.roundTrip() > nearRoundTrip }

// connectFor opens the connections with which a download will start, and one to each other
// node that it will use. If only a few of those nodes stay silent, they are tried last. If
// many do, the cause is load or the bank's own link, and other replicas would be no quicker.
func (c *Cluster) connectFor(ctx context.Context, info *api.RoundInfo) {
	t := c.newTransfer(info, nil)
	s := t.schedule(t.allShards(), t.downloadWindow())
	var asked []round.NodeName
	var answered sync.Map
	for i, r := range s.waiting {
		isNew := !slices.Contains(asked, r.node)
		if !c.nodes.isHealthy(r.node) || i >= s.size && (!isNew || len(asked) >= api.MaxDownloadsAtOnce) {
			continue
		}
		if isNew {
			asked = append(asked, r.node)
		}
		go func() {
			c.nodes.conn(r.node).Connect(ctx)
			answered.Store(r.node, true)
		}()
	}
	c.env.Sleep(ctx, connectWithin+callRoundTrips*c.nodes.roundTrip())
	silent := slices.DeleteFunc(slices.Clone(asked), func(name round.NodeName) bool {
		_, ok := answered.Load(name)
		return ok
	})
	if len(silent) < len(asked) && len(silent) <= max(len(asked)/4, 1) {
		c.nodes.avoid(avoidFor, silent...)
	}
}

// HasRetired reports whether a node said, during the wait, that the round had retired.
func (p *Publication) HasRetired() bool { return p.info != nil && p.info.Phase == round.Retired }
