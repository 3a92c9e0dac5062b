package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newRoundRevertCommand() *cobra.Command {
	cmd := forGood(&cobra.Command{
		Use: "revert --kit KIT --to R [--discard N]", Args: cobra.NoArgs,
		Short: "Have all banks train from an earlier round's result",
		Long: "Have all banks train from an earlier round's result.\n\n" +
			"The round under way is abandoned, and the next one takes only updates that were trained from round R.\n" +
			"The rounds after R stay published, and can still be fetched by their numbers.",
		Example: "  sealedsum round revert --kit olga --to 5",
	})
	to := cmd.Flags().Uint64("to", 0, "the last good `round`")
	bad := cmd.Flags().Uint64("discard", 0, "a bad `round` since the last revert; needed if that was to round R too")
	require(cmd, "to")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		workOut := func() (policy.Instruction, error) {
			if err := operate.CheckIsNoRepeat(ctx, c, round.Number(*to), round.Number(*bad)); err != nil {
				return policy.Instruction{}, err
			}
			return operate.Reversion(ctx, c, round.Number(*to))
		}
		what, err := workOut()
		if err != nil {
			return err
		}
		if err := preview(cmd, c, what, ofReverting(what.Revert)); err != nil {
			return err
		}
		outcome, err := operate.OrderAfresh(ctx, c, workOut) // Another operator may revert while this one is asked.
		if err != nil {
			return err
		}
		warn(cmd, outcome)
		result := struct {
			*api.Outcome
			BaseRound round.Number `json:"base_round"`
		}{outcome, what.Revert}
		return printResult(cmd, result, func(w io.Writer) {
			fmt.Fprintf(w, "Banks now train from the result of round %d.\n", what.Revert)
		})
	})
}

func ofReverting(to round.Number) consequence {
	return func(now situation) (effects []string) {
		latest := now.ledger.Head.Latest
		if to == now.ledger.Reverts.BaseAfter(latest) && latest >= now.ledger.Head.RestoredAt {
			return nil
		}
		if to < latest {
			effects = append(effects, fmt.Sprintf(
				"DISCARDED: the training of rounds %d to %d. Another revert can bring back only that.", to+1, latest))
		}
		if now.status.NewestRound > latest && now.status.Phase != "" {
			effects = append(effects, fmt.Sprintf("LOST: round %d, with the receipts of %d banks.",
				now.status.NewestRound, now.status.Receipts))
		}
		return append(effects, "Banks then get a second average from one base. If a bank is in only one of the two, "+
			"the others can work out much of its step.")
	}
}

func newRoundPinCommand() *cobra.Command {
	cmd := withDryRun(&cobra.Command{
		Use: "pin --kit KIT --round R [--undo]", Args: cobra.NoArgs,
		Short:   "Keep a good round from expiring, so that the model can be reverted to it",
		Example: "  sealedsum round pin --kit olga --round 5",
	})
	number := cmd.Flags().Uint64("round", 0, "the round")
	undo := cmd.Flags().Bool("undo", false, "let the round expire again, at once if it is past its retention")
	require(cmd, "round")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) (err error) {
		n := round.Number(*number)
		what, state := policy.Instruction{Unpin: n}, "unpinned"
		if !*undo || n == 0 {
			what, err = operate.Pinning(ctx, c, n)
			state = "pinned"
		}
		if err != nil {
			return err
		}
		if err := preview(cmd, c, what); err != nil {
			return err
		}
		if _, err := operate.Order(ctx, c, what); err != nil {
			return err
		}
		return printRoundState(cmd, *number, state)
	})
}
