package main

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

func newLogCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "log --kit KIT", Args: cobra.NoArgs,
		Short:   "Show what operators have done, and check their signatures",
		Example: "  sealedsum log --kit alder",
	}
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		log, err := c.Log(ctx)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string][]policy.Action{"actions": log}, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			for _, a := range log {
				fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", a.Sequence, a.Time.Format(time.RFC3339), signersOf(a), a.What)
			}
			table.Flush()
		})
	})
}

func signersOf(a policy.Action) string {
	if a.Approver == "" {
		return a.Operator
	}
	return a.Approver + " and " + a.Operator
}
