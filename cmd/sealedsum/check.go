package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/client"
)

func newCheckCommand() *cobra.Command {
	var flags bankFlags
	cmd := &cobra.Command{
		Use:   "check --kit KIT [UPDATE.safetensors]",
		Short: "Say what stands between a bank and a receipt",
		Long: "Check a bank's kit, certificate, network, clock, key, model and terms, and an update if one is\n" +
			"given. Nothing is uploaded. The command fails if any check does; a warning is not a failure.",
		Example: "  sealedsum check --kit alder\n" +
			"  sealedsum check --kit alder update.safetensors",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			options := client.Options{Model: flags.model, StateDir: flags.stateDir, Patience: flags.patience}
			findings := client.Check(cmd.Context(), flags.dir, options)
			if bank, err := client.OpenContext(cmd.Context(), flags.dir, options); err == nil && len(args) > 0 {
				findings = append(findings, checkUpdate(cmd.Context(), bank, args[0]))
			}
			failure := client.FirstFailure(findings)
			return printFindings(cmd, map[string]any{"ok": failure == nil, "checks": findings}, func(w io.Writer) {
				for _, f := range findings {
					fmt.Fprintf(w, "%-8s %-12s %s\n", f.Verdict, f.Check, f.Detail)
				}
			}, failure)
		},
	}
	flags.addState(cmd, 10*time.Second)
	return cmd
}

func checkUpdate(ctx context.Context, bank *client.Bank, path string) client.Finding {
	if err := checkFile(ctx, bank, path); err != nil {
		return client.Finding{Check: "update", Verdict: client.Failed, Detail: asRefusal(err).Message, Err: err}
	}
	return client.Finding{Check: "update", Verdict: client.Passed, Detail: path + " fits the model"}
}

func checkFile(ctx context.Context, bank *client.Bank, path string) error {
	file, err := openUpdate(ctx, path, bank, newestRound)
	if err != nil {
		return err
	}
	defer file.Close()
	if file.layout.Summed() {
		values, err := file.integers(io.Discard)
		return cmp.Or(err, file.refuse(file.layout.CheckIntegers(values, bank.Bound())))
	}
	values, err := file.floats(bank, io.Discard)
	if err != nil {
		return err
	}
	return file.refuse(file.layout.CheckValues(values, bank.Bound()))
}
