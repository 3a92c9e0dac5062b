package main

import (
	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/cmd/internal/handover"
)

func newMigrateCommand() *cobra.Command {
	return handover.To("sealedsum-migrate", "data", &cobra.Command{
		Use: "migrate", Short: "Add this stopped node's data folder of format 1 to a backup",
	})
}
