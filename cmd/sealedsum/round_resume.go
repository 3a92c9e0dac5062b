package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/admin/restore"
	"github.com/sealedsum/sealedsum/internal/admin/restore/intent"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func newRoundResumeCommand() *cobra.Command {
	cmd := forGood(&cobra.Command{
		Use: "resume --kit KIT --confirmation FILE", Args: cobra.NoArgs,
		Short: "Let rounds open again, after a recovery that has given some up",
		Long: "Let rounds open again in every model, after a recovery with a first round, or a restore that\n" +
			"has stopped short of that. With --first-round or --model, it resumes only one model.\n\n" +
			"Banks take this order as proof that the rounds in between are lost, so it is refused while\n" +
			"a node of the old cluster answers. It revokes again whatever your kit has seen revoked, or the\n" +
			"authority has struck off. First repeat any other order that 'sealedsum log' lacks.\n\n" +
			"In a trial, where the kit still lies beside the authority's folder, --first-round is enough.",
		Example: "  sealedsum round resume --kit olga --confirmation confirmation.json",
	})
	number := cmd.Flags().Uint64("first-round", 0, "the first round that 'sealedsum status' names")
	file := cmd.Flags().String("confirmation", "", "the `file` that the authority wrote with 'sealedsum key confirm'")
	addDespiteFlag(cmd)
	cmd.MarkFlagsOneRequired("confirmation", "first-round")
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) (err error) {
		var confirmed *confirmationFile
		first := round.Number(*number)
		if *file != "" {
			confirmed, err = readConfirmation(*file, c.Credentials())
			if err != nil {
				return err
			}
			first = cmp.Or(first, confirmed.FirstRound)
		}
		if err := goAhead(cmd, fmt.Sprintf("Rounds go on from %d. Banks will refuse every earlier round that the cluster "+
			"does not have as published.", first)); err != nil {
			return err
		}
		var outcome *api.Outcome
		if confirmed != nil && *number == 0 && !cmd.Flags().Changed("model") {
			outcome, err = resumeAll(ctx, cmd, c, confirmed)
		} else {
			outcome, err = resume(ctx, cmd, c, first, confirmed)
		}
		if err != nil {
			return err
		}
		markApproved(cmd)
		return printOutcome(cmd, outcome, "Rounds go on")
	})
}

// inEveryModel does something in the first model and, if that works, in each added one.
func inEveryModel(ctx context.Context, first *remote.Cluster, do func(*remote.Cluster) error) error {
	orders, err := first.Orders(ctx)
	if err == nil {
		err = do(first)
	}
	if !goesOn(err) {
		return err
	}
	return errors.Join(err, operate.InAddedModels(ctx, first, &api.Outcome{Models: policy.ModelsIn(orders)}, do))
}

// resumeAll returns the first model's outcome.
func resumeAll(
	ctx context.Context, cmd *cobra.Command, first *remote.Cluster, confirmed *confirmationFile,
) (outcome *api.Outcome, err error) {
	orders, err := first.Orders(ctx)
	if err != nil {
		return nil, err
	}
	var addedSince []string // If the command is repeated, these have nothing to resume.
	if i := indexOfResume(orders, confirmed.FirstRound); i >= 0 {
		addedSince = policy.ModelsIn(orders[i:])
	}
	err = inEveryModel(ctx, first, func(c *remote.Cluster) error {
		if slices.Contains(addedSince, c.Model()) {
			return nil
		}
		its, err := resume(ctx, cmd, c, confirmed.FirstRound, confirmed)
		outcome = cmp.Or(outcome, its)
		return err
	})
	return outcome, err
}

