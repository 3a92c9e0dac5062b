package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/node/daemon"
)

func newMigrateCommand(kitDir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use: "migrate --out DIR", Args: cobra.NoArgs,
		Short: "Add this stopped node's data folder of format 1 to a backup, for 'sealedsum migrate backup'",
		Long: "Add this stopped node's data folder of format 1 to a backup, for 'sealedsum migrate backup'.\n" +
			"Run it on every node, with the same DIR, which can travel from one to the next. It changes only DIR.",
		Example: "  sealedsumd migrate --kit /etc/sealedsum --out /backups/federation",
	}
	out := cmd.Flags().String("out", "", "the `folder` of the backup")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	// --give-up-receipts migrates in the middle of a round. It is off because banks were told that those updates are
	// saved. Give it if the old programs cannot finish the round. See journal/migration.md.
	givesUp := cmd.Flags().Bool("give-up-receipts", false, "go on although the open rounds' receipts are lost")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		p, err := daemon.Salvage(*kitDir, *out, *givesUp)
		switch {
		case err != nil:
		case p.Lacking != nil:
			fmt.Fprintf(cmd.OutOrStdout(), "Added. The backup still lacks %s. If no other node has that, "+
				"start the old programs, and make the backup with those.\n", strings.Join(p.Lacking, ", and "))
		default:
			fmt.Fprintf(cmd.OutOrStdout(), "%s is a whole backup of format 1. Add any node that is left, since it may have "+
				"more.\nNot carried over: %d receipts of rounds that had not published. Those banks send new updates.\n",
				*out, p.Receipts)
		}
		return err
	}
	return cmd
}
