package liars

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// runOperator looks at the status, and now and then gives an order or checks up on the cluster.
// Whatever it sees, it may abandon a round, since a liar can make any round look stuck.
func (w *world) runOperator(p *process) error {
	if p.party != w.having(identity.Operator)[0] && !p.lies {
		<-p.ctx.Done()
	}
	for clock.Sleep(p.ctx, w.upTo(2*time.Second)) {
		cluster := remote.New(p.kit, nil)
		cluster.Patience = patience
		var status *api.Status
		err := w.oracle.watch(p, "status", func(ctx context.Context) (err error) {
			status, err = cluster.Status(ctx)
			return err
		})
		if err != nil {
			continue
		}
		w.oracle.checkStatus(p, status)
		what, do := w.chooseChore(p, cluster, status)
		_ = w.oracle.watch(p, what, do) // an operator who meets an error tries something else
	}
	return nil
}

func (w *world) chooseChore(p *process, c *remote.Cluster, status *api.Status) (string, func(context.Context) error) {
	order := func(what policy.Instruction) func(context.Context) error {
		return func(ctx context.Context) error { _, err := operate.Order(ctx, c, what); return err }
	}
	switch chore := w.IntN(12); {
	case status.NewestRound != status.LatestPublished && w.chance(w.Abandons*float64(status.Receipts)):
		w.oracle.givenUp[status.NewestRound] = true
		return "abandon", func(ctx context.Context) error { return operate.Abandon(ctx, c, status.NewestRound, "stuck") }
	case chore == 0:
		retained := w.Federation.RetainRounds + w.IntN(3)
		return "amend", order(policy.Instruction{Amend: &policy.Amendment{RetainRounds: &retained}})
	case chore == 1:
		return "revoke", func(ctx context.Context) error {
			_, err := operate.Revoke(ctx, c, round.Revocation{Role: string(identity.Operator), Name: "one-who-has-left"})
			return err
		}
	case chore == 2, chore == 5:
		return "log", func(ctx context.Context) error {
			certain := w.oracle.ordersOnEveryDisk()
			log, err := c.Log(ctx)
			if err == nil {
				w.oracle.checkLog(p, len(log), certain)
			}
			return err
		}
	case chore == 3:
		return "audit", func(ctx context.Context) error {
			publication, err := c.Await(ctx, 0, 0)
			if err != nil {
				return err
			}
			_, _ = operate.Consents(ctx, c, publication.Manifest) // the rest of the audit is tried either way
			return operate.Audit(ctx, c, publication)
		}
	case chore == 4:
		return "snapshot", func(ctx context.Context) error { _, err := operate.Snapshot(ctx, c); return err }
	case chore > 9 && w.Mails && !p.lies:
		return "publish", func(ctx context.Context) error { return w.publish(ctx, c) }
	case p.lies && w.liar.isLying:
		var what policy.Instruction
		w.liar.inventOneField(&what)
		return "invented order", order(what)
	}
	return "nothing", func(context.Context) error { return nil }
}

// publish has the authority write to every member, with a new key or a new certificate, and posts the letters.
func (w *world) publish(ctx context.Context, c *remote.Cluster) error {
	authority, file := must.Get(dealer.Open(dealer.AuthorityDir(w.dir))), filepath.Join(w.dir, fmt.Sprint(w.Uint64()))
	var cover *mail.Cover
	if w.Holders == 0 && w.chance(0.7) {
		key := must.Get(ckks.GenerateKey(authority.Key().Plan()))
		cover, w.oracle.keys = must.Get(authority.Rotate(file, key)), append(w.oracle.keys, key.ID())
	} else {
		cover = must.Get(authority.Renew(file, time.Now().AddDate(1, 0, 0)))
	}
	err := operate.PostMail(ctx, c, must.Get(mail.ParseBundle(must.Get(os.ReadFile(file)))), cover.Edition)
	if err == nil && cover.NewKey != nil {
		_, err = operate.Amend(ctx, c, policy.Amendment{Key: cover.NewKey})
	}
	return err
}
