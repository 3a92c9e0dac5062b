package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/remote"
	"github.com/sealedsum/sealedsum/internal/round"
)

func newRoundCommand() *cobra.Command {
	open := newRoundOrder("open", "Open the next round now", "open",
		func(ctx context.Context, c *remote.Cluster, n round.Number) error { return c.OpenRound(ctx, n) })

	var reason string
	abandon := newRoundOrder("abandon", "Give up a round that cannot publish; its number is never used again", "abandoned",
		func(ctx context.Context, c *remote.Cluster, n round.Number) error { return c.Abandon(ctx, n, reason) })
	abandon.Flags().StringVar(&reason, "reason", "", "why, for the banks and the log")
	require(abandon, "reason")

	return newGroup("round", "An operator's orders about a round", open, abandon)
}

func newRoundOrder(name, short, outcome string, order func(context.Context, *remote.Cluster, round.Number) error) *cobra.Command {
	var flags kitFlags
	var number uint64
	cmd := &cobra.Command{
		Use: name + " --kit KIT --round R", Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := flags.cluster()
			if err != nil {
				return err
			}
			if err := order(cmd.Context(), cluster, round.Number(number)); err != nil {
				return err
			}
			return printResult(cmd, map[string]any{"round": number, "state": outcome}, func(w io.Writer) {
				fmt.Fprintf(w, "round %d is %s\n", number, outcome)
			})
		},
	}
	flags.add(cmd, client.DefaultPatience)
	cmd.Flags().Uint64Var(&number, "round", 0, "the round")
	require(cmd, "round")
	return cmd
}
