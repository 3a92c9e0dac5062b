package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/bank/history"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// lineage is the history of one round's result. Each list has the oldest first.
type lineage struct {
	Federation round.Hash     `json:"federation"`
	Model      string         `json:"model"`
	Rounds     []lineageRound `json:"rounds"`
	// Discarded have published in between, and the result does not descend from them.
	Discarded []round.Number  `json:"discarded"`
	Orders    []policy.Action `json:"orders"`
}

type lineageRound struct {
	Round       round.Number  `json:"round"`
	Base        round.Number  `json:"base"`
	Manifest    round.Hash    `json:"manifest"`
	ClosedAt    time.Time     `json:"closed_at"`
	TotalWeight uint64        `json:"total_weight"`
	Banks       []lineageBank `json:"banks"`
}

type lineageBank struct {
	Bank   round.Bank `json:"bank"`
	Weight uint64     `json:"weight"`
	Note   string     `json:"note"`
}

func newLineageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "lineage --kit KIT [--round R] [--from R]", Args: cobra.NoArgs,
		Short: "Show the verified history of a model: its rounds, their banks and notes, and the orders",
		Long: "Show the verified history of a model: each round from which it descends, with its base, its banks,\n" +
			"their weights and their signed notes, and the operators' orders in between.",
		Example: "  sealedsum lineage --kit alder --round 8",
	}
	last := cmd.Flags().Uint64("round", 0, "the last round (default: the one that banks now train from)")
	first := cmd.Flags().Uint64("from", 1, "leave out the `round`s before this one")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) (err error) {
		n, latest := round.Number(*last), round.Number(0)
		if n == 0 {
			n, latest, err = baseRound(ctx, c)
		}
		if err != nil {
			return err
		}
		if round.Number(*first) > n {
			return usageError(cmd, fmt.Errorf("--from %d is after round %d", *first, n))
		}
		state := history.Dir(stateFolderOf(cmd))
		if c.Model() != "" {
			state = state.OfModel(c.Model())
		}
		l, err := readLineage(ctx, c, state, round.Number(*first), n)
		if err != nil {
			return err
		}
		if latest > n { // A revert has just discarded these.
			_, err = c.Lineage(ctx, n+1, latest, func(m *record.Manifest, _ bool) error {
				l.Discarded = append(l.Discarded, m.Round)
				return state.CheckResult(m.Round, m.Hash())
			})
			slices.Sort(l.Discarded)
		}
		if err != nil {
			return err
		}
		if *last != 0 { // Later orders have no part in that result.
			l.Orders = slices.DeleteFunc(l.Orders, func(a policy.Action) bool { return a.NewestRound > n })
		}
		return printResult(cmd, l, l.print)
	})
}

func baseRound(ctx context.Context, c *remote.Cluster) (base, latest round.Number, err error) {
	s, err := c.Status(ctx)
	if err == nil {
		err = c.ConfirmLatest(ctx, s)
	}
	switch {
	case err != nil:
		return 0, 0, err
	case s.BaseRound == 0 && s.LatestUnknown:
		return 0, 0, refusal.New(refusal.NotPublished, "no round has published since a restore; name one with --round")
	case s.BaseRound == 0:
		return 0, 0, refusal.New(refusal.NotPublished, "no round has published yet; wait for one")
	}
	return s.BaseRound, s.LatestPublished, nil
}

// readLineage also holds the manifests to those that a bank has fetched.
func readLineage(
	ctx context.Context, c *remote.Cluster, state history.Dir, first, last round.Number,
) (l lineage, err error) {
	l = lineage{Federation: cmp.Or(c.First, c).Genesis, Model: cmp.Or(c.Model(), policy.FirstModel), Discarded: []round.Number{}}
	l.Orders, err = c.Lineage(ctx, first, last, func(m *record.Manifest, isAncestor bool) error {
		if isAncestor {
			r := lineageRound{Round: m.Round, Base: m.Base(), Manifest: m.Hash(), ClosedAt: m.ClosedAt, TotalWeight: m.TotalWeight}
			for _, e := range m.Banks {
				r.Banks = append(r.Banks, lineageBank{e.Bank, e.Weight, e.Note})
			}
			l.Rounds = append(l.Rounds, r)
		} else {
			l.Discarded = append(l.Discarded, m.Round)
		}
		return state.CheckResult(m.Round, m.Hash())
	})
	slices.Reverse(l.Rounds)
	slices.Reverse(l.Discarded)
	l.Orders = slices.DeleteFunc(l.Orders, func(a policy.Action) bool { return a.NewestRound+1 < first })
	return l, err
}

func (l lineage) print(w io.Writer) {
	orders := l.Orders
	printOrdersBefore := func(n round.Number) {
		for ; len(orders) > 0 && orders[0].NewestRound < n; orders = orders[1:] {
			a := orders[0]
			fmt.Fprintf(w, "order %d, %s, by %s: %s\n", a.Sequence, a.Time.Format(time.RFC3339), signersOf(a), a.What)
		}
	}
	for _, r := range l.Rounds {
		printOrdersBefore(r.Round)
		from := fmt.Sprint("round ", r.Base)
		if r.Base == 0 {
			from = "the start"
		}
		fmt.Fprintf(w, "round %d, from %s, closed %s, manifest %s\n", r.Round, from, r.ClosedAt.Format(time.RFC3339), r.Manifest)
		for _, b := range r.Banks {
			fmt.Fprintf(w, "  %s, weight %d", b.Bank, b.Weight)
			if b.Note != "" { // Another bank wrote it, so it must not be able to pass for a line of this list.
				fmt.Fprintf(w, ", note %q", b.Note)
			}
			fmt.Fprintln(w)
		}
	}
	printOrdersBefore(^round.Number(0))
	if len(l.Discarded) > 0 {
		fmt.Fprintf(w, "Discarded by a revert: rounds %v.\n", l.Discarded)
	}
}
