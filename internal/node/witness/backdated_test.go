package witness

import (
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestABackdatedRoundRevivesNoExpiredKeyOfABank(t *testing.T) {
	for lifetime, hasExpired := range map[time.Duration]bool{time.Hour: true, 48 * time.Hour: false} {
		withCluster(t, 3, nil, func(x *cluster) {
			began := time.Now()
			key := kits.Issue(identity.Subject{Role: identity.Bank, Name: "bank-0", NotAfter: began.Add(lifetime)})
			pass(3 * time.Hour)
			a := x.start("a")
			x.Receive(1)
			x.Step()
			a.vouchAndStop()
			x.Abandon()
			x.Step()
			x.Forge(func(r *round.Round) { r.OpenedAt = began })
			x.ReceiveFrom(key)
			x.Step()
			a = a.restart()
			a.RunLoops(a.report)
			if pass(time.Minute); hasExpired {
				a.expectObjection("round 2 is dated before")
			} else {
				must.Do(a.Objection())
			}
		})
	}
}

func TestABackdatedOrderRevivesNoExpiredKeyOfAnOperator(t *testing.T) {
	if knownbug.Stands(t, "bug 521", "a node takes an order that an expired key has signed") {
		return
	}
	withCluster(t, 3, nil, func(x *cluster) {
		began := time.Now()
		key := kits.Issue(identity.Subject{Role: identity.Operator, Name: "ops", NotAfter: began.Add(time.Hour)})
		pass(3 * time.Hour)
		x.file([]*policy.SignedOrder{must.Get(x.State().Tip().Sign(key, began, suspension("bank-7")))})
		if x.start("a").Orders.End().Count > 0 {
			t.Error("a node takes an order that an expired key has signed")
		}
	})
}
