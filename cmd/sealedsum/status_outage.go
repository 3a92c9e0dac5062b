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
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// outage is what the nodes and an operator's kit know of a cluster that does not work.
type outage struct {
	*operate.Outage
	former []round.Address
	// newest is the highest round that is known to have been used, and firstRound is above any that can have been.
	newest, firstRound round.Number
	// missed is set if the nodes have no log from after the last recovery that the kit has made.
	missed recovered
}

func readOutage(ctx context.Context, stateDir string, first *remote.Cluster) (*outage, error) {
	known, err := readSeen(stateDir, 0)
	if err != nil {
		return nil, err
	}
	nodes := operate.TakeSurvey(ctx, first, known.Nodes)
	if err := checkAdmitted(nodes); err != nil {
		return nil, err
	}
	missed, err := missedRecovery(stateDir, nodes)
	if err != nil {
		return nil, err
	}
	o := &outage{former: known.Nodes, newest: max(known.highest(), missed.FirstRound), missed: missed}
	models := []string{""}
	for _, row := range nodes.Heard() {
		o.newest, models = max(o.newest, row.Standing.Newest), append(models, row.Standing.Models...)
	}
	o.firstRound = round.FirstAfter(o.newest, time.Since(known.since(models, first.Credentials().Founded())))
	o.Outage, err = operate.Diagnose(ctx, nodes)
	if err != nil {
		return nil, err
	}
	if restoredAt := round.Number(o.RestoredAt); restoredAt != 0 {
		// What the kit saw before that round is the restore's to bring back.
		if known.highest() >= restoredAt {
			o.ToTell, o.Obstacle = nil, "the restored cluster has run, and the nodes that answer have disks from before "+
				"that: start one that has a newer disk, or empty every node and plan a new restore"
		}
	} else if o.Newest != "" { // The nodes have compared their logs.
		o.Missed, err = findMissed(stateDir, nodes.Heard(), o.Newest)
		if err != nil {
			return nil, err
		}
	}
	o.Revoked = first.Notices().Revoked
	for _, name := range o.Silent {
		if missesRevocation(first.Notices(), nodes.Heard(), round.NodeName(name)) {
			o.ToTell, o.Obstacle = nil, fmt.Sprintf("the nodes wait for %s, so they have not heard that it is revoked: "+
				"start any node with a newer disk. If there is none, run 'sealedsumd override' on those that are left or, "+
				"if they were emptied and given 'init' again, empty them once more and run 'sealedsum restore'", name)
		}
	}
	return o, nil
}

// missesRevocation reports whether the kit knows a node to be revoked, and none of some others has come as far as
// that order. If one has, the ledger has only stopped before the vote could move.
func missesRevocation(notices policy.Notices, others operate.Survey, name round.NodeName) bool {
	revocation := round.RevocationOfNode(name)
	isKnown := func(n policy.Notice) bool {
		hasIt := func(s *api.Standing) bool { return s.OrdersOf[""] >= n.Order.Peek().Sequence() }
		return n.Order != nil && n.Revoked != nil && *n.Revoked == revocation && len(others.Where(hasIt)) > 0
	}
	return notices.Revoked.Has(revocation) && !slices.ContainsFunc(notices.All, isKnown)
}

