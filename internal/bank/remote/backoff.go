package remote

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// The pause between attempts doubles up to a second. After that it is a part of the time that they have been failing
// for, so that a long outage costs a bank only that part more, and thousands of banks do not keep a node from starting.
const pausesInOutage, longestPause = 8, 8 * time.Second

// backoff spaces out the attempts at one thing, and decides when to give up. It is a bank's only rule for retries.
type backoff struct {
	env      Environment
	patience time.Duration // 0 is unlimited
	since    time.Time     // of the first failure
	pause    time.Duration
	cause    error
	// refused is the last refusal. It says more than a later failure to reach some node that is gone.
	refused error
	// expired is set once a node has shown an expired certificate, which waiting will not mend.
	expired error
	// findNodes is called before each pause.
	findNodes func()
}

func (c *Cluster) backoff() *backoff {
	return &backoff{env: c.env, patience: c.Patience, findNodes: c.learnFromKit}
}

// note takes in a call that has failed for now, after some time.
func (b *backoff) note(name round.NodeName, took time.Duration, failure error) {
	b.expired = cmp.Or(b.expired, expiryOf(name, failure))
	if isRefusal(failure) {
		b.refused = failure
	}
	if refusal.Is(failure, refusal.Overloaded) {
		b.discount(took)
	}
}

func expiryOf(name round.NodeName, failure error) error {
	invalid, ok := errors.AsType[x509.CertificateInvalidError](failure)
	if !ok || invalid.Reason != x509.Expired || time.Now().Before(invalid.Cert.NotAfter) {
		return nil
	}
	return refusal.New(refusal.Unavailable,
		"the certificate of %s expired at %s; if this machine's clock is right, the "+
			"authority must run 'sealedsum cert renew', and each such node 'sealedsum join accept' with that file",
		name, invalid.Cert.NotAfter.Format(time.RFC3339))
}

// discount keeps time in a busy node's queue from counting as an outage. A node that
// refuses at once, as with a full disk, does use up the caller's patience.
func (b *backoff) discount(queued time.Duration) { b.since = b.since.Add(queued) }

// wait pauses before the next attempt. If there is to be none, it returns the
// refusal that explains why.
func (b *backoff) wait(ctx context.Context, failure error) error {
	if n, ok := b.env.(*network); ok && n.DeviceRefusal() != nil { // No waiting mends that.
		return refusal.From(n.DeviceRefusal())
	}
	b.findNodes()
	if b.cause == nil {
		b.since = b.env.Now()
	}
	// An attempt that was only interrupted says less than the failure before it.
	if ctx.Err() == nil || b.cause == nil {
		b.cause = failure
	}
	longest := min(max(b.env.Now().Sub(b.since)/pausesInOutage, timing.SlowRetry), longestPause)
	if errors.Is(failure, transport.ErrCrowded) {
		b.pause, longest = max(b.pause, timing.SlowRetry), longestPause // Each attempt costs a connection to every node.
	} else if refusal.Is(b.refused, refusal.Overloaded) {
		longest = timing.SlowRetry // A node has made the bank wait already, or says how long it should.
	}
	b.pause = min(max(2*b.pause, timing.QuickRetry), longest)
	pause := b.pause/2 + time.Duration(b.env.IntN(int(b.pause/2)))
	if refusal.Is(failure, refusal.Overloaded) {
		pause += refusal.From(failure).RetryAfter()
	}
	if (b.patience == 0 || b.env.Now().Sub(b.since) < b.patience) && b.env.Sleep(ctx, pause) {
		return nil
	}
	if refusal.Is(b.cause, refusal.Overloaded) {
		return b.cause
	}
	if b.expired != nil && b.refused == nil {
		return b.expired
	}
	if b.refused != nil {
		return refusal.New(refusal.Unavailable, "%s (that was the last answer, so the outcome is unknown; try again)",
			refusal.From(b.refused).Message)
	}
	return refusal.New(refusal.Unavailable,
		"the cluster did not answer in time, so the outcome is unknown; try again (last failure: %v)", b.cause)
}
