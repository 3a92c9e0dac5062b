package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/migrate"
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "backup OLD --kit KIT --out DIR", Args: cobra.ExactArgs(1),
		Short: "Check a backup of format 1, and sign it again in today's format",
		Long: "Check a backup of format 1, and sign it again in today's format. It calls no node, and changes only DIR.\n" +
			"Run it with the kits of two nodes, and then of each operator that it names. The two folders can travel\n" +
			"from one to the next, so no private key has to. The last run writes the backup for 'sealedsum restore'.\n" +
			"If the federation has ever been restored, begin with the authority's folder.",
		Example: "  sealedsum-migrate backup /backups/federation --kit node-1 --out /backups/converted",
	}
	kitDir := cmd.Flags().String("kit", "", "a node's or an operator's kit, or the authority's folder")
	without := cmd.Flags().StringSlice("without-model", nil, "leave out these added `models`, whose keys cannot be kept")
	out := cmd.Flags().String("out", "", "the folder of the new backup")
	require(cmd, "kit", "out")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		progress, err := migrate.Backup(args[0], *out, *kitDir, *without...)
		if err != nil {
			return err
		}
		return printResult(cmd, progress, func(w io.Writer) {
			if len(progress.Awaited) > 0 {
				fmt.Fprintf(w, "Signed. Next, run this with the kit of %s.\n", strings.Join(progress.Awaited, ", and of "))
				return
			}
			fmt.Fprintf(w, "%s is a backup of today's format. Give every member %s, and no other file of it, "+
				"for 'sealedsum-migrate kit'.\nThen restore it with a first round above %d. "+
				"Updates in a round that had not published are not carried over: "+
				"banks train on, and send new ones.\n",
				*out, filepath.Join(*out, migrate.HistoryFile), progress.Newest)
			if progress.WithoutConsents {
				fmt.Fprintf(w, "Banks' signatures of their updates in old rounds could not be carried over. "+
					"Keep %s, and the old program, to audit those rounds.\n", args[0])
			}
		})
	}
	return cmd
}

func newKitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "kit FILE --kit KIT", Args: cobra.ExactArgs(1),
		Short: "Convert a kit of format 2, with a bank's state, or the authority's folder",
		Long: "Convert a kit of format 2, with a bank's state, or the authority's folder. Stop its programs first.\n" +
			"FILE is the " + migrate.HistoryFile + " that 'sealedsum-migrate backup' wrote. Each file that changes is " +
			"kept in\nthe folder " + migrate.OriginalsDir + ". It is safe to run this again.",
		Example: "  sealedsum-migrate kit migration.json --kit alder",
	}
	kitDir := cmd.Flags().String("kit", "", "the kit, or the authority's folder")
	stateDir := cmd.Flags().String("state-dir", "", "a bank's state folder, if it is not in the kit")
	require(cmd, "kit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := migrate.Kit(*kitDir, *stateDir, args[0]); err != nil {
			return err
		}
		return printResult(cmd, map[string]string{"converted": *kitDir}, func(w io.Writer) {
			fmt.Fprintf(w, "%s is in today's format.\n", *kitDir)
		})
	}
	return cmd
}
