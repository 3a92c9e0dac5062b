package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/client"
)

func newDescribeCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "describe --kit KIT",
		Short: "Show what a bank's updates must look like, without calling the cluster",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			bank, err := client.Open(dir, client.Options{})
			if err != nil {
				return err
			}
			precision := bank.Precision()
			result := map[string]any{
				"bank": bank.Name(), "bound": bank.Bound(), "model": bank.Layout(),
				"error_bound": precision.ErrorBound, "noise": precision.Noise,
			}
			return printResult(cmd, result, func(w io.Writer) {
				fmt.Fprintf(w, "%s: %d parameters, each within ±%g\n", bank.Name(), bank.Parameters(), bank.Bound())
				fmt.Fprintf(w, "Averages are exact to within %.1e, with noise of deviation %.1e at most.\n", precision.ErrorBound, precision.Noise)
				for _, tensor := range bank.Layout() {
					fmt.Fprintf(w, "  %s %v\n", tensor.Name, tensor.Shape)
				}
			})
		},
	}
	cmd.Flags().StringVar(&dir, "kit", "", "your kit")
	require(cmd, "kit")
	return cmd
}
