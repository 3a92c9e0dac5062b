//go:build unix

package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/node/salvage"
)

func dataCommands() []*cobra.Command {
	cmd := &cobra.Command{
		Use: "data --kit KIT --out DIR", Args: cobra.NoArgs,
		Short: "Add a stopped node's data folder of format 1 to a backup, for 'sealedsum-migrate backup'",
		Long: "Add a stopped node's data folder of format 1 to a backup, for 'sealedsum-migrate backup'.\n" +
			"Run it on every node, with the same DIR, which can travel from one to the next. It changes only DIR.",
		Example: "  sealedsum-migrate data --kit /etc/sealedsum --out /backups/federation",
	}
	out := cmd.Flags().String("out", "", "the `folder` of the backup")
	kitDir := cmd.Flags().String("kit", "", "the node's kit")
	require(cmd, "kit", "out")
	// --give-up-receipts migrates in the middle of a round. It is off because banks were told that those updates are
	// saved. Give it if the old programs cannot finish the round. See journal/migration.md.
	givesUp := cmd.Flags().Bool("give-up-receipts", false, "go on although the open rounds' receipts are lost")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		p, err := salvage.AddNode(*kitDir, *out, *givesUp)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]any{"lacking": p.Lacking, "receipts": p.Receipts}, func(w io.Writer) {
			if p.Lacking != nil {
				fmt.Fprintf(w, "Added. The backup still lacks %s. If no other node has that, "+
					"start the old programs, and make the backup with those.\n", strings.Join(p.Lacking, ", and "))
				return
			}
			fmt.Fprintf(w, "%s is a whole backup of format 1. Add any node that is left, since it may have "+
				"more.\nNot carried over: %d receipts of rounds that had not published. Those banks send new updates.\n",
				*out, p.Receipts)
		})
	}
	return []*cobra.Command{cmd}
}
