package witness

import (
	"errors"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// The witnesses are the liar, a and b. Node b loses its disk, and a goes down later in the same round.
func TestOfFiveAWitnessWithANewDiskStillKeepsOthersFromSigningWithoutItsReceipt(t *testing.T) {
	expectForgetfulWitnessToCount(t, true)
}

func TestOfFiveAWitnessWithAnOldDiskStillKeepsOthersFromSigningWithoutItsReceipt(t *testing.T) {
	expectForgetfulWitnessToCount(t, false)
}

func expectForgetfulWitnessToCount(t *testing.T, isKnownToBeNew bool) {
	withFive(t, func(x *cluster, a, b, _, d *node) {
		x.Receive(0)
		must.Do(errors.Join(a.confirm("bank-0"), b.confirm("bank-0")))
		x.DeleteReceipts()
		b = x.start("b")
		b.Orders.IsNew = func() bool { return isKnownToBeNew }
		b.RunLoops(b.Run)()
		x.nodes.Delete(a.self)
		x.Receive(1)
		x.Step()
		d.RunLoops(d.report)
		d.StoreResults(nil, 0, 1)
		if pass(never); d.vouches(x.State()) {
			t.Error("promise 2: d vouches without the receipt")
		}
	})
}

// Node a has been cut off with the liar b since before d and e were added, and b hides them.
// To a this looks just like a cluster of three in which c has died and nobody lies, which must publish.
func TestANodeThatHasMissedTheGrowthToFiveSignsNothingOnTheLiarsWord(t *testing.T) {
	if knownbug.Stands(t, "bug 13", "a vouches without the receipt") {
		return
	}
	withCluster(t, 5, nil, func(x *cluster) {
		x.Receive(0)
		for _, name := range []round.NodeName{"c", "d", "e"} {
			must.Do(x.start(name).confirm("bank-0"))
			x.nodes.Delete(name)
		}
		x.DeleteReceipts()
		x.Receive(1)
		x.Step()
		x.start("b")
		a := x.start("a")
		a.Orders.KitNodes = x.Genesis.Nodes[:3]
		a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		if pass(never); a.vouches(x.State()) {
			t.Error("promise 2: a vouches without the receipt")
		}
	})
}
