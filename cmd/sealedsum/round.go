package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newRoundCommand() *cobra.Command {
	return newGroup("round", "An operator's orders about a round",
		newRoundOpenCommand(), newRoundAbandonCommand(), newRoundRevertCommand(), newRoundPinCommand(),
		newRoundResumeCommand())
}

func newRoundOpenCommand() *cobra.Command {
	cmd := forGood(&cobra.Command{
		Use: "open --kit KIT --round R", Args: cobra.NoArgs,
		Short:   "Open the next round now",
		Example: "  sealedsum round open --kit olga --round 8",
	})
	number := cmd.Flags().Uint64("round", 0, "the round")
	require(cmd, "round")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		if err := preview(cmd, c, policy.Instruction{Open: round.Number(*number)}); err != nil {
			return err
		}
		if err := operate.OpenRound(ctx, c, round.Number(*number)); err != nil {
			return err
		}
		// The order does nothing if the round has opened before, however long ago.
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		if status.OpenRound != round.Number(*number) {
			return printRoundState(cmd, *number, "past")
		}
		return printRoundState(cmd, *number, "open")
	})
}

func newRoundAbandonCommand() *cobra.Command {
	cmd := forGood(&cobra.Command{
		Use: "abandon --kit KIT --round R --reason TEXT", Args: cobra.NoArgs,
		Short:   "Give up a round that cannot publish; its number is never used again",
		Example: "  sealedsum round abandon --kit olga --round 7 --reason 'too few banks came'",
	})
	number := cmd.Flags().Uint64("round", 0, "the round")
	reason := cmd.Flags().String("reason", "", "why, for the banks and the log")
	require(cmd, "round", "reason")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		what := policy.Instruction{Abandon: &policy.Abandonment{Round: round.Number(*number), Reason: *reason}}
		if err := preview(cmd, c, what, ofAbandoning); err != nil {
			return err
		}
		if _, err := operate.Order(ctx, c, what); err != nil {
			return err
		}
		return printRoundState(cmd, *number, "abandoned")
	})
}

func printRoundState(cmd *cobra.Command, number uint64, state string) error {
	return printResult(cmd, map[string]any{"round": number, "state": state}, func(w io.Writer) {
		fmt.Fprintf(w, "round %d is %s\n", number, state)
	})
}
