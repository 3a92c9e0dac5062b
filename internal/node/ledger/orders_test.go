package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

// A node can write any record that it likes, but only an operator's next order changes the policy.
func TestForgedOrdersChangeNothing(t *testing.T) {
	suspend := round.Instruction{Cap: &round.CapChange{Bank: "bank-0"}}
	signedBy := func(signer round.Signer, what round.Instruction) func(*round.State) (uint64, *round.SignedOrder) {
		return func(s *round.State) (uint64, *round.SignedOrder) {
			return 2, must.Get(s.Tip().Sign(signer, time.Now(), what))
		}
	}
	for name, forge := range map[string]func(*round.State) (uint64, *round.SignedOrder){
		"signed by a node":               signedBy(kits.Node("a"), suspend),
		"signed by a bank":               signedBy(kits.Bank("bank-1"), suspend),
		"signed in another federation":   signedBy(roundtest.New().Operator("ops"), suspend),
		"signed by a revoked operator":   signedBy(kits.Operator("former"), suspend),
		"signed, but against the terms":  signedBy(kits.Operator("ops"), round.Instruction{Amend: &round.Amendment{Quorum: new(0)}}),
		"an earlier order, played again": func(s *round.State) (uint64, *round.SignedOrder) { return 2, s.Orders[0] },
		"altered after it was signed": func(s *round.State) (uint64, *round.SignedOrder) {
			_, o := signedBy(kits.Operator("ops"), suspend)(s)
			o.Text = strings.Replace(o.Text, "bank-0", "bank-1", 1)
			return 2, o
		},
		"in the place of an earlier order": func(s *round.State) (uint64, *round.SignedOrder) {
			first := round.Tip{Position: round.Position{Hash: s.Genesis}}
			return 1, must.Get(first.Sign(kits.Operator("former"), time.Now(), suspend))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withOpenRound(t, func(t *testing.T, _ *ledgertest.Memory, n node) {
				n.commit(order(round.Instruction{Revoke: &round.Revocation{Role: "operator", Name: "former"}}))
				before := n.sync()
				n.commit(func(s *round.State) (*round.Change, error) {
					sequence, o := forge(s)
					return &round.Change{Head: &s.Head, Orders: []*round.SignedOrder{o}, FirstOrder: sequence}, nil
				})
				after := n.sync()
				if after.Position() != before.Position() || after.Members["bank-0"].Cap != 1 || after.Members["bank-1"].Cap != 1 || after.Settings.Quorum != 1 {
					t.Error("the forgery changed the policy")
				}
				if after.Tampering == "" {
					t.Error("the forgery went unnoticed")
				}
				if n.commit(order(suspend)); n.sync().Members["bank-0"].Cap != 0 {
					t.Error("a real order no longer works")
				}
			})
		})
	}
}
