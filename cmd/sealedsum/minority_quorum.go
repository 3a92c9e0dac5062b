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

// checkNewQuorum never refuses to keep or raise a quorum, and leaves one below the terms for the nodes to refuse.
func checkNewQuorum(cmd *cobra.Command, c *remote.Cluster, quorum int) error {
	ledger, err := operate.Snapshot(cmd.Context(), c)
	if err != nil || quorum >= ledger.Settings.Quorum || quorum < ledger.Terms.Quorum {
		return err
	}
	active := slices.DeleteFunc(ledger.Members, func(m policy.Member) bool { return m.Cap == 0 })
	return checkMajority(cmd, quorum, len(active), trialAuthority(cmd.Flag("kit").Value.String()) != "")
}
