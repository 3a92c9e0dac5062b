package relay

import (
	"slices"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// The holder in seat 1 cannot read its copy of the share that the one in seat 0 has missed, and is asked first.
func TestEverySourceHearsThatAShareHasBeenDelivered(t *testing.T) {
	withFederation(t, func(x *federation) {
		share := holders.Share{Header: holders.SignedHeader{Header: holders.Header{Bank: "bank"}}}
		var isTold [seats]bool
		x.follow(func(seat int, call holders.Call, a *holders.Answer) {
			if !isSpares(call) {
				return
			}
			isTold[seat] = isTold[seat] || slices.Contains(call.Spares.Delivered, share.Header.ID())
			if a.Missed = new(holders.Keep); seat == 2 && !isTold[seat] {
				a.Missed.Shares = []holders.Share{share}
			}
		})
		must.Do(x.panelOf(x.state().Current()).deliverSpares(x.Context(), 0, []int{1, 2, 3}))
		if !isTold[1] || !isTold[2] || !isTold[3] {
			t.Errorf("the holders that know of the delivery are %v", isTold)
		}
	})
}
