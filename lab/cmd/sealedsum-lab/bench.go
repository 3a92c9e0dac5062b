package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/lab/bench"
	"github.com/sealedsum/sealedsum/lab/fault/wan"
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
	flags.IntVar(&f.MTU, "mtu", wan.OrdinaryMTU, "the largest packet in bytes, if the run makes a network for its sites")
	flags.StringVar(&f.out, "out", "", "write this generator's record here, for 'sealedsum bench merge'")
	cmd.MarkFlagsMutuallyExclusive("kits", "dir")
	cmd.MarkFlagsMutuallyExclusive("kits", "mtu")
	cmd.AddCommand(newBenchDealCommand(), newBenchMergeCommand(), &cobra.Command{
		Use: bench.GeneratorCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return bench.Generate(cmd.Context(), os.Stdin, os.Stdout) },
	})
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
	if f.MTU < wan.LeastMTU || f.MTU > wan.MostMTU {
		return fmt.Errorf("--mtu must be from %d to %d", wan.LeastMTU, wan.MostMTU)
	}
	f.Log, f.Enclosure = cmd.ErrOrStderr(), os.Getenv(bench.EnclosureVariable)
	if f.Enclosure != "" {
		// It must live to clean up. If its parent is killed, each of that one's threads may send it SIGTERM.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM, syscall.SIGPIPE)
	}
	if f.Kits == "" && f.Enclosure == "" && bench.WantsEnclosure(w) {
		exitCode, err := bench.Enclose(cmd.Context(), f.Options)
		if err == nil {
			os.Exit(exitCode)
		} else if !errors.Is(err, bench.ErrNoEnclosure) {
			return err
		}
		cmd.PrintErrln(err) // Run refuses a workload that cannot do without.
	}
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
