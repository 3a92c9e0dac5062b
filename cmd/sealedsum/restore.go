package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/admin/restore"
	"github.com/sealedsum/sealedsum/internal/admin/restore/intent"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newRestoreCommand() *cobra.Command {
	cmd := forGood(&cobra.Command{
		Use: "restore --kit KIT BACKUP (--out PLAN | --confirmation FILE | --rehearse)", Args: cobra.ExactArgs(1),
		Short: "Bring back a cluster that is lost whole, or rehearse that",
		Long: "Bring back a cluster that is lost whole. Its nodes must run with empty data folders, and no init.\n\n" +
			"With --out, this audits the backup and writes a plan, which the authority answers with\n" +
			"'sealedsum key confirm --plan'. With that answer, it sends the backup to the nodes, repeats the\n" +
			"later orders that your kit and the authority know of, and resumes every model with a round\n" +
			"above any that can have opened. If it is interrupted, run it again.\n\n" +
			"--rehearse does all that on this machine, with nodes and an authority of its own, which no real\n" +
			"kit accepts. It changes nothing, and is safe while the real cluster runs.",
		Example: "  sealedsum restore --kit olga /backups/federation --out plan.json\n" +
			"  sealedsum restore --kit olga /backups/federation --confirmation confirmation.json",
	})
	r, flags := &restoration{cmd: cmd}, cmd.Flags()
	r.addKit(cmd, 10*time.Minute)
	r.addStateFlag(cmd)
	out := flags.String("out", "", "`file` for the plan, which is not secret")
	gone := flags.StringSlice("gone", nil, "with --out, the `nodes` to go on without")
	revoke := flags.StringSlice("revoke", nil, "with --out, `nodes` to revoke, since you cannot switch them off")
	answer := flags.String("confirmation", "", "the `file` with which the authority has answered the plan")
	rehearses := flags.Bool("rehearse", false, "try the backup on this machine; needs sealedsumd")
	genesis := flags.String("genesis", "", "with --rehearse, if no node answers, a `folder` with a node's genesis.json")
	addDespiteFlag(cmd)
	open := addBackupFlags(cmd)
	cmd.MarkFlagsOneRequired("out", "confirmation", "rehearse")
	cmd.MarkFlagsMutuallyExclusive("out", "confirmation", "rehearse")
	cmd.MarkFlagsMutuallyExclusive("gone", "confirmation", "rehearse")
	cmd.MarkFlagsMutuallyExclusive("revoke", "confirmation", "rehearse")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		dir, cleanup, err := open(ctx, args[0])
		if err != nil {
			return err
		}
		defer cleanup()
		if err := r.read(ctx, args[0], dir); err != nil {
			return err
		}
		// The scheduled job may have backed up a cluster whose restore was interrupted.
		if planned := r.timeOfAnotherPlan(*answer); planned != "" && !flags.Changed("at") {
			_ = flags.Set("at", planned)                             // It has the flag's format.
			if dir, cleanup, err := open(ctx, args[0]); err == nil { // Otherwise the plan is refused below.
				defer cleanup()
				if err := r.read(ctx, args[0], dir); err != nil {
					return err
				}
			}
		}
		switch {
		case *rehearses:
			return r.rehearse(ctx, *genesis)
		case *answer != "":
			return r.carryOut(ctx, *answer)
		}
		return r.writePlan(ctx, *out, *gone, *revoke)
	}
	return cmd
}

// restoration is a backup, and what an operator's kit knows of the time after it.
type restoration struct {
	kitFlags
	cmd    *cobra.Command
	first  *remote.Cluster
	backup backup.Whole
	ledger *policy.Snapshot // the first model's, in the backup
	known  seen
	lost   []intent.Order

	verdict backup.Verdict
	// others names the backups at the same place that the operator may prefer.
	others []string
}

