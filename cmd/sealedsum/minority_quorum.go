package main

// If any two quorums share a bank, that bank notices when a cluster whose disks have all gone back offers a published
// round again. With half of the banks or fewer, the others could publish it a second time.

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// addMinorityFlag adds a switch that lets rounds publish with most banks away. It is off because a round can then
// publish twice after old disks. Give it if few of the banks take part in each round. See journal/majority-quorum.md.
func addMinorityFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("allow-minority-quorum", false, "accept a quorum of half of the banks or fewer")
}

// checkMajority only warns in a trial.
func checkMajority(cmd *cobra.Command, quorum, banks int, isTrial bool) error {
	if isAllowed, _ := cmd.Flags().GetBool("allow-minority-quorum"); isAllowed || 2*quorum > banks {
		return nil
	}
	err := refusal.New(refusal.BadRequest, "a quorum of %d is not more than half of the %d banks, so if most nodes got "+
		"old disks, the other banks could publish a round a second time. Make it at least %d, or accept that with "+
		"--allow-minority-quorum", quorum, banks, banks/2+1)
	if isTrial {
		cmd.PrintErrf("Warning: outside a trial this is refused, since %s.\n", refusal.From(err).Message)
		return nil
	}
	return err
}

// checkQuorum takes a federation for a trial if the dealer makes the private keys of all its banks.
func (f dealFlags) checkQuorum(cmd *cobra.Command, spec dealer.Spec) error {
	hasAsked := func(a dealer.Applicant) bool { return a.Role == identity.Bank && a.Fingerprint != "" }
	return checkMajority(cmd, spec.Federation.Quorum, len(spec.Banks), !slices.ContainsFunc(spec.Applicants, hasAsked))
}

// checkNewQuorum is for an order that sets the quorum. It never refuses to keep or raise one, and leaves one below the
// terms for the nodes to refuse, unless it comes with new terms.
func checkNewQuorum(cmd *cobra.Command, c *remote.Cluster, quorum int, hasNewTerms bool) error {
	ledger, err := operate.Snapshot(cmd.Context(), c)
	if err != nil || quorum >= ledger.Settings.Quorum || quorum < ledger.Terms.Quorum && !hasNewTerms {
		return err
	}
	return checkMajority(cmd, quorum, len(rosterOf(ledger)), isInTrial(cmd))
}

// checkOneMoreBank refuses the enrolment that turns a quorum of most banks into one of half. A federation that has
// accepted a smaller quorum already may go on enrolling.
func checkOneMoreBank(cmd *cobra.Command, ledger *policy.Snapshot, bank round.Bank) error {
	isActive := func(m policy.Member) bool { return m.Bank == bank && m.Cap > 0 }
	quorum, banks := ledger.Settings.Quorum, len(rosterOf(ledger))
	if 2*quorum <= banks || slices.ContainsFunc(ledger.Members, isActive) {
		return nil
	}
	return checkMajority(cmd, quorum, banks+1, isInTrial(cmd))
}

func isInTrial(cmd *cobra.Command) bool { return trialAuthority(cmd.Flag("kit").Value.String()) != "" }
