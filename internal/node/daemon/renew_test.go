package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/ledger/ledgertest"
	"github.com/sealedsum/sealedsum/internal/node/postbox"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	tensors "github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// The guide says "at once". This clock moves only when everything waits for it, so a slow machine changes nothing.
func TestANodePicksUpARenewalAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		spec := dealer.Spec{Federation: dealer.Federation{
			Name: "test", Model: tensors.Flat(100), Profile: plan.Compact, Bound: 8, Quorum: 3, Deadline: time.Hour,
		}}
		for _, name := range []string{"a", "b", "c"} {
			config := dealer.NewNodeConfig(name, name, "", 7000, kit.ExternalLedger{})
			spec.Nodes = append(spec.Nodes, dealer.Node{Config: config})
			spec.Banks = append(spec.Banks, dealer.Bank{Name: "bank-" + name, Cap: 10})
		}
		ctx, dir, file := t.Context(), t.TempDir(), filepath.Join(t.TempDir(), "renewal.mail")
		must.Get(dealer.Deal(spec, dir))
		operator := must.Get(kit.Open(dealer.OperatorDir(dir, dealer.DefaultOperator)))
		k, _, err := kit.OpenNode(dealer.NodeDir(dir, "a"))
		must.Do(err)
		m, genesis := &machine{kit: k, log: slog.New(slog.DiscardHandler)}, must.Get(k.Genesis())
		m.ledger = ledger.New(ledgertest.NewMemory(), must.Get(genesis.Policy(k.Credentials)), "a", m.log)
		m.postbox = postbox.New(m.ledger, k.Credentials, k.Federation.Genesis)
		must.Do(m.ledger.Create(ctx, genesis))
		go m.ledger.Run(ctx)
		go m.renewCertificate(ctx)
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for whatever outlives its context

		// No period of polling would end at each of these moments.
		for _, pause := range []time.Duration{1700 * time.Millisecond, 23 * time.Second, 11 * time.Minute} {
			time.Sleep(pause)
			expires := k.Credentials.Certificate().NotAfter.Add(time.Hour)
			cover := must.Get(must.Get(dealer.Open(dealer.AuthorityDir(dir))).Renew(file, expires))
			bundle := must.Get(mail.ParseBundle(must.Get(os.ReadFile(file))))
			must.Do(m.postbox.Put(ctx, bundle))
			must.Get(m.ledger.Update(ctx, func(s *rules.State) (*rules.Change, error) {
				order := must.Get(s.Tip().Sign(operator.Credentials, time.Now(), policy.Instruction{Mail: cover.Edition}))
				return s.CarryOut(order, time.Now(), rules.Handover{})
			}))
			time.Sleep(100 * time.Millisecond)
			if got := k.Credentials.Certificate().NotAfter; !got.Equal(expires) {
				t.Fatalf("0.1 s after a renewal until %v, the node's certificate still ends at %v", expires, got)
			}
		}
	})
}