func (r *restoration) read(ctx context.Context, place, dir string) (err error) {
	r.first, err = r.cluster(ctx)
	if err != nil {
		return err
	}
	if r.first.Credentials().Self().Role != identity.Operator {
		return refusal.New(refusal.Forbidden, "a restore takes an operator's kit")
	}
	r.backup, err = backup.OpenWhole(dir, r.first.Kit())
	if err != nil {
		return err
	}
	r.ledger = r.backup[0].Ledger
	r.known, err = readSeen(r.stateFolder(), r.ledger.Head.Founding)
	r.known = r.known.with(seen{
		Revoked: r.first.Notices().Revoked.Sorted(), Nodes: round.AddressesOf(r.ledger.Head.Nodes),
	})
	if err == nil {
		r.lost, err = lostOrders(r.stateFolder(), r.backup, slices.Sorted(maps.Keys(r.known.Newest)))
	}
	for _, e := range r.backup {
		given := readLostRounds(r.cmd, e.Model)
		used := max(e.Ledger.Head.Newest, e.Ledger.Head.RestoredAt, given.lastResumedWith())
		r.known = r.known.with(seen{Newest: map[string]round.Number{e.Model: used}})
		err = cmp.Or(err, given.checkLatest(r.cmd, e.Ledger.Head.Latest))
	}
	if err != nil {
		return err
	}
	return r.examine(ctx, place)
}

func (r *restoration) examine(ctx context.Context, place string) (err error) {
	r.others = nil
	r.verdict, err = r.backup[0].Examine(r.first.Kit())
	if err != nil {
		return err
	}
	if r.verdict.Lacks != nil {
		r.others = append(r.others, nameLastWhole(ctx, place, r.first.Kit())+".")
	}
	later, err := r.backup[0].Later()
	if later != "" {
		r.others = append(r.others, fmt.Sprintf("The backup '%s' has later rounds. Its audit says if it is whole.", later))
	}
	return err
}

// timeOfAnotherPlan returns when the plan in a confirmation was made, if that was with another backup.
func (r *restoration) timeOfAnotherPlan(confirmation string) string {
	c, err := readConfirmation(confirmation, r.first.Credentials())
	if err != nil || c.Warrant == nil || c.Warrant.Plan.Backup == r.backup.Hash() {
		return ""
	}
	return c.Warrant.Plan.Time.Format(time.RFC3339Nano)
}

func (r *restoration) plan(founders []policy.Founder) policy.RestorePlan {
	backedUp, now := r.first.Credentials().Founded(), time.Now().UTC()
	for _, published := range r.ledger.Rounds {
		if published.OpenedAt.After(backedUp) && published.OpenedAt.Before(now) {
			backedUp = published.OpenedAt
		}
	}
	latest := map[string]round.Number{}
	strangers := r.known.Revoked
	for _, e := range r.backup {
		latest[e.Model], strangers = e.Ledger.Head.Latest, e.Ledger.Strangers(strangers)
	}
	lostModels := slices.DeleteFunc(slices.Sorted(maps.Keys(r.known.Newest)), func(name string) bool {
		_, isSaved := latest[name]
		return isSaved || slices.Contains(policy.RemovedIn(r.backup[0].Orders), name)
	})
	return policy.RestorePlan{
		Latest: latest, LostModels: lostModels, DespiteLostRounds: isDespiteLostRounds(r.cmd),
		Backup: r.backup.Hash(), Key: r.ledger.BaseKey(), LaterKeys: r.laterKeys(), Founders: founders,
		Out: policy.SetOf(r.ledger.Revoked, r.known.Revoked).Sorted(), Strangers: strangers,
		Newest: r.known.highest(), Since: r.known.since(slices.Collect(maps.Keys(r.known.Newest)), backedUp).UTC(),
		Time: now,
	}
}

