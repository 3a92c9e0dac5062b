package migrate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const purposeOrder = "order"

// sign adds one member's signatures. An operator signs again only its own orders. A node vouches
// for manifests whose old vouchers it has checked, since the nodes that gave those may be long gone.
func (h *history) sign(t *translation, member *identity.Credentials) error {
	self := member.Self()
	for _, chain := range t.chains {
		signer := forModel(member, chain.model)
		if err := chain.revoked.CheckAt(self, round.AtAnyMoment); err != nil && self.Role == identity.Node {
			return err
		}
		for _, order := range chain.orders {
			if self.Role != identity.Operator || order.Peek().Operator != self.Name {
				continue
			}
			signature, err := signer.Sign(purposeOrder, []byte(order.Text))
			if err != nil {
				return err
			}
			h.Orders[order.Hash()] = signature
		}
		if self.Role != identity.Node {
			continue
		}
		for _, m := range chain.manifests {
			voucher, err := record.Vouch(signer, m.Statement(), allResults(m))
			if err != nil {
				return err
			}
			if h.Vouchers[m.Hash()] == nil {
				h.Vouchers[m.Hash()] = map[round.NodeName]identity.Signature{}
			}
			h.Vouchers[m.Hash()][round.NodeName(self.Name)] = voucher.Signature
		}
	}
	return nil
}

func allResults(m *record.Manifest) map[int]round.Result { return maps.Collect(slices.All(m.Shards)) }

// attach puts the new signatures into a translation, checks them as today's programs
// will, and says whose are lacking. An order whose text is the same keeps its signature.
func (h *history) attach(t *translation, c *identity.Credentials) (awaited []string) {
	for _, chain := range t.chains {
		v := forModel(c, chain.model)
		holds := func(order *policy.SignedOrder) bool {
			_, _, err := order.Open(v, nil)
			return err == nil
		}
		for _, order := range chain.orders {
			if !holds(order) {
				order.Signature = h.Orders[order.Hash()]
			}
			if !holds(order) {
				awaited = append(awaited, "operator "+order.Peek().Operator)
			}
		}
		for _, m := range chain.manifests {
			signatures := h.Vouchers[m.Hash()]
			nodes := slices.Sorted(maps.Keys(signatures))
			for _, node := range nodes[:min(len(nodes), round.Replicas)] {
				m.Vouchers = append(m.Vouchers, record.Voucher{Results: allResults(m), Signature: signatures[node]})
			}
			if _, err := m.CheckVouchers(v, chain.revoked, m.OpenedAt); err != nil {
				awaited = append(awaited, fmt.Sprintf("another node (it takes %d)", round.VouchersNeeded))
			}
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}
