package witness

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Bug 437. The liar shows round 1 as published to a, which has noted nothing of that, and as abandoned to b.
func TestNoTwoNodesTellReadersDifferentFatesOfARound(t *testing.T) {
	withFive(t, func(x *cluster, a, b, c, d *node) {
		must.Do(a.MayCallPublished(1))
		x.Abandon()
		for _, n := range []*node{a, b} {
			if n.MayCallAbandoned(x.Context(), x.State(), 1) == nil {
				t.Errorf("promise 4: %s calls a round abandoned that a reader has fetched", n.self)
			}
		}
		x.without([]*node{a, b, c}, func() {
			if d.MayCallAbandoned(x.Context(), x.State(), 1) == nil {
				t.Error("promise 4: a node that hears only the liar calls it abandoned")
			}
		})
		x.revoke(a) // That may have been the liar.
		must.Do(b.MayCallAbandoned(x.Context(), x.State(), 1))
	})
	withFive(t, func(x *cluster, a, b, c, d *node) {
		x.Abandon()
		x.without([]*node{c, d}, func() { must.Do(b.MayCallAbandoned(x.Context(), x.State(), 1)) })
		if a.MayCallPublished(1) == nil || b.MayCallPublished(1) == nil {
			t.Error("promise 4: a node calls a round published that a reader was told is abandoned")
		}
		x.revoke(b)
		must.Do(a.MayCallPublished(1))
	})
}
