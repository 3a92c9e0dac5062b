package main

import (
	"github.com/spf13/cobra"
)

func newDeclineCommand() *cobra.Command {
	var flags bankFlags
	var number uint64
	cmd := &cobra.Command{
		Use:   "decline --kit KIT --round R",
		Short: "As a bank, say that you will not train from a round's result",
		Long: "As a bank, say that you will not train from a round's result.\n\n" +
			"Operators see how many banks have declined a round, and can then revert the model. No reason is sent,\n" +
			"and the bank may still train from that round later.",
		Example: "  sealedsum decline --kit alder --round 6",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			bank, err := flags.bank(cmd.Context(), "")
			if err != nil {
				return err
			}
			if err := bank.Decline(cmd.Context(), number); err != nil {
				return err
			}
			return printRoundState(cmd, number, "declined")
		},
	}
	flags.add(cmd)
	cmd.Flags().Uint64Var(&number, "round", 0, "the round")
	require(cmd, "round")
	return cmd
}
