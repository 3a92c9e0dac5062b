package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newApprovalsCommand() *cobra.Command {
	cmd := newGroup("approvals", "The orders that cannot be undone, and that take two operators",
		newApprovalsShowCommand(), newApprovalsWithdrawCommand(), newApprovalsRequireCommand())
	cmd.Long = cmd.Short + ".\n\n" +
		"The first operator's command only proposes such an order. It takes effect when another operator\n" +
		"gives the same command within seven days."
	return cmd
}

const approvedKey = "approved"

// markApproved has a command's JSON say that its order was carried out, if it ends well.
func markApproved(cmd *cobra.Command) { cmd.Annotations = map[string]string{approvedKey: "true"} }

// printProposed ends a command whose orders wait for a second operator. That is no failure.
func printProposed(w io.Writer, asJSON bool, proposed []*operate.Proposed) {
	if asJSON {
		printJSON(w, map[string]any{approvedKey: false, "proposed": proposed})
		return
	}
	for _, p := range proposed {
		fmt.Fprintf(w, "Proposed: %s.\n", p.What())
	}
	fmt.Fprintln(w, "That is NOT in effect yet. Another operator must give the same command.")
}

// goesOn reports whether a command's later steps are to be tried after one that has ended so. Those that only wait for
// a second operator do not hold the others up, so that the second can approve them all with one command.
func goesOn(err error) bool { return err == nil || operate.OnlyProposed(err) != nil }

type listedProposal struct {
	operate.Proposed
	Operator string    `json:"operator"`
	Lapses   time.Time `json:"lapses"`
}

func newApprovalsShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "show --kit KIT", Args: cobra.NoArgs,
		Short:   "Show whether two operators are needed, and what has been proposed",
		Example: "  sealedsum approvals show --kit olga",
	}
	return federationCommand(cmd, func(ctx context.Context, first *remote.Cluster, _ []string) error {
		isRequired, listed := true, []listedProposal{}
		err := inEveryModel(ctx, first, func(c *remote.Cluster) error {
			ledger, err := operate.Snapshot(ctx, c)
			if err != nil {
				return err
			}
			isRequired = isRequired && slices.Contains(ledger.Revoked, round.ActingAlone)
			for _, p := range ledger.Standing {
				if !p.HasLapsed(time.Now()) && !policy.SetOf(ledger.Revoked).Bars(p.Operator) {
					what := operate.Proposed{Model: c.Model(), Subject: p.Subject}
					listed = append(listed, listedProposal{what, p.Operator.Name, p.Time.Add(policy.ProposalLife)})
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]any{"required": isRequired, "proposed": listed}, func(w io.Writer) {
			if isRequired {
				fmt.Fprintln(w, "An order that cannot be undone takes two operators.")
			} else {
				fmt.Fprintln(w, "One operator can give an order that cannot be undone. See 'sealedsum approvals require'.")
			}
			for _, p := range listed {
				fmt.Fprintf(w, "%s has proposed to %s.\n", p.Operator, p.What())
			}
		})
	})
}

func newApprovalsWithdrawCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "withdraw --kit KIT", Args: cobra.NoArgs,
		Short:   "Take back all that you have proposed, in every model",
		Example: "  sealedsum approvals withdraw --kit olga",
	}
	return federationCommand(cmd, func(ctx context.Context, first *remote.Cluster, _ []string) error {
		err := inEveryModel(ctx, first, func(c *remote.Cluster) error {
			_, err := operate.Order(ctx, c, policy.Instruction{Withdraw: true})
			return err
		})
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]bool{"withdrawn": true}, func(w io.Writer) {
			fmt.Fprintln(w, "None of your proposals stands any more, other than of new terms.")
		})
	})
}

func newApprovalsRequireCommand() *cobra.Command {
	cmd := forGood(&cobra.Command{
		Use: "require --kit KIT", Args: cobra.NoArgs,
		Short: "From now on, need two operators for every order that cannot be undone",
		Long: "From now on, need two operators for every order that cannot be undone, in every model.\n\n" +
			"This order takes two operators itself, and is for good. A federation that is dealt with two\n" +
			"operators or more starts so.",
		Example: "  sealedsum approvals require --kit olga",
	})
	return federationCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		if err := preview(cmd, c, policy.Instruction{Revoke: new(round.ActingAlone)}); err != nil {
			return err
		}
		outcome, err := operate.Revoke(ctx, c, round.ActingAlone)
		if err != nil {
			return err
		}
		return printResult(cmd, outcome, func(w io.Writer) {
			fmt.Fprintln(w, "An order that cannot be undone now takes two operators.")
		})
	})
}

// proposeAbandoning is for the rounds that a revocation will strand, while that waits for a second operator.
func proposeAbandoning(ctx context.Context, first *remote.Cluster, rounds map[string]round.Number, err error) error {
	if operate.OnlyProposed(err) == nil || len(rounds) == 0 {
		return err
	}
	return errors.Join(err, inEveryModel(ctx, first, func(c *remote.Cluster) error {
		n := rounds[cmp.Or(c.Model(), policy.FirstModel)]
		if n == 0 {
			return nil
		}
		return operate.Propose(ctx, c, policy.Instruction{Abandon: &policy.Abandonment{Round: n}})
	}))
}
