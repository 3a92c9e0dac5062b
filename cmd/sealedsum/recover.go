package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func newRecoverCommand() *cobra.Command {
	cmd := forGood(&cobra.Command{
		Use: "recover --kit KIT --gone NODE,...", Args: cobra.NoArgs,
		Short: "Let a ledger that has stopped go on without nodes that are gone for good",
		Long: "Let a ledger that has stopped go on without nodes that are gone for good. They must really be\n" +
			"off, and not just cut off. Every other node must be running.\n\n" +
			"The command shows each node's log and what would be lost, and then asks. If a receipt could be\n" +
			"lost, it does nothing without one more flag, and says which. Where two operators must approve\n" +
			"what cannot be undone, the second gives the same command within a day.\n\n" +
			"--first-round needs the authority's permit. Write a plan with --out, which the authority answers\n" +
			"with 'sealedsum key confirm --plan', and give that answer as --permit. In a trial, where the kit\n" +
			"still lies beside the authority's folder, neither is needed.",
		Example: "  sealedsum recover --kit olga --gone node-4",
	})
	var flags kitFlags
	var word api.Recovery
	flags.addKit(cmd, 3*time.Minute)
	flags.addStateFlag(cmd)
	cmd.Flags().StringSliceVar(&word.Gone, "gone", nil, "the `nodes` that are gone for good, with or without a vote")
	// --disks-are-current keeps the open round's receipts. It is off because no node can check it, and if it is false a
	// round can publish twice. --first-round goes on although writes may be lost. It is off because it drops every
	// model's round under way. Give one when the command asks for it. See journal/bugs/06-override-loses-writes.md.
	cmd.Flags().BoolVar(&word.DisksAreCurrent, "disks-are-current", false,
		"no node that is left has a disk that was put back from a copy, or that was named as gone before")
	// --missed-nothing keeps them when two voters of three are lost, and is off likewise. See journal/third-log.md.
	cmd.Flags().BoolVar(&word.MissedNothing, "missed-nothing", false,
		"the disks are current, and the nodes that are left were at work, and in reach of the others, until those failed")
	cmd.Flags().Uint64Var((*uint64)(&word.FirstRound), "first-round", 0,
		"give up every unpublished round, and go on with this one; the command suggests a number")
	cmd.MarkFlagsMutuallyExclusive("disks-are-current", "missed-nothing", "first-round")
	out := cmd.Flags().String("out", "", "with --first-round, only write a plan for the authority to this `file`")
	permit := cmd.Flags().String("permit", "", "the `file` with which the authority has answered that plan")
	addDespiteFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("out", "permit")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if word.FirstRound == 0 && *out+*permit != "" {
			return usageError(cmd, errors.New("--out and --permit go with --first-round"))
		}
		c, err := flags.cluster(cmd.Context())
		if err == nil {
			word.Permit, err = kit.ReadPermit(*permit)
		}
		if err != nil {
			return err
		}
		if *out != "" {
			return writeRecoveryPlan(cmd, &flags, c, word, *out)
		}
		return recoverLedger(cmd, &flags, c, word)
	}
	return cmd
}

// restartTime is how long a node may be silent after it has taken an operator's word.
const restartTime = timing.Shutdown + 2*timing.ProbeTimeout

// checkedOutage looks again while a node may only be starting afresh, on the word of an earlier run of this command.
func checkedOutage(ctx context.Context, flags *kitFlags, c *remote.Cluster, word api.Recovery) (*outage, error) {
	for began := time.Now(); ; {
		o, err := readOutage(ctx, flags.stateFolder(), c)
		if err != nil {
			return nil, err
		}
		err = o.check(word)
		if err == nil || o.TakeAsRepeat(word) {
			return o, nil
		}
		silent, patience := o.MayBeRestarting(word), restartTime
		if o.CheckGone(o.Nodes, word.Gone) != nil || len(silent) == 0 && !o.IsUnderWay(word) {
			return o, err
		}
		if o.IsUnderWay(word) {
			err = refusal.New(refusal.Unavailable, "nodes have your word, and are still starting afresh: run this again")
		}
		if refusal.Is(err, refusal.Unavailable) { // That advises nothing, so it need not wait for a restart.
			patience = flags.patience
		}
		if time.Since(began) >= patience || !clock.Sleep(ctx, timing.Retry) {
			return o, err
		}
	}
}

