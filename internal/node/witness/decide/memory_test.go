package decide_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/node/nodetest"
	"github.com/sealedsum/sealedsum/internal/node/witness/decide"
)

func TestAReceiptIsObservedThoughItStandsWhereADeletedOneDid(t *testing.T) {
	nodetest.WithCluster(t, 3, nil, func(x *nodetest.Cluster) {
		var m decide.Memory
		expect := func(isNews bool, receipts int) {
			x.Helper()
			if got := m.Observe(x.State(), x.State().Current()); got != isNews || len(m.Rounds[1].Receipts) != receipts {
				x.Errorf("it is news: %t, and the memory has %d receipts", got, len(m.Rounds[1].Receipts))
			}
		}
		x.Receive(0)
		expect(true, 1)
		expect(false, 1)
		x.DeleteReceipts()
		x.Receive(1)
		expect(true, 2)
		x.Receive(2)
		expect(true, 3)
	})
}
