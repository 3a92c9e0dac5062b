package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// A node can write any record that it likes, but only an operator's next order changes the policy.
func TestForgedOrdersChangeNothing(t *testing.T) {
	suspend := policy.Instruction{Cap: &policy.CapChange{Bank: "bank-0"}}
	signedBy := func(signer round.Signer, what policy.Instruction) func(*rules.State) (uint64, *policy.SignedOrder) {
		return func(s *rules.State) (uint64, *policy.SignedOrder) {
			return 2, must.Get(s.Tip().Sign(signer, time.Now(), what))
		}
	}
	for name, forge := range map[string]func(*rules.State) (uint64, *policy.SignedOrder){
		"signed by a node":             signedBy(kits.Node("a"), suspend),
		"signed by a bank":             signedBy(kits.Bank("bank-1"), suspend),
		"signed in another federation": signedBy(roundtest.New().Operator("ops"), suspend),
		"signed by a revoked operator": signedBy(kits.Operator("former"), suspend),
		"signed, but against the terms": signedBy(kits.Operator("ops"),
			policy.Instruction{Amend: &policy.Amendment{Quorum: new(0)}}),
		"an earlier order, played again": func(s *rules.State) (uint64, *policy.SignedOrder) { return 2, s.Orders[0] },
		"altered after it was signed": func(s *rules.State) (uint64, *policy.SignedOrder) {
			_, o := signedBy(kits.Operator("ops"), suspend)(s)
			o.Text = strings.Replace(o.Text, "bank-0", "bank-1", 1)
			return 2, o
		},
		"in the place of an earlier order": func(s *rules.State) (uint64, *policy.SignedOrder) {
			first := policy.Tip{Position: round.Position{Hash: s.Genesis}}
			return 1, must.Get(first.Sign(kits.Operator("former"), time.Now(), suspend))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withOpenRound(t, func(t *testing.T, _ *ledgertest.Memory, n node) {
				n.commit(order(policy.Instruction{Revoke: &round.Revocation{Role: "operator", Name: "former"}}))
				before := n.sync()
				n.commit(func(s *rules.State) (*rules.Change, error) {
					sequence, o := forge(s)
					return &rules.Change{Head: &s.Head, Orders: []*policy.SignedOrder{o}, FirstOrder: sequence}, nil
				})
				after := n.sync()
				if after.Position() != before.Position() || after.Members["bank-0"].Cap != 1 ||
					after.Members["bank-1"].Cap != 1 || after.Settings.Quorum != 1 {
					t.Error("the forgery changed the policy")
				}
				if after.Tampering == "" {
					t.Error("the forgery went unnoticed")
				}
				n.commit(order(suspend))
				if n.sync().Members["bank-0"].Cap != 0 {
					t.Error("a real order no longer works")
				}
			})
		})
	}
}
