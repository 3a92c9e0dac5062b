package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func newModelRemoveCommand() *cobra.Command {
	cmd := forGood(&cobra.Command{
		Use: "remove --kit KIT NAME", Args: cobra.ExactArgs(1),
		Short: "As an operator, end an added model and delete its rounds, which frees its place",
		Long: "As an operator, end an added model and delete its rounds, which frees its place.\n\n" +
			"Its name can never be used again, since banks remember what it meant. Backups keep what they\n" +
			"have of it, for audits. To stop its rounds and keep them, use 'sealedsum settings --manual'.",
		Example: "  sealedsum model remove --kit olga cards",
	})
	return federationCommand(cmd, func(ctx context.Context, c *remote.Cluster, args []string) error {
		what := policy.Instruction{RemoveModel: args[0]}
		if err := preview(cmd, c, what, func(situation) []string { return lossOfModel(ctx, c, args[0]) }); err != nil {
			return err
		}
		if _, err := operate.Order(ctx, c, what); err != nil {
			return err
		}
		return printResult(cmd, map[string]any{"model": args[0], "removed": true}, func(w io.Writer) {
			fmt.Fprintf(w, "Model %s is removed.\n", args[0])
		})
	})
}

// lossOfModel does not fail, since a model that does not work is one to remove.
func lossOfModel(ctx context.Context, first *remote.Cluster, name string) []string {
	ctx, cancel := context.WithTimeout(ctx, timing.Handshake)
	defer cancel()
	var its situation
	c, err := first.ForModel(ctx, name)
	if err == nil {
		its, err = readSituation(ctx, c)
	}
	if err != nil {
		return []string{"LOST: whatever rounds it still has."}
	}
	return append(lossOf(its.ledger.Rounds), fmt.Sprintf("LOST: %d receipts of the round under way.", its.status.Receipts),
		"That name can never be used again.")
}
