// Command sealedsum is the tool of a federation's banks and operators: it
// submits updates, fetches aggregates, deals kits and runs local clusters.
package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/cmd/internal/decimal"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal lets the command clean up. A second one ends it at once.
	context.AfterFunc(ctx, stop)

	allowPrompts()
	root := newRootCommand()
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		return cmp.Or(checkRepeatedFlags(cmd, os.Args[1:]), checkLocalPaths(cmd))
	}
	if err := root.ExecuteContext(ctx); err != nil && !errors.Is(err, errDryRun) {
		printFailure(os.Stdout, os.Stderr, hasJSONFlag(os.Args[1:]), err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sealedsum",
		Short:         "Average banks' model updates without any server seeing one",
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print one JSON object on standard output")
	root.SetFlagErrorFunc(usageError)
	root.AddCommand(
		newJoinCommand(), newKitCommand(), newCheckCommand(), newDescribeCommand(), newSubmitCommand(),
		newFetchCommand(), newBaseCommand(),
		newStatusCommand(), newPlanCommand(), newDealCommand(), newCertCommand(), newKeyCommand(),
		newRoundCommand(), newModelCommand(), newSettingsCommand(), newTermsCommand(), newBankCommand(),
		newNodeCommand(), newRevokeCommand(), newPublishCommand(), newLogCommand(), newAuditCommand(),
		newExportCommand(), newBackupCommand(), newUnpackCommand(),
		newDevCommand(), newStateCipherCommand(), newMigrateCommand(),
		newRecoverCommand(), newRestoreCommand(),
	)
	root.AddCommand(newLabCommands()...)
	addHelp(root)
	return decimal.Flags(root)
}
