package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

func newDescribeCommand() *cobra.Command {
	var dir string
	var options client.Options
	var refresh bool
	var number uint64
	cmd := &cobra.Command{
		Use:   "describe --kit KIT",
		Short: "Show what a bank's updates must look like",
		Long: "Show what a bank's updates must look like. It calls the cluster only with --refresh, or\n" +
			"the first time that the bank uses an added model.",
		Example: "  sealedsum describe --kit alder\n" +
			"  sealedsum describe --kit alder --model cards --refresh",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			bank, err := client.OpenContext(cmd.Context(), dir, options)
			if err == nil && refresh && number != 0 {
				err = prepareFor(cmd.Context(), bank, number)
			} else if err == nil && refresh {
				_, err = bank.Refresh(cmd.Context())
			}
			if err != nil {
				return err
			}
			number = cmp.Or(number, newestRound)
			layout, precision, digest := layoutOf(bank, number), bank.PrecisionIn(number), bank.InitialDigestIn(number)
			bound, holders, normLimit := bank.BoundIn(number), bank.Holders(number), bank.NormLimit(number)
			result := map[string]any{
				"bank": bank.Name(), "name": cmp.Or(options.Model, policy.FirstModel), "bound": bound,
				"model":       layout.Shared(),
				"error_bound": precision.ErrorBound, "noise": precision.Noise, "summed": bank.Summed(),
				"holders": holders, "norm_limit": normLimit, "local": layout.Local(),
			}
			areDifferences, hasOuter := bank.DifferencesIn(number)
			result["differences"], result["outer"], result["buffers"] = areDifferences, hasOuter, buffersOf(bank, number)
			if digest != "" {
				result["initial_digest"] = digest
			}
			return printResult(cmd, result, func(w io.Writer) {
				if bank.Summed() {
					fmt.Fprintf(w, "%s: %d int64 values, each within ±%.0f\n", bank.Name(), layout.Parameters(), bound)
					fmt.Fprintln(w, "They are summed exactly, and every bank's weight is 1.")
				} else {
					within := fmt.Sprintf("within ±%g", bound)
					if areDifferences {
						within += " of the common base"
					}
					fmt.Fprintf(w, "%s: %d parameters, each %s\n", bank.Name(), layout.Parameters(), within)
					fmt.Fprintf(w, "Averages are exact to within %.1e, with noise of deviation %.1e at most.\n",
						precision.ErrorBound, precision.Noise)
				}
				if normLimit > 0 {
					fmt.Fprintf(w, "%d key holders screen each update, and learn a sketch of it. Its L2 norm limit is %g.\n",
						holders, normLimit)
				} else if holders > 0 {
					fmt.Fprintf(w, "%d key holders guard each update. There is no screen, and no norm limit.\n", holders)
				}
				if digest != "" {
					fmt.Fprintf(w, "The initial weights must have the digest %s.\n", digest)
				}
				for _, tensor := range layout.Shared() {
					fmt.Fprintf(w, "  %s %v\n", tensor.Name, tensor.Shape)
				}
				for _, tensor := range layout.Local() {
					fmt.Fprintf(w, "  %s %v stays at the bank\n", tensor.Name, tensor.Shape)
				}
			})
		},
	}
	cmd.Flags().StringVar(&dir, "kit", "", "your kit")
	addModelFlag(cmd, &options.Model)
	cmd.Flags().StringVar(&options.StateDir, "state-dir", "", "as for submit")
	// --refresh gives the present shape and limits, and not those last heard of. No gain was measured. It is off so
	// that describe can answer from the kit and the state folder. Give it after a new shape or key. See
	// journal/bugs/98-clipped-to-the-old-key.md.
	cmd.Flags().BoolVar(&refresh, "refresh", false,
		"first ask the cluster for any new shape, and with --round for that round's key")
	cmd.Flags().Uint64Var(&number, "round", 0, "describe this round (default: the newest shape)")
	require(cmd, "kit")
	return cmd
}

// buffersOf names the shared tensors that no outer optimizer moves.
func buffersOf(bank *client.Bank, round uint64) []string {
	names := []string{}
	for _, t := range bank.LayoutIn(round) {
		if t.IsBuffer {
			names = append(names, t.Name)
		}
	}
	return names
}