// laterKeys lists those that the kit has seen or published, and that the backup lacks, the oldest first.
func (r *restoration) laterKeys() (later []round.KeyID) {
	published, _ := kit.PublishedKey(r.dir) // Without that note, the orders still say it.
	var known []round.KeyID
	for _, o := range r.lost {
		known = append(known, intent.KeyOf(o.Order))
	}
	for _, key := range append(known, published) {
		isSaved := key == r.ledger.BaseKey() || namesKey(r.backup[0].Orders, key)
		if key != (round.KeyID{}) && !isSaved && !slices.Contains(later, key) {
			later = append(later, key)
		}
	}
	return later
}

func (r *restoration) writePlan(ctx context.Context, out string, gone, revoke []string) error {
	nodes := operate.TakeSurvey(ctx, r.first, r.known.Nodes)
	printSurvey(r.cmd.ErrOrStderr(), nodes)
	var shunned []round.Revocation
	for _, name := range revoke {
		i := slices.Index(nodes.Names(), name)
		if i < 0 {
			return nodes.CheckGone([]string{name})
		}
		nodes = slices.Delete(nodes, i, i+1)
		shunned = append(shunned, round.RevocationOfNode(round.NodeName(name)))
	}
	founders, err := nodes.Founders(gone)
	if err != nil {
		return err
	}
	plan := r.plan(founders)
	if out := policy.SetOf(plan.Out); out.Has(round.ActingAlone) {
		plan.Shunned = slices.DeleteFunc(shunned, out.Has)
	} else {
		plan.Out = policy.SetOf(plan.Out, shunned).Sorted()
	}
	w := &policy.Warrant{Plan: plan, Shunned: plan.Shunned}
	effects := append(r.effects(w), leftOut(w, r.known.Nodes)...)
	if isDryRun(r.cmd) {
		return goAhead(r.cmd, effects...)
	}
	if err := cmp.Or(plan.Sign(r.first.Credentials()), writeJSON(out, &plan)); err != nil {
		return err
	}
	return printResult(r.cmd, map[string]any{"file": out, "effects": effects}, func(w io.Writer) {
		fmt.Fprintf(w, "%s\n\nNothing has changed yet. Send %s to the authority, for\n  sealedsum key confirm "+
			"--authority DIR --plan %[2]s --out confirmation.json\nThen run this again, with --confirmation in place "+
			"of --out.\n", strings.Join(effects, "\n"), out)
	})
}

func (r *restoration) effects(w *policy.Warrant) []string {
	var names []string
	for _, f := range w.Plan.Founders {
		names = append(names, string(f.Name))
	}
	quality := "has passed its audit"
	if r.verdict.Lacks != nil {
		quality = "is NOT WHOLE"
	} else if r.verdict.Audit != nil {
		quality = "fails its audit for signatures that a restore does not need"
	}
	effects := []string{fmt.Sprintf("The backup %s, and goes to %s.", quality, strings.Join(names, ", "))}
	for _, what := range r.verdict.Lacks {
		effects = append(effects, fmt.Sprintf("LOST: it lacks %s.", what))
	}
	effects = append(effects, r.others...)
	for _, e := range r.backup {
		effects = append(effects, fmt.Sprintf("LOST: any round of model %s after round %d.",
			cmp.Or(e.Model, policy.FirstModel), e.Ledger.Head.Latest))
	}
	for _, out := range r.ledger.Admitted(w.Out()) {
		effects = append(effects, fmt.Sprintf("Revoked from the start: %s.", out))
	}
	for _, out := range slices.DeleteFunc(slices.Clone(w.Shunned), policy.SetOf(w.Out()).Has) {
		effects = append(effects, fmt.Sprintf("Revoked for good, once a second operator agrees: %s.", out))
	}
	for _, o := range r.lost {
		effects = append(effects, fmt.Sprintf("Given after the backup: %s.", o))
	}
	for _, state := range r.meant(w) {
		if state.Base != 0 {
			effects = append(effects, fmt.Sprintf("So the restore will %s.", state.RevertOrder()))
		} else if state.LacksBase {
			effects = append(effects, fmt.Sprintf("THE RESTORE WILL WAIT, since model %s was reverted, and the backup has "+
				"none of its rounds.", cmp.Or(state.Model, policy.FirstModel)))
		}
	}
	return effects
}

