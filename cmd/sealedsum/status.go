package main

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/api"
)

func newStatusCommand() *cobra.Command {
	var flags kitFlags
	cmd := &cobra.Command{
		Use:   "status --kit KIT",
		Short: "Show the open round, the latest published one and the nodes",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := flags.cluster()
			if err != nil {
				return err
			}
			status, err := cluster.Status(cmd.Context())
			if err != nil {
				return err
			}
			return printResult(cmd, status, func(w io.Writer) { printStatus(w, status) })
		},
	}
	flags.add(cmd, 10*time.Second)
	return cmd
}

func printStatus(w io.Writer, s *api.Status) {
	fmt.Fprintf(w, "%s\nreceipts %d of %d banks, quorum %d; latest published round %d\n\n", s.Why, s.Receipts, s.Banks, s.Quorum, s.LatestPublished)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tZONE\tLEDGER\tSTATE")
	for _, n := range s.Nodes {
		role, state := "?", "not answering"
		if n.Health != nil {
			if role, state = n.Health.LedgerRole, n.Health.Problem; state == "" {
				state = "ok"
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", n.Name, n.Zone, role, state)
	}
	table.Flush()
}
