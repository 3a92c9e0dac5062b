package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/round"
)

type auditResult struct {
	OK          bool         `json:"ok"`
	Round       round.Number `json:"round"`
	Banks       int          `json:"banks"`
	TotalWeight uint64       `json:"total_weight"`
}

func newAuditCommand() *cobra.Command {
	var flags kitFlags
	var number uint64
	cmd := &cobra.Command{
		Use:   "audit --kit KIT --round R",
		Short: "Check a published sum against its receipts, without any key",
		Long: "Check a published sum against its receipts' fingerprints, and redo its shrink.\n" +
			"It needs an operator's kit, which holds no secret key.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := flags.cluster()
			if err != nil {
				return err
			}
			p, err := cluster.Await(cmd.Context(), round.Number(number), 0)
			if err != nil {
				return err
			}
			result := auditResult{Round: p.Manifest.Round, Banks: len(p.Manifest.Banks), TotalWeight: p.Manifest.TotalWeight}
			if err := cluster.Audit(cmd.Context(), p); err != nil {
				return failedResult{err, result}
			}
			result.OK = true
			return printResult(cmd, result, func(w io.Writer) {
				fmt.Fprintf(w, "ok: round %d is exactly the weighted sum of its %d receipts\n", result.Round, result.Banks)
			})
		},
	}
	flags.add(cmd, client.DefaultPatience)
	cmd.Flags().Uint64Var(&number, "round", client.Latest, "the round (default: the latest published)")
	return cmd
}
