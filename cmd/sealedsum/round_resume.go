package main

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newRoundResumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "resume --kit KIT --first-round N --confirmation FILE", Args: cobra.NoArgs,
		Short: "Confirm that the cluster was restored from a backup, and let rounds open again",
		Long: "Confirm that the cluster was restored from a backup, or overridden with a first round,\n" +
			"and let rounds open again.\n\n" +
			"Banks take this order as proof that the rounds since the backup are lost, so it is refused while\n" +
			"a node of the old cluster answers. It revokes again whatever your kit has seen revoked, or the\n" +
			"authority has struck off. First repeat any other order that came after the backup.\n\n" +
			"The authority must confirm the banks' newest key, with 'sealedsum key confirm'. In a trial, where\n" +
			"the kit still lies beside the authority's folder, this command does that by itself.",
		Example: "  sealedsum round resume --kit olga --first-round 5000 --confirmation confirmation.json",
	}
	number := cmd.Flags().Uint64("first-round", 0, "the number that 'sealedsumd restore' or 'override' was given")
	file := cmd.Flags().String("confirmation", "", "the `file` that the authority wrote with 'sealedsum key confirm'")
	despite := cmd.Flags().Bool("despite-lost-rounds", false,
		"go on even from a round that an earlier resume gave up, and that banks may refuse")
	require(cmd, "first-round")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		first, kitDir, lost := round.Number(*number), cmd.Flag("kit").Value.String(), readLostRounds(cmd, c)
		// Whatever takes two nodes would fail first, if the kit refuses to talk to most of them.
		if err := checkNoRevokedNode(ctx, cmp.Or(c.First, c), nil); err != nil {
			return err
		}
		r, err := readRestore(ctx, cmd, c, first)
		if err != nil {
			return err
		}
		if err := cmp.Or(r.checkFirstRound(lost), checkPublishedKey(ctx, c, kitDir)); err != nil {
			return err
		}
		if !*despite {
			if err := lost.checkLatest(ctx, c); err != nil {
				return err
			}
		}
		confirmed, err := confirmationFor(first, r.ledger.Head.Restore, *file, kitDir, c.Credentials())
		if err != nil {
			return err
		}
		if err := r.prepare(ctx, confirmed); err != nil {
			return err
		}
		outcome, err := operate.Resume(ctx, c, confirmed.Confirmation)
		if err != nil {
			return err
		}
		if err := lost.note(ctx, c); err != nil {
			cmd.PrintErrln("Warning: your kit cannot note which rounds are lost, and will not remind you of them:", err)
		}
		return printOutcome(cmd, outcome, "Rounds go on")
	})
}

// restore is a cluster that was restored or overridden, and what the operator's kit knows from before.
type restore struct {
	cmd          *cobra.Command
	first, model *remote.Cluster
	ledger       *policy.Snapshot // the first model's
	seen         seen
	isResumed    bool // is true if the command only repeats one that has worked
}

func readRestore(ctx context.Context, cmd *cobra.Command, c *remote.Cluster, n round.Number) (r restore, err error) {
	r = restore{cmd: cmd, first: cmp.Or(c.First, c), model: c}
	r.ledger, err = operate.Restored(ctx, r.first, n)
	if err != nil {
		return r, err
	}
	r.seen, err = readSeen(stateFolderOf(cmd), r.ledger.Head.Founding)
	if err != nil {
		return r, err
	}
	r.seen = r.seen.with(seen{Revoked: r.first.Notices().Revoked.Sorted()})
	orders, err := c.Orders(ctx)
	r.isResumed = slices.ContainsFunc(orders, func(signed *policy.SignedOrder) bool {
		o := signed.Peek()
		return o.Resume && o.At.Newest+1 == n
	})
	return r, err
}

// checkFirstRound refuses a number that the kit knows another cluster to have used, or to have been resumed with.
func (r restore) checkFirstRound(lost lostRounds) error {
	used := r.seen.Newest[r.model.Model()]
	for _, resume := range lost.resumes.All {
		used = max(used, resume.At.Newest+1)
	}
	if r.isResumed || used < r.ledger.Head.RestoredAt {
		return nil
	}
	return refusal.New(refusal.BadRequest, "your kit has seen another cluster get as far as round %d (as noted in %s), "+
		"and two sums of one round could give away a bank's update; restore or override again, with a first round far "+
		"above that", used, filepath.Join(stateFolderOf(r.cmd), seenFile))
}

// prepare makes sure that the cluster is the only one, and that nobody is back in it who was put out.
func (r restore) prepare(ctx context.Context, confirmed *confirmationFile) error {
	if r.isResumed {
		return nil
	}
	// The revocations come first, since a revoked node that still runs must not be able to hold a restore up.
	out := r.seen.with(seen{Revoked: confirmed.StruckOff}).Revoked
	if err := cmp.Or(checkNoRevokedNode(ctx, r.first, out), r.checkLostBanks(confirmed.StruckOff)); err != nil {
		return err
	}
	if err := r.revokeAgain(ctx, out); err != nil {
		return err
	}
	r.first.LearnRevocations(ctx)
	return operate.CheckAlone(ctx, r.first, r.ledger.Head, round.JoinAddresses(r.seen.Nodes, confirmed.Nodes))
}

// checkLostBanks is for a revoked bank whose enrolment is lost too. No order can name it, so nothing but the
// authority's word keeps the rounds from going on under the key that it holds.
func (r restore) checkLostBanks(struckOff []round.Revocation) error {
	for _, out := range r.seen.Revoked {
		isIt := func(m policy.Member) bool { return string(m.Bank) == out.Name }
		isEnrolled := slices.ContainsFunc(r.ledger.Members, isIt)
		if out.Role == string(identity.Bank) && !isEnrolled && !slices.Contains(struckOff, out) {
			return refusal.New(refusal.BadRequest, "%s was revoked after the backup, and may hold the key; have the "+
				"authority run 'sealedsum key rotate --without %s' and confirm again, and publish that key", out, out.Name)
		}
	}
	return nil
}

func (r restore) revokeAgain(ctx context.Context, out []round.Revocation) error {
	given, err := operate.RevokeAgain(ctx, r.first, r.ledger, out)
	for _, revocation := range given {
		r.cmd.PrintErrf("Revoked %s again, since the restore had let it back in.\n", revocation)
	}
	return err
}

// revokeAgainIfRestored comes before letters are published, which would otherwise reach an expelled bank.
func revokeAgainIfRestored(ctx context.Context, cmd *cobra.Command, first *remote.Cluster) error {
	ledger, err := operate.Snapshot(ctx, first)
	if err != nil || ledger.Head.RestoredAt <= ledger.Head.Newest {
		return err
	}
	r, err := readRestore(ctx, cmd, first, ledger.Head.RestoredAt)
	if err != nil || r.isResumed {
		return err
	}
	return r.revokeAgain(ctx, r.seen.Revoked)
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

// checkNoRevokedNode refuses a restored cluster that counts on a node which was revoked or struck off.
// Banks keep a revocation across a restore, and would refuse every round that this node vouches for.
func checkNoRevokedNode(ctx context.Context, first *remote.Cluster, out []round.Revocation) error {
	ledger, err := operate.Snapshot(ctx, first)
	if err != nil {
		return err
	}
	out = append(first.Notices().Revoked.Sorted(), out...)
	var names []string
	for _, node := range ledger.Head.Nodes {
		r := round.RevocationOfNode(node.Name)
		if slices.Contains(out, r) && !slices.Contains(ledger.Revoked, r) {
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
