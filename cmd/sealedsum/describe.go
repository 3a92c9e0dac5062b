package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

func newDescribeCommand() *cobra.Command {
	var dir, compared string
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
			if err := compareStatement(cmd, bank, number, compared); err != nil {
				return err
			}
			meaning := bank.MeaningIn(number)
			layout, precision, digest := layoutOf(bank, number), bank.PrecisionIn(number), bank.InitialDigestIn(number)
			bound, holders, normLimit := bank.BoundIn(number), bank.Holders(number), bank.NormLimit(number)
			result := map[string]any{
				"bank": bank.Name(), "name": cmp.Or(options.Model, policy.FirstModel), "bound": bound,
				"model":       withMeanings(layout.Shared(), meaning),
				"error_bound": precision.ErrorBound, "noise": precision.Noise, "summed": bank.Summed(),
				"holders": holders, "norm_limit": normLimit, "local": withMeanings(layout.Local(), meaning),
				"context": append([]string{}, slices.Sorted(maps.Keys(meaning.Context))...),
			}
			areDifferences, hasOuter := bank.DifferencesIn(number)
			result["differences"], result["outer"], result["buffers"] = areDifferences, hasOuter, buffersOf(bank, number)
			openings, err := bank.OpeningsIn(number)
			if err != nil {
				return err
			} else if openings != nil {
				result["openings"] = openings
			}
			result["first_values"] = bank.FirstValuesIn(number)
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
					fmt.Fprintf(w, "  %s %v%s\n", tensor.Name, tensor.Shape, inWords(meaning.Tensors[tensor.Name]))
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
	cmd.Flags().StringVar(&compared, "compare", "",
		"refuse, as submit would, the labels, settings and frozen weights of the statement in this `file`, or - for input")
	require(cmd, "kit")
	return cmd
}

func compareStatement(cmd *cobra.Command, bank *client.Bank, round uint64, path string) (err error) {
	var text []byte
	switch path {
	case "":
		return nil
	case "-":
		text, err = io.ReadAll(cmd.InOrStdin())
	default:
		text, err = textfile.Read(path)
	}
	if err != nil {
		return err
	}
	return bank.CheckStatement(round, text)
}

type describedTensor struct {
	model.Tensor
	Role string `json:"role"`
}

func withMeanings(tensors model.Layout, meaning client.Meaning) []describedTensor {
	described := []describedTensor{}
	for _, t := range tensors {
		m := meaning.Tensors[t.Name]
		t.TiedTo, t.Stated = m.TiedTo, m.Stated
		described = append(described, describedTensor{t, m.Role})
	}
	return described
}

// inWords is "" for a tensor that is trained by itself.
func inWords(m client.TensorMeaning) (words string) {
	ofRoles := map[model.Role]string{model.Buffer: " is a buffer", model.NonNegative: " is never negative"}
	words = ofRoles[model.Role(m.Role)]
	if m.TiedTo != "" {
		words += " (tied to " + m.TiedTo + ")"
	}
	return words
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
