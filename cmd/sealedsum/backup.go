package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "backup --kit KIT --out DIR", Args: cobra.NoArgs,
		Short: "Copy the ledger, every manifest and the retained rounds into a folder",
		Long: "Copy the ledger, every manifest and the retained rounds into a folder, while rounds go on.\n" +
			"Run again on the same folder, it fetches only what is new. 'sealedsumd restore' reads it.\n" +
			"It holds exact sums and each upload's fingerprint, which no bank may see.",
		Example: "  sealedsum backup --kit olga --out /backups/federation",
	}
	out := cmd.Flags().String("out", "", "the folder")
	require(cmd, "out")
	// --new begins a backup where one should have been. It is off because a disk that is not mounted looks the same.
	// Use it after deleting a backup on purpose, or with a read-only kit. See journal/operators-slips.md.
	isNew := cmd.Flags().Bool("new", false, "begin a new backup, even if the folder has had one that is gone")
	return federationCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		kit := kitFlags{dir: cmd.Flag("kit").Value.String(), stateDir: cmd.Flag("state-dir").Value.String()}
		places := backup.PlacesIn(kit.stateFolder())
		if !*isNew {
			if err := places.Check(ctx, c, *out); err != nil {
				return err
			}
		}
		index, err := backup.From(c).Backup(ctx, *out)
		if err != nil {
			return err
		}
		if err := places.Keep(ctx, c, *out); err != nil {
			return fmt.Errorf("the backup in %s is complete, but the nodes have not noted it: %w", *out, err)
		}
		return printIndex(cmd, *out, index)
	})
}

func printIndex(cmd *cobra.Command, dir string, index *backup.Index) error {
	for _, warning := range index.Warnings {
		cmd.PrintErrln("Warning:", warning)
	}
	summary := *index
	summary.Ledger, summary.Orders, summary.FirstModelOrders = nil, nil, nil
	return printResult(cmd, summary, func(w io.Writer) {
		fmt.Fprintf(w, "%s has the manifests of rounds %d to %d, and the ciphertext of %d of them.\n",
			dir, index.First, index.Last, len(index.WithSums))
	})
}
