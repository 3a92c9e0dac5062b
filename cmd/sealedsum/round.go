package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newRoundCommand() *cobra.Command {
	return newGroup("round", "An operator's orders about a round",
		newRoundOpenCommand(), newRoundAbandonCommand(), newRoundResumeCommand())
}

func newRoundOpenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "open --kit KIT --round R", Args: cobra.NoArgs,
		Short:   "Open the next round now",
		Example: "  sealedsum round open --kit olga --round 8",
	}
	number := cmd.Flags().Uint64("round", 0, "the round")
	require(cmd, "round")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		if err := operate.OpenRound(ctx, c, round.Number(*number)); err != nil {
			return err
		}
		// The order does nothing if the round has opened before, however long ago.
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		if status.OpenRound != round.Number(*number) {
			return printRoundState(cmd, *number, "past")
		}
		return printRoundState(cmd, *number, "open")
	})
}

func newRoundAbandonCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "abandon --kit KIT --round R --reason TEXT", Args: cobra.NoArgs,
		Short:   "Give up a round that cannot publish; its number is never used again",
		Example: "  sealedsum round abandon --kit olga --round 7 --reason 'too few banks came'",
	}
	number := cmd.Flags().Uint64("round", 0, "the round")
	reason := cmd.Flags().String("reason", "", "why, for the banks and the log")
	require(cmd, "round", "reason")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		if err := operate.Abandon(ctx, c, round.Number(*number), *reason); err != nil {
			return err
		}
		return printRoundState(cmd, *number, "abandoned")
	})
}

func newRoundResumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "resume --kit KIT --first-round N --confirmation FILE", Args: cobra.NoArgs,
		Short: "Confirm that the cluster was restored from a backup, and let rounds open again",
		Long: "Confirm that the cluster was restored from a backup, or overridden with a first round,\n" +
			"and let rounds open again.\n\n" +
			"Banks take this order as proof that the rounds since the backup are lost, so give it only\n" +
			"after a restore that you know of. First repeat every order that came after the backup.\n\n" +
			"The authority must confirm the banks' newest key, with 'sealedsum key confirm'. In a trial, where\n" +
			"the kit still lies beside the authority's folder, this command does that by itself.",
		Example: "  sealedsum round resume --kit olga --first-round 5000 --confirmation confirmation.json",
	}
	first := cmd.Flags().Uint64("first-round", 0, "the number that 'sealedsumd restore' or 'override' was given")
	file := cmd.Flags().String("confirmation", "", "the `file` that the authority wrote with 'sealedsum key confirm'")
	despite := cmd.Flags().Bool("despite-lost-rounds", false,
		"go on even from a round that an earlier resume gave up, and that banks may refuse")
	require(cmd, "first-round")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		if err := checkPublishedKey(ctx, c, cmd.Flag("kit").Value.String()); err != nil {
			return err
		}
		if err := checkNoRevokedNode(ctx, cmp.Or(c.First, c)); err != nil {
			return err
		}
		lost := readLostRounds(cmd, c)
		if !*despite {
			if err := lost.checkLatest(ctx, c); err != nil {
				return err
			}
		}
		confirmation, err := confirmationFor(round.Number(*first), *file, cmd.Flag("kit").Value.String(), c.Credentials())
		if err != nil {
			return err
		}
		outcome, err := operate.Resume(ctx, c, confirmation)
		if err != nil {
			return err
		}
		if err := lost.note(ctx, c); err != nil {
			cmd.PrintErrln("Warning: your kit cannot note which rounds are lost, and will not remind you of them:", err)
		}
		return printOutcome(cmd, outcome, "Rounds go on")
	})
}

// checkPublishedKey refuses a restored cluster whose orders lack the last key that was published with this kit.
func checkPublishedKey(ctx context.Context, c *remote.Cluster, dir string) error {
	key, err := kit.PublishedKey(dir)
	if err != nil || key == (round.KeyID{}) {
		return err
	}
	orders, err := cmp.Or(c.First, c).Orders(ctx)
	if err != nil {
		return err
	}
	for _, signed := range orders {
		o := signed.Peek()
		if o.Amend != nil && o.Amend.Key != nil && o.Amend.Key.ID == key ||
			o.Reshape != nil && o.Reshape.BaseKey == key || slices.Contains(o.BarKeys, key) {
			return nil
		}
	}
	return refusal.New(refusal.BadRequest, "you published key %s after the backup, so the rounds would go on under "+
		"one that it replaced; repeat any revocation, and then publish that key's file or a new key", key)
}

// checkNoRevokedNode refuses a restored cluster that counts on a node which this kit knows as revoked.
// Banks keep a revocation across a restore, and would refuse every round that this node vouches for.
func checkNoRevokedNode(ctx context.Context, first *remote.Cluster) error {
	ledger, err := operate.Snapshot(ctx, first)
	if err != nil {
		return err
	}
	var names []string
	for _, node := range ledger.Head.Nodes {
		r := round.RevocationOfNode(node.Name)
		if first.Notices().Revoked.Has(r) && !slices.Contains(ledger.Revoked, r) {
			names = append(names, string(node.Name))
		}
	}
	if names == nil {
		return nil
	}
	if len(names) > 1 { // An order takes two nodes, and the ledger most of its voters.
		return refusal.New(refusal.BadRequest, "%s were removed or revoked by orders that this cluster has lost, "+
			"and banks refuse what they sign; revoking them all could stop the cluster, so restore again, with other "+
			"names and a higher first round", strings.Join(names, ", "))
	}
	return refusal.New(refusal.BadRequest, "%s was removed or revoked by an order that this cluster has lost, "+
		"and banks refuse what it signs; run 'sealedsum revoke --node %[1]s', resume, and then replace that "+
		"node. Or restore again, with other names and a higher first round", names[0])
}

func printRoundState(cmd *cobra.Command, number uint64, state string) error {
	return printResult(cmd, map[string]any{"round": number, "state": state}, func(w io.Writer) {
		fmt.Fprintf(w, "round %d is %s\n", number, state)
	})
}
