// Command sealedsum is the tool of a federation's banks and operators: it
// submits updates, fetches aggregates, deals kits and runs local clusters.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/shared/version"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal lets the command clean up. A second one ends it at once.
	context.AfterFunc(ctx, stop)

	allowPrompts()
	root := newRootCommand()
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error { return checkRepeatedFlags(cmd, os.Args[1:]) }
	if err := root.ExecuteContext(ctx); err != nil {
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
	addSection(root, "For banks:", newJoinCommand(), newKitCommand(), newCheckCommand(), newDescribeCommand(), newSubmitCommand(), newFetchCommand(), newStatusCommand())
	addSection(root, "To set up a federation:", newPlanCommand(), newDealCommand(), newCertCommand(), newKeyCommand())
	addSection(root, "For operators:", newRoundCommand(), newModelCommand(), newSettingsCommand(), newTermsCommand(), newBankCommand(), newNodeCommand(), newRevokeCommand(), newPublishCommand(),
		newLogCommand(), newAuditCommand(), newExportCommand(), newBackupCommand())
	addSection(root, "To try, test and measure:", append(newLabCommands(), newDevCommand())...)
	return root
}

// addSection adds commands, which the help lists under a heading.
func addSection(root *cobra.Command, heading string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: heading, Title: heading})
	for _, cmd := range commands {
		cmd.GroupID = heading
	}
	root.AddCommand(commands...)
}
