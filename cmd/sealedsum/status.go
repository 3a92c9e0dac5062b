package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/receive"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func newStatusCommand() *cobra.Command {
	var flags kitFlags
	var watching, rereading, listsAll bool
	cmd := &cobra.Command{
		Use:   "status --kit KIT [--watch | --reread]",
		Short: "Show the open round, the latest published one and the nodes",
		Example: "  sealedsum status --kit alder\n" +
			"  sealedsum status --kit olga --watch",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := flags.cluster(cmd.Context())
			if err != nil {
				return showOutage(cmd, flags, err)
			}
			if watching {
				return watch(cmd, cluster)
			}
			var status *api.Status
			if rereading {
				status, err = operate.Reread(cmd.Context(), cluster, func(why string) { cmd.PrintErrf("Waiting: %s.\n", why) })
				if err != nil {
					return err
				}
			} else {
				status, err = cluster.Status(cmd.Context())
				if err != nil {
					return showOutage(cmd, flags, err)
				}
				if wantsJSON(cmd) { // The text sends its reader to --reread.
					status.Disks = operate.RereadIfQuick(cmd.Context(), cluster, status.Disks)
				}
			}
			defer flags.collect(cmd.Context(), cluster)
			isUnconfirmed, err := confirmLatest(cmd.Context(), cluster, status)
			if err != nil {
				return err
			}
			if listsAll {
				orders, err := cluster.Orders(cmd.Context())
				if err != nil {
					return err
				}
				status.Discarded = policy.RevertsIn(orders).Discarded()
			}
			result := struct {
				*api.Status
				Latest *round.Number `json:"latest_published,omitempty"` // it hides the status's own field
				Window *windowReport `json:"window,omitempty"`

				IsUnconfirmed bool `json:"latest_unconfirmed,omitempty"`
			}{
				status, status.Latest(), windowOf(receive.Steps(receive.Folder(flags.stateFolder(), cluster.Model()))),
				isUnconfirmed,
			}
			return printResult(cmd, result, func(w io.Writer) {
				printStatus(w, status)
				printDisks(w, status.Disks, rereading)
				printShardsSent(w, status.Nodes)
				result.Window.print(w)
				printUnconfirmed(w, isUnconfirmed)
			})
		},
	}
	flags.addState(cmd, 10*time.Second)
	cmd.Flags().BoolVar(&watching, "watch", false, "keep showing it; with an operator's kit, all that the status page has")
	// --all-discarded is for a bank that has been away for hundreds of rounds. It is off because it reads all the
	// orders. The training loops give it whenever a base does not follow their own. See journal/one-state-for-a-base.md.
	cmd.Flags().BoolVar(&listsAll, "all-discarded", false, "list all rounds that reverts have discarded, however old")
	// --reread finds rot that earlier checks could not have seen. No gain was measured. It is off because every node
	// then reads every file. Give it before you take a disk away. See journal/bugs/18-safe-to-take-a-disk-away.md.
	cmd.Flags().BoolVar(&rereading, "reread", false,
		"have every node read its files again, and wait until one disk may be taken away")
	cmd.MarkFlagsMutuallyExclusive("watch", "reread")
	return cmd
}

func printStatus(w io.Writer, s *api.Status) {
	fmt.Fprintf(w, "%s\nreceipts %d of %d banks, quorum %d; latest published round %s\n\n",
		s.Why, s.Receipts, s.Banks, s.Quorum, roundOrUnknown(s.Latest()))
	printWarnings(w, s)
	if len(s.Models) > 0 {
		printModels(w, s.Models)
		fmt.Fprintln(w)
	}
	printNodes(w, s.Nodes, hasHealth(s))
}

func roundOrUnknown(n *round.Number) string {
	if n == nil {
		return "unknown"
	}
	return fmt.Sprint(*n)
}

func printDisks(w io.Writer, disks *api.Disks, wasReread bool) {
	switch {
	case disks == nil:
	case !disks.Complete:
		fmt.Fprintf(w, "\nTake no disk away now: %s.\n", disks.Why)
	case wasReread:
		fmt.Fprintln(w, "\nEvery node has just read all that it should hold, so it is safe to take one disk away.")
	default:
		fmt.Fprintln(w, "\nEvery node holds all that it should. Before you take a disk away, run this with --reread.")
	}
}

func printWarnings(w io.Writer, s *api.Status) {
	for _, warning := range s.Warnings {
		fmt.Fprintf(w, "%s\n\n", warning)
	}
}

// hasHealth reports whether this is an operator's status, which has the health of at
// least the node that answered. A bank is told nothing of any node's health.
func hasHealth(s *api.Status) bool {
	return slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Health != nil })
}

func printNodes(w io.Writer, nodes []api.NodeStatus, withHealth bool) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	if !withHealth {
		fmt.Fprintln(table, "NODE\tURL\tSTATE")
		for _, n := range nodes {
			state := "up"
			if n.Down {
				state = "down"
			} else if n.Quiet {
				state = "quiet"
			} else if n.Slow {
				state = "slow"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\n", n.Name, n.URL, state)
		}
		return
	}
	fmt.Fprintln(table, "NODE\tZONE\tVERSION\tLEDGER\tFREE\tSTATE")
	for _, n := range nodes {
		role, free := "?", "?"
		if n.Health != nil {
			role, free = n.Health.LedgerRole, fmt.Sprintf("%.1f GB", float64(n.Health.FreeBytes)/1e9)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", n.Name, n.Zone, cmp.Or(n.Version, "?"), role, free, nodeState(n))
	}
}

const nodeOK = "ok"

func nodeState(n api.NodeStatus) string {
	switch {
	case n.Health == nil && n.Down:
		return "not answering; marked down"
	case n.Health == nil:
		return "not answering"
	case n.Health.Problem != "":
		return n.Health.Problem
	case n.Draining:
		return "draining"
	case n.Quiet:
		return "quiet; it was away lately, or some nodes cannot reach it"
	case n.Slow:
		return "slow"
	}
	return nodeOK
}
