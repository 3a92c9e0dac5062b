package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/archive"
	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export --kit KIT [--from R] [--to R] --out DIR", Args: cobra.NoArgs,
		Short: "Copy a range of published rounds into a folder, for 'audit --export'",
		Long: "Copy a range of published rounds into a folder, for 'sealedsum audit --export'.\nIt " +
			"holds exact sums and each upload's fingerprint, which no bank may see.",
		Example: "  sealedsum export --kit olga --from 100 --to 200 --out rounds",
	}
	out := cmd.Flags().String("out", "", "the folder")
	first := cmd.Flags().Uint64("from", 1, "the first round")
	last := cmd.Flags().Uint64("to", 0, "the last round (default: the highest published)")
	require(cmd, "out")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		a, err := archive.Open(ctx, *out)
		if err != nil {
			return err
		} else if !a.IsEmpty() {
			return fmt.Errorf("%s holds an encrypted backup, which an export would spoil: choose another folder", *out)
		}
		index, err := backup.From(c).Export(ctx, *out, round.Number(*first), round.Number(*last))
		if err != nil {
			return err
		}
		return printIndex(cmd, *out, index)
	})
}
