package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/kept"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// link is the part of a Bank that is slow to make: its credentials, its connections and its parsed keys.
// The command's resident process hands it from one Bank to the next, for as long as the kit is unchanged.
// Each of those reads all else anew, as a command that has just started would.
type link struct {
	kit   *kit.Kit
	first *remote.Cluster // the first model's
	// added is the cluster of the model that the order origin has added, if the Bank trains such a one.
	added  *remote.Cluster
	origin round.Hash
	// keys has each key by its file's text, or by the order for which it was derived.
	keys sync.Map
	// user is the Bank that has the link, or had it last.
	user atomic.Pointer[Bank]
}

// sendOnceVariable reaches the command and every Python integration alike.
const sendOnceVariable = "SEALEDSUM_SEND_ONCE"

// linkOptions are those of a Bank's options that its link depends on.
type linkOptions struct {
	kitDir, stateDir, model string
	patience                time.Duration
	uplinkMBS               float64
	sendOnce                bool
}

func openLink(ctx context.Context, o linkOptions) (*link, error) {
	fingerprint := func() any { return kit.Fingerprint(o.kitDir, o.stateDir) }
	return kept.Borrow(ctx, o, fingerprint, func() (*link, error) {
		k, err := kit.OpenWithState(o.kitDir, o.stateDir)
		if err != nil {
			return nil, err
		}
		l := &link{kit: k, first: remote.New(k, nil)}
		l.first.Patience, l.first.UplinkMBS, l.first.SendOnce = o.patience, o.uplinkMBS, o.sendOnce
		l.first.UseMemory(remote.StateFile(o.stateDir))
		l.serve(l.first)
		recallSessions(k, o.stateDir)
		return l, nil
	})
}

// serve has a cluster turn to whichever Bank has the link.
func (l *link) serve(c *remote.Cluster) {
	c.AfterOutage = func(ctx context.Context, n round.Number) {
		if b := l.user.Load(); b != nil && b.cluster == c {
			b.showProof(ctx, n)
		}
	}
	c.ProofsOf = func(n round.Number) []*record.Proof {
		if b := l.user.Load(); b != nil && b.cluster == c {
			return b.proofsOf(n)
		}
		return nil
	}
	c.Waiting = func(position int, wait time.Duration) {
		if b := l.user.Load(); b != nil && b.waiting != nil {
			b.waiting(position, wait)
		}
	}
}

func (l *link) forModel(origin *policy.Origin) *remote.Cluster {
	if l.added == nil || l.origin != origin.Shape.Order {
		l.CloseIdle()
		l.added, l.origin = l.first.ForOrigin(origin), origin.Shape.Order
		l.serve(l.added)
	}
	return l.added
}

// key calls create only once for each name, since making a key is slow.
func (l *link) key(name any, create func() (*ckks.Key, error)) (*ckks.Key, error) {
	if key, ok := l.keys.Load(name); ok {
		return key.(*ckks.Key), nil
	}
	key, err := create()
	if err != nil {
		return nil, err
	}
	first, _ := l.keys.LoadOrStore(name, key)
	return first.(*ckks.Key), nil
}

// CloseIdle implements [kept.Value].
func (l *link) CloseIdle() {
	l.first.CloseIdle()
	if l.added != nil {
		l.added.CloseIdle()
	}
}
