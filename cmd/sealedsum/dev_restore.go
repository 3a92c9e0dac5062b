//go:build unix

package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/devrestore"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newDevRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "restore --dir DIR --first-round N BACKUP [NODE...]", Args: cobra.MinimumNArgs(1),
		Short: "Have stopped nodes with empty data folders carry on from a backup (default: all)",
		Long: "Have stopped nodes with empty data folders carry on from a backup at their next start, to try how\n" +
			"your programs take lost rounds. Then run 'sealedsum dev start' and 'sealedsum round resume'.\n" +
			"A real cluster is restored with 'sealedsum restore'.",
		Example: "  sealedsum dev restore --dir trial --first-round 100 backup",
	}
	first := cmd.Flags().Uint64("first-round", 0, "the next round: above any that the lost cluster ever opened")
	require(cmd, "first-round")
	return newDevClusterCommand(cmd, func(_ context.Context, cluster *devcluster.Cluster, args []string) error {
		return devrestore.Restore(cluster, args[0], round.Number(*first), args[1:]...)
	})
}