// findMissed describes a round or an order that the kit has seen and none of some nodes has, or returns "".
// The founding and the models are those of the node with the newest log, since the kit may have seen a trial get
// further, and both it and a node that was off remember models that have been removed.
func findMissed(stateDir string, nodes operate.Survey, withNewestLog string) (string, error) {
	var have, newest api.Standing
	for _, row := range nodes {
		if string(row.Name) == withNewestLog {
			newest = *row.Standing
		}
		for model, n := range row.Standing.NewestOf {
			have.NoteReach(model, n, 0, row.Standing.OrdersOf[model])
		}
	}
	known, err := readSeen(stateDir, newest.Founding)
	for _, model := range slices.Sorted(maps.Keys(newest.NewestOf)) {
		name := cmp.Or(model, policy.FirstModel)
		if known.Newest[model] > have.NewestOf[model] {
			return fmt.Sprintf("round %d open, in model %s", known.Newest[model], name), err
		}
		// Nodes with a later round have all that the kit saw before it, unless a restore has given that up.
		isListed := model == "" || slices.Contains(newest.Models, model)
		if newest.Founding != 0 && isListed && known.Newest[model] == have.NewestOf[model] {
			kept, _ := readSeenOrders(seenOrdersFile(stateDir, newest.Founding, model)) // A damaged copy holds nothing up.
			if kept.End.Count > have.OrdersOf[model] {
				return fmt.Sprintf("order %d, in model %s", kept.End.Count, name), err
			}
		}
	}
	return "", err
}

// checkAdmitted passes on the refusal of a kit that no node takes.
func checkAdmitted(nodes operate.Survey) error {
	for _, row := range nodes {
		if row.Refusal != nil && row.Refusal.Code == refusal.Forbidden && len(nodes.Heard()) == 0 {
			return row.Refusal
		}
	}
	return nil
}

// nextStep is the one thing to do.
func (o *outage) nextStep(kitDir string) string {
	command, silent := "sealedsum recover --kit "+kitDir, strings.Join(o.Silent, ",")
	switch {
	case o.LedgerWorks:
		return "the ledger works, so try again"
	case len(o.ToTell) == 0:
		return o.Obstacle
	case silent == "":
		return fmt.Sprintf("bring back the newest disks or, to see what is lost without them, run '%s'", command)
	}
	return fmt.Sprintf("start %s or, if that is lost for good, run '%s --gone %[1]s'", silent, command)
}

// showOutage is an operator's status of a cluster that has failed to give one.
func showOutage(cmd *cobra.Command, flags kitFlags, failure error) error {
	owner, _ := identity.ReadOwner(flags.dir)
	if owner.Role != identity.Operator || !refusal.Is(failure, refusal.Unavailable) || cmd.Context().Err() != nil {
		return failure
	}
	flags.model = ""
	first, err := flags.cluster(cmd.Context())
	if err != nil {
		return failure
	}
	o, err := readOutage(cmd.Context(), flags.stateFolder(), first)
	if err != nil {
		return errors.Join(failure, err)
	}
	next := o.nextStep(flags.dir)
	if !o.LedgerWorks && len(o.Nodes.Heard()) > 0 {
		failure = refusal.New(refusal.Unavailable, "the ledger has stopped")
	}
	for _, row := range o.Nodes.Heard() {
		row.Standing.Report, row.Standing.Nodes = nil, nil
	}
	return printFindings(cmd, map[string]any{"nodes": o.Nodes, "next_step": next},
		func(w io.Writer) { printSurvey(w, o.Nodes) }, fmt.Errorf("%w. Next: %s", failure, next))
}

func printSurvey(w io.Writer, nodes operate.Survey) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tVOTER\tLOG\tSTATE")
	for _, row := range nodes {
		s := row.Standing
		if s == nil {
			fmt.Fprintf(table, "%s\t?\t?\t%s\n", row.Name, row.Silence)
			continue
		}
		state, _, _ := strings.Cut(cmp.Or(s.Why, nodeOK), ": start what is missing") // There is one next step for all.
		votes := map[bool]string{true: "yes", false: "no"}[s.IsVoter]
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", row.Name, votes, logOf(s), state)
	}
	table.Flush()
	fmt.Fprintln(w)
}

func logOf(s *api.Standing) string {
	switch {
	case s.Log == nil && s.HasLedger:
		return "current"
	case s.Log == nil:
		return "?"
	case s.Log.IsDamaged:
		return "damaged"
	case s.Log.Index == 0:
		return "empty"
	}
	return fmt.Sprintf("entry %d, term %d", s.Log.Index, s.Log.Term)
}
