package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/lab/bench"
	"github.com/sealedsum/sealedsum/lab/workload"
)

type benchFlags struct {
	bench.Options
	share, out string
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench WORKLOAD.toml",
		Short: "Run a workload of synthetic banks, measure it and check it",
		Long: "Run a workload of synthetic banks, measure it and check it.\n\n" +
			"By itself, this starts a cluster on this machine, injects the workload's faults and\n" +
			"cleans up. With --kits it uses a running cluster that 'sealedsum bench deal' dealt,\n" +
			"and several generators can share the banks. docs/workloads.md has the file's format,\n" +
			"the measurements and the checks. It exits non-zero if any check fails.",
		Example: "  sealedsum bench workloads/one-machine.toml",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return runBench(cmd, args[0], f) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "dir", "", "where the run's own cluster keeps its data (default: a temporary folder)")
	flags.BoolVar(&f.Keep, "keep", false, "keep that cluster's logs and data afterwards")
	flags.StringVar(&f.Kits, "kits", "", "run against the cluster of this deal instead")
	flags.StringVar(&f.share, "share", "0/1", "this generator's number and how many there are")
	flags.StringVar(&f.Coordinator, "coordinator", "", "host:port where generator 0 meets the others and announces faults")
	flags.IntVar(&f.Stalled, "stalled", 0, "stalled connections to add, over all generators")
	flags.StringVar(&f.out, "out", "", "write this generator's record here, for 'sealedsum bench merge'")
	cmd.MarkFlagsMutuallyExclusive("kits", "dir")
	cmd.AddCommand(newBenchDealCommand(), newBenchMergeCommand())
	return cmd
}

func runBench(cmd *cobra.Command, path string, f benchFlags) error {
	w, err := workload.Load(path)
	if err != nil {
		return err
	}
	f.Share, err = bench.ParseShare(f.share)
	if err != nil {
		return err
	}
	f.Log = cmd.ErrOrStderr()
	records, err := bench.Run(cmd.Context(), w, f.Options)
	if err != nil {
		return err
	}
	if f.out != "" {
		text, err := json.Marshal(records[0])
		if err := errors.Join(err, os.WriteFile(f.out, text, 0o644)); err != nil {
			return err
		}
	}
	if f.Share.Index > 0 {
		return printResult(records[0].Hello, func(w io.Writer) {
			io.WriteString(w, "This share is done. Generator 0 has the report.\n")
		})
	}
	return printReport(w, records)
}

func printReport(w *workload.Workload, records []*bench.Record) error {
	report, err := bench.Judge(w, records)
	if err != nil {
		return err
	}
	var violation string
	if !report.OK {
		violation = fmt.Sprintf("the run does not count; the first of its %d violations is: %s",
			len(report.Violations), report.Violations[0])
	}
	return printFindings(report, report.Print, violation)
}
