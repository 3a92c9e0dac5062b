// Command sealedsum is the tool of a federation's banks and operators: it
// submits updates, fetches aggregates, deals kits and runs local clusters.
package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/cmd/internal/decimal"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal lets the command clean up. A second one ends it at once.
	context.AfterFunc(ctx, stop)

	allowPrompts()
	if !execute(ctx, newRootCommand(), os.Args[1:], os.Stdout) {
		os.Exit(1)
	}
}

// execute runs one command line, and prints any failure.
func execute(ctx context.Context, root *cobra.Command, args []string, stdout io.Writer) (ok bool) {
	root.SetArgs(args)
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		return cmp.Or(checkRepeatedFlags(cmd, args), checkLocalPaths(cmd))
	}
	err := root.ExecuteContext(ctx)
	if proposed := operate.OnlyProposed(err); proposed != nil {
		printProposed(stdout, hasJSONFlag(args), proposed)
	} else if err != nil && !errors.Is(err, errDryRun) {
		printFailure(stdout, root.ErrOrStderr(), hasJSONFlag(args), err)
		return false
	}
	return true
}

func newBareRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "sealedsum",
		Short:         "Average banks' model updates without any server seeing one",
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print one JSON object on standard output")
	root.SetFlagErrorFunc(usageError)
	return root
}

// newBankCommands returns those that the resident process runs too. They use only the command's own streams.
func newBankCommands() []*cobra.Command {
	return []*cobra.Command{
		newDescribeCommand(), newSubmitCommand(), newFetchCommand(), newBaseCommand(), newStatusCommand(),
		newDeclineCommand(), newLineageCommand(), newStateCipherCommand(),
	}
}

func newRootCommand() *cobra.Command {
	root := newBareRoot()
	root.AddCommand(newBankCommands()...)
	root.AddCommand(newResidentCommands()...)
	root.AddCommand(
		newJoinCommand(), newKitCommand(), newCheckCommand(), newPlanCommand(), newDealCommand(), newCertCommand(), newKeyCommand(),
		newRoundCommand(), newModelCommand(), newSettingsCommand(), newTermsCommand(), newBankCommand(),
		newNodeCommand(), newRevokeCommand(), newApprovalsCommand(),
		newPublishCommand(), newLogCommand(), newAuditCommand(),
		newExportCommand(), newBackupCommand(), newUnpackCommand(),
		newDevCommand(), newMigrateCommand(),
		newRecoverCommand(), newRestoreCommand(),
	)
	root.AddCommand(newLabCommands()...)
	addHelp(root)
	return decimal.Flags(root)
}