// resume resumes one model. confirmed is nil in a trial.
func resume(
	ctx context.Context, cmd *cobra.Command, c *remote.Cluster, first round.Number, confirmed *confirmationFile,
) (*api.Outcome, error) {
	kitDir, lost := cmd.Flag("kit").Value.String(), readLostRounds(cmd, c.Model())
	// Whatever takes two nodes would fail first, if the kit refuses to talk to most of them.
	if err := checkNoRevokedNode(ctx, cmp.Or(c.First, c), nil); err != nil {
		return nil, err
	}
	r, err := readRestore(ctx, cmd, c, first)
	if err != nil {
		return nil, err
	}
	own, err := operate.Snapshot(ctx, c)
	if err != nil {
		return nil, err
	}
	err = cmp.Or(r.checkFirstRound(lost), checkPublishedKey(ctx, c, kitDir), lost.checkLatest(cmd, own.Head.Latest))
	if err == nil {
		confirmed, err = confirmationFor(first, r.ledger.Head.Restore, confirmed, kitDir)
	}
	if err == nil {
		err = r.prepare(ctx, confirmed)
	}
	if err != nil {
		return nil, err
	}
	var inBackup round.Number
	if confirmed.Warrant != nil {
		inBackup = confirmed.Warrant.Plan.Latest[c.Model()]
	}
	outcome, err := operate.ResumeFrom(ctx, c, confirmed.under(r.ledger.BaseKey()), inBackup)
	if err != nil {
		return nil, err
	}
	if err := lost.note(ctx, c); err != nil {
		cmd.PrintErrln("Warning: your kit cannot note which rounds are lost, and will not remind you of them:", err)
	}
	return outcome, nil
}

// restored is a cluster that was restored or overridden, and what the operator's kit knows from before.
type restored struct {
	cmd          *cobra.Command
	first, model *remote.Cluster
	ledger       *policy.Snapshot // the first model's, with the banks of all
	seen         seen
	isResumed    bool // is true if the command only repeats one that has worked
}

func readRestore(ctx context.Context, cmd *cobra.Command, c *remote.Cluster, n round.Number) (r restored, err error) {
	r = restored{cmd: cmd, first: cmp.Or(c.First, c), model: c}
	r.ledger, err = operate.Restored(ctx, r.first, n)
	if err != nil {
		return r, err
	}
	// A bank of any model is no stranger. A model that cannot be read holds no revocation up.
	_ = operate.InAddedModels(ctx, r.first, &api.Outcome{Models: r.ledger.Models}, func(added *remote.Cluster) error {
		soon, cancel := context.WithTimeout(ctx, timing.LedgerRequest)
		defer cancel()
		its, err := added.AgreedPolicy(soon)
		if err == nil {
			r.ledger.Members = append(r.ledger.Members, its.Members...)
		}
		return err
	})
	r.seen, err = readSeen(stateFolderOf(cmd), r.ledger.Head.Founding)
	if err != nil {
		return r, err
	}
	r.seen = r.seen.with(seen{Revoked: r.first.Notices().Revoked.Sorted()})
	orders, err := c.Orders(ctx)
	r.isResumed = indexOfResume(orders, n) >= 0
	return r, err
}

// indexOfResume finds the order to resume with round n, or returns -1.
func indexOfResume(orders []*policy.SignedOrder, n round.Number) int {
	return slices.IndexFunc(orders, func(signed *policy.SignedOrder) bool {
		o := signed.Peek()
		return o.Resume && o.At.Newest+1 == n
	})
}

// checkFirstRound refuses a number that the kit knows another cluster to have used, or to have been resumed with.
func (r restored) checkFirstRound(lost lostRounds) error {
	used := max(r.seen.Newest[r.model.Model()], lost.lastResumedWith())
	if r.isResumed || used < r.ledger.Head.RestoredAt {
		return nil
	}
	return refusal.New(refusal.BadRequest, "your kit has seen another cluster get as far as round %d (as noted in %s), "+
		"and two sums of one round could give away a bank's update; restore or override again, with a first round far "+
		"above that", used, filepath.Join(stateFolderOf(r.cmd), seenFile))
}

