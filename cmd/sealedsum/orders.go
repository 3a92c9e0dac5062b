package main

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/api"
	"github.com/sealedsum/sealedsum/internal/remote"
	"github.com/sealedsum/sealedsum/internal/round"
)

// clusterCommand gives cmd the flags of a kit, and has it run on that kit's cluster.
func clusterCommand(cmd *cobra.Command, run func(ctx context.Context, c *remote.Cluster, args []string) error) *cobra.Command {
	var flags kitFlags
	flags.add(cmd, client.DefaultPatience)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cluster, err := flags.cluster()
		if err != nil {
			return err
		}
		return run(cmd.Context(), cluster, args)
	}
	return cmd
}

// printOutcome reports a change that applies from the next round.
func printOutcome(cmd *cobra.Command, o *api.Outcome, what string) error {
	warn(cmd, o)
	return printResult(cmd, o, func(w io.Writer) { fmt.Fprintf(w, "%s from round %d.\n", what, o.NextRound) })
}

func warn(cmd *cobra.Command, o *api.Outcome) {
	if o.Warning != "" {
		cmd.PrintErrln("Warning:", o.Warning)
	}
}

func newLogCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "log --kit KIT", Short: "Show what operators have done, and who", Args: cobra.NoArgs}
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		log, err := c.Log(ctx)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string][]round.Action{"actions": log}, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			for _, a := range log {
				fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", a.Sequence, a.Time.Format(time.RFC3339), a.Operator, a.What)
			}
			table.Flush()
		})
	})
}
