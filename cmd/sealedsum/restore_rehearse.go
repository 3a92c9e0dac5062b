//go:build unix

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/admin/restore"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// rehearse restores the backup onto three nodes of its own, reads every retained round back, and resumes.
func (r *restoration) rehearse(ctx context.Context, genesisDir string) error {
	if r.verdict.LacksResult {
		return r.checkWhole()
	}
	began := time.Now()
	genesis, err := r.genesis(ctx, genesisDir)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "sealedsum-rehearsal-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	nodes, authority, err := devcluster.CreateRehearsal(dir, r.first.Kit(), genesis)
	if err != nil {
		return err
	}
	defer nodes.Down()
	first, founders, err := startEmpty(ctx, nodes, r.patience)
	if err != nil {
		return err
	}
	w := policy.NewWarrant(r.plan(founders), 0, time.Now())
	if err := w.Sign(authority); err != nil {
		return err
	}
	first, err = r.refound(ctx, first, w, nil)
	if err != nil {
		return err
	}
	audited, err := r.auditRetained(ctx, first)
	if err != nil {
		return err
	}
	other, err := kit.Open(dealer.OperatorDir(nodes.Dir, dealer.SecondInRehearsal))
	if err != nil {
		return err
	}
	second := remote.New(other, nil)
	second.Patience = first.Patience
	orders := restore.Maker{
		First: first, FirstRound: w.FirstRound, Key: w.Plan.Key, LacksNewerKey: w.Plan.LaterKeys != nil, Second: second,
	}.Make(ctx, r.meant(w))
	err = inEveryModel(ctx, first, func(c *remote.Cluster) error {
		// A key that was published during the backup is in only some models, and only the real authority has its file.
		its, err := operate.Snapshot(ctx, c)
		if err != nil {
			return err
		}
		confirmation, err := policy.Confirm(authority,
			policy.Confirmation{FirstRound: w.FirstRound, Restore: w.Restore}, its.BaseKey())
		if err != nil {
			return err
		}
		return restore.WithSecond(ctx, c, second, func(c *remote.Cluster) error {
			_, err := operate.Resume(ctx, c, confirmation)
			return err
		})
	})
	if orders.Awaited != nil {
		err = fmt.Errorf("a restore would wait, since it cannot %s. Back up again", strings.Join(orders.Awaited, "; or "))
	}
	if err == nil && r.verdict.Lacks != nil {
		r.cmd.PrintErrf("The rehearsal's nodes served %d retained rounds whole, and resumed.\n", audited)
		err = r.checkWhole()
	}
	if err != nil {
		orders.Print(r.cmd.ErrOrStderr())
		return failedResult{err, unfinished{orders}}
	}
	took := time.Since(began)
	result := map[string]any{
		"ok": true, "first_round": w.FirstRound, "orders": orders, "rounds_audited": audited, "seconds": took.Seconds(),
	}
	return printResult(r.cmd, result, func(out io.Writer) {
		fmt.Fprintln(out, strings.Join(r.effects(w), "\n"))
		orders.Print(out)
		fmt.Fprintf(out, "\nThe rehearsal has passed, in %s: its nodes served %d retained rounds whole, and resumed with "+
			"round %d. They are gone again, and nothing real has changed.\n", took.Round(time.Second), audited, w.FirstRound)
	})
}

// genesis returns the federation's first roster and settings, which only nodes and the authority have.
func (r *restoration) genesis(ctx context.Context, dir string) (g policy.Genesis, err error) {
	if dir != "" {
		g, err = kit.ReadGenesis(dir)
	} else {
		r.first.Patience = timing.ProbeTimeout
		g, err = remote.Ask(ctx, r.first.Any, func(conn *api.Conn) (policy.Genesis, error) { return conn.Genesis(ctx) })
	}
	if err == nil && g.Hash() != r.first.Genesis {
		err = errors.New("it is another federation's")
	}
	if err != nil {
		return g, fmt.Errorf("a rehearsal needs a node's %s, so give its folder as --genesis: %w", kit.GenesisFile, err)
	}
	return g, nil
}

func startEmpty(
	ctx context.Context, nodes *devcluster.Cluster, patience time.Duration,
) (*remote.Cluster, []policy.Founder, error) {
	k, err := kit.Open(nodes.OperatorKit())
	if err = cmp.Or(err, nodes.Launch()); err != nil {
		return nil, nil, err
	}
	first := remote.New(k, nil)
	first.Patience = max(patience, time.Nanosecond)
	for began := time.Now(); ; {
		founders, err := operate.TakeSurvey(ctx, first, nil).Founders(nil)
		if err == nil || time.Since(began) > patience || !clock.Sleep(ctx, timing.Retry) {
			return first, founders, err
		}
		for _, node := range nodes.Nodes() {
			if node.Pid() == 0 {
				return nil, nil, fmt.Errorf("a node of the rehearsal has ended:\n%s", node.LogTail())
			}
		}
	}
}

func (r *restoration) auditRetained(ctx context.Context, first *remote.Cluster) (audited int, err error) {
	for _, e := range r.backup {
		c, err := first.ForModel(ctx, e.Model)
		if err != nil {
			return audited, err
		}
		for _, retained := range e.Ledger.Rounds {
			if slices.Contains(e.LostSums, retained.Number) {
				continue
			}
			published, err := c.Await(ctx, retained.Number, 0)
			if err == nil {
				err = operate.Audit(ctx, c, published)
			}
			if err != nil {
				return audited, fmt.Errorf("reading round %d back: %w", retained.Number, err)
			}
			audited++
		}
	}
	return audited, nil
}
