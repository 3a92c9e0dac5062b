package httpapi_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A thief has a second key of node-1, and tells the others that a far round has closed.
func TestATestimonyLapsesWithTheKeyOfItsConnection(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	subject := identity.Subject{Role: identity.Node, Name: "node-1"}
	thief := must.Get(must.Get(identity.LoadAuthority(c.AuthorityDir())).Credentials(subject))
	b := newBank(c, 0, 1, nil)
	claim := b.claim(ctx, t, must.Get(b.Begin(ctx, 1, api.Begin{Key: b.key.ID(), Weight: 1})))
	lie := &api.Inquiry{Word: api.Word{
		URL: c.Nodes()[0].URL, Commitment: api.Commitment{Lists: api.Lists{Round: 1 << 40}},
	}}
	for _, node := range c.Nodes()[1:] {
		conn, answer := api.Dial(node.URL, thief.ClientTLS(node.Name), nil), new(api.Testimony)
		must.Do(steadily(ctx, func() (err error) { answer, err = conn.Testimony(ctx, lie); return err }))
		if by, want := answer.Commitment.By, must.Get(identity.Load(node.Dir)).Self(); by.Serial != want.Serial {
			t.Errorf("the answer of %s is put down to the key %q, and not to %q", node.Name, by.Serial, want.Serial)
		}
	}
	commit := func() error {
		for { // No node is asked to witness an entry while it is pending, which lasts longer on a busy machine.
			receipt, err := b.Conn("node-2").Commit(ctx, 1, claim)
			if first, isDuplicate := remote.ReceiptIn(err); isDuplicate {
				receipt = first
			}
			if receipt == nil || !receipt.IsPending {
				return err
			}
		}
	}
	if err := commit(); !refusal.Is(err, refusal.Unavailable) {
		t.Fatalf("the node does not heed another's word: %v", err)
	}
	must.Get(operate.Revoke(ctx, clustertest.Operator(t, c), round.Revocation{Serial: thief.Self().Serial}))
	if err := steadily(ctx, commit); err != nil && !refusal.Is(err, refusal.Duplicate) {
		t.Errorf("after the revocation: %v", err)
	}
}
