package ingest

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func TestBeginSparesItsReadOnlyForAYesOnAViewAsNewAsTheKeys(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*api.Begin)
		reads  bool
	}{
		"the same head": {func(*api.Begin) {}, false},
		"a newer head":  {func(b *api.Begin) { b.Head++ }, true},
		"no head":       {func(b *api.Begin) { b.Head = 0 }, true},
		"a refusal":     {func(b *api.Begin) { b.Weight = 2 }, true},
		"out of touch":  {func(*api.Begin) { time.Sleep(2 * timing.MaxStaleness) }, true},
	} {
		withCluster(t, func(x *cluster) {
			s := x.state()
			x.a.line.failsReads.Store(true)
			b := api.Begin{Key: s.Rounds[1].Key.ID, Weight: 1, Head: s.HeadRevision}
			c.change(&b)
			_, err := x.a.Begin(x.Context(), 1, bankName(0), b)
			if c.reads {
				x.expectRefusal(name, err, refusal.Unavailable)
			} else if err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestAWitnessConfirmsAReceiptAsSoonAsItArrives(t *testing.T) {
	withCluster(t, func(x *cluster) {
		u, confirmed := x.upload(0), make(chan error)
		acks := must.Get(u.sendTo(x.a))
		x.b.line.failsReads.Store(true)
		go func() {
			_, err := x.b.Confirm(x.Context(), 1, u.Bank)
			confirmed <- err
		}()
		time.Sleep(timing.RoundTrip / 2)
		must.Get(u.commitAt(x.a, acks))
		if err := <-confirmed; err != nil {
			t.Error(err)
		}
	})
}
