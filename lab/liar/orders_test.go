package liar

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/bank/sharing"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// restartNodes is in the power of a forger, since nodes exit when they see the ledger go back.
func (v *victim) restartNodes() {
	for _, node := range v.Nodes() {
		must.Do(v.Stop(v.ctx, node.Name))
		must.Do(v.Start(v.ctx, node.Name))
	}
}

// impatientOperator soon gives up on nodes that say "try again".
func (v *victim) impatientOperator() *remote.Cluster {
	operator := remoteOf(v.OperatorKit())
	operator.Patience = time.Second
	return operator
}

// The nodes lose their copies of the orders, and the forger files one that it has kept back in their place.
func TestNodesThatMissAnOrderSayNothingOfKeysOrOrders(t *testing.T) {
	v := newVictim(t, nil)
	f, old := v.forger(), sharing.ForNodes(v.dealer().Key())
	f.await("round 1", func(s *rules.State) bool { return s.Newest == 1 })
	spare := must.Get(f.state().Tip().Sign(v.operator.Credentials(), time.Now(), policy.Instruction{Open: 1}))
	file, _ := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round":2`)
	v.play(1)
	f.await("round 1 retired", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Retired })
	f.write(func(_ *rules.State, c *rules.Change) { c.Orders, c.FirstOrder = []*policy.SignedOrder{spare}, 1 })
	f.editRound(2, func(r *round.Round) { r.Key = old })
	for _, node := range v.Nodes() {
		must.Do(v.Stop(v.ctx, node.Name))
		must.Do(os.RemoveAll(filepath.Join(node.DataDir, "orders")))
	}
	// They start together, since none is ready while another still has the true order.
	for _, node := range v.Nodes() {
		must.Do(v.Launch(node.Name))
	}
	for _, node := range v.Nodes() {
		must.Do(v.WaitReady(v.ctx, node.Name))
	}
	for node := range v.Nodes() {
		v.until(node, "which this node has seen, is gone")
	}

	bank := v.bankReaching(0, must.Get(kit.Open(v.BankKit(0))).Federation.Nodes...)
	defer bank.Close()
	_, err := bank.Submit(v.ctx, 2, 1, make([]float32, bank.Parameters()))
	v.want("an upload under the old key", err, refusal.Unavailable, "is gone")
	// The forger would take this order out again when it put the true ones back, and no node would miss it.
	_, err = operate.Revoke(v.ctx, v.impatientOperator(), round.Revocation{Role: "bank", Name: "bank-0004"})
	v.want("a further order", err, refusal.Unavailable, "is gone")
	_, err = v.impatientOperator().Orders(v.ctx)
	v.want("the chain of orders", err, refusal.Unavailable, "is gone")
}

// Each of two nodes gets an order of its own to carry out. So a liar is left with a spare one, for a moment of
// its choice, and can file it until an operator gives the next.
func TestOneNodeCannotKeepAnOrderToResumeForLater(t *testing.T) {
	v := newVictim(t, nil)
	f := v.forger()
	f.await("round 1", func(s *rules.State) bool { return s.Newest == 1 })
	// This is how a restore leaves the ledger.
	f.write(func(_ *rules.State, c *rules.Change) {
		c.Head.Newest, c.Head.RestoredAt, c.Drop = 9, 10, []round.Number{1}
	})
	var spare atomic.Pointer[policy.SignedOrder]
	liar := v.standIn(0, v.OperatorKit(), func(w http.ResponseWriter, r *http.Request) bool {
		switch s := f.state(); {
		case s.ResumedAt == 0:
			return false
		case r.URL.Path == "/v1/orders/tip":
			json.NewEncoder(w).Encode(policy.Tip{Position: s.Position(), Moment: round.Moment{Newest: 11, Latest: 10}})
		case r.Method+r.URL.Path == "POST/v1/orders":
			order := new(policy.SignedOrder)
			must.Do(json.NewDecoder(r.Body).Decode(order))
			spare.Store(order)
			json.NewEncoder(w).Encode(api.Outcome{NextRound: 10})
		default:
			return false
		}
		return true
	})
	k := must.Get(kit.Open(v.OperatorKit()))
	k.Federation.Nodes = []kit.Address{liar, k.Federation.Nodes[1]}
	for range 2 { // The liar may be asked first, and tells the truth then.
		must.Get(operate.Resume(v.ctx, remote.New(k, nil), clustertest.Confirm(t, v.Cluster, 10)))
	}
	f.await("round 10", func(s *rules.State) bool { return s.Newest == 10 })
	v.play(10)
	v.play(11)
	must.Get(v.bank(0).Fetch(v.ctx, 11, clustertest.Patience))
	if order := spare.Load(); order != nil {
		f.write(func(_ *rules.State, c *rules.Change) {
			c.Orders, c.FirstOrder = []*policy.SignedOrder{order}, order.Peek().Sequence()
		})
		must.Get(v.operator.Orders(v.ctx))
		t.Errorf("the liar has an operator's order to %s", order.Peek())
	}
	// A bank that heard "abandoned" would send the same update to round 12.
	if _, err := v.bank(1).Fetch(v.ctx, 11, clustertest.Patience); err != nil {
		t.Errorf("one bank has read round 11, and another is told: %v", err)
	}
	_, err := operate.Resume(v.ctx, v.operator, clustertest.Confirm(t, v.Cluster, 12))
	v.want("a restore that there never was", err, refusal.BadRequest, "not restored")
}

func TestAForgerCannotOpenTheLastRoundOfAKeyAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	v := newVictim(t, nil)
	f, old := v.forger(), v.dealer().Key().ID()
	file, _ := v.newKey(nil)
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round":2`)
	open := f.state().Rounds[1]
	v.play(1)
	f.await("round 1 retired", func(s *rules.State) bool { return s.Rounds[1].Phase == round.Retired })
	v.restartNodes()
	f.write(func(_ *rules.State, c *rules.Change) {
		c.Rounds, c.Drop = []*round.Round{open}, []round.Number{2}
		c.Head.Newest, c.Head.Latest, c.Head.LatestManifest = 1, 0, round.Hash{}
	})
	if must.Get(remoteOf(v.BankKit(0)).BaseKeyOf(v.ctx, 1, 0, func(*mail.Bundle) {})) == old {
		t.Error("honest nodes have a bank encrypt under the old key, after its last round has published")
	}
}
