package campaign

import (
	"cmp"
	"context"
	"crypto/tls"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/history"
)

// post has the authority write one round's letters, and an operator publish them among the round's
// uploads. One round in three gets a new key, and the others renewed certificates.
func (t *turn) post(ctx context.Context) {
	t.wait(t.deadline)
	if !t.rotating.TryLock() {
		return
	}
	defer t.rotating.Unlock()
	t.unlessQuiet(func() { t.publishLetters(ctx) })
}

func (l *load) lettersFile() string { return filepath.Join(l.scratch, "letters.mail") }

func (t *turn) publishLetters(ctx context.Context) {
	file := t.lettersFile()
	e, err := t.writeLetters(file, t.ordinal()%rotateOneIn == 0 && !t.isRenewalUrgent())
	if err != nil {
		t.abort(err)
		return
	}
	noteAbandoned, tries := t.expectAbandoned(), 0
	outcome := t.Persist(ctx, e, func(ctx context.Context, e *history.Event) error {
		tries++
		var result struct {
			NextRound round.Number `json:"next_round"`
			Abandoned map[string]round.Number
		}
		err := t.command(ctx, &result, "publish", file)
		e.Round = result.NextRound
		noteAbandoned(result.Abandoned)
		return err
	})
	// A try that was cut off may have given up a round, and never have said so.
	if tries > 1 && e.Op == history.Rotate && t.expelling.Load() {
		noteAbandoned(t.abandonedForKey(ctx))
	}
	if outcome == history.OK && e.Op == history.Renew {
		t.renewedTo.Store(e.Expires.Unix())
	}
}

// abandonedForKey reads from the signed orders which round of each model was first given up, and not as a drill.
func (l *load) abandonedForKey(ctx context.Context) map[string]round.Number {
	byModel := map[string]round.Number{}
	for _, of := range l.models() {
		orders, _ := of.Operator.Orders(ctx) // It tries until the campaign ends.
		for _, signed := range slices.Backward(orders) {
			if order := signed.Peek().Abandon; order != nil && order.Reason != drill {
				byModel[cmp.Or(of.Operator.Model(), policy.FirstModel)] = order.Round
			}
		}
	}
	return byModel
}

// expectAbandoned returns a function that records, as orders that began now, the rounds that a command says
// it gave up. Only the replacing of a revoked bank's key may do that. So it records none before the
// revocation, and one at most for each model.
func (l *load) expectAbandoned() func(byModel map[string]round.Number) {
	starts := map[*load]time.Duration{l: l.Now()}
	if l.second != nil {
		starts[l.second] = l.second.Now()
	}
	return func(byModel map[string]round.Number) {
		for model, n := range byModel {
			of := l.second
			if model == policy.FirstModel {
				of = l
			}
			if !l.expelling.Load() || of == nil {
				continue
			}
			if of.givenUp.CompareAndSwap(0, uint64(n)) {
				of.Add(history.Event{Op: history.Abandon, Start: starts[of], Outcome: history.OK, Round: n})
			}
		}
	}
}

// isRenewalUrgent reports whether the certificates have used up half of their time. A round has no letters
// while the last ones are still being published, so under faults the turns to renew can all be missed.
func (l *load) isRenewalUrgent() bool {
	expires := l.Began.Add(l.CertificateLifetime)
	if renewedTo := l.renewedTo.Load(); renewedTo != 0 {
		expires = time.Unix(renewedTo, 0)
	}
	return l.CertificateLifetime > 0 && time.Until(expires) < l.CertificateLifetime/2
}

// writeLetters returns the event that publishing the file will be.
func (l *load) writeLetters(file string, newKey bool) (e history.Event, err error) {
	authority, err := dealer.Open(dealer.AuthorityDir(l.kits))
	if err != nil {
		return e, err
	}
	if !newKey {
		expires := time.Now().Add(cmp.Or(l.CertificateLifetime, identity.DefaultLifetime)).Truncate(time.Second)
		_, err = authority.Renew(file, expires)
		return history.Event{Op: history.Renew, Expires: expires}, err
	}
	// The bank that is going to be revoked gets no key, or the operator would rightly refuse to publish it.
	if l.Administer && authority.Key().ID() == l.key.ID() {
		if err := authority.Forget(string(l.banks[len(l.banks)-1].Name)); err != nil {
			return e, err
		}
	}
	key, err := nextKey(l.key)
	if err != nil {
		return e, err
	}
	l.newKeys.Store(round.KeyID(key.ID()), key)
	_, err = authority.Rotate(file, key)
	return history.Event{Op: history.Rotate, Key: key.ID()}, err
}

// collect has the real client do what it does before an upload, and records what the kit then holds.
func (t *turn) collect(ctx context.Context) {
	if !t.Mail || !slices.Contains(t.trusted(), t.bank.Bank) {
		return
	}
	e := history.Event{Op: history.Collect, Round: t.Number, Bank: t.bank.Name}
	t.Persist(ctx, e, func(ctx context.Context, e *history.Event) error {
		bank, err := client.Open(t.bank.Kit.Dir, t.readerOptions(t.bank.Bank))
		if err != nil {
			return err
		}
		defer bank.Close()
		if err := bank.PrepareFor(ctx, uint64(t.Number)); err != nil {
			return err
		}
		reopened := t.reopen(t.bank.Bank)
		key, err := reopened.NewestKey()
		if err == nil {
			e.Key, e.Expires = key.ID(), reopened.Kit.Credentials.Certificate().NotAfter
		}
		return err
	})
}

// awaitRenewals records which certificate each node shows, once it has had time to take in the last.
func (n *nemesis) awaitRenewals(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, n.Patience)
	defer cancel()
	start := n.Now()
	want := time.Unix(n.renewedTo.Load(), 0)
	for _, name := range n.staying() {
		e := history.Event{Op: history.Collect, Start: start, Outcome: history.OK, Nodes: []string{name}}
		e.Expires = n.certificateExpiry(ctx, name)
		for e.Expires.Before(want) && clock.Sleep(ctx, actor.RetryPause) {
			e.Expires = n.certificateExpiry(ctx, name)
		}
		n.Add(e)
	}
}

// certificateExpiry returns the zero time if the node does not answer.
func (n *nemesis) certificateExpiry(ctx context.Context, name string) time.Time {
	node, err := n.cluster.Node(name)
	n.must(err)
	dialer := tls.Dialer{Config: n.Kit.Credentials.ClientTLS(name).Clone()}
	dialer.Config.ClientSessionCache = nil // a resumed session would show the certificate that it began with
	conn, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(node.URL, "https://"))
	if err != nil {
		return time.Time{}
	}
	defer conn.Close()
	return conn.(*tls.Conn).ConnectionState().PeerCertificates[0].NotAfter
}
