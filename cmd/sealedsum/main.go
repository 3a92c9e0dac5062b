// Command sealedsum is the tool of a federation's banks and operators: it
// submits updates, fetches aggregates, deals kits and runs local clusters.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// version is set by the build.
var version = "development"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal lets the command clean up. A second one ends it at once.
	context.AfterFunc(ctx, stop)

	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		printFailure(os.Stdout, os.Stderr, asksForJSON(os.Args[1:]), err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sealedsum",
		Short:         "Average banks' model updates without any server seeing one",
		Version:       version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print one JSON object on standard output")
	root.SetFlagErrorFunc(usageError)
	root.AddCommand(
		newBenchCommand(),
		newCertCommand(),
		newDealCommand(),
		newDevCommand(),
		newPlanCommand(),
		newFloorCommand(),
		newDescribeCommand(),
		newSubmitCommand(),
		newFetchCommand(),
		newStatusCommand(),
		newAuditCommand(),
		newCampaignCommand(),
		newRoundCommand(),
		newBankCommand(),
		newRevokeCommand(),
		newSettingsCommand(),
		newKeyCommand(),
		newNodeCommand(),
		newLogCommand(),
		newBackupCommand(),
		newExportCommand(),
	)
	return root
}