func recoverLedger(cmd *cobra.Command, flags *kitFlags, c *remote.Cluster, word api.Recovery) error {
	ctx := cmd.Context()
	o, err := checkedOutage(ctx, flags, c, word)
	if o != nil {
		printSurvey(cmd.ErrOrStderr(), o.Nodes)
	}
	if err != nil {
		return err
	}
	givesUpRounds := word.FirstRound != 0 && !o.LedgerWorks // If it works, this only repeats a recovery.
	if givesUpRounds && !isDryRun(cmd) {
		if err := checkPermit(c, word, flags.dir); err != nil {
			return err
		}
	}
	if err := goAhead(cmd, o.effects(word)...); err != nil {
		return err
	}
	if wouldAsk(cmd) { // A node may have come back while the question stood.
		if err := o.CheckGone(operate.TakeSurvey(ctx, c, o.former), word.Gone); err != nil {
			return err
		}
	}
	if givesUpRounds && word.Permit == nil {
		word.Permit, err = o.permitInTrial(cmd, c, word.FirstRound, flags.dir)
		if err != nil {
			return err
		}
	}
	markApproved(cmd)
	_ = expectRecovery(flags.stateFolder(), word.FirstRound) // If the kit cannot be written to, that is said below.
	if err := o.Recover(ctx, word, flags.patience, func(why string) { cmd.PrintErrln("Waiting for", why) }); err != nil {
		return err
	}
	if err := noteRecovery(flags.stateFolder(), operate.TakeSurvey(ctx, c, o.former), word.FirstRound); err != nil {
		cmd.PrintErrln("Warning: your kit has not noted this recovery, and so cannot recognize disks from before it:", err)
	}
	result := map[string]any{"ok": true, "gone": word.Gone, "told": o.ToTell.Names()}
	next := "The ledger goes on, with every receipt."
	if len(o.Nodes.Heard()) < round.VouchersNeeded {
		next = "The ledger goes on. Start a new node, run this again with only --gone, and see 'sealedsum status'."
	} else if o.RestoredAt != 0 {
		next = "The ledger goes on from the backup. Run the same 'sealedsum restore' again, to finish."
	} else if word.FirstRound != 0 {
		ledger, err := operate.Restored(ctx, c, word.FirstRound)
		if err != nil {
			return fmt.Errorf("the ledger runs, but see 'sealedsum status': %w", err)
		}
		result["first_round"], result["restore"] = word.FirstRound, ledger.Head.Restore
		next = fmt.Sprintf("The ledger goes on. No round opens until the authority has run %s, and you "+
			"'sealedsum round resume --confirmation FILE'.", policy.CommandToConfirm(word.FirstRound, ledger.Head.Restore))
	}
	return printResult(cmd, result, func(w io.Writer) {
		fmt.Fprintln(w, next)
		if listed := o.Unrevoked(word.Gone); len(listed) > 0 {
			fmt.Fprintf(w, "Then add new nodes, and run 'sealedsum node drain' for %s.\n", strings.Join(listed, ", "))
		}
	})
}

func (o *outage) check(word api.Recovery) error {
	if o.missed.Term != 0 && word.FirstRound == 0 && len(o.ToTell) > 0 && !o.LedgerWorks {
		return refusal.New(refusal.BadRequest, "the nodes that answer have only disks from before a recovery that this "+
			"kit has made: start a node that took part in it or, to give up all that has happened since, "+
			"give --first-round %d", o.firstRound)
	}
	if err := o.Check(word, o.firstRound); err != nil {
		return err
	}
	return o.checkFirstRound(word.FirstRound)
}

func (o *outage) checkFirstRound(first round.Number) error {
	if first != 0 && first <= o.newest || first > round.MaxFirstRound {
		return refusal.New(refusal.BadRequest, "round %d has been used, and more may have been since; "+
			"give --first-round %d", o.newest, o.firstRound)
	}
	return nil
}

func (o *outage) effects(word api.Recovery) (effects []string) {
	if len(word.Gone) > 0 && len(o.ToTell) > 0 {
		effects = append(effects, fmt.Sprintf("%s will go on without %s, whose data must never come back.",
			o.ToTell, strings.Join(word.Gone, ", ")))
	}
	if o.Newest != "" {
		effects = append(effects, fmt.Sprintf("They take the log of %s, since none that is left is newer.", o.Newest))
	}
	switch {
	case word.FirstRound != 0:
		return append(effects, "LOST: in every model, each round that the ledger does not have as published, with its "+
			"receipts.", fmt.Sprintf("The next round is %d, and opens only with a file from the authority.", word.FirstRound))
	case o.RestsOnPresence:
		return append(effects, "Nothing is lost, on your word that the lost voters never went on without the others. "+
			"If they did, a round can publish twice.")
	case o.RestsOnDisks:
		return append(effects, "Nothing is lost, on your word that no disk that is left is an old copy.")
	}
	return append(effects, "Nothing is lost: every receipt, round and order is kept.")
}
