package view_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

var (
	kits    = roundtest.New()
	genesis = policy.Genesis{
		Nodes:   []round.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}},
		Members: []policy.Member{{Bank: "north", Cap: 1}, {Bank: "south", Cap: 1}},
		Settings: policy.Settings{AlwaysCut: true, Quorum: 1, Deadline: time.Minute, Key: round.Key{Residue: residue.Literal{
			Degree: 16, Primes: []uint64{1099511480321}, BodyBits: 16, MaskBits: 24, Ciphertexts: 1, MaxWeight: 1000,
		}}},
	}
)

// link is one node's way to the ledger. Its watches lag by a round trip, and its reads can be cut.
type link struct {
	ledger.KV
	cut atomic.Bool
}

func (l *link) Revision(ctx context.Context, key string) (int64, error) {
	if l.cut.Load() {
		return 0, errors.New("cut off")
	}
	return l.KV.Revision(ctx, key)
}

func (l *link) Watch(ctx context.Context, prefix string, after int64, apply func([]ledger.Entry) error) error {
	return l.KV.Watch(ctx, prefix, after, func(entries []ledger.Entry) error {
		time.Sleep(timing.RoundTrip)
		return apply(entries)
	})
}

// start returns the view of a node that has not joined yet.
func start(t *testing.T, name round.NodeName, kv ledger.KV) *view.View {
	log := slog.New(slog.DiscardHandler)
	l := ledger.New(kv, kits.Policy(genesis), name, log)
	var running sync.WaitGroup
	running.Go(func() { _ = l.Run(t.Context()) })
	t.Cleanup(func() {
		running.Wait()
		time.Sleep(timing.RoundTrip) // lets a lagging watch end
	})
	must.Do(l.Create(t.Context(), genesis))
	ackKey, _, err := ed25519.GenerateKey(nil)
	must.Do(err)
	return view.New(round.Node{Name: name, AckKey: ackKey}, l, log)
}

func join(t *testing.T, name round.NodeName, kv ledger.KV) *view.View {
	v := start(t, name, kv)
	must.Do(v.Join(t.Context(), func(*rules.State) {}))
	return v
}

func bank(name string) identity.Identity { return identity.Identity{Role: identity.Bank, Name: name} }

func TestANodeRefusesUntilItHasJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv := ledgertest.NewMemory()
		earlier, v := join(t, "a", kv), start(t, "a", kv)
		must.Do(v.Join(t.Context(), func(*rules.State) {
			if _, err := v.Fresh(t.Context()); !refusal.Is(err, refusal.Unavailable) {
				t.Errorf("a read while the node was preparing gave %v", err)
			}
		}))
		must.Get(v.Fresh(t.Context()))
		if v.Incarnation() <= earlier.Incarnation() {
			t.Errorf("a restart went from incarnation %d to %d", earlier.Incarnation(), v.Incarnation())
		}
	})
}

func TestAnOldViewDoesNotRefuseANewBank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv := ledgertest.NewMemory()
		quick, lagging := join(t, "a", kv), join(t, "b", &link{KV: kv})
		if err := lagging.Authorize(t.Context(), bank("east")); !refusal.Is(err, refusal.Forbidden) {
			t.Errorf("a bank that is not on the roster got %v", err)
		}
		enrol := policy.Instruction{Cap: &policy.CapChange{Bank: "east", Cap: 1}}
		must.Get(quick.Update(t.Context(), rulestest.Order(kits, "operator", enrol, rules.Handover{})))
		if must.Get(lagging.Current()).CheckEnrolled("east") == nil {
			t.Fatal("the view is not behind, so this test shows nothing")
		}
		if err := lagging.Authorize(t.Context(), bank("east")); err != nil {
			t.Errorf("a bank that has just been enrolled got %v", err)
		}
	})
}

// counted counts a node's reads of the ledger.
type counted struct {
	ledger.KV
	reads atomic.Int64
}

func (c *counted) Revision(ctx context.Context, key string) (int64, error) {
	c.reads.Add(1)
	return c.KV.Revision(ctx, key)
}

func TestAnIdleNodeReadsRarelyAndABankWakesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv := &counted{KV: ledgertest.NewMemory()}
		v := join(t, "a", kv)
		readsIn := func(d time.Duration) int64 {
			before := kv.reads.Load()
			time.Sleep(d)
			return kv.reads.Load() - before
		}
		time.Sleep(time.Minute)
		if n := readsIn(time.Minute); n > 31 {
			t.Errorf("an idle node read the ledger %d times in a minute", n)
		}
		if age, outOfTouch := v.OutOfTouch(); outOfTouch {
			t.Errorf("its view is %v old", age)
		}
		must.Do(v.Authorize(t.Context(), bank("north")))
		if n := readsIn(2 * time.Second); n < 3 {
			t.Errorf("after a bank's call it read the ledger only %d times in 2 s", n)
		}
	})
}

func TestANodeThatCannotJoinNamesOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := start(t, "a", ledgertest.NewMemory())
		must.Get(v.Ledger.Sync(t.Context()))
		if _, err := v.Current(); !slices.Equal(refusal.From(err).Others, []refusal.Node{{Name: "b"}, {Name: "c"}}) {
			t.Errorf("a bank that knows only this node is told %#v", err)
		}
	})
}

func TestANodeThatIsCutOffNamesOthersAndKeepsOutARevokedBank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv := &link{KV: ledgertest.NewMemory()}
		v := join(t, "a", kv)
		revoke := policy.Instruction{Revoke: &round.Revocation{Role: string(identity.Bank), Name: "south"}}
		must.Get(v.Update(t.Context(), rulestest.Order(kits, "operator", revoke, rules.Handover{})))
		must.Get(v.Fresh(t.Context()))
		if _, outOfTouch := v.OutOfTouch(); outOfTouch {
			t.Error("a view that has just been read is out of touch")
		}

		kv.cut.Store(true)
		time.Sleep(2 * timing.MaxStaleness)
		if _, outOfTouch := v.OutOfTouch(); !outOfTouch {
			t.Error("the node has not noticed that it is cut off")
		}
		_, err := v.Fresh(t.Context())
		if !refusal.Is(err, refusal.Unavailable) ||
			!slices.Equal(refusal.From(err).Others, []refusal.Node{{Name: "b"}, {Name: "c"}}) {
			t.Errorf("a fresh read gave %#v", err)
		}
		if err := v.Authorize(t.Context(), bank("south")); !refusal.Is(err, refusal.Forbidden) {
			t.Errorf("a revoked bank got %v", err)
		}
	})
}
