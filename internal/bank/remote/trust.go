package remote

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// maxBareManifestBytes is several times what a thousand shards and a thousand vouchers take.
const maxBareManifestBytes = 4 << 20

// Pinned is what a kit holds the cluster to.
type Pinned struct {
	Genesis round.Hash
	Terms   round.Terms
	// TwoOperators is as in the genesis.
	TwoOperators bool
}

// Notices returns what has been learnt of revocations and restores.
func (c *Cluster) Notices() policy.Notices {
	c.noticesMu.Lock()
	defer c.noticesMu.Unlock()
	return c.notices
}

// Remember adds notices that have been checked, such as those of an earlier run.
func (c *Cluster) Remember(notices ...policy.Notice) {
	c.noticesMu.Lock()
	defer c.noticesMu.Unlock()
	c.notices = c.notices.With(notices...)
}

// Manifest returns round n's manifest, from the first node whose copy two nodes
// vouch for in every shard. It waits up to wait for the round to publish.
func (c *Cluster) Manifest(
	ctx context.Context, n round.Number, detail record.Detail, wait time.Duration,
) (*record.Manifest, error) {
	w := &waiter{Cluster: c}
	err := w.fetchManifest(ctx, n, detail, wait)
	return w.Publication.Manifest, err
}

// forgery is what is wrong with a manifest, as opposed to a failure to fetch something.
type forgery struct{ error }

// verify believes new notices only once the manifest that names them has passed
// with those very notices. Otherwise one node could make a bank distrust the others.
func (c *Cluster) verify(
	ctx context.Context, node Node, encoded []byte, n round.Number, detail record.Detail,
) (*record.Manifest, error) {
	// The list of banks may be long, and grows when it is parsed. So it is read only once two nodes vouch for it.
	bare := record.Shorten(encoded, record.Bare)
	if len(bare) > maxBareManifestBytes {
		return nil, forgery{fmt.Errorf("the manifest of round %d is impossibly long", n)}
	}
	m, err := record.ParseManifest(bare)
	if err != nil {
		return nil, forgery{err}
	}
	if m.Federation != c.Genesis || m.Round != n {
		return nil, forgery{fmt.Errorf("asked for round %d, and got another's manifest", n)}
	}
	known, learnt := c.Notices(), []policy.Notice(nil)
	if m.Notices != c.Genesis && !known.Has(m.Notices) {
		learnt, err = c.readNotices(ctx, node, m.Notices)
		if err != nil {
			return nil, err
		}
		for i := range learnt {
			learnt[i] = learnt[i].Before(m.Round)
		}
		known = known.With(learnt...)
	}
	if _, err := m.CheckVouchers(c.env, known.Revoked, m.OpenedAt); err != nil {
		return nil, forgery{err}
	}
	// This is for an audit or a backup. No honest node passes on a wrong voucher, so another is asked.
	if detail == record.Full && m.HasBadSignature(c.env) {
		return nil, forgery{fmt.Errorf("a node's signature in the manifest of round %d is wrong", n)}
	}
	m, err = record.ParseManifest(encoded)
	if err != nil {
		return nil, forgery{err}
	}
	if m.Detail > detail {
		return nil, forgery{fmt.Errorf("asked for round %d, and got only part of its manifest", n)}
	}
	if learnt != nil {
		c.Remember(learnt...)
	}
	return m, nil
}

func (c *Cluster) readNotices(ctx context.Context, node Node, until round.Hash) ([]policy.Notice, error) {
	var failure error
	notices, err := policy.ReadNotices(c.env, c.Genesis, until, func(after int) (page []*policy.SignedOrder) {
		page, failure = node.Notices(ctx, after)
		if failure != nil {
			return nil
		}
		return page
	})
	if failure != nil {
		return nil, failure
	}
	if err != nil {
		return nil, forgery{err}
	}
	return notices, nil
}

// Complain tells the cluster that this bank refuses round n. It tells two nodes,
// since the first may be the one that lies.
func (c *Cluster) Complain(ctx context.Context, n round.Number, fault record.Fault) error {
	return c.complain(ctx, n, fault, record.Complaint{})
}

// Show gives two nodes a proof. If their ledger lacks what it proves, they stop the rounds.
func (c *Cluster) Show(ctx context.Context, n round.Number, proof record.Proof) error {
	return c.complain(ctx, n, record.Forged, record.Complaint{Proof: &proof})
}

func (c *Cluster) complain(ctx context.Context, n round.Number, fault record.Fault, with record.Complaint) error {
	complaint, err := record.Complain(c.env, c.Genesis, n, fault)
	if err != nil {
		return err
	}
	complaint.Proof, complaint.Revocation = with.Proof, with.Revocation
	told := 0
	tell := func(ctx context.Context, node Node) (any, error) { return nil, node.Complain(ctx, complaint) }
	ask := func(ctx context.Context, _ round.NodeName, node Node) (any, error) {
		return unlessStalled(ctx, node, tell)
	}
	p := newPoll(c, ask, func(_ round.NodeName, _ any, refused error) {
		err = cmp.Or(refused, err)
		if refused == nil {
			told++
		}
	}, func() int { return round.VouchersNeeded - told }).overlap(askAnotherAfter)
	if ended := p.run(ctx); told == 0 {
		return cmp.Or(err, p.failure, ended)
	}
	return nil
}
