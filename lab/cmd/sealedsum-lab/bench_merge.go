package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/lab/bench"
	"github.com/sealedsum/sealedsum/lab/workload"
)

func newBenchMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "merge WORKLOAD.toml RECORD.json...",
		Short:   "Merge and check the records that a run's generators wrote with --out",
		Example: "  sealedsum bench merge workloads/harrowgate.toml first.json second.json",
		Args:    cobra.MinimumNArgs(2),
		RunE:    func(_ *cobra.Command, args []string) error { return mergeRecords(args[0], args[1:]) },
	}
}

func mergeRecords(workloadFile string, paths []string) error {
	w, err := workload.Load(workloadFile)
	if err != nil {
		return err
	}
	records := make([]*bench.Record, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		records[i] = new(bench.Record)
		if err := json.Unmarshal(text, records[i]); err != nil {
			return fmt.Errorf("%s is not a generator's record: %w", path, err)
		}
	}
	return printReport(w, records)
}
