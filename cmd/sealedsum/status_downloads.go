package main

import (
	"fmt"
	"io"

	"github.com/sealedsum/sealedsum/internal/bank/receive"
	"github.com/sealedsum/sealedsum/internal/shared/api"
)

// windowReport is what a bank knows of its last rounds. Only banks can tell how far the average has moved.
type windowReport struct {
	Rounds    int `json:"rounds"`
	TooNarrow int `json:"too_narrow"`
	// LowBits is what the last of them offered, and Needed would have been enough for all of them.
	LowBits int `json:"low_bits"`
	Needed  int `json:"needed"`
}

// windowOf returns nil if the bank has not yet fetched two rounds in a row.
func windowOf(steps []receive.Step) *windowReport {
	if len(steps) == 0 {
		return nil
	}
	report := &windowReport{Rounds: len(steps)}
	for _, step := range steps {
		report.LowBits, report.Needed = step.LowBits, max(report.Needed, step.Needed)
		if step.TooNarrow {
			report.TooNarrow++
		}
	}
	return report
}

func (r *windowReport) print(w io.Writer) {
	if r == nil {
		return
	}
	fmt.Fprintf(w, "\nThe low bits were too few in %d of this bank's last %d rounds. "+
		"The cluster sends %d, and %d would have done for all.\n",
		r.TooNarrow, r.Rounds, r.LowBits, r.Needed)
	if r.TooNarrow > 0 {
		fmt.Fprintf(w, "If that goes on, ask the operator to run 'sealedsum settings --low-bits %d'.\n", r.Needed)
	}
}

// printShardsSent tells an operator what the nodes can see: how banks have been asking.
func printShardsSent(w io.Writer, nodes []api.NodeStatus) {
	sent := map[api.Part]int64{}
	for _, node := range nodes {
		if node.Health != nil {
			for part, count := range node.Health.ShardsSent {
				sent[part] += count
			}
		}
	}
	if sent[api.Low] == 0 {
		return
	}
	percent := func(part, of int64) float64 { return 100 * float64(min(part, of)) / float64(of) }
	fmt.Fprintf(w,
		"\nSince the nodes started, %.0f%% of downloads began with the low bits, "+
			"and those were too few for %.0f%% of them.\n",
		percent(sent[api.Low], sent[api.Low]+sent[api.Aggregate]), percent(sent[api.High], sent[api.Low]))
	if sent[api.High] > 0 {
		fmt.Fprintln(w, "Any bank's 'sealedsum status' says how many would do.")
	}
}