// leftOut names those of some nodes that are neither restored nor revoked.
func leftOut(w *policy.Warrant, known []round.Address) []string {
	var names []string
	restored, out := round.Head{Nodes: w.Plan.Nodes()}, policy.SetOf(w.OutBeforeResuming())
	for _, node := range known {
		if _, isIn := restored.Node(node.Name); !isIn && !out.Has(round.RevocationOfNode(node.Name)) {
			names = append(names, string(node.Name))
		}
	}
	if names == nil {
		return nil
	}
	slices.Sort(names)
	return []string{fmt.Sprintf("Silent, and left out: %s. A disk that is left there may have more than the backup.",
		strings.Join(slices.Compact(names), ", "))}
}

func (r *restoration) carryOut(ctx context.Context, file string) error {
	confirmed, err := readConfirmation(file, r.first.Credentials())
	if err != nil {
		return err
	}
	w := confirmed.Warrant
	if err := r.checkWarrant(w); err != nil {
		return err
	}
	known := slices.Concat(r.known.Nodes, confirmed.Nodes)
	effects := slices.Concat(r.effects(w), leftOut(w, known), confirmed.ofUnpublishedKey())
	if confirmed.Key != w.Plan.Key {
		effects = append(effects, fmt.Sprintf("Every model moves to the authority's key %s, even if no operator "+
			"had published it. If it needs the banks' consent, no round publishes until they give that.", confirmed.Key))
	}
	if err := goAhead(r.cmd, append(effects, fmt.Sprintf("The next round is %d.", w.FirstRound))...); err != nil {
		return err
	}
	if err := r.checkWhole(); err != nil {
		r.cmd.PrintErrln("Warning:", err)
	}
	c, err := r.refound(ctx, r.first, w, known)
	if err != nil {
		return err
	}
	c.LearnRevocations(ctx) // They say whether an order takes two operators.
	shunning := revokeShunned(ctx, c, w)
	if !goesOn(shunning) {
		return fmt.Errorf("the cluster is restored, and waits: %w. See to that, and run this again", shunning)
	}
	orders, err := r.bringUpToDate(ctx, c, confirmed)
	err = errors.Join(err, shunning)
	if err != nil {
		orders.Print(r.cmd.ErrOrStderr())
		return failedResult{fmt.Errorf("the cluster is restored, and waits: %w. See to that, and run this again. To go "+
			"on without those orders, run 'sealedsum round resume --confirmation %s'", err, file), unfinished{orders}}
	}
	if _, err := resumeAll(ctx, r.cmd, c, confirmed); err != nil {
		orders.Print(r.cmd.ErrOrStderr())
		err = fmt.Errorf("the cluster is restored, and waits for 'sealedsum round resume': %w", err)
		return failedResult{err, unfinished{orders}}
	}
	r.collect(ctx, c)
	markApproved(r.cmd)
	result := map[string]any{"ok": true, "first_round": w.FirstRound, "orders": orders, "lacks": r.verdict.Lacks}
	return printResult(r.cmd, result, func(out io.Writer) {
		orders.Print(out)
		fmt.Fprintf(out, "The cluster is restored, and every model goes on from round %d.\n", w.FirstRound)
	})
}

// revokeShunned takes two operators. Such a node may have joined since, or may run on in the old cluster.
func revokeShunned(ctx context.Context, c *remote.Cluster, w *policy.Warrant) (all error) {
	for _, out := range w.Shunned {
		_, err := operate.Revoke(ctx, c, out)
		all = errors.Join(all, err)
	}
	return all
}

// unfinished goes with the error of a restore that has not resumed.
type unfinished struct {
	Orders restore.Report `json:"orders"`
}

