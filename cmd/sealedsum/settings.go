package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

func newSettingsCommand() *cobra.Command {
	cmd := forGood(&cobra.Command{
		Use: "settings --kit KIT [--quorum N] [--cadence D] ...", Args: cobra.NoArgs,
		Short: "Show the rules of the next round, or change them",
		Example: "  sealedsum settings --kit olga\n" +
			"  sealedsum settings --kit olga --quorum 240 --deadline 150s --cadence 10m",
	})
	flags := cmd.Flags()
	quorum := flags.Int("quorum", 0, "banks needed to publish; at least what the banks agreed to")
	deadline := flags.Duration("deadline", 0, "from a round's opening to its planned close")
	// --cadence and --manual are off by default. See the settings of those names in
	// internal/admin/dealer/clusterfile.go.
	cadence := flags.Duration("cadence", 0, "from one opening to the next; 0 is as soon as the last publishes")
	manual := flags.Bool("manual", false, "an operator opens each round; --manual=false ends that")
	retain := flags.Int("retain-rounds", 0, "published aggregates to keep; a round that has opened keeps a higher count")
	// --expire-now frees the disks and the ledger at once. It is off because that cannot be undone.
	// Use it when they are full, after a backup. See journal/operators-slips.md.
	expireNow := flags.Bool("expire-now", false, "with --retain-rounds, delete the older aggregates at once, for good")
	groupBanks := flags.Int("group-banks", 0, "the least number of banks in a group, if a round has several")
	lowBits := flags.Int("low-bits", 0,
		"bits of each value that a bank with the last average downloads; 0 is the default, and 64 is all")
	replaceAfter := flags.Duration("replace-after", 0, "how long a node may be silent before its shards move")
	addMinorityFlag(cmd)
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		a := policy.Amendment{
			Quorum: valueIfSet(cmd, "quorum", quorum), Deadline: valueIfSet(cmd, "deadline", deadline),
			Cadence: valueIfSet(cmd, "cadence", cadence),
			Manual:  valueIfSet(cmd, "manual", manual), RetainRounds: valueIfSet(cmd, "retain-rounds", retain),
			GroupBanks:   valueIfSet(cmd, "group-banks", groupBanks),
			ReplaceAfter: valueIfSet(cmd, "replace-after", replaceAfter), LowBits: valueIfSet(cmd, "low-bits", lowBits),
			ExpireNow: *expireNow,
		}
		if a.ExpireNow && a.RetainRounds == nil {
			return usageError(cmd, errors.New("--expire-now deletes for good, so give --retain-rounds too"))
		}
		if a == (policy.Amendment{}) {
			return showSettings(cmd, c)
		}
		if a.Quorum != nil {
			if err := checkNewQuorum(cmd, c, *a.Quorum, false); err != nil {
				return err
			}
		}
		var err error
		if a.ExpireNow {
			err = preview(cmd, c, policy.Instruction{Amend: &a}, ofExpiring(*retain))
		} else if isDryRun(cmd) { // Any other setting can be changed back, so it needs no question.
			err = preview(cmd, c, policy.Instruction{Amend: &a})
		}
		if err != nil {
			return err
		}
		markApproved(cmd)
		outcome, err := operate.Amend(ctx, c, a)
		if err != nil {
			return err
		}
		warn(cmd, outcome)
		return printResult(cmd, outcome, func(w io.Writer) {
			fmt.Fprintf(w, "The new settings apply from round %d.\n", outcome.NextRound)
			if a.ExpireNow {
				fmt.Fprintf(w, "All but the newest %d of the published rounds are being deleted.\n", *retain)
				fmt.Fprintln(w, "A model of differences keeps those that its snapshot needs, until banks have renewed that.")
			} else if a.RetainRounds != nil {
				fmt.Fprintln(w, "Earlier rounds are retained for as long as they would have been, or longer.")
			}
		})
	})
}

// valueIfSet returns a flag's value, or nil if the flag was left out.
func valueIfSet[T any](cmd *cobra.Command, flag string, value *T) *T {
	if !cmd.Flags().Changed(flag) {
		return nil
	}
	return value
}

func showSettings(cmd *cobra.Command, c *remote.Cluster) error {
	ledger, err := operate.Snapshot(cmd.Context(), c)
	if err != nil {
		return err
	}
	s := ledger.Settings
	return printResult(cmd, s, func(w io.Writer) {
		fmt.Fprintf(w, "key            %s\nquorum         %d\ndeadline       %s\ncadence        %s\n",
			s.Key.ID, s.Quorum, s.Deadline, s.Cadence)
		fmt.Fprintf(w, "manual         %t\nretain-rounds  %d\nreplace-after  %s\ngroup-banks    %d\n",
			s.Manual, s.RetainRounds, s.ReplaceAfter, s.GroupBanks)
		if lowBits := s.Key.Residue.LowBitsFor(s.LowBits); lowBits > 0 {
			fmt.Fprintf(w, "low-bits       %d of %d\n", lowBits, s.Key.Residue.BodyBits)
		} else {
			fmt.Fprintln(w, "low-bits       all")
		}
	})
}
