package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func newRevokeCommand() *cobra.Command {
	cmd := forGood(&cobra.Command{
		Use:   "revoke --kit KIT (--bank NAME | --operator NAME | --node NAME | --serial HEX)",
		Short: "Refuse a certificate, or all those of one owner, at once and for good",
		Long: "Refuse a certificate, or all those of one owner, at once and for good.\n\n" +
			"Use --serial for a private key that has leaked: it bars every certificate of that key, and the\n" +
			"owner goes on with 'sealedsum join request'. The serial number of a retired authority\n" +
			"revokes all that it certified.\n" +
			"A name that is revoked can never be used again.",
		Example: "  sealedsum revoke --kit olga --bank birch\n" +
			"  sealedsum revoke --kit olga --serial 5f3a9c",
		Args: cobra.NoArgs,
	})
	var r round.Revocation
	kinds := []string{
		string(identity.Bank), string(identity.Operator), string(identity.Node), string(identity.Holder),
		string(identity.Reader), "serial",
	}
	roles := kinds[:len(kinds)-1]
	for _, role := range roles {
		cmd.Flags().StringVar(&r.Name, role, "", "every certificate of the "+role+" with this `name`")
	}
	cmd.Flags().StringVar(&r.Serial, "serial", "", "the certificate with this serial `number`, as 'cert show' prints it")
	cmd.MarkFlagsOneRequired(kinds...)
	cmd.MarkFlagsMutuallyExclusive(kinds...)
	wait := cmd.Flags().Duration("wait", 30*time.Second, "how long to wait for every node to confirm")
	addAbandonFlag(cmd)
	return federationCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		for _, role := range roles {
			if cmd.Flags().Changed(role) {
				r.Role = role
			}
		}
		doubt := func(situation) []string { return slices.Collect(strings.Lines(doubtName(ctx, c, r))) }
		inModels := func(now situation) []string {
			return append(ofRevokingInModels(cmd, c, r, now), ofRoundsThatNeed(cmd, c, r)...)
		}
		what := policy.Instruction{Revoke: new(r.Canonical())}
		if err := preview(cmd, c, what, ofRevoking(r), doubt, inModels); err != nil {
			return err
		}
		atStake, err := weighRevocation(cmd, c, r)
		if err != nil {
			return err
		}
		needy := atStake.needy
		outcome, err := atStake.revoke(ctx, c, r)
		if err != nil {
			return proposeAbandoning(ctx, c, needy, err)
		}
		if r.Role == string(identity.Bank) { // The kit learns of other revocations from any one node.
			if err := noteSeen(ctx, stateFolderOf(cmd), c, timing.Transfer); err != nil {
				cmd.PrintErrln("Warning: your kit cannot note this, and will not repeat it after a restore:", err)
			}
		}
		outcome.Warning = strings.TrimSpace(doubtName(ctx, c, r) + " " + outcome.Warning)
		warn(cmd, outcome)
		unconfirmed, err := operate.Spread(ctx, c, outcome.Revision, *wait)
		if err != nil {
			return err
		}
		abandoned := map[string]round.Number{}
		if r.Role == string(identity.Bank) || r.Serial != "" {
			abandoned = abandonAfterRevocation(ctx, cmd, c)
		}
		if err := abandonNeedy(ctx, c, r, needy, abandoned); err != nil {
			return fmt.Errorf("%s is revoked, but %w", r, err)
		}
		return printRevocation(cmd, r, outcome, unconfirmed, needy, abandoned)
	})
}

// doubtName returns a warning if an operator's or a key holder's name may be misspelt. The roster lacks those.
func doubtName(ctx context.Context, c *remote.Cluster, r round.Revocation) string {
	if !identity.Role(r.Role).SeesAll() && r.Role != string(identity.Holder) {
		return ""
	}
	if r.Role == string(identity.Holder) {
		if ledger, err := operate.Snapshot(ctx, c); err == nil && hasSeat(r, ledger) {
			return ""
		}
	}
	known, _ := operate.Certificates(ctx, c) // Without the list, the name is in doubt too.
	if slices.ContainsFunc(known, func(k api.Certificate) bool { return k.Role == r.Role && k.Name == r.Name }) {
		return ""
	}
	return fmt.Sprintf("The cluster has no record of a call from %s %q, or of a letter to it: check its spelling.",
		r.Role, r.Name)
}

// abandonAfterRevocation is for a key that was replaced just before. The revocation stands whatever happens here.
func abandonAfterRevocation(ctx context.Context, cmd *cobra.Command, c *remote.Cluster) map[string]round.Number {
	ctx, cancel := context.WithTimeout(ctx, timing.Transfer)
	defer cancel()
	abandoned, err := abandonStranded(ctx, c, mayAbandon(cmd))
	writeAbandoned(cmd.ErrOrStderr(), abandoned)
	if err != nil {
		cmd.PrintErrln("Warning:", err)
	}
	return abandoned
}

func printRevocation(
	cmd *cobra.Command, r round.Revocation, o *api.Outcome, unconfirmed []round.NodeName,
	needy, abandoned map[string]round.Number,
) error {
	result := struct {
		*api.Outcome
		Unconfirmed []round.NodeName        `json:"unconfirmed"`
		Abandoned   map[string]round.Number `json:"abandoned,omitempty"`
	}{o, unconfirmed, abandoned}
	return printResult(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "Revoked %s.\n", r)
		for _, name := range slices.Sorted(maps.Keys(needy)) {
			if abandoned[name] == needy[name] {
				fmt.Fprintf(w, "Round %d of model %s needed it, and is abandoned.\n", needy[name], name)
			}
		}
		if len(unconfirmed) > 0 {
			fmt.Fprintf(w, "Not confirmed by %v: a node that is cut off still serves what it holds, until it hears of this.\n",
				unconfirmed)
		}
		if r.Role == string(identity.Bank) {
			fmt.Fprintf(w, "It still knows the secret key: have the authority run 'sealedsum key rotate "+
				"--without %s'.\n", r.Name)
		}
	})
}