func (r *restoration) checkWhole() error {
	if err := r.verdict.CheckWhole(); err != nil {
		return refusal.New(refusal.VerificationFailed, "%s. %s", refusal.From(err).Message, strings.Join(r.others, " "))
	}
	return nil
}

func (r *restoration) checkWarrant(w *policy.Warrant) error {
	if err := w.Verify(r.first.Credentials()); err != nil {
		return err
	}
	out := policy.SetOf(w.OutBeforeResuming())
	switch {
	case w.Plan.Backup != r.backup.Hash():
		return errors.New("the plan was made with another backup: name that one, or make a new plan")
	case len(policy.SetOf(w.OutBeforeResuming(), r.known.Revoked)) > len(out):
		return errors.New("your kit knows of a revocation that the plan lacks: make a new plan or, " +
			"if the nodes have the backup already, run 'sealedsum round resume'")
	}
	return out.CheckAt(r.first.Credentials().Self(), round.AtAnyMoment)
}

func (r *restoration) refound(
	ctx context.Context, first *remote.Cluster, w *policy.Warrant, former []round.Address,
) (*remote.Cluster, error) {
	r.cmd.PrintErrln("Sending the backup to the nodes, which audit it again.")
	return operate.Refound(ctx, first, r.backup, w, former, func(why string) { r.cmd.PrintErrln("Waiting for", why) })
}

// bringUpToDate makes the state that the operators last meant, with the authority's newest key.
// It fails if anything is left that the first round needs.
func (r *restoration) bringUpToDate(
	ctx context.Context, c *remote.Cluster, confirmed *confirmationFile,
) (restore.Report, error) {
	meant := r.meant(confirmed.Warrant)
	maker := restore.Maker{First: c, FirstRound: confirmed.Warrant.FirstRound, Key: r.ledger.BaseKey()}
	if confirmed.Rotation != nil {
		done := maker.PrepareForKey(ctx, meant, r.lost, confirmed.Key)
		if r.isOlderThanBackup(ctx, c, confirmed) { // The nodes take its key once they have the newer letters.
			r.publishLetters(ctx, c, confirmed.Permit)
		}
		if _, err := publishBundle(ctx, r.cmd, c, confirmed.Rotation); operate.OnlyProposed(err) != nil {
			return done, errors.Join(done.Proposed, err)
		} else if err != nil {
			for _, state := range meant {
				done.AwaitKey(state, r.lost, confirmed.Key)
			}
			return done, fmt.Errorf("it lacks the authority's newest key: %w", err)
		}
	}
	r.publishLetters(ctx, c, confirmed.Permit)
	maker.Key = confirmed.Key
	done := maker.Make(ctx, meant)
	err := maker.AwaitOthers(ctx, meant, policy.Instruction{Resume: true, Confirmation: confirmed.Confirmation}, &done)
	return done, cmp.Or(err, done.Err())
}

// isOlderThanBackup reports whether a renewal was published, before the backup, while the lost key's file waited.
func (r *restoration) isOlderThanBackup(ctx context.Context, c *remote.Cluster, confirmed *confirmationFile) bool {
	cover, err := confirmed.Rotation.OpenAll(c.Credentials(), c.Genesis)
	return err == nil && checkNotOlderThanBackup(ctx, c, r.backup[0].Orders, confirmed.FirstRound, cover.Edition) != nil
}

func (r *restoration) publishLetters(ctx context.Context, c *remote.Cluster, permit dealer.Permit) {
	letters := permit.Letters
	if followsLetters(r.backup[0].Orders) {
		letters = cmp.Or(letters, permit.Rewritten)
	}
	if letters != nil && !hasSameCover(letters, permit.Rotation) {
		if _, err := publishBundle(ctx, r.cmd, c, letters); err != nil {
			r.cmd.PrintErrln("Warning: a member who had not picked up its last letter needs a new one:", err)
		}
	}
}

func hasSameCover(a, b *mail.Bundle) bool {
	return b != nil && a.Cover != nil && b.Cover != nil && a.Cover.Text == b.Cover.Text
}