// prepare makes sure that the cluster is the only one, and that nobody is back in it who was put out.
func (r restored) prepare(ctx context.Context, confirmed *confirmationFile) error {
	if r.isResumed {
		return nil
	}
	if confirmed.Warrant != nil {
		if err := revokeShunned(ctx, r.first, confirmed.Warrant); err != nil {
			return err
		}
	}
	// The revocations come first, since a revoked node that still runs must not be able to hold a restore up.
	out := r.seen.with(seen{Revoked: confirmed.StruckOff}).Revoked
	err := cmp.Or(checkNoRevokedNode(ctx, r.first, out),
		policy.CheckStrangers(r.ledger.Strangers(r.seen.Revoked), confirmed.StruckOff, confirmed.MayHoldKey))
	if err != nil {
		return err
	}
	if err := r.revokeAgain(ctx, out); err != nil {
		return err
	}
	r.first.LearnRevocations(ctx)
	return operate.CheckAlone(ctx, r.first, r.ledger.Head, round.JoinAddresses(r.seen.Nodes, confirmed.Nodes))
}

// checkNoOrderFrom fails if operators who have just been revoked again gave orders while the restore had let them in.
func (r restored) checkNoOrderFrom(ctx context.Context, revoked []round.Revocation, out round.Revocations) error {
	var theirs []string
	err := inEveryModel(ctx, r.first, func(c *remote.Cluster) error {
		_, given, err := restore.OrdersSince(ctx, r.first, c.Model(), r.ledger.Head.RestoredAt)
		for _, signed := range given {
			o, by, err := signed.Open(c.Credentials(), nil)
			if err == nil && policy.SetOf(revoked).Bars(by) && (o.Revoke == nil || !out.Has(*o.Revoke)) {
				theirs = append(theirs, fmt.Sprintf("%s: %s", by.Name, intent.Order{Model: c.Model(), Order: o}))
			}
		}
		return err
	})
	if theirs == nil {
		return err
	}
	return refusal.New(refusal.BadRequest, "a revoked operator has given orders since the restore (%s); undo them and "+
		"run this again, or restore again with 'sealedsum restore', which keeps it out from the start",
		strings.Join(theirs, "; "))
}

func (r restored) revokeAgain(ctx context.Context, out []round.Revocation) error {
	given, err := operate.RevokeAgain(ctx, r.first, r.ledger, out)
	for _, revocation := range given {
		r.cmd.PrintErrf("Revoked %s again, since the restore had let it back in.\n", revocation)
	}
	if err != nil || given == nil {
		return err
	}
	return r.checkNoOrderFrom(ctx, given, policy.SetOf(out))
}

// revokeAgainIfRestored comes before letters are published, which would otherwise reach an expelled bank.
// That holds after the resume too, since the kit which gave that may not have known what this one does.
func revokeAgainIfRestored(ctx context.Context, cmd *cobra.Command, first *remote.Cluster) error {
	ledger, err := operate.Snapshot(ctx, first)
	if err != nil || ledger.Head.RestoredAt == 0 {
		return err
	}
	r, err := readRestore(ctx, cmd, first, ledger.Head.RestoredAt)
	if err != nil {
		return err
	}
	if r.isResumed {
		return r.revokeAgain(ctx, backIn(r.ledger, r.seen.Revoked))
	}
	return r.revokeAgain(ctx, r.seen.Revoked)
}

// backIn returns the revocations that a ledger lacks, but for those of banks that it has not enrolled either.
func backIn(ledger *policy.Snapshot, out []round.Revocation) []round.Revocation {
	return slices.DeleteFunc(ledger.Admitted(out), policy.SetOf(ledger.Strangers(out)).Has)
}

// checkPublishedKey refuses a restored cluster whose orders lack the last key that was published with this kit.
func checkPublishedKey(ctx context.Context, c *remote.Cluster, dir string) error {
	key, err := kit.PublishedKey(dir)
	if err != nil || key == (round.KeyID{}) {
		return err
	}
	orders, err := cmp.Or(c.First, c).Orders(ctx)
	if err != nil || namesKey(orders, key) {
		return err
	}
	return refusal.New(refusal.BadRequest, "you published key %s after the backup, so the rounds would go on under "+
		"one that it replaced; repeat any revocation, and then publish that key's file or a new key", key)
}

// namesKey reports whether some order has moved the rounds to a key, or past it.
func namesKey(orders []*policy.SignedOrder, key round.KeyID) bool {
	return slices.ContainsFunc(orders, func(signed *policy.SignedOrder) bool {
		o := signed.Peek()
		return intent.KeyOf(o) == key || slices.Contains(o.BarKeys, key)
	})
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
