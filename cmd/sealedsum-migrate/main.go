// Command sealedsum-migrate converts what commit 3bbdef7 stored. docs/compatibility.md has the steps.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

func main() {
	root := &cobra.Command{
		Use: "sealedsum-migrate", Short: "Convert what commit 3bbdef7 stored",
		Version: version.String(), SilenceUsage: true, SilenceErrors: true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	root.PersistentFlags().Bool("json", false, "print one JSON object on standard output")
	root.AddCommand(slices.Concat(dataCommands(), []*cobra.Command{newBackupCommand(), newKitCommand()})...)
	if cmd, err := root.ExecuteC(); err != nil {
		failure := refusal.New(refusal.BadRequest, "%v", err)
		if known, ok := errors.AsType[*refusal.Error](err); ok {
			failure = refusal.New(known.Code, "%v", err)
		}
		fmt.Fprintln(os.Stderr, "sealedsum-migrate:", err)
		_ = printResult(cmd, map[string]any{"error": failure}, func(io.Writer) {}) // The exit code says it too.
		os.Exit(1)
	}
}

func printResult(cmd *cobra.Command, result any, text func(io.Writer)) error {
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	}
	text(cmd.OutOrStdout())
	return nil
}

func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}
