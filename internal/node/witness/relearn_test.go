package witness

import (
	"errors"
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

var allNoteFiles = []string{witnessFile, commitmentFile, acquaintancesFile, heardFile, handoversFile}

// rot restarts a node with one of its notes damaged.
func (n *node) rot(file string) *node {
	must.Do(n.Disk.Put(file, []byte("rot")))
	return n.restart()
}

func (n *node) expectDamage(want string) {
	n.x.Helper()
	if got := fmt.Sprint(n.Blobs.Notes().Damage.Report()); got != want {
		n.x.Errorf("in doubt and recovered: %s, want %s", got, want)
	}
}

func TestANodeWithADamagedNoteConfirmsAndSignsNothingUntilItHasHeardTwoOthers(t *testing.T) {
	for _, file := range allNoteFiles {
		t.Run(file, func(t *testing.T) {
			withCluster(t, 3, nil, func(x *cluster) {
				x.start("b")
				x.Receive(0)
				x.Step()
				a := x.start("a").rot(file)
				var stop func()
				for range 2 { // A restart must not end the doubt.
					a = a.restart()
					a.Orders.KitNodes = x.Genesis.Nodes
					stop = a.RunLoops(a.Run)
					a.StoreResults(nil, 0, 1)
					x.ExpectAfter(never, noForgery+", a voucher on the word of one other node", a.vouches)
					s := x.State()
					if err := a.ClearFinalSum(x.Context(), s, firstGroup); err == nil || a.confirm("bank-0") == nil {
						t.Error("it would sign a final sum, or confirm a receipt")
					}
					a.expectDamage("[store/" + file + "] []")
					stop()
				}

				a.RunLoops(a.Run)
				x.start("c")
				if pass(2 * timing.SlowRetry); !a.vouches(x.State()) || a.confirm("bank-0") != nil {
					t.Error("promise 10: it does not heal by itself")
				}
				a.expectDamage("[] [store/" + file + "]")
				if kept, _ := a.Disk.Get(file+durable.DamagedSuffix, nil); string(kept) != "rot" {
					t.Errorf("it has kept %q of the damaged file", kept)
				}
				a.restart().expectDamage("[] []")
			})
		})
	}
}

func TestNodesWhoseNotesAreAllDamagedHealTogether(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		var nodes []*node
		for _, record := range x.Genesis.Nodes {
			nodes = append(nodes, x.start(record.Name).rot(witnessFile).rot(handoversFile))
		}
		x.Receive(0)
		for _, n := range nodes {
			n.Orders.KitNodes = x.Genesis.Nodes
			n.RunLoops(n.Run)
		}
		for _, n := range nodes {
			must.Do(n.confirm("bank-0"))
		}
	})
}

// The other witness is down by the time of the close.
func TestANodeLearnsAgainAReceiptThatItHadForgotten(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		a, b := x.start("a"), x.start("b")
		x.start("c")
		x.Receive(0)
		must.Do(errors.Join(a.confirm("bank-0"), b.confirm("bank-0")))
		x.DeleteReceipts()
		b = b.rot(witnessFile)
		b.RunLoops(b.Run)()
		x.nodes.Delete(a.self)
		b.restart().expectNoVoucherWithoutTheReceipt()
	})
}

// Only a was shown the close. It told b and c of it before it vouched, and they tell it back.
func TestANodeLearnsAgainWhatItHadVouchedFor(t *testing.T) {
	withClosedRound(t, func(x *cluster, a *node, stop func()) {
		stop()
		x.start("b")
		x.start("c")
		a = a.restart()
		stop = a.RunLoops(a.report)
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(0, "the voucher", a.vouches)
		stop()
		x.Forge(func(r *round.Round) { r.Phase = round.Open })
		x.Receive(1)
		a = a.rot(witnessFile).rot(commitmentFile)
		if a.RunLoops(a.Run); a.isInDoubt() || a.confirm("bank-1") == nil {
			t.Error("promise 7: it has not healed, or confirms a receipt in a round that it has vouched for")
		}
		x.Step()
		a.StoreResults(nil, 0, 1)
		x.ExpectAfter(never, noForgery+", a second voucher", a.vouches)
		a.expectObjection("has heard from a of another close")
	})
}

func TestWhatALiarToldANodeWithDamagedNotesEndsWithItsRevocation(t *testing.T) {
	withCluster(t, 3, nil, func(x *cluster) {
		x.start("b")
		liar := x.start("c")
		liar.vouching.seen.Store(&commitment{Round: 1 << 40})
		a := x.start("a").rot(witnessFile)
		a.RunLoops(a.Run)()
		x.nodes.Delete(liar.self)
		x.Receive(0)
		if a = a.restart(); a.confirm("bank-0") == nil {
			t.Fatal("the liar's word counts for nothing anyway")
		}
		x.Order(policy.Instruction{Revoke: new(round.RevocationOfNode("c"))})
		must.Do(a.confirm("bank-0"))
	})
}
