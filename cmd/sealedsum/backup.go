package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/backup"
	"github.com/sealedsum/sealedsum/internal/remote"
	"github.com/sealedsum/sealedsum/internal/round"
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "backup --kit KIT --out DIR", Args: cobra.NoArgs,
		Short: "Copy the ledger, every manifest and the retained rounds into a folder",
		Long: "Copy the ledger, every manifest and the retained rounds into a folder, while rounds go on.\n" +
			"Run again on the same folder, it fetches only what is new. 'sealedsumd restore' reads it.\n" +
			"It holds exact sums, which no bank may see.",
	}
	out := cmd.Flags().String("out", "", "the folder")
	require(cmd, "out")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		index, err := backup.From(c).Backup(ctx, *out)
		if err != nil {
			return err
		}
		return printIndex(cmd, *out, index)
	})
}

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export --kit KIT [--from R] [--to R] --out DIR", Args: cobra.NoArgs,
		Short: "Copy a range of published rounds into a folder, for 'audit --export'",
		Long:  "Copy a range of published rounds into a folder, for 'sealedsum audit --export'.\nIt holds exact sums, which no bank may see.",
	}
	out := cmd.Flags().String("out", "", "the folder")
	first := cmd.Flags().Uint64("from", 1, "the first round")
	last := cmd.Flags().Uint64("to", 0, "the last round (default: the highest published)")
	require(cmd, "out")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		index, err := backup.From(c).Export(ctx, *out, round.Number(*first), round.Number(*last))
		if err != nil {
			return err
		}
		return printIndex(cmd, *out, index)
	})
}

func printIndex(cmd *cobra.Command, dir string, index *backup.Index) error {
	summary := *index
	summary.Ledger, summary.Log = nil, nil
	return printResult(cmd, summary, func(w io.Writer) {
		fmt.Fprintf(w, "%s has the manifests of rounds %d to %d, and the ciphertext of %d of them.\n", dir, index.First, index.Last, len(index.WithSums))
	})
}
